package chain_test

import (
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestFirmRegistersNoKeyOfAnotherFirm(t *testing.T) {
	c, applicant := newConsortium(t), chaintest.NewValidator("applicant", 0, 9, 10)
	for _, copied := range []struct{ hasConsensusKey, hasNodeKey bool }{{true, false}, {false, true}, {true, true}} {
		for _, name := range []string{"v003", "added"} {
			claim := chaintest.NewValidator(name, 3, 8, 1)
			if copied.hasConsensusKey {
				claim.PublicKey, claim.ProofOfPossession = applicant.PublicKey, applicant.ProofOfPossession
			}
			if copied.hasNodeKey {
				claim.NodeKey = applicant.NodeKey
			}
			claim.RegistrationSignature = chaintest.GetKey(3).Sign(claim.GetRegistrationBytes())
			ownProof := action.ProveOwnership(&claim, modelscheme.Key(8), chaintest.GetNodeKey(8))
			for _, proof := range []*action.OwnershipProof{nil, new(chaintest.ProveOwnership(applicant)), &ownProof} {
				var value action.Action = &action.RotateValidator{Validator: claim, OwnershipProof: proof}
				if name == "added" {
					enact := c.NewProposal(c.newReference(), nil, &action.AddValidator{Validator: claim})
					if value, enact.OwnershipProofs = enact, nil; proof != nil {
						enact.OwnershipProofs = []action.OwnershipProof{*proof}
					}
				}
				c.expectAction(types.StatusInvalidAction, 3, value)
			}
		}
	}
	c.expectProposal(types.StatusSettled, &action.AddValidator{Validator: applicant})
}

func TestChangeOfAddressNeedsNoOwnershipProof(t *testing.T) {
	c := newConsortium(t)
	moved := *c.getDirectory().Roster.GetValidator(1)
	moved.Address = "127.0.0.1:2"
	c.expectAction(types.StatusSettled, 1, &action.RotateValidator{Validator: moved})
}

func TestOwnershipProofsStartWithProtocol3AndKeepEarlierVotes(t *testing.T) {
	c, rotated := newProtocol2Consortium(t), chaintest.NewValidator("v001", 1, 8, 1)
	c.expectAction(types.StatusInvalidAction, 1, chaintest.NewRotation(rotated))
	c.expectAction(types.StatusSettled, 1, &action.RotateValidator{Validator: rotated})
	open := c.NewProposal("open", nil, &action.AddValidator{Validator: chaintest.NewValidator("v004", 0, 9, 1)})
	c.expectAction(types.StatusInvalidAction, 0, open)
	c.UpgradeToProtocol3(c.state)
	c.expectAction(types.StatusInvalidAction, 0, &action.Enact{Proposal: open.Proposal, Votes: open.Votes})
	c.expectAction(types.StatusSettled, 0, open)
}

func TestRegistrationWithoutProofThatWasSignedForProtocol2ExpiresAtTheStop(t *testing.T) {
	c, rotated := newProtocol2Consortium(t), chaintest.NewValidator("v001", 1, 8, 1)
	// Only height 1 has a batch, so the window expires none of the later ones.
	const lastHeight = 2
	c.expectProposal(types.StatusSettled, &action.ScheduleStop{Height: lastHeight, Upgrade: types.Protocol3Upgrade})
	chaintest.CommitBatches(c.state)
	open := c.NewProposal("open", nil, &action.AddValidator{Validator: chaintest.NewValidator("v004", 0, 9, 1)})
	for _, value := range []action.Action{&action.RotateValidator{Validator: rotated}, &action.Enact{Proposal: open.Proposal, Votes: open.Votes}} {
		late := c.SignAction(getSigner(1), lastHeight-1, "late", value)
		c.state = restoreSnapshot(t, c.Fixture, c.state)
		requireError(t, c.state.CheckBatch(late), chain.ErrBatchExpired)
		_, err := c.state.ExecuteBlock(chaintest.NewBlock(c.state.GetView(), []*types.Batch{late}))
		requireError(t, err, chain.ErrInvalidBlock)
	}
	c.expectBatch(types.StatusInvalidAction, c.SignAction(getSigner(1), lastHeight, "current", &action.RotateValidator{Validator: rotated}))
	c.expectBatch(types.StatusSettled, c.SignAction(getSigner(1), lastHeight-1, "late", chaintest.NewRotation(rotated)))
}
