package ledger

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// GetRequiredBond returns the bond for power, or more than types.MaxAmount if no bond is enough.
func GetRequiredBond(parameters *types.Parameters, power types.Power) types.Amount {
	high, low := bits.Mul64(uint64(power), parameters.BondPerPower)
	if high != 0 {
		return ^types.Amount(0)
	}
	return types.Amount(low)
}

// GetRequiredBond returns the bond for each validator of firm at the higher of its power in the
// latest fixed set and its power in the roster.
func (d *Directory) GetRequiredBond(firm string) types.Amount {
	powers := map[string]types.Power{}
	for index := range d.Tenures {
		if tenure := &d.Tenures[index]; tenure.Firm == firm && tenure.LastHeight == 0 {
			powers[tenure.Name] = tenure.Power
		}
	}
	for index := range d.Roster.GetCount() {
		if validator := d.Roster.GetValidator(index); validator.Firm == firm {
			powers[validator.Name] = max(powers[validator.Name], validator.Power)
		}
	}
	var total types.Power
	for _, power := range powers {
		total += power
	}
	return GetRequiredBond(&d.Parameters, total)
}

// GetLockingHeight returns the last height of the latest ended tenure of firm that evidence can still
// name, or 0. The firm withdraws nothing until there is none.
func (d *Directory) GetLockingHeight(firm string, firstUnexpiredHeight types.Height) (height types.Height) {
	for index := range d.Tenures {
		if tenure := &d.Tenures[index]; tenure.Firm == firm && !tenure.IsExpired(firstUnexpiredHeight) {
			height = max(height, tenure.LastHeight)
		}
	}
	return height
}

func (d *Directory) checkBond(firm *Firm, bond types.Amount) *Refusal {
	if required := d.GetRequiredBond(firm.Name); bond < required {
		return newRefusal(types.StatusInsufficientBond, "the validators of firm %q require a bond of %s %s, and it would be %s",
			firm.Name, d.BondAsset.FormatAmount(required), d.BondAsset.GetCode(), d.BondAsset.FormatAmount(bond))
	}
	return nil
}

func (d *Directory) checkBondAsset(asset types.Asset) *Refusal {
	if asset != d.BondAsset {
		return newRefusal(types.StatusAssetMismatch, "bonds are in %s, not in %s", d.BondAsset, asset)
	}
	return nil
}

// checkBondDebit checks that the bond of firm contains movement.
func (d *Directory) checkBondDebit(firm *Firm, movement action.Movement) *Refusal {
	refusal := d.checkBondAsset(movement.Asset)
	if refusal == nil && firm.Bond < movement.Amount {
		return newRefusal(types.StatusInsufficientFunds, "the bond of firm %q is %s", firm.Name, d.BondAsset.FormatAmount(firm.Bond))
	}
	return refusal
}

func (e *actionExecution) postBond(movement action.Movement) *Refusal {
	refusal := e.directory.checkBondAsset(movement.Asset)
	if refusal != nil {
		return refusal
	}
	if refusal = e.debitAccount(movement); refusal == nil {
		e.getFirm().Bond += movement.Amount
	}
	return refusal
}

func (e *actionExecution) withdrawBond(movement action.Movement) *Refusal {
	firm := e.getFirm()
	if firm.IsBondFrozen {
		return newRefusal(types.StatusBondLocked, "the bond of firm %q is frozen until the other firms resolve it", firm.Name)
	}
	if height := e.directory.GetLockingHeight(firm.Name, e.offenses.GetFirstUnexpiredHeight()); height != 0 {
		return newRefusal(types.StatusBondLocked, "a past key of firm %q signs up to height %d, and evidence has expired only below height %d",
			firm.Name, height, e.offenses.GetFirstUnexpiredHeight())
	}
	refusal := e.directory.checkBondDebit(firm, movement)
	if refusal == nil {
		refusal = e.directory.checkBond(firm, firm.Bond-movement.Amount)
	}
	if refusal != nil {
		return refusal
	}
	// A removed firm cannot open an account in the bond asset.
	account := e.accounts.getAccount(movement.Account)
	isPayout := e.view.Protocol >= types.Protocol3 && firm.Status == FirmRemoved && account != nil && account.firm != firm.ID
	if refusal = e.creditAccount(movement, !isPayout); refusal == nil {
		firm.Bond -= movement.Amount
	}
	return refusal
}

