// Package limits derives the size limits that depend on each other from those of the formats in package types and of the
// API in package zuvarov1. A change that lets one limit outgrow another fails to compile here.
package limits

import (
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	kibibyte = 1 << 10
	mebibyte = 1 << 20
	// envelopeBytes bounds what a peer message adds to its content: its kind, positions, counts, signatures and certificates.
	envelopeBytes = 8 * kibibyte
)

// The largest encodings, with types.MaxValidators validators. A test compares them with real ones.
const (
	// MaxStatementBytes bounds a signed statement, with the hash of its validator set.
	MaxStatementBytes = types.MaxBitmapBytes + 256
	// MaxContextBytes bounds a context.
	MaxContextBytes = 256
	// MaxEvidenceBytes bounds one entry of evidence. Only that of a denied handover has the two contexts.
	MaxEvidenceBytes = 2 * (MaxStatementBytes + MaxContextBytes)
	// MaxManifestBytes bounds a block's header, slice hashes, participation data and schedule report.
	MaxManifestBytes = types.MaxBlockSlices*len(types.Hash{}) + (types.MaxBlockComplaints+4)*MaxStatementBytes

	// UsualEvidenceSectionBytes bounds a block's evidence without contexts, and MaxEvidenceSectionBytes with them.
	UsualEvidenceSectionBytes = types.MaxBlockEvidence * 2 * MaxStatementBytes
	MaxEvidenceSectionBytes   = types.MaxBlockEvidence * MaxEvidenceBytes
	// MaxResultsBytes bounds a block's encoded results. They are tiny for transfers, but the rows of posted groups
	// make them up to 2.5 times as large as the slices.
	MaxResultsBytes = 3 * types.MaxBlockBytesLimit
	// MaxCommittedBlockBytes bounds a block with its evidence and results.
	MaxCommittedBlockBytes = types.MaxBlockBytesLimit + MaxResultsBytes + MaxEvidenceSectionBytes
)

// The units in which blocks and evidence travel and are archived.
const (
	// MaxPartBytes bounds one part of a proposal: a slice, or the evidence section.
	MaxPartBytes = max(types.MaxSliceBytes, MaxEvidenceSectionBytes)
	// SyncChunkBytes is the size of every chunk of a downloaded object but the last. A chunk occupies a 1 Gbit/s
	// link for 2 ms, which bounds how long it can delay a vote.
	SyncChunkBytes = 256 * kibibyte
	// MaxEvidenceMessageItems bounds each of the five lists of an evidence message.
	MaxEvidenceMessageItems = 128
	// MaxArchiveFrameBytes bounds a frame of an archive segment, which holds at least one block.
	MaxArchiveFrameBytes = 5 * types.MaxBlockBytesLimit
	// MaxSubmittedFiles and MaxSubmittedVotes bound one submission to the evidence service.
	MaxSubmittedFiles = 2 * zuvarov1.MaxEvidenceFiles
	MaxSubmittedVotes = zuvarov1.MaxEvidenceVotes
)

// The largest message of each peer channel. A link drops a larger one, so the sender would retry it forever.
const (
	MaxConsensusMessageBytes = 4 * mebibyte
	MaxBroadcastMessageBytes = MaxPartBytes + mebibyte
	MaxMempoolMessageBytes   = mebibyte
	MaxSyncMessageBytes      = 4 * mebibyte
	MaxEvidenceMessageBytes  = 4 * mebibyte
)

// The bytes of one peer that may wait for a component's loop.
const (
	// ConsensusInboxBytes holds about 2,000 votes. An honest peer sends about ten messages a height.
	ConsensusInboxBytes = 512 * kibibyte
	BroadcastInboxBytes = 2 * MaxPartBytes
)

// Each line is the room that a limit leaves for what it must hold. The conversion of a negative constant does not compile.
const (
	_ = uint(types.MaxBatchBytes - types.MaxActionBytes - types.MaxBatchSigners*types.MinBatchBytes - envelopeBytes)
	_ = uint(types.MaxSliceBytes - types.MaxBatchBytes - envelopeBytes)
	_ = uint(types.MaxBlockSlices*(types.MaxSliceBytes-types.MaxBatchBytes) - types.MaxBlockBytesLimit)
	_ = uint(MaxArchiveFrameBytes - MaxCommittedBlockBytes - MaxManifestBytes - envelopeBytes)

	_ = uint(ConsensusInboxBytes - MaxManifestBytes - envelopeBytes)
	_ = uint(MaxConsensusMessageBytes - MaxManifestBytes - envelopeBytes)
	_ = uint(BroadcastInboxBytes - MaxBroadcastMessageBytes)
	_ = uint(MaxBroadcastMessageBytes - MaxPartBytes - envelopeBytes)
	_ = uint(MaxMempoolMessageBytes - types.MaxBatchBytes - envelopeBytes)
	_ = uint(MaxSyncMessageBytes - SyncChunkBytes - envelopeBytes)
	_ = uint(MaxEvidenceMessageBytes - 5*MaxEvidenceMessageItems*MaxEvidenceBytes - envelopeBytes)

	_ = uint(zuvarov1.MaxSubmitBytes - types.MaxBatchBytes - envelopeBytes)
	_ = uint(zuvarov1.MaxReferences - types.MaxBatchTransfers)
	_ = uint(zuvarov1.MaxReceiptPositions - types.MaxBatchTransfers)
	_ = uint(zuvarov1.MaxRequestBytes - zuvarov1.MaxReferences*types.MaxReferenceLength)
)
