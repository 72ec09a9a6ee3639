package simulator

import (
	"fmt"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelchain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// reconfiguration is a change of the validator set that all firms vote for.
type reconfiguration struct {
	validators *types.ValidatorSet
	changes    action.Changes
	proofs     []action.OwnershipProof
	// predecessorCount is the number of proposals that are enacted before this one.
	predecessorCount int
}

// newReconfiguration gives identity i the power powers[i]. A power of 0 leaves it out of the set.
func (c *cluster) newReconfiguration(powers []types.Power) *reconfiguration {
	var validators []types.Validator
	var additions, updates action.Changes
	var proofs []action.OwnershipProof
	for identity, power := range powers {
		firm := types.FirmID(identity % len(c.config.powers))
		validator := modelchain.NewValidator(identity, firm, power)
		if identity >= len(c.config.powers) && power > 0 {
			firmKey := modelchain.GetFirmKey(firm)
			validator.RegistrationKey, validator.RegistrationSignature = firmKey.GetPublicKey(), firmKey.Sign(validator.GetRegistrationBytes())
			additions = append(additions, &action.AddValidator{Validator: validator})
			proofs = append(proofs, action.ProveOwnership(&validator, modelscheme.Key(identity), modelchain.GetNodeKey(identity)))
		} else if identity < len(c.config.powers) && power != c.config.powers[identity] {
			updates = append(updates, &action.SetPower{Validator: validator.Name, Power: power})
		}
		if power > 0 {
			validators = append(validators, validator)
		}
	}
	return &reconfiguration{validators: modelchain.Must(types.NewValidatorSet(validators)), changes: slices.Concat(additions, updates), proofs: proofs}
}

// drawReconfiguration seats every candidate and changes or removes honest validators. It returns nil
// if the faulty validators would then hold a third of the power.
func (c *cluster) drawReconfiguration() *reconfiguration {
	maxPower := uint64(slices.Max(c.config.powers))
	powers := append(slices.Clone(c.config.powers), make([]types.Power, c.config.candidateCount)...)
	for identity := range powers {
		switch {
		case c.faultyKeys.contains(identity):
		case identity >= len(c.config.powers) || c.drawChance(0.3):
			powers[identity] = types.Power(1 + c.Random.Uint64N(2*maxPower))
		case c.drawChance(0.4):
			powers[identity] = 0
		}
	}
	drawn := c.newReconfiguration(powers)
	if 3*c.faultyKeys.sumPower(drawn.validators) >= drawn.validators.GetTotalPower() {
		return nil
	}
	return drawn
}

// newEnactment returns a bundle with the proposal of changes and the votes of all firms.
func (c *cluster) newEnactment(changes action.Changes, proofs []action.OwnershipProof, checkedHeight types.Height) *types.Bundle {
	enact := &action.Enact{Proposal: action.Proposal{ChainID: c.chain.ID, Title: "new set", Deadline: types.MaxExactInteger, Changes: changes}}
	enact.OwnershipProofs = proofs
	for index, firm := range c.chain.Genesis.Firms {
		enact.Sign(firm.Name, modelchain.GetFirmKey(types.FirmID(index)))
	}
	key := modelchain.GetFirmKey(0)
	body := types.BatchBody{
		Kind: types.ActionBatch, CheckedHeight: checkedHeight, Signers: []types.Signer{{Key: key.GetPublicKey()}},
		ActionReference: fmt.Sprint("reconfiguration ", checkedHeight), Action: modelchain.Must(action.Encode(enact)),
	}
	return c.attestBatch(modelchain.Must(body.Sign(c.chain.ID, key)), 0)
}

// submitReconfiguration submits the proposal to random nodes until it is enacted or the workload stops.
func (w *workload) submitReconfiguration(planned *reconfiguration) {
	c := w.cluster
	c.plannedSets = append(c.plannedSets, planned.validators)
	var submit func()
	submit = func() {
		if entry := drawElement(c.Scheduler, c.nodes...); entry.replica != nil {
			if directory, _ := entry.replica.State.GetDirectory(); len(directory.Enacted) > planned.predecessorCount {
				return
			}
			_ = entry.replica.Mempool.SubmitBundle(c.newEnactment(planned.changes, planned.proofs, entry.getTip()))
		}
		if !w.isStopped {
			c.Schedule(3*time.Second, submit)
		}
	}
	submit()
}
