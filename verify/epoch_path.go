package verify

import (
	"cmp"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// epochStep is a verified epoch proof. The set that signed it decides the epochs from firstEpoch to epoch.
type epochStep struct {
	firstEpoch, epoch types.Epoch
	validators, next  *storedSet
	// shortProof is the proof as files hold it: with the changes instead of the next set, if its version allows that.
	shortProof *types.EpochProof
}

func (s *epochStep) isHandover() bool { return s.next.hash != s.validators.hash }

func shortenEpochProof(proof *types.EpochProof, validators *types.ValidatorSet) *types.EpochProof {
	if proof.NextValidators == nil || proof.Header.Context.Version == types.ContextVersion1 {
		return proof
	}
	return &types.EpochProof{Header: proof.Header, Commit: proof.Commit, ValidatorChanges: validators.FindChanges(proof.NextValidators)}
}

// findStep returns the index of the first step that does not end before epoch. It requires the mutex.
func (c *LightClient) findStep(epoch types.Epoch) int {
	index, _ := slices.BinarySearchFunc(c.steps, epoch, func(step epochStep, epoch types.Epoch) int { return cmp.Compare(step.epoch, epoch) })
	return index
}

// GetEpochProofsTo returns the fewest known epoch proofs that lead from the anchor to the epoch of height >= 1.
func (c *LightClient) GetEpochProofsTo(height types.Height) []*types.EpochProof {
	return c.GetEpochProofsBetween(c.anchor.GetEpoch(), c.anchor.GetEpochLength().GetEpoch(height))
}

// GetEpochProofsBetween returns the fewest known epoch proofs that lead from knownEpoch to targetEpoch, or as far as
// they reach: those of the handovers, those that no later one covers, and the last. The caller must not modify them.
func (c *LightClient) GetEpochProofsBetween(knownEpoch, targetEpoch types.Epoch) []*types.EpochProof {
	proofs := []*types.EpochProof{}
	if targetEpoch <= max(knownEpoch, c.anchor.GetEpoch()) {
		return proofs
	}
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	first, end := c.findStep(knownEpoch), min(c.findStep(targetEpoch-1)+1, len(c.steps))
	for index := end - 1; index >= first; index-- {
		step := &c.steps[index]
		if len(proofs) == 0 || step.isHandover() || !proofs[len(proofs)-1].Header.Context.ClaimsValidatorsSince(max(step.firstEpoch, knownEpoch)) {
			proofs = append(proofs, step.shortProof)
		}
	}
	slices.Reverse(proofs)
	return proofs
}
