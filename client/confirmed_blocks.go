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
