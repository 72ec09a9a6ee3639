package client

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// The client has seen only every second block, so each needs a proof, and they come faster than the proofs.
func TestSlowHistoryProofsBuildNoQueue(t *testing.T) {
	const blockSpacing, proofTime, heightSlack = 200 * time.Millisecond, 400 * time.Millisecond, 16
	synctest.Test(t, func(t *testing.T) {
		tracker := newChainTracker(nil, nil)
		var callers sync.WaitGroup
		for height := types.Height(heightSlack); height < 200 && !t.Failed(); height += 2 {
			block := new(provenBlock)
			block.Header.Context = types.Context{Version: types.ContextVersion4, Height: height}
			callers.Go(func() {
				startTime := time.Now()
				linked, err := tracker.extendLineage(t.Context(), height-heightSlack, block, func([]*provenBlock) error {
					time.Sleep(proofTime)
					return nil
				})
				if err != nil || linked.GetHeight() < height-heightSlack || linked.GetHeight() > height || tracker.lineage.findBlock(linked.GetHeight()) != linked {
					t.Errorf("got block %v and error %v, expected a linked one of the %d up to height %d", linked, err, heightSlack, height)
				}
				if delay := time.Since(startTime); delay > proofTime {
					t.Errorf("the caller at height %d waited %s, expected at most one proof", height, delay)
				}
			})
			time.Sleep(blockSpacing)
		}
		callers.Wait()
	})
}
