package ledger

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// MaxFirmMandates bounds the mandates of one firm that are valid or were charged on the current day.
const MaxFirmMandates = 4096

// Mandate lets the cycles of a clearing house debit one account. A revoked one has Expiry 0. It stays for the rest of a day on
// which it was charged, so that a new grant keeps the day's sum.
type Mandate struct {
	action.GrantMandate

	// dailySum is the sum of the settled debits on day, which counts as in ApprovalThreshold.
	day      uint64
	dailySum types.Amount
	// firstSequence is that of the first instruction since the mandate last became valid. It covers no older cycle. It is 0 for a
	// mandate from before types.Protocol5.
	firstSequence uint64
}

// IsValidAt reports whether the mandate authorizes a debit in a block with blockTime.
func (m *Mandate) IsValidAt(blockTime types.Time) bool { return blockTime < m.Expiry }

// GetDailySum returns the sum of the debits under the mandate on the UTC day of parentTime.
func (m *Mandate) GetDailySum(parentTime types.Time) types.Amount {
	return m.getSumOfDay(uint64(parentTime) / millisecondsPerDay)
}

func (m *Mandate) getSumOfDay(day uint64) types.Amount {
	if m.day != day {
		return 0
	}
	return m.dailySum
}

// findMandate returns the index that the mandate has, or would have, in f.Mandates.
func (f *Firm) findMandate(house types.FirmID, account types.AccountID) (index int, isFound bool) {
	return slices.BinarySearchFunc(f.Mandates, account, func(mandate Mandate, account types.AccountID) int {
		return cmp.Or(cmp.Compare(mandate.Account, account), cmp.Compare(mandate.House, house))
	})
}

// checkMandate returns types.StatusSettled if a mandate covers leg, a debit of cycle, at now, and otherwise the cause.
func (d *Directory) checkMandate(cycle *Instruction, leg *Leg, now types.Time, day uint64) types.Status {
	owner := &d.Firms[leg.DebitFirm]
	index, isFound := owner.findMandate(cycle.Firm, leg.Debit)
	if !isFound || !owner.Mandates[index].IsValidAt(now) || (cycle.sequence != 0 && cycle.sequence < owner.Mandates[index].firstSequence) {
		return types.StatusNoMandate
	}
	if mandate := &owner.Mandates[index]; leg.Amount > mandate.DailyCap-min(mandate.getSumOfDay(day), mandate.DailyCap) {
		return types.StatusLimitExceeded
	}
	return types.StatusSettled
}

// detachMandates returns the firm with mandates that the execution may modify. It copies them once in a block.
func (e *Execution) detachMandates(owner types.FirmID) *Firm {
	e.detachDirectory()
	firm := &e.directory.Firms[owner]
	if committed := e.ledger.directory.Firms; int(owner) < len(committed) && len(firm.Mandates) > 0 &&
		len(committed[owner].Mandates) > 0 && &firm.Mandates[0] == &committed[owner].Mandates[0] {
		firm.Mandates = slices.Clone(firm.Mandates)
	}
	return firm
}

// chargeMandate records a debit that checkMandate has accepted.
func (e *Execution) chargeMandate(owner, house types.FirmID, account types.AccountID, amount types.Amount) {
	firm := e.detachMandates(owner)
	index, _ := firm.findMandate(house, account)
	mandate := &firm.Mandates[index]
	mandate.day, mandate.dailySum = e.getDay(), mandate.getSumOfDay(e.getDay())+amount
	e.settledDeadline = GetEarlierDeadline(e.settledDeadline, mandate.Expiry)
}

func (e *actionExecution) grantMandate(grant *action.GrantMandate) *Refusal {
	now := e.view.Context.ParentTime
	if _, refusal := e.requireAccount(grant.Account, true); refusal != nil {
		return refusal
	}
	switch {
	case int(grant.House) >= len(e.directory.Firms):
		return newRefusal(types.StatusNotFound, "no firm has the number %d", grant.House)
	case grant.House == e.signer.Firm:
		return newRefusal(types.StatusNotPermitted, "firm %q needs no mandate for its own account", e.getFirm().Name)
	case now >= grant.Expiry:
		return newRefusal(types.StatusExpired, "the expiry %s has passed", grant.Expiry.ToTime())
	}
	firm, granted := e.detachMandates(e.signer.Firm), Mandate{GrantMandate: *grant}
	if e.view.Protocol >= types.Protocol5 {
		granted.firstSequence = e.instructions.getNextSequence()
	}
	if index, isFound := firm.findMandate(grant.House, grant.Account); isFound {
		mandate := &firm.Mandates[index]
		if !mandate.IsValidAt(now) {
			mandate.firstSequence = granted.firstSequence
		}
		mandate.GrantMandate = *grant
		return nil
	}
	firm.Mandates = slices.DeleteFunc(firm.Mandates, func(other Mandate) bool { return !other.IsValidAt(now) && other.GetDailySum(now) == 0 })
	if len(firm.Mandates) == MaxFirmMandates {
		return newRefusal(types.StatusLimitExceeded, "firm %q has %d mandates", firm.Name, MaxFirmMandates)
	}
	index, _ := firm.findMandate(grant.House, grant.Account)
	firm.Mandates = slices.Insert(firm.Mandates, index, granted)
	return nil
}

func (e *actionExecution) revokeMandate(revocation *action.RevokeMandate) *Refusal {
	index, isFound := e.getFirm().findMandate(revocation.House, revocation.Account)
	if !isFound || !e.getFirm().Mandates[index].IsValidAt(e.view.Context.ParentTime) {
		return newRefusal(types.StatusNotFound, "firm number %d has no mandate for account %d of firm %q", revocation.House, revocation.Account, e.getFirm().Name)
	}
	e.detachMandates(e.signer.Firm).Mandates[index].Expiry = 0
	return nil
}

func (d *Directory) appendMandates(buffer []byte) []byte {
	for index := range d.Firms {
		buffer = codec.AppendList(buffer, d.Firms[index].Mandates, func(mandate *Mandate, buffer []byte) []byte {
			buffer = binary.BigEndian.AppendUint16(buffer, uint16(mandate.House))
			for _, value := range [...]uint64{uint64(mandate.Account), uint64(mandate.DailyCap), uint64(mandate.Expiry), mandate.day, uint64(mandate.dailySum)} {
				buffer = binary.BigEndian.AppendUint64(buffer, value)
			}
			return buffer
		})
	}
	return buffer
}

func (d *Directory) readMandates(reader *codec.Reader) {
	for index := range d.Firms {
		d.Firms[index].Mandates = codec.ReadList(reader, MaxFirmMandates, func(reader *codec.Reader) Mandate {
			return Mandate{
				GrantMandate: action.GrantMandate{
					House: types.FirmID(reader.ReadUint16()), Account: types.AccountID(reader.ReadUint64()),
					DailyCap: types.Amount(reader.ReadUint64()), Expiry: types.ReadTime(reader),
				},
				day: reader.ReadUint64(), dailySum: types.Amount(reader.ReadUint64()),
			}
		})
	}
}

func (d *Directory) appendMandateSequences(buffer []byte) []byte {
	for index := range d.Firms {
		for _, mandate := range d.Firms[index].Mandates {
			buffer = binary.AppendUvarint(buffer, mandate.firstSequence)
		}
	}
	return buffer
}

func (d *Directory) readMandateSequences(reader *codec.Reader) {
	for _, firm := range d.Firms {
		for index := range firm.Mandates {
			firm.Mandates[index].firstSequence = reader.ReadUvarint()
		}
	}
}
