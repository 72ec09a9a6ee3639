package verify

import (
	"cmp"
	"math/big"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// removeCopies returns the first of the outcomes of each position. It skips nil elements.
func removeCopies(outcomes []*provenOutcome) (originals []*provenOutcome, copies []CopiedFile) {
	copies = []CopiedFile{}
	originalByPosition := map[branchPosition]*provenOutcome{}
	for _, proven := range outcomes {
		if proven == nil {
			continue
		}
		if original := originalByPosition[proven.position]; original != nil {
			copies = append(copies, CopiedFile{File: proven.fileName, Original: original.fileName})
		} else {
			originalByPosition[proven.position], originals = proven, append(originals, proven)
		}
	}
	return originals, copies
}

func (r *AuditReport) sumOutcomes(outcomes []*provenOutcome) {
	r.StatusCounts, r.DisputedCounts, r.SettledAmounts = map[string]int{}, map[string]int{}, map[types.Asset]string{}
	sums, hasGroup := map[types.Asset]*big.Int{}, map[branchPosition]bool{}
	for _, proven := range outcomes {
		outcome := &proven.outcome
		if r.isDisputed(proven) {
			r.StatusCounts[disputedStatus]++
			r.DisputedCounts[outcome.GetReportedStatus().String()]++
			continue
		}
		r.StatusCounts[outcome.GetReportedStatus().String()]++
		if outcome.Status == types.StatusSettled && outcome.GroupSize > 0 {
			r.countLeg(proven, hasGroup)
		}
		if outcome.Status == types.StatusSettled && outcome.Kind == types.TransferOutcome {
			sum := new(big.Int).SetUint64(uint64(outcome.Transfer.Amount))
			sums[outcome.Transfer.Asset] = sum.Add(sum, cmp.Or(sums[outcome.Transfer.Asset], new(big.Int)))
		}
	}
	for asset, sum := range sums {
		r.SettledAmounts[asset] = sum.String()
	}
}

func (r *AuditReport) isDisputed(proven *provenOutcome) bool {
	return r.DisputedHeight > 0 && proven.position.Height >= r.DisputedHeight
}

// removeEarlierStages sets EarlierStages, and returns the other outcomes.
func (r *AuditReport) removeEarlierStages(outcomes []*provenOutcome) []*provenOutcome {
	ends := map[referenceKey]*provenOutcome{}
	for _, proven := range outcomes {
		if proven.outcome.Status.IsInterim() {
			ends[proven.getReferenceKey()] = nil
		}
	}
	for _, proven := range outcomes {
		status := proven.outcome.Status
		if end, isOpened := ends[proven.getReferenceKey()]; isOpened && end == nil && status.UsesReference() && !status.IsInterim() && !r.isDisputed(proven) {
			ends[proven.getReferenceKey()] = proven
		}
	}
	return slices.DeleteFunc(slices.Clone(outcomes), func(proven *provenOutcome) bool {
		end := ends[proven.getReferenceKey()]
		if end == nil || !proven.outcome.Status.IsInterim() || r.isDisputed(proven) {
			return false
		}
		r.EarlierStages = append(r.EarlierStages, CopiedFile{File: proven.fileName, Original: end.fileName})
		return true
	})
}

// countLeg adds a settled outcome of a group, a trade or a cycle. hasGroup holds the first position of each group so far.
func (r *AuditReport) countLeg(proven *provenOutcome, hasGroup map[branchPosition]bool) {
	outcome, start := &proven.outcome, proven.position
	if outcome.Kind == types.CreditOutcome || outcome.Kind == types.DebitOutcome {
		r.CyclePositionCount++
	}
	if outcome.Kind != types.TransferOutcome && outcome.Kind != types.ReferenceOutcome {
		return
	}
	if start.Index -= uint32(outcome.GroupIndex); !hasGroup[start] {
		hasGroup[start], r.MissingLegCount = true, r.MissingLegCount+int(outcome.GroupSize)
	}
	if outcome.Kind == types.TransferOutcome {
		r.MissingLegCount--
	}
}
