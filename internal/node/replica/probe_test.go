package replica_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/slowtest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestRoundEndsEarlyOnlyIfItsProposerAnswersNoProbe(t *testing.T) {
	const submitInterval = 50 * time.Millisecond
	for _, test := range []struct {
		name                             string
		trafficEnd, pauseStart, pauseEnd time.Duration
		expectedLostRoundCount           uint64
		maxBlockInterval                 time.Duration
	}{
		{"paused before its first slice", time.Minute, 0, time.Minute, 1, 1050 * time.Millisecond},
		{"paused while it streams", time.Minute, 300 * time.Millisecond, time.Minute, 1, 1150 * time.Millisecond},
		{"paused for less than the timeout", time.Minute, 200 * time.Millisecond, 700 * time.Millisecond, 0, 1050 * time.Millisecond},
		{"running without batches", 0, 0, 0, 0, 1050 * time.Millisecond},
	} {
		t.Run(test.name, func(t *testing.T) {
			cluster := newTestCluster(t, 7)
			cluster.waitUntil(10*time.Second, "no height 6", func() bool { return len(cluster.blocks) >= 6 })
			cluster.settleTransfer(0, 5*time.Second)
			view := cluster.nodes[0].replica.State.GetView()
			proposer, entry := cluster.nodes[view.GetProposer(0)], cluster.nodes[view.GetProposer(1)].replica
			initialLostRoundCount := entry.GetStatus().LostRoundCount
			for elapsed := time.Duration(0); entry.State.GetView().GetHeight() <= view.GetHeight() && elapsed < 5*time.Second; elapsed += submitInterval {
				proposer.process.SetPaused(test.pauseStart <= elapsed && elapsed < test.pauseEnd)
				if elapsed < test.trafficEnd {
					transfer := chaintest.NewTransfer(0, 1, 1, fmt.Sprint("probe-", elapsed))
					if err := submitBatch(entry, cluster.fixture.SignTransfers(0, view.GetHeight()-1, transfer)); err != nil {
						t.Fatal(err)
					}
				}
				cluster.scheduler.RunFor(submitInterval)
			}
			interval := entry.State.GetView().Context.ParentTime.ToTime().Sub(view.Context.ParentTime.ToTime())
			lostRoundCount := entry.GetStatus().LostRoundCount - initialLostRoundCount
			if interval == 0 || interval > test.maxBlockInterval || lostRoundCount != test.expectedLostRoundCount {
				t.Errorf("block interval is %s with %d lost rounds, expected at most %s with %d",
					interval, lostRoundCount, test.maxBlockInterval, test.expectedLostRoundCount)
			}
		})
	}
}

func TestNobodyTimesOutWhileRoundTripsAreBelowTheProposalTimeout(t *testing.T) {
	slowtest.SkipIfShort(t)
	distantPeer := chaintest.GetNodeKey(6).GetPublicKey()
	for _, delay := range []time.Duration{25 * time.Millisecond, 75 * time.Millisecond, 190 * time.Millisecond} {
		// One distant validator is the harder case, because decisions are quick and so do not lengthen the timers.
		for _, isOneDistant := range []bool{false, true} {
			cluster, timeoutCount := newTestCluster(t, 7), 0
			cluster.waitUntil(10*time.Second, "no height 6", func() bool { return len(cluster.blocks) >= 6 })
			cluster.network.Intercept = func(message *simnet.Message) bool {
				if message.Channel == transport.Consensus {
					if vote, isVote := chaintest.Must(consensus.DecodeMessage(message.Payload)).(*consensus.VoteMessage); isVote && vote.Vote.Type == types.Timeout {
						timeoutCount++
					}
				}
				if isOneDistant && message.From.ID != distantPeer && message.To.ID != distantPeer {
					return true
				}
				cluster.network.Deliver(*message, delay)
				return false
			}
			for range 15 {
				cluster.settleTransfer(0, 10*time.Second)
			}
			if timeoutCount > 0 {
				t.Errorf("%d timeouts were sent with a one-way delay of %s, for one validator only: %t", timeoutCount, delay, isOneDistant)
			}
		}
	}
}
