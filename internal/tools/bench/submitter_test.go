package bench

import (
	"slices"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestBacklogOfOneFirmDelaysNoOther(t *testing.T) {
	r := newReplay(&workload{rows: make([]row, 5)})
	r.firms, r.signers = []string{"busy", "quiet"}, []types.FirmID{0, 0, 0, 0, 1}
	s := newSubmitter(r)
	s.queues[0].maxPendingCount, s.queues[0].backlog, s.queues[1].backlog = 2, []int{0, 1, 2, 3}, []int{4}
	for pass, expected := range [][]int{{0, 1, 4}, {2}, {3}} {
		var submitted []int
		hasBacklog, err := s.drainBacklogs(func(first int) error {
			submitted = append(submitted, first)
			return nil
		})
		if err != nil || !slices.Equal(submitted, expected) || hasBacklog != (pass < 2) {
			t.Fatalf("pass %d submitted rows %v, expected %v; backlog %t, error %v", pass, submitted, expected, hasBacklog, err)
		}
		s.queues[0].pendingCount.Add(-1)
	}
}