// countOffenses returns the offense count that a resolution must name to unfreeze the bond. All heights before
// types.Protocol3, or a freeze in the genesis, count as one offense.
func (f *Firm) countOffenses() uint64 {
	if f.OffenseCount == 0 && f.IsBondFrozen {
		return 1
	}
	return max(f.OffenseCount, f.resolvedOffenseCount)
}

// initializeOffenseCounts runs at the switch to types.Protocol3. The earlier protocols keep no record of a resolved offense
// after its tenure has expired, so unused votes for count 1 may exist for any firm whose bond is not frozen.
func (d *Directory) initializeOffenseCounts() {
	for index := range d.Firms {
		if firm := &d.Firms[index]; !firm.IsBondFrozen {
			firm.resolvedOffenseCount = 1
		}
	}
}

func (d *Directory) appendOffenseCounts(buffer []byte) []byte {
	for index := range d.Firms {
		buffer = binary.BigEndian.AppendUint64(buffer, d.Firms[index].OffenseCount)
		buffer = binary.BigEndian.AppendUint64(buffer, d.Firms[index].resolvedOffenseCount)
	}
	return buffer
}

func (d *Directory) readOffenseCounts(reader *codec.Reader) {
	for index := range d.Firms {
		d.Firms[index].OffenseCount, d.Firms[index].resolvedOffenseCount = reader.ReadUint64(), reader.ReadUint64()
	}
}

func (e *actionExecution) resolveBond(firm *Firm, resolution *action.ResolveOffenses) *Refusal {
	if !firm.IsBondFrozen {
		return newRefusal(types.StatusNotPermitted, "the bond of firm %q is not frozen", firm.Name)
	}
	forfeiture, offenseCount := resolution.Movement, firm.countOffenses()
	if resolution.OffenseCount <= firm.resolvedOffenseCount {
		return newRefusal(types.StatusNotPermitted, "offense count %d of firm %q is already resolved; review its evidence, and propose again with --offense-count %d",
			resolution.OffenseCount, firm.Name, offenseCount)
	}
	// A forfeiture outlasts a further offense, or the firm could void each vote on one by offending again.
	if resolution.OffenseCount > offenseCount || (resolution.OffenseCount < offenseCount && forfeiture.Amount == 0) {
		return newRefusal(types.StatusNotPermitted, "the proposal is for an offense count of %d, and that of firm %q is %d; review its evidence, and propose again with --offense-count",
			resolution.OffenseCount, firm.Name, offenseCount)
	}
	refusal := e.directory.checkBondDebit(firm, forfeiture)
	if refusal == nil && forfeiture.Amount > 0 {
		refusal = e.creditAccount(forfeiture, false)
	}
	if refusal == nil {
		firm.Bond, firm.IsBondFrozen = firm.Bond-forfeiture.Amount, resolution.OffenseCount < offenseCount
		if e.view.Protocol >= types.Protocol3 {
			firm.OffenseCount, firm.resolvedOffenseCount = offenseCount, resolution.OffenseCount
		}
	}
	return refusal
}

// ListConvictedFirms returns the names of the firms with a validator whose conviction the directory remembers.
func (d *Directory) ListConvictedFirms() (firms []string) {
	for index := range d.Tenures {
		if tenure := &d.Tenures[index]; tenure.IsConvicted && !slices.Contains(firms, tenure.Firm) {
			firms = append(firms, tenure.Firm)
		}
	}
	return firms
}
