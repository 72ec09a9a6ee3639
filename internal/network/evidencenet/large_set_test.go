package evidencenet_test

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

var largeSetSize = flag.Int("evidencenet.validators", transport.MaxDirectFanout+4, "number of validators of TestLargeSetNamesOffendersInTimeOverFewLinks")

func TestLargeSetNamesOffendersInTimeOverFewLinks(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	const maxPeerCount = 100
	count := *largeSetSize
	var faulty []int
	for index := count/3 - 1; index < count; index++ {
		faulty = append(faulty, index)
	}
	cluster := newTestCluster(t, count, defaults, faulty...)
	peers := make([]map[*simnet.Endpoint]bool, count)
	cluster.network.Intercept = func(message *simnet.Message) bool {
		if index, _ := cluster.chain.Genesis.Validators.FindNodeKey(message.To.ID); message.Channel == transport.Evidence {
			if peers[index] == nil {
				peers[index] = map[*simnet.Endpoint]bool{}
			}
			peers[index][message.From] = true
		}
		return true
	}
	// Nodes outside the signer's group hold one vote each: of a lost round, and of the round of the commit.
	lostRound := cluster.newDoubleVote(3, count-1)
	cluster.observe(1, count-1, lostRound.First.SignedStatement)
	cluster.observe(40, count-1, lostRound.Second.SignedStatement)
	agreeing := cluster.getStatement(types.Prevote, 4, cluster.readCommit(4).Certificate.Round)
	cluster.observe(2, count-2, cluster.sign(agreeing, count-2))
	cluster.observe(41, count-2, cluster.sign(withValue(agreeing, 1), count-2))
	offenses := []types.Offense{newOffense(count-1, 3, types.Equivocation), newOffense(count-2, 4, types.Equivocation)}
	startHeight := cluster.getTip()
	if !cluster.scheduler.RunUntil(time.Minute, func() bool { return cluster.commitHeights[offenses[0]] != 0 && cluster.commitHeights[offenses[1]] != 0 }) ||
		cluster.commitHeights[offenses[0]] > startHeight+20 {
		t.Fatalf("the offenses were shown at height %d, and committed are %v", startHeight, cluster.commitHeights)
	}
	t.Logf("the split votes were committed after %d and %d heights", cluster.commitHeights[offenses[0]]-startHeight, cluster.commitHeights[offenses[1]]-startHeight)

	startTime, startHeight := cluster.scheduler.GetTime(), cluster.getTip()
	cluster.submitProofs(3, cluster.forgeCommit(2, cluster.readCommit(2).Certificate.Round, func(header *types.Header) { header.Payload.Time++ }))
	if !cluster.scheduler.RunUntil(10*time.Second, func() bool {
		return !slices.ContainsFunc(cluster.nodes, func(node *testNode) bool {
			return !node.hasExecutedEvidence || node.Evidence.GetStatus().ForkCount == 0
		})
	}) {
		t.Error("some node lacks the proof of the fork after 10 s")
	}
	t.Logf("every node had the proof of the fork after %v", cluster.scheduler.GetTime()-startTime)
	if !cluster.scheduler.RunUntil(time.Minute, func() bool { return len(cluster.commitHeights) > count/3 }) || cluster.getTip() > startHeight+20 {
		t.Errorf("%d offenses were committed in %d heights, expected over %d in 20", len(cluster.commitHeights), cluster.getTip()-startHeight, count/3)
	}
	for index := range peers {
		if len(peers[index]) > maxPeerCount {
			t.Errorf("validator %d got evidence messages from %d peers, expected at most %d", index, len(peers[index]), maxPeerCount)
		}
	}
}

// The holder seldom proposes, and nearly all its links lead to silent validators.
func TestOffenseThatOneSmallValidatorHoldsReachesThePower(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	const holder, validatorCount = 4, 1000
	powers := slices.Concat(slices.Repeat([]types.Power{25_000}, holder), []types.Power{100}, slices.Repeat([]types.Power{1}, validatorCount-holder-1))
	offenders := []int{995, 996, 997, 998, 999}
	cluster := newTestClusterWithPowers(t, powers, holder+1, defaults, offenders...)
	for _, offender := range offenders {
		doubleVote := cluster.newDoubleVote(2, offender)
		cluster.submitVotes(holder, doubleVote.First.SignedStatement, doubleVote.Second.SignedStatement)
		cluster.expectCommit(newOffense(offender, 2, types.Equivocation))
	}
}
