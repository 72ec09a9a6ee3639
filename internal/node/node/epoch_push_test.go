package node

import (
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/network/health"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/config"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/replica"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// isAcceptingPushes asks one of validatorCount validators, which has just committed a block of age.
func isAcceptingPushes(validatorCount int, age time.Duration) bool {
	fixture := chaintest.NewFixture(chaintest.Options{ValidatorCount: validatorCount})
	state := fixture.NewState()
	n := &node{prober: new(health.Prober), replica: &replica.Replica{State: state, LightClient: chaintest.Must(verify.NewLightClient(fixture.Genesis, modelscheme.Scheme{}))}}
	n.home = &config.Home{NodeKey: chaintest.GetNodeKey(0)}
	block := types.NewBlock(state.GetView().Context, types.Time(time.Now().Add(-age).UnixMilli()), 0, nil, nil, nil)
	result := chaintest.Must(state.ExecuteBlock(block))
	state.Commit(result)
	n.commits.observeCommit(result)
	_, isAccepting := pushedEpochProofs{n}.GetLastEpoch()
	return isAccepting
}

func TestCommitOfAnOldBlockDoesNotKeepPushedEpochProofsOut(t *testing.T) {
	// The recent time is ahead, so that a busy machine does not make it old.
	for age, expected := range map[time.Duration]bool{time.Minute: true, -time.Minute: false} {
		if isAccepting := isAcceptingPushes(4, age); isAccepting != expected {
			t.Errorf("isAccepting is %t after a block of age %v, expected %t", isAccepting, age, expected)
		}
	}
}

func TestValidatorThatCommitsAloneAcceptsPushedEpochProofs(t *testing.T) {
	if !isAcceptingPushes(1, -time.Minute) {
		t.Error("isAccepting is false after a recent block")
	}
}
