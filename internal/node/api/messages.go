package api

import (
	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/history"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

func convertPosition(position types.Position) *zuvarov1.Position {
	return &zuvarov1.Position{Height: uint64(position.Height), Index: position.Index}
}

func parsePosition(position *zuvarov1.Position) (types.Position, error) {
	if position.GetHeight() == 0 {
		return types.Position{}, newError(codeInvalidRequest, "position has height 0; heights start at 1")
	}
	return types.Position{Height: types.Height(position.Height), Index: position.Index}, nil
}

func convertRange(heights store.Range) *zuvarov1.HeightRange {
	return &zuvarov1.HeightRange{FirstHeight: uint64(max(heights.First, 1)), LastHeight: uint64(heights.Last)}
}

// formatOptionalHash returns "" for the zero hash.
func formatOptionalHash(hash types.Hash) string {
	if hash.IsZero() {
		return ""
	}
	return hash.String()
}

func concatenateHashes(hashes []types.Hash) []byte {
	buffer := make([]byte, 0, len(hashes)*crypto.HashSize)
	for index := range hashes {
		buffer = append(buffer, hashes[index][:]...)
	}
	return buffer
}

// receiptBlock is the part of a receipt that a block's outcomes share. It does not keep the block's
// body in memory. Confirm and Successor are unset until one of these certificates is found.
type receiptBlock struct {
	verify.Confirmation
	outcomeCount uint32
}

func newReceiptBlock(block *history.Block) *receiptBlock {
	commit := verify.CommitProof{Header: block.Header, Commit: block.Certificate}
	return &receiptBlock{verify.Confirmation{CommitProof: commit, NextContext: block.NextContext}, uint32(block.Results.GetOutcomeCount())}
}

func (b *receiptBlock) isConfirmed() bool { return b.Confirm.Signers != nil || b.Successor != nil }

func (b *receiptBlock) toMessage() *zuvarov1.ConfirmedBlock {
	return &zuvarov1.ConfirmedBlock{Height: uint64(b.GetHeight()), Confirmation: b.AppendTo(nil), OutcomeCount: b.outcomeCount}
}

// provenOutcomeBytes is the memory of a provenOutcome of a large block, or of its message.
const provenOutcomeBytes = 1 << 10

// provenOutcome is one outcome with its Merkle proof.
type provenOutcome struct {
	types.Outcome
	position types.Position
	proof    []types.Hash
}

// proveOutcome requires an index below the block's outcome count.
func proveOutcome(block *history.Block, index uint32) *provenOutcome {
	return &provenOutcome{
		Outcome: block.Results.GetOutcome(int(index)), position: types.Position{Height: block.GetHeight(), Index: index},
		proof: block.Results.ProveRange(int(index), 1),
	}
}

func (o *provenOutcome) toMessage() *zuvarov1.OutcomeProof {
	return &zuvarov1.OutcomeProof{Position: convertPosition(o.position), Outcome: o.AppendTo(nil), Proof: concatenateHashes(o.proof)}
}

// encodeReceiptFile returns the self-contained receipt of an outcome of a confirmed block.
func (s *service) encodeReceiptFile(block *receiptBlock, outcome *provenOutcome) string {
	proof := verify.RangeProof{FirstIndex: outcome.position.Index, OutcomeCount: block.outcomeCount, Hashes: outcome.proof}
	return string(s.LightClient.NewReceiptFile(&block.Confirmation, &outcome.Outcome, proof).Encode())
}
