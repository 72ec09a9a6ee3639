package client

import (
	"context"
	"fmt"

	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// confirmedBlock is a verified block with the claimed size of its results tree.
type confirmedBlock struct {
	confirmation *verify.Confirmation
	outcomeCount uint32
}

// confirmedBlocks holds the blocks that the proofs of one call refer to.
type confirmedBlocks map[types.Height]confirmedBlock

// addBlocks verifies the blocks that n sent.
func (b confirmedBlocks) addBlocks(ctx context.Context, tracker *chainTracker, n *node, messages []*zuvarov1.ConfirmedBlock) error {
	for _, message := range messages {
		confirmation, err := tracker.verifyConfirmation(ctx, n, message.GetConfirmation())
		if err != nil {
			return err
		}
		b[confirmation.GetHeight()] = confirmedBlock{confirmation: confirmation, outcomeCount: message.GetOutcomeCount()}
	}
	return nil
}

// verifyOutcomes checks that outcomes start at position.
func (b confirmedBlocks) verifyOutcomes(outcomes []types.Outcome, position *zuvarov1.Position, proof []byte) (*verify.OutcomeRange, error) {
	block, isKnown := b[types.Height(position.GetHeight())]
	if !isKnown {
		return nil, fmt.Errorf("%w: a proof refers to height %d without its block", verify.ErrInvalid, position.GetHeight())
	}
	hashes, err := verify.DecodeHashes(proof)
	if err != nil {
		return nil, err
	}
	return block.confirmation.VerifyOutcomes(outcomes, verify.RangeProof{FirstIndex: position.GetIndex(), OutcomeCount: block.outcomeCount, Hashes: hashes})
}

// verifyResults returns the result that each of proofs proves under blocks.
func (c *Client) verifyResults(ctx context.Context, n *node, messages []*zuvarov1.ConfirmedBlock, proofs ...*zuvarov1.OutcomeProof) ([]Result, error) {
	blocks := confirmedBlocks{}
	if err := blocks.addBlocks(ctx, c.chain, n, messages); err != nil {
		return nil, err
	}
	results := make([]Result, len(proofs))
	for index, proof := range proofs {
		outcome, err := types.DecodeOutcome(proof.GetOutcome())
		if err != nil {
			return nil, err
		}
		outcomes, err := blocks.verifyOutcomes([]types.Outcome{outcome}, proof.GetPosition(), proof.GetProof())
		if err != nil {
			return nil, err
		}
		results[index] = c.newResult(outcomes, 0)
	}
	return results, nil
}

// jointOutcomes is a message with some outcomes of one block and their joint proof.
type jointOutcomes interface {
	GetBlock() *zuvarov1.ConfirmedBlock
	GetIndexes() []uint32
	GetOutcomes() [][]byte
	GetProof() []byte
}

func (c *Client) verifyJointOutcomes(ctx context.Context, n *node, message jointOutcomes) (*verify.OutcomeRange, error) {
	confirmation, err := c.chain.verifyConfirmation(ctx, n, message.GetBlock().GetConfirmation())
	if err != nil {
		return nil, err
	}
	outcomes := make([]types.Outcome, len(message.GetOutcomes()))
	for offset, encoded := range message.GetOutcomes() {
		if outcomes[offset], err = types.DecodeOutcome(encoded); err != nil {
			return nil, err
		}
	}
	proof, err := verify.DecodeHashes(message.GetProof())
	if err != nil {
		return nil, err
	}
	return confirmation.VerifyScatteredOutcomes(outcomes, message.GetIndexes(), message.GetBlock().GetOutcomeCount(), proof)
}
