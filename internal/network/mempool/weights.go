package mempool

import (
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// Under contention, each firm gets a part of a block and of a root's window that follows its weight. So firms with a third of the
// power cannot take much more than a third, however many they are. See journal/weighted-shares.md.
const (
	// A firm's weight is its part of the power in units of 1/weightScale, plus an equal part of 1/equalWeightDivisor.
	weightScale, equalWeightDivisor = 1 << 16, 4
	// A firm is failing while most of its recent rows have failed. Its weight is then divided by failingDivisor. Beyond their
	// shares, all such firms together can fill 1/failingFreeDivisor of a window or a block, while half of it is free. That costs no goodput.
	failingDivisor, failingFreeDivisor = 8, 16
	// Each block with rows of a firm multiplies its row counts by rowDecay, so a pause does not end its failing.
	// Every firm is assumed to have priorRowCount accepted rows.
	rowDecay, priorRowCount = 0.9, 256
)

// weight is the claim of a share or an origin.
type weight struct {
	value     uint64
	isFailing bool
}

// costSum is the cost of some bundles, of which failing firms have failingCost.
type costSum struct{ totalCost, failingCost types.Work }

func (s costSum) addCost(cost types.Work, owner weight) costSum {
	if s.totalCost += cost; owner.isFailing {
		s.failingCost += cost
	}
	return s
}

// fitsFreeCost reports whether owner may raise a sum to s without regard to its share of limit.
func (s costSum) fitsFreeCost(limit types.Work, owner weight) bool {
	if owner.isFailing {
		return s.failingCost <= limit/failingFreeDivisor && s.totalCost <= limit/2
	}
	return s.totalCost-s.failingCost <= limit
}

type firmRecord struct {
	powerWeight                      uint64
	acceptedRowCount, failedRowCount float64
	// mismatchedRowCount is apart from failedRowCount, because a gateway sends one row of asset_mismatch with each payment, as its record.
	mismatchedRowCount float64
}

func (r *firmRecord) isFailing() bool {
	return r.failedRowCount+max(r.mismatchedRowCount-r.acceptedRowCount, 0) > r.acceptedRowCount+priorRowCount
}

// firmWeights is indexed by FirmID.
type firmWeights []firmRecord

// getWeight returns that of the transfers of firm, or of its actions, which its failed rows do not lower.
func (w firmWeights) getWeight(firm types.FirmID, isAction bool) weight {
	result := weight{value: weightScale / equalWeightDivisor / uint64(max(len(w), 1))}
	if int(firm) >= len(w) {
		return result
	}
	if result.value += w[firm].powerWeight; !isAction && w[firm].isFailing() {
		result.value, result.isFailing = result.value/failingDivisor, true
	}
	result.value = max(result.value, 1)
	return result
}

func (w firmWeights) getShareWeight(key shareKey) weight {
	if key.isRepeat {
		return w.getWeight(types.FirmID(len(w)), true)
	}
	return w.getWeight(key.firm, key.isAdmin)
}

// HandleResults updates the weights from the results of a committed block, and the firms after it. It precedes EnterRound.
func (m *Mempool) HandleResults(results *ledger.Results, firms []ledger.Firm) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.weights = append(m.weights, make(firmWeights, max(len(firms)-len(m.weights), 0))...)
	powers, totalPower := m.view.Validators.SumPowerByFirm(), m.view.Validators.GetTotalPower()
	for id := range firms {
		m.weights[id].powerWeight = uint64(weightScale * float64(powers[firms[id].Name]) / float64(totalPower))
	}
	hasRows := make([]bool, len(m.weights))
	for index, batch := range results.GetBatches() {
		firm, statuses := int(batch.Signers[0].Firm), results.GetStatuses(results.GetRangeAt(index))
		if batch.Kind == types.ActionBatch || firm >= len(m.weights) || !isFirmsOwnBatch(statuses) {
			continue
		}
		record := &m.weights[firm]
		if !hasRows[firm] {
			hasRows[firm], record.acceptedRowCount, record.failedRowCount = true, rowDecay*record.acceptedRowCount, rowDecay*record.failedRowCount
			record.mismatchedRowCount *= rowDecay
		}
		record.addStatuses(statuses)
	}
}

// isFirmsOwnBatch is false for the statuses of a batch that any proposer can add in a firm's name: a committed one, or one of another key.
func isFirmsOwnBatch(statuses []byte) bool {
	return len(statuses) > 0 && types.Status(statuses[0]) != types.StatusRepeatedBatch && types.Status(statuses[0]) != types.StatusUnauthorized
}

func (r *firmRecord) addStatuses(statuses []byte) {
	var acceptedCount, mismatchedCount int
	for _, status := range statuses {
		if types.Status(status).IsAccepted() || types.Status(status).IsInterim() {
			acceptedCount++
		} else if types.Status(status) == types.StatusAssetMismatch {
			mismatchedCount++
		}
	}
	r.acceptedRowCount, r.mismatchedRowCount = r.acceptedRowCount+float64(acceptedCount), r.mismatchedRowCount+float64(mismatchedCount)
	r.failedRowCount += float64(len(statuses) - acceptedCount - mismatchedCount)
}
