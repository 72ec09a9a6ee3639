package consensus

import (
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// sumTally holds the largest sum of each sender for one step. Groups are disjoint, so one sum of each can be added.
type sumTally struct {
	*environment
	sums []*groupSum
	// hasInvalidSum is set once a total has failed. Sums are then checked singly, in the background.
	hasInvalidSum, isChecking bool
}

type groupSum struct {
	types.SignedStatement
	sender     int
	power      types.Power
	isVerified bool
}

// addSum ignores a sum with a signer outside the group of sender.
func (t *sumTally) addSum(sender int, sum types.SignedStatement) {
	if !sum.Signers.Fits(t.view.Validators.GetCount()) {
		return
	}
	group := t.getGroup(sender)
	for index := range sum.Signers.GetIndexes() {
		if !group.contains(index) {
			return
		}
	}
	added := &groupSum{SignedStatement: sum, sender: sender, power: t.view.Validators.SumPower(sum.Signers)}
	if index := slices.IndexFunc(t.sums, func(held *groupSum) bool { return held.sender == sender }); index < 0 && added.power > 0 {
		t.sums = append(t.sums, added)
	} else if index >= 0 && added.power > t.sums[index].power {
		t.sums[index] = added
	}
}

// selectSums returns the largest sum of each group for statement, and their power.
func (t *sumTally) selectSums(statement types.Statement) (selected []*groupSum, power types.Power) {
	offsets := map[validatorGroup]int{}
	for _, sum := range t.sums {
		if sum.Statement != statement {
			continue
		}
		group := t.getGroup(sum.sender)
		if offset, isListed := offsets[group]; !isListed {
			offsets[group], selected, power = len(selected), append(selected, sum), power+sum.power
		} else if sum.power > selected[offset].power {
			selected[offset], power = sum, power+sum.power-selected[offset].power
		}
	}
	return selected, power
}

// buildCertificate returns the verified total for statement, or nil while there is no quorum of valid sums. It costs
// one pairing check. After a background check it calls onChecked.
func (t *sumTally) buildCertificate(statement types.Statement, onChecked func()) *types.SignedStatement {
	validators := t.view.Validators
	selected, power := t.selectSums(statement)
	if t.isChecking || !validators.IsQuorum(power) {
		return nil
	}
	unverified := slices.DeleteFunc(slices.Clone(selected), func(sum *groupSum) bool { return sum.isVerified })
	if !t.hasInvalidSum || len(unverified) == 0 {
		total, signatures := types.SignedStatement{Statement: statement}, make([]crypto.BLSSignature, len(selected))
		total.Signers = types.NewBitmap(validators.GetCount())
		for offset, sum := range selected {
			signatures[offset] = sum.Signature
			for index := range sum.Signers.GetIndexes() {
				total.Signers.Add(index)
			}
		}
		var err error
		if total.Signature, err = t.config.Scheme.Aggregate(signatures); err == nil && total.VerifyQuorum(t.config.Scheme, t.view.ChainID, validators) == nil {
			return &total
		}
		t.hasInvalidSum = true
	}
	if len(unverified) > 0 {
		t.startCheck(unverified, onChecked)
	}
	return nil
}

func (t *sumTally) startCheck(sums []*groupSum, onChecked func()) {
	view, scheme, areValid := t.view, t.config.Scheme, make([]bool, len(sums))
	t.isChecking = true
	t.emitEffect(RunInBackground{
		Work: func() {
			for offset, sum := range sums {
				areValid[offset] = sum.Verify(scheme, view.ChainID, view.Validators) == nil
			}
		},
		Done: func() {
			for offset, sum := range sums {
				if sum.isVerified = areValid[offset]; !sum.isVerified {
					t.sums = slices.DeleteFunc(t.sums, func(held *groupSum) bool { return held.sender == sum.sender })
					t.distrustPeer(view.Validators.GetValidator(sum.sender).NodeKey)
				}
			}
			if t.isChecking = false; t.view == view {
				onChecked()
				t.dispatcher.applyRules()
			}
		},
	})
}
