package client

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// newLookupWithOutage returns a lookup that decides only used references during outageDuration.
func newLookupWithOutage(outageDuration time.Duration) func(context.Context, []types.Transfer, types.Height) (*indexAnswer, error) {
	startTime := time.Now()
	return func(_ context.Context, transfers []types.Transfer, _ types.Height) (*indexAnswer, error) {
		answer := new(indexAnswer)
		for _, transfer := range transfers {
			answer.firstUses = append(answer.firstUses, types.Position{Height: types.Height(transfer.Amount)})
			answer.isUndecided = append(answer.isUndecided, transfer.Amount == 0 && time.Since(startTime) < outageDuration)
		}
		if !answer.hasDecidedReference() {
			return nil, ErrNoQuorum
		}
		return answer, nil
	}
}

func TestShortenedReferenceCheckWithoutAQuorumReachesLaterReferences(t *testing.T) {
	const referenceCount = 1000
	for name, test := range map[string]struct {
		outageDuration       time.Duration
		expectedDecidedIndex int
	}{
		"a receipt decides the last reference":  {time.Hour, referenceCount - 1},
		"unused references stay in their order": {time.Millisecond, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			transfers := make([]types.Transfer, referenceCount)
			transfers[referenceCount-1].Amount = 1 // The amount is the height of the first use.
			queue := &checkQueue{uplink: new(uplink), lookUp: newLookupWithOutage(test.outageDuration)}
			queue.uplink.congestion.setFor(time.Hour)
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			answer, err := queue.fetchAnswer(ctx, ctx, transfers, 0, 0)
			if err != nil {
				t.Fatalf("%s: %v", name, err)
			}
			if index := slices.Index(answer.isUndecided, false); index != test.expectedDecidedIndex || answer.firstUses[index].Height != types.Height(transfers[index].Amount) {
				t.Errorf("%s: reference %d is decided first, with the use %v", name, index, answer.firstUses[index])
			}
		})
	}
}

func TestRepeatedReferenceCheckContinuesAfterAPartlyPaidGroup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rowCount = 1000
		c, f, rows := &Client{lifetime: t.Context()}, new(firm), make([]*row, rowCount)
		for index := range rows {
			rows[index] = new(row)
		}
		rows[0].transfer.Amount, rows[rowCount-2].transfer.Amount = 1, 1
		f.checks.uplink, f.checks.lookUp = new(uplink), newLookupWithOutage(time.Hour)
		f.checks.uplink.congestion.setFor(time.Hour)
		// The group of row 0 stays undecided, so its job checks the same rows again.
		for _, expectedIndex := range []int{0, rowCount - 2, 0} {
			if _, err := c.checkReferences(t.Context(), f, rows, 0); err != nil || rows[expectedIndex].isUndecided {
				t.Fatalf("row %d is undecided, with the error %v", expectedIndex, err)
			}
		}
		if _, err := c.checkReferences(t.Context(), f, rows[:rowCount-1], 0); err != nil || rows[0].isUndecided {
			t.Errorf("a check of fewer rows did not start at row 0, with the error %v", err)
		}
	})
}
