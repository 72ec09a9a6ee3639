package client

import (
	"cmp"
	"context"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/wait"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1/zuvarov1connect"
)

// pagingNode serves full pages of a statement over a link that needs entryTime for each entry.
type pagingNode struct {
	zuvarov1connect.QueryServiceClient
	downloads *downloadMeter
	entryTime time.Duration
}

func (n pagingNode) GetStatement(ctx context.Context, request *connect.Request[zuvarov1.GetStatementRequest]) (*connect.Response[zuvarov1.GetStatementResponse], error) {
	page, startTime := new(zuvarov1.GetStatementResponse), time.Now()
	for range cmp.Or(request.Msg.GetPageSize(), zuvarov1.MaxPageSize) {
		if err := wait.ForDelay(ctx, n.entryTime); err != nil {
			return nil, err
		}
		if page.Entries = append(page.Entries, new(zuvarov1.Entry)); time.Since(startTime) > slowDownloadTime {
			n.downloads.arrivalTime.Store(new(time.Now()))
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
			c.pool.nodes[0].Query = pagingNode{downloads: &c.pool.downloads, entryTime: test.entryTime}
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
