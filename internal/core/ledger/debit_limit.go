package ledger

import (
	"bytes"
	"cmp"
	"iter"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// MaxFirmDebitLimits bounds the debit limits of one firm. Those of revoked keys are dropped to make room.
const MaxFirmDebitLimits = 256

// usageSlotCount is the number of records into which a period's debits are merged. A debit counts for at most one slot
// longer than the period.
const usageSlotCount = 32

// DebitLimit caps what Key debits of Asset in any interval of PeriodMs of block time. It is immutable.
type DebitLimit struct {
	action.SetDebitLimit
	// usage is in ascending order of time.
	usage []usageRecord
}

// usageRecord is the sum of some debits, of which the last was in the block with time.
type usageRecord struct {
	time   types.Time
	amount types.Amount
}

// limitID identifies a debit limit.
type limitID struct {
	signer types.Signer
	asset  types.Asset
}

func (l *DebitLimit) getID(firm types.FirmID) limitID {
	return limitID{types.Signer{Firm: firm, Key: l.Key}, l.Asset}
}

// getCountedUsage returns the records that count in a block whose parent has parentTime.
func (l *DebitLimit) getCountedUsage(parentTime types.Time) []usageRecord {
	usage := l.usage
	for len(usage) > 0 && usage[0].time+types.Time(l.PeriodMs) <= parentTime {
		usage = usage[1:]
	}
	return usage
}

// GetUsage returns the debits that count against the limit in a block whose parent has parentTime.
func (l *DebitLimit) GetUsage(parentTime types.Time) (sum types.Amount) {
	for _, record := range l.getCountedUsage(parentTime) {
		sum = addSaturating(sum, record.amount)
	}
	return sum
}

// findKeyLimits returns the range of DebitLimits that belongs to key.
func (f *Firm) findKeyLimits(key crypto.Ed25519PublicKey) (first, end int) {
	first, _ = slices.BinarySearchFunc(f.DebitLimits, &key, func(limit DebitLimit, key *crypto.Ed25519PublicKey) int {
		return bytes.Compare(limit.Key[:], key[:])
	})
	for end = first; end < len(f.DebitLimits) && f.DebitLimits[end].Key == key; {
		end++
	}
	return first, end
}

// findLimit returns the index of the limit of key for asset, or the index at which to insert it.
func (f *Firm) findLimit(key crypto.Ed25519PublicKey, asset types.Asset) (index int, isFound bool) {
	index, end := f.findKeyLimits(key)
	for index < end && f.DebitLimits[index].Asset != asset {
		index++
	}
	return index, index < end
}

// IsLimited reports whether key has a debit limit for any asset.
func (f *Firm) IsLimited(key crypto.Ed25519PublicKey) bool {
	first, end := f.findKeyLimits(key)
	return first < end
}

// trimLimits enforces MaxFirmDebitLimits.
func (f *Firm) trimLimits() *Refusal {
	if len(f.DebitLimits) > MaxFirmDebitLimits {
		f.DebitLimits = slices.DeleteFunc(slices.Clone(f.DebitLimits), func(limit DebitLimit) bool { return f.getKeyRoles(limit.Key) == 0 })
	}
	if len(f.DebitLimits) > MaxFirmDebitLimits {
		return newRefusal(types.StatusLimitExceeded, "firm %q would have %d debit limits, the limit is %d", f.Name, len(f.DebitLimits), MaxFirmDebitLimits)
	}
	return nil
}

func (e *actionExecution) setDebitLimit(change *action.SetDebitLimit) *Refusal {
	if _, refusal := e.directory.requireAsset(change.Asset); refusal != nil {
		return refusal
	}
	firm, limit := *e.getFirm(), DebitLimit{SetDebitLimit: *change}
	index, isFound := firm.findLimit(change.Key, change.Asset)
	firm.DebitLimits = slices.Clone(firm.DebitLimits)
	switch roles := firm.getKeyRoles(change.Key); {
	case change.Amount == types.MaxAmount && !isFound:
		return newRefusal(types.StatusNotFound, "key %s has no debit limit for %s", change.Key, change.Asset)
	case change.Amount == types.MaxAmount:
		firm.DebitLimits = slices.Delete(firm.DebitLimits, index, index+1)
		delete(e.charges, limit.getID(firm.ID))
	case roles == 0:
		return newRefusal(types.StatusNotFound, "key %s is not a key of firm %q", change.Key, firm.Name)
	case roles&types.RoleAdmin != 0:
		return newRefusal(types.StatusNotPermitted, "key %s has the admin role, so it could lift its own limit; limit a key without that role", change.Key)
	case isFound:
		firm.DebitLimits[index].SetDebitLimit = *change
	default:
		firm.DebitLimits = slices.Insert(firm.DebitLimits, index, limit)
	}
	refusal := firm.trimLimits()
	if refusal == nil {
		*e.getFirm() = firm
	}
	return refusal
}

// listInheritableLimits returns the limits of the keys that changes revoke, and then all limits from the lowest amount.
func (f *Firm) listInheritableLimits(changes []types.FirmKey) (limits []DebitLimit) {
	for _, change := range changes {
		if first, end := f.findKeyLimits(change.PublicKey); change.Roles == 0 {
			limits = append(limits, f.DebitLimits[first:end]...)
		}
	}
	return append(limits, slices.SortedStableFunc(slices.Values(f.DebitLimits), func(left, right DebitLimit) int { return cmp.Compare(left.Amount, right.Amount) })...)
}

// changeKeys is Firm.setKeys. A key that gains the power to debit, and is no admin, inherits a limit and its usage for
// each asset that has any. So no order of the steps of a rotation leaves the new key unlimited.
func (e *actionExecution) changeKeys(changes []types.FirmKey) *Refusal {
	previous, firm := e.getFirm(), *e.getFirm()
	if refusal := firm.setKeys(changes); refusal != nil {
		return refusal
	}
	const debitRoles = types.RoleSubmit | types.RoleApprove
	inheritableLimits := previous.listInheritableLimits(changes)
	firm.DebitLimits = slices.Clone(firm.DebitLimits)
	sources := map[limitID]limitID{}
	for _, change := range changes {
		if previous.getKeyRoles(change.PublicKey)&debitRoles != 0 || change.Roles&debitRoles == 0 || isAdminKey(change) {
			continue
		}
		for _, limit := range inheritableLimits {
			if index, isFound := firm.findLimit(change.PublicKey, limit.Asset); !isFound {
				source := limit.getID(firm.ID)
				limit.Key = change.PublicKey
				firm.DebitLimits, sources[limit.getID(firm.ID)] = slices.Insert(firm.DebitLimits, index, limit), source
			}
		}
	}
	if refusal := firm.trimLimits(); refusal != nil {
		return refusal
	}
	for inheritor, source := range sources {
		e.addCharge(inheritor, e.charges[source])
	}
	*previous = firm
	return nil
}

func (e *Execution) hasDebitLimits(firm types.FirmID) bool {
	return len(e.directory.Firms[firm].DebitLimits) > 0
}

// getLimits iterates over the limits that the leg at row is charged to: that of its signer, or those of the valid
// approvals of its firm.
func (e *Execution) getLimits(target *instruction, row int) iter.Seq2[limitID, *DebitLimit] {
	return func(yield func(limitID, *DebitLimit) bool) {
		current := &target.legs[row]
		firm, signers := &e.directory.Firms[current.signer.Firm], target.approvals
		if signers == nil {
			signers = []types.Signer{*current.signer}
		}
		for _, signer := range signers {
			if signer.Firm != firm.ID || (target.approvals != nil && !e.directory.canApprove(signer)) {
				continue
			}
			if index, isFound := firm.findLimit(signer.Key, current.transfer.Asset); isFound &&
				!yield(limitID{signer, current.transfer.Asset}, &firm.DebitLimits[index]) {
				return
			}
		}
	}
}

// exceedsLimit reports whether the leg at row, with the earlier legs of its signer, is above a debit limit.
func (e *Execution) exceedsLimit(target *instruction, row int) bool {
	var amount types.Amount
	for _, earlier := range target.legs[:row+1] {
		if current := &target.legs[row]; *earlier.signer == *current.signer && earlier.transfer.Asset == current.transfer.Asset {
			amount = addSaturating(amount, earlier.transfer.Amount)
		}
	}
	for id, limit := range e.getLimits(target, row) {
		if addSaturating(addSaturating(limit.GetUsage(e.view.Context.ParentTime), e.charges[id]), amount) > limit.Amount {
			return true
		}
	}
	return false
}

func (e *Execution) chargeLimits(target *instruction, row int) {
	for id := range e.getLimits(target, row) {
		e.addCharge(id, target.legs[row].transfer.Amount)
	}
}

func (e *Execution) addCharge(id limitID, amount types.Amount) {
	if amount == 0 {
		return
	}
	if e.charges == nil {
		e.charges = map[limitID]types.Amount{}
	}
	e.charges[id] = addSaturating(e.charges[id], amount)
}

// recordCharges adds the block's charges to the usage of their limits. Each changes one limit, so their order is free.
func (e *Execution) recordCharges(blockTime types.Time) {
	isCloned := map[types.FirmID]bool{}
	for id, amount := range e.charges {
		firm := &e.editDirectory().Firms[id.signer.Firm]
		index, isFound := firm.findLimit(id.signer.Key, id.asset)
		if !isFound {
			continue
		}
		if !isCloned[firm.ID] {
			firm.DebitLimits, isCloned[firm.ID] = slices.Clone(firm.DebitLimits), true
		}
		limit := &firm.DebitLimits[index]
		usage, slotLength := limit.getCountedUsage(e.view.Context.ParentTime), types.Time((limit.PeriodMs+usageSlotCount-1)/usageSlotCount)
		if last := len(usage) - 1; last >= 0 && usage[last].time/slotLength == blockTime/slotLength {
			usage, amount = usage[:last], addSaturating(usage[last].amount, amount)
		}
		limit.usage = append(slices.Clip(usage), usageRecord{blockTime, amount})
	}
}
