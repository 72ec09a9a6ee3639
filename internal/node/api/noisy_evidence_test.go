package api

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/eventloop"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/evidencenet"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// simulatedTimeLoop counts from startTime, because the simulated time of synctest precedes the origin of a Runner.
type simulatedTimeLoop struct {
	*eventloop.Runner
	startTime time.Time
}

func (l simulatedTimeLoop) GetMonotonicTime() time.Duration { return time.Since(l.startTime) }

// submitVotesWithoutSocket runs SubmitEvidence as a call of one connection of address, so that its waits take simulated time.
func submitVotesWithoutSocket(ctx context.Context, handler *service, link *connection, connectionName string, votes [][]byte,
) (*connect.Response[zuvarov1.SubmitEvidenceResponse], error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	current := &call{connection: link, tenant: evidenceTenant, account: link.shares.OpenAccount(evidenceTenant, link.address, connectionName), cancel: cancel}
	defer current.account.Close()
	defer current.releaseTurn()
	defer func() {
		current.mutex.Lock()
		defer current.mutex.Unlock()
		current.phase = endedPhase
	}()
	if err := current.enterLane(ctx, evidenceLane, 0); err != nil {
		return nil, err
	}
	return handler.SubmitEvidence(context.WithValue(ctx, callKey{}, current), connect.NewRequest(&zuvarov1.SubmitEvidenceRequest{Votes: votes}))
}

// checkEvidenceCallBesideNoise submits two conflicting votes while noisyCount other connections of the same address
// repeat submissions of voteCount invalid votes. It returns an error unless the answer has the case within 10 s of simulated time.
func checkEvidenceCallBesideNoise(t *testing.T, noisyCount, voteCount int) (violation error) {
	fixture := newTestFixture()
	synctest.Test(t, func(t *testing.T) {
		state, loop := fixture.NewState(), simulatedTimeLoop{Runner: eventloop.NewRunner(), startTime: time.Now()}
		handler := &service{Dependencies: Dependencies{Evidence: chaintest.Must(evidencenet.New(evidencenet.Config{
			Loop: loop, Network: isolatedNetwork{}, FS: crashfs.New(), Directory: "evidence", State: state,
			Store:       chaintest.Must(store.Open(crashfs.New(), "store", store.Options{})),
			LightClient: chaintest.Must(verify.NewLightClient(fixture.Genesis, modelscheme.Scheme{})),
		}))}}
		loop.Start()
		defer loop.Stop()
		link := &connection{shares: newShares(ServerConfig{}), address: "address"}
		var noisyCallers sync.WaitGroup
		defer noisyCallers.Wait()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()

		invalid := chaintest.NewEquivocation(state.GetView(), 1).First.SignedStatement
		for callerIndex := range noisyCount {
			votes := make([][]byte, voteCount)
			for index := range votes {
				invalid.Round++
				votes[index] = invalid.AppendTo(nil)
			}
			noisyCallers.Go(func() {
				for ctx.Err() == nil {
					_, _ = submitVotesWithoutSocket(ctx, handler, link, fmt.Sprint("noisy-", callerIndex), votes)
					time.Sleep(time.Millisecond)
				}
			})
			time.Sleep(time.Millisecond)
		}

		conflict := chaintest.NewEquivocation(state.GetView(), 2)
		votes, startTime := [][]byte{conflict.First.SignedStatement.AppendTo(nil), conflict.Second.SignedStatement.AppendTo(nil)}, time.Now()
		response, err := submitVotesWithoutSocket(ctx, handler, link, "quiet", votes)
		if elapsed := time.Since(startTime); err != nil {
			violation = fmt.Errorf("the call fails after %v: %w", elapsed, err)
		} else if elapsed > 10*time.Second || len(response.Msg.Cases) != 1 {
			violation = fmt.Errorf("the answer has %d cases after %v, expected 1 within 10s", len(response.Msg.Cases), elapsed)
		}
	})
	return violation
}

// Anonymous callers of one address share its slots, which a submission holds until its votes are checked.
func TestEvidenceCallIsAnsweredBesideANoisyCallerOfItsAddress(t *testing.T) {
	for _, noise := range []struct{ callerCount, voteCount int }{{0, 0}, {32, 400}, {256, maxShortVoteCount + 1}, {256, maxShortVoteCount}, {256, 2}} {
		if err := checkEvidenceCallBesideNoise(t, noise.callerCount, noise.voteCount); err != nil {
			t.Errorf("beside %+v: %v", noise, err)
		}
	}
}
