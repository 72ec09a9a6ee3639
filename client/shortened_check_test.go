package client

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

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
			transfers, startTime := make([]types.Transfer, referenceCount), time.Now()
			transfers[referenceCount-1].Amount = 1 // The amount is the height of the first use.
			queue := &checkQueue{uplink: new(uplink), lookUp: func(_ context.Context, transfers []types.Transfer, _ types.Height) (*indexAnswer, error) {
				answer := new(indexAnswer)
				for _, transfer := range transfers {
					answer.firstUses = append(answer.firstUses, types.Position{Height: types.Height(transfer.Amount)})
					answer.isUndecided = append(answer.isUndecided, transfer.Amount == 0 && time.Since(startTime) < test.outageDuration)
				}
				if !answer.hasDecidedReference() {
					return nil, ErrNoQuorum
				}
				return answer, nil
			}}
			queue.uplink.congestion.setFor(time.Hour)
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			answer, err := queue.fetchAnswer(ctx, ctx, transfers, 0)
			if err != nil {
				t.Fatalf("%s: %v", name, err)
			}
			if index := slices.Index(answer.isUndecided, false); index != test.expectedDecidedIndex || answer.firstUses[index].Height != types.Height(transfers[index].Amount) {
				t.Errorf("%s: reference %d is decided first, with the use %v", name, index, answer.firstUses[index])
			}
		})
	}
}
