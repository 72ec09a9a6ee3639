package ledger

import (
	"encoding/binary"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	millisecondsPerDay = 24 * 60 * 60 * 1000
	// dailyThresholdBit is set in the encoded amount of a daily threshold, whose day and sum follow.
	dailyThresholdBit = types.MaxAmount + 1
)

// ApprovalThreshold bounds the debits of an asset that one key may authorize.
type ApprovalThreshold struct {
	Asset  types.Asset
	Amount types.Amount
	// IsDaily says that Amount bounds the sum of a day's single-key debits, instead of each row.
	IsDaily bool

	// dailySum is that sum on day, which counts the UTC days from 1970 to a block's parent time.
	day      uint64
	dailySum types.Amount
}

func (t *ApprovalThreshold) appendTo(buffer []byte) []byte {
	if !t.IsDaily {
		return binary.BigEndian.AppendUint64(t.Asset.AppendTo(buffer), uint64(t.Amount))
	}
	buffer = binary.BigEndian.AppendUint64(t.Asset.AppendTo(buffer), uint64(t.Amount|dailyThresholdBit))
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer, t.day), uint64(t.dailySum))
}

func readApprovalThreshold(reader *codec.Reader) ApprovalThreshold {
	threshold := ApprovalThreshold{Asset: types.ReadAsset(reader), Amount: types.Amount(reader.ReadUint64())}
	if threshold.IsDaily = threshold.Amount >= dailyThresholdBit; threshold.IsDaily {
		threshold.Amount -= dailyThresholdBit
		threshold.day, threshold.dailySum = reader.ReadUint64(), types.Amount(reader.ReadUint64())
	}
	return threshold
}

// findThreshold returns the firm's threshold for asset, or nil.
func (f *Firm) findThreshold(asset types.Asset) *ApprovalThreshold {
	for index := range f.Thresholds {
		if f.Thresholds[index].Asset == asset {
			return &f.Thresholds[index]
		}
	}
	return nil
}

// findLimit returns the threshold that applies to a debit of firm for the benefit of creditFirm, or nil. From types.Protocol4 on,
// a daily one does not apply to a sweep between the firm's own accounts.
func (d *Directory) findLimit(firm, creditFirm types.FirmID, asset types.Asset) *ApprovalThreshold {
	threshold := d.Firms[firm].findThreshold(asset)
	if threshold != nil && threshold.IsDaily && firm == creditFirm && d.Protocol >= types.Protocol4 {
		return nil
	}
	return threshold
}

// isExceededBy reports whether a further debit of amount needs two keys. t may be nil.
func (t *ApprovalThreshold) isExceededBy(amount types.Amount) bool {
	return t != nil && amount > t.Amount-min(t.dailySum, t.Amount)
}

// mayExceedThreshold is false only if instruction needs no second key. It counts all earlier legs, and so looks up no key.
func (d *Directory) mayExceedThreshold(instruction *Instruction) bool {
	var sum types.Amount
	for index := range instruction.Legs {
		leg := &instruction.Legs[index]
		if sum = min(sum+leg.Amount, types.MaxAmount); d.findLimit(leg.DebitFirm, leg.getPayee(), leg.Asset).isExceededBy(sum) {
			return true
		}
	}
	return false
}

// dailySums holds the single-key debits that would settle together, by daily threshold. The directory must not change during its use.
type dailySums map[*ApprovalThreshold]types.Amount

// addLeg counts leg, which one key has signed, and reports whether it is above the threshold.
func (s *dailySums) addLeg(directory *Directory, leg *Leg) bool {
	threshold, amount := directory.findLimit(leg.DebitFirm, leg.getPayee(), leg.Asset), leg.Amount
	if threshold != nil && threshold.IsDaily {
		if *s == nil {
			*s = dailySums{}
		}
		amount = min((*s)[threshold]+amount, types.MaxAmount) // Every threshold is below MaxAmount.
		(*s)[threshold] = amount
	}
	return threshold.isExceededBy(amount)
}

func (f *Firm) hasDailyThreshold(asset types.Asset) bool {
	threshold := f.findThreshold(asset)
	return threshold != nil && threshold.IsDaily
}

// needsTwoKeys reports whether the row of group at index is above its firm's threshold. A daily one also counts the earlier rows.
func (d *Directory) needsTwoKeys(group *PendingGroup, debitFirms []types.FirmID, index int) bool {
	firm, asset, amount := &d.Firms[debitFirms[index]], group.Rows[index].Asset, group.Rows[index].Amount
	for earlierIndex, earlier := range group.Rows[:index] {
		if debitFirms[earlierIndex] == firm.ID && earlier.Asset == asset && firm.hasDailyThreshold(asset) {
			amount = min(amount+earlier.Amount, types.MaxAmount) // Every threshold is below MaxAmount.
		}
	}
	return firm.findThreshold(asset).isExceededBy(amount)
}

// detachThreshold returns an existing threshold in a copy that the execution may modify.
func (e *Execution) detachThreshold(firmID types.FirmID, asset types.Asset) *ApprovalThreshold {
	e.detachDirectory()
	firm := &e.directory.Firms[firmID]
	firm.Thresholds = slices.Clone(firm.Thresholds)
	return firm.findThreshold(asset)
}

// addToDailySum records a single-key debit of firm. A negated amount reverses one.
func (e *Execution) addToDailySum(firm, creditFirm types.FirmID, asset types.Asset, amount types.Amount) {
	if threshold := e.directory.findLimit(firm, creditFirm, asset); threshold != nil && threshold.IsDaily {
		e.detachThreshold(firm, asset).dailySum += amount
	}
}

func (e *Execution) getDay() uint64 { return uint64(e.view.Context.ParentTime) / millisecondsPerDay }

// resetDailySums clears the sums of earlier days.
func (e *Execution) resetDailySums() {
	for index := range e.directory.Firms {
		for _, threshold := range e.directory.Firms[index].Thresholds {
			if threshold.IsDaily && threshold.day != e.getDay() {
				detached := e.detachThreshold(types.FirmID(index), threshold.Asset)
				detached.day, detached.dailySum = e.getDay(), 0
				e.directory.requestReview(types.FirmID(index))
			}
		}
	}
}

// setApprovalThreshold replaces the firm's threshold for the asset. A change of a daily amount keeps the day's sum.
func (e *actionExecution) setApprovalThreshold(threshold ApprovalThreshold) *Refusal {
	if _, refusal := e.directory.requireAsset(threshold.Asset); refusal != nil {
		return refusal
	}
	firm := e.getFirm()
	if threshold.IsDaily {
		threshold.day = e.getDay()
		if previous := firm.findThreshold(threshold.Asset); previous != nil {
			threshold.dailySum = previous.dailySum
		}
	}
	firm.Thresholds = slices.DeleteFunc(slices.Clone(firm.Thresholds), func(other ApprovalThreshold) bool { return other.Asset == threshold.Asset })
	if threshold.Amount < types.MaxAmount {
		firm.Thresholds = append(firm.Thresholds, threshold)
	}
	e.directory.requestReview(firm.ID)
	return nil
}
