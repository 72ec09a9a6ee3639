package client

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/wait"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1/zuvarov1connect"
)

// pagingNode serves full pages of a statement over a link that needs entryTime for each entry.
type pagingNode struct {
	zuvarov1connect.QueryServiceClient
	downloads, nodeDownloads *downloadMeter
	entryTime                time.Duration
}

func (n pagingNode) GetStatement(ctx context.Context, request *connect.Request[zuvarov1.GetStatementRequest]) (*connect.Response[zuvarov1.GetStatementResponse], error) {
	page, startTime := new(zuvarov1.GetStatementResponse), time.Now()
	for range cmp.Or(request.Msg.GetPageSize(), zuvarov1.MaxPageSize) {
		if err := wait.ForDelay(ctx, n.entryTime); err != nil {
			return nil, err
		}
		if page.Entries = append(page.Entries, new(zuvarov1.Entry)); time.Since(startTime) > slowDownloadTime {
			n.downloads.arrivalTime.Store(new(time.Now()))
			n.nodeDownloads.arrivalTime.Store(new(time.Now()))
		}
	}
	return connect.NewResponse(page), nil
}

func TestDefaultPageOfAStatementFollowsTheLink(t *testing.T) {
	runWithArchiveFixture(t, func(t *testing.T, f *archiveFixture) {
		c := f.openClient(Options{})
		c.pool.nodes[0].IsOwn = true
		for _, test := range []struct {
			entryTime                   time.Duration
			requestedSize, expectedSize uint32
		}{{40 * time.Millisecond, 0, initialPageSize / 8}, {time.Microsecond, 0, zuvarov1.MaxPageSize}, {time.Microsecond, 7, 7}} {
			c.pool.nodes[0].Query = pagingNode{downloads: &c.pool.downloads, nodeDownloads: &c.pool.nodes[0].downloads, entryTime: test.entryTime}
			entryCount := 0
			for range 6 {
				page, err := c.readStatementPage(t.Context(), "", &zuvarov1.GetStatementRequest{PageSize: test.requestedSize})
				if entryCount = len(page.GetEntries()); err != nil {
					t.Fatalf("%+v: %v", test, err)
				}
			}
			if entryCount != int(test.expectedSize) {
				t.Errorf("%+v: the sixth page has %d entries", test, entryCount)
			}
		}
	})
}

// readPages reads entryCount entries from the first of seven nodes, or from three others. It returns the number of requests.
func readPages(t *testing.T, entryCount int, getEntryTime func(nodeIndex int) time.Duration) int {
	pool := &nodePool{minHedgeDelay: 100 * time.Millisecond}
	for range 7 {
		pool.nodes = append(pool.nodes, new(node))
	}
	var sizer pageSizer
	var requestCount atomic.Int64
	for entryCount > 0 {
		sizer.readPage(t.Context(), &pool.downloads, func(ctx context.Context, pageSize uint32) int {
			var answeredNodes []*node
			needsMoreNodes := func(pendingNodes []*node) bool {
				nodes := slices.Concat(answeredNodes, pendingNodes)
				return len(nodes) < 3 && !slices.Contains(nodes, pool.nodes[0])
			}
			err := request[bool]{getCandidates: pool.getAllNodes, workTime: historyReadTime, send: func(ctx context.Context, n *node) (bool, error) {
				requestCount.Add(1)
				remainingTime := time.Duration(pageSize) * getEntryTime(slices.Index(pool.nodes, n))
				for ; remainingTime > slowDownloadTime && wait.ForDelay(ctx, slowDownloadTime) == nil; remainingTime -= slowDownloadTime {
					pool.downloads.arrivalTime.Store(new(time.Now()))
					n.downloads.arrivalTime.Store(new(time.Now()))
				}
				return true, wait.ForDelay(ctx, remainingTime)
			}}.askCandidates(ctx, pool, needsMoreNodes, func(answer answer[bool]) passAction {
				if answeredNodes = append(answeredNodes, answer.node); needsMoreNodes(nil) {
					return awaitPendingNodes
				}
				return acceptAnswer
			})
			if entryCount -= int(pageSize); err != nil {
				t.Fatal(err)
			}
			return int(pageSize)
		})
	}
	return int(requestCount.Load())
}

func TestPagedReadLeavesASlowOwnNode(t *testing.T) {
	for slowNodeCount, maxDuration := range map[int]time.Duration{1: 2 * downloadHedgeDelay, 2: 4 * downloadHedgeDelay} {
		synctest.Test(t, func(t *testing.T) {
			startTime := time.Now()
			readPages(t, 60_000, func(nodeIndex int) time.Duration {
				if nodeIndex < slowNodeCount {
					return 2 * time.Millisecond
				}
				return time.Microsecond
			})
			if duration := time.Since(startTime); duration > maxDuration {
				t.Errorf("the read took %v with %d slow nodes, expected at most %v", duration, slowNodeCount, maxDuration)
			}
		})
	}
}

func TestPagedReadRequestsFewCopiesIfAllNodesAreSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pageCount, maxCopyCount = 100, 5
		if requestCount := readPages(t, pageCount*initialPageSize, func(int) time.Duration { return 2 * time.Millisecond }); requestCount > pageCount+maxCopyCount {
			t.Errorf("%d pages took %d requests, expected at most %d copies", pageCount, requestCount, maxCopyCount)
		}
	})
}
