package node

import (
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/network/health"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/replica"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

func TestCommitOfAnOldBlockDoesNotKeepPushedEpochProofsOut(t *testing.T) {
	fixture := chaintest.NewFixture(chaintest.Options{ValidatorCount: 4})
	// The recent time is ahead, so that a busy machine does not make it old.
	for age, expected := range map[time.Duration]bool{time.Minute: true, -time.Minute: false} {
		state := fixture.NewState()
		n := &node{prober: new(health.Prober), replica: &replica.Replica{State: state, LightClient: chaintest.Must(verify.NewLightClient(fixture.Genesis, modelscheme.Scheme{}))}}
		block := types.NewBlock(state.GetView().Context, types.Time(time.Now().Add(-age).UnixMilli()), 0, nil, nil, nil)
		result := chaintest.Must(state.ExecuteBlock(block))
		state.Commit(result)
		n.commits.observeCommit(result)
		if _, isAccepting := (pushedEpochProofs{n}).GetLastEpoch(); isAccepting != expected {
			t.Errorf("isAccepting is %t after a block of age %v, expected %t", isAccepting, age, expected)
		}
	}
}
