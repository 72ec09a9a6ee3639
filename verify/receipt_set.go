package verify

import (
	"bytes"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// The identity and the size limit of a receipt set.
const (
	// ReceiptSetPrefix starts every receipt set.
	ReceiptSetPrefix   = "zuvaro-receipts\n"
	receiptSetVersion  = 1
	MaxReceiptSetBytes = 2 << 30
)

// ErrReceiptNotFound means that a receipt set has no such outcome.
var ErrReceiptNotFound = errors.New("the set has no such receipt")

// ReceiptSet holds many receipts, with what they share stored once. docs/formats.md defines its encoding.
type ReceiptSet struct{ epochs []receiptSetEpoch }

// receiptSetEpoch holds blocks of one epoch, with a commit proof whose epoch proofs lead to it.
type receiptSetEpoch struct {
	commitFile *ProofFile
	blocks     []*receiptSetBlock
}

type receiptSetBlock struct {
	confirmation *Confirmation
	outcomeCount uint32
	indexes      []int
	outcomes     []types.Outcome
	// proof is the joint Merkle proof of outcomes.
	proof []types.Hash
}

// DecodeReceiptSet decodes a receipt set. It verifies nothing.
func DecodeReceiptSet(data []byte) (*ReceiptSet, error) {
	content, hasPrefix := bytes.CutPrefix(data, []byte(ReceiptSetPrefix))
	if !hasPrefix || len(data) > MaxReceiptSetBytes {
		return nil, newInvalidError("file is not a receipt set, or has more than %d bytes", MaxReceiptSetBytes)
	}
	set, err := codec.Decode(content, func(reader *codec.Reader) *ReceiptSet {
		reader.ExpectVersion("receipt set", receiptSetVersion)
		return &ReceiptSet{epochs: readElements(reader, readReceiptSetEpoch)}
	})
	if err != nil {
		return nil, newInvalidError("receipt set: %w", err)
	}
	return set, nil
}

// readElements reads a list, and allocates only for the elements that it has read.
func readElements[T any](reader *codec.Reader, readElement func(*codec.Reader) T) (elements []T) {
	for count := reader.ReadCount(math.MaxInt32, 1); count > 0 && reader.GetError() == nil; count-- {
		elements = append(elements, readElement(reader))
	}
	return elements
}

// readEmbedded reads a byte string and decodes it.
func readEmbedded[T any](reader *codec.Reader, decode func([]byte) (T, error)) T {
	value, err := decode(reader.ReadBytes(MaxFileBytes))
	if err != nil {
		reader.Fail("%w", err)
	}
	return value
}

func readReceiptSetEpoch(reader *codec.Reader) receiptSetEpoch {
	return receiptSetEpoch{commitFile: readEmbedded(reader, DecodeProofFile), blocks: readElements(reader, readReceiptSetBlock)}
}

func readReceiptSetBlock(reader *codec.Reader) *receiptSetBlock {
	block := &receiptSetBlock{confirmation: readEmbedded(reader, DecodeConfirmation), outcomeCount: reader.ReadUint32()}
	block.outcomes = readElements(reader, func(reader *codec.Reader) types.Outcome {
		block.indexes = append(block.indexes, int(reader.ReadUint32()))
		return readEmbedded(reader, types.DecodeOutcome)
	})
	block.proof = readElements(reader, types.ReadHash)
	return block
}

// verifyOutcomes checks that the outcomes lie under the block's results root.
func (b *receiptSetBlock) verifyOutcomes() (*crypto.MerkleSubset, error) {
	leaves := make([]types.Hash, len(b.outcomes))
	for offset := range b.outcomes {
		leaves[offset] = b.outcomes[offset].GetHash()
	}
	nodes, isValid := verifyJointProof(b.indexes, leaves, int(b.outcomeCount), b.proof, b.confirmation.NextContext.ResultsRoot)
	if !isValid {
		return nil, newInvalidError("%d outcomes are not under the results root of height %d", len(b.outcomes), b.confirmation.GetHeight())
	}
	return nodes, nil
}

// GetOutcomes yields each outcome with its position. Nothing is verified.
func (s *ReceiptSet) GetOutcomes() iter.Seq2[types.Position, *types.Outcome] {
	return func(yield func(types.Position, *types.Outcome) bool) {
		for _, epoch := range s.epochs {
			for _, block := range epoch.blocks {
				for offset, index := range block.indexes {
					if !yield(types.Position{Height: block.confirmation.GetHeight(), Index: uint32(index)}, &block.outcomes[offset]) {
						return
					}
				}
			}
		}
	}
}

// ExportReceipt returns the self-contained receipt of position, which reveals no other outcome. It
// checks no certificate; CheckProofs does.
func (s *ReceiptSet) ExportReceipt(position types.Position) (*ProofFile, error) {
	for _, epoch := range s.epochs {
		for _, block := range epoch.blocks {
			offset, isFound := slices.BinarySearch(block.indexes, int(position.Index))
			if !isFound || block.confirmation.GetHeight() != position.Height {
				continue
			}
			nodes, err := block.verifyOutcomes()
			if err != nil {
				return nil, err
			}
			proof := RangeProof{FirstIndex: position.Index, OutcomeCount: block.outcomeCount, Hashes: nodes.ProveLeaf(int(position.Index))}
			return epoch.commitFile.newReceiptFile(block.confirmation, &block.outcomes[offset], proof), nil
		}
	}
	return nil, fmt.Errorf("%w: height %d, index %d", ErrReceiptNotFound, position.Height, position.Index)
}

// verifyBranches checks every certificate and outcome, and returns the branch of each block.
func (s *ReceiptSet) verifyBranches(anchor *Anchor) (branches []*Branch, err error) {
	for _, epoch := range s.epochs {
		if len(epoch.blocks) == 0 {
			return nil, newInvalidError("the set has a commit proof without a block")
		}
		clients := map[*Anchor]*LightClient{}
		for _, block := range epoch.blocks {
			selected, err := anchor.selectAnchor(epoch.commitFile.ChainID, &block.confirmation.Header, block.confirmation)
			if err == nil && clients[selected] == nil {
				clients[selected], err = epoch.commitFile.verifyFromSelectedAnchor(selected)
			}
			if err != nil {
				return nil, err
			}
			branch, err := block.verifyBranch(clients[selected], epoch.commitFile.GetHeight())
			if err != nil {
				return nil, err
			}
			branches = append(branches, branch)
		}
	}
	if len(branches) == 0 {
		return nil, newInvalidError("the set has no receipt")
	}
	return branches, nil
}

// verifyBranch checks the block as a receipt of it would be checked. client followed the epoch proofs of commitHeight.
func (b *receiptSetBlock) verifyBranch(client *LightClient, commitHeight types.Height) (*Branch, error) {
	confirmation, length := b.confirmation, client.GetAnchor().GetEpochLength()
	if err := client.VerifyConfirmation(confirmation); err != nil {
		return nil, err
	}
	if length.GetEpoch(confirmation.GetLastCommit().GetHeight()) != length.GetEpoch(commitHeight) || confirmation.Header.Payload.Time > types.MaxExactInteger {
		return nil, newInvalidError("block %d is outside the epoch of height %d, or its time exceeds 2^53-1", confirmation.GetHeight(), commitHeight)
	}
	if _, err := b.verifyOutcomes(); err != nil {
		return nil, err
	}
	return client.NewConfirmedBranch(confirmation)
}

// CheckReceiptSet is CheckFile for a receipt set, each outcome of which counts as a receipt. One fault makes
// the whole set prove nothing. The order of these calls decides which of two equal outcomes is the copy.
func (a *Audit) CheckReceiptSet(fileIndex int, data []byte) Verdict {
	set, err := DecodeReceiptSet(data)
	var branches []*Branch
	if err == nil {
		branches, err = set.verifyBranches(a.anchor)
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if err != nil {
		verdict := NewErrorVerdict(err)
		a.verdictCounts[verdict.Result]++
		a.failures[fileIndex] = FailedFile{File: a.fileNames[fileIndex], Verdict: verdict.Result, Reason: verdict.Reason}
		return verdict
	}
	a.verdictCounts[Valid]++
	for _, epoch := range set.epochs {
		for _, block := range epoch.blocks {
			a.addBranch(fileIndex, branches[0])
			branches = branches[1:]
			position := branchPosition{confirmedContextHash: block.confirmation.NextContext.GetHash()}
			for offset, index := range block.indexes {
				position.Position = types.Position{Height: block.confirmation.GetHeight(), Index: uint32(index)}
				a.outcomes = append(a.outcomes, &provenOutcome{outcome: block.outcomes[offset], position: position, fileName: a.fileNames[fileIndex]})
			}
		}
	}
	return Verdict{Result: Valid}
}
