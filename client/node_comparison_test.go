package client

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/wait"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/proofchain"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1/zuvarov1connect"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// surveyedNode answers GetStatus after latency.
type surveyedNode struct {
	zuvarov1connect.ChainServiceClient
	chainID types.Hash
	latency time.Duration
}

func (n surveyedNode) GetStatus(ctx context.Context, _ *connect.Request[zuvarov1.GetStatusRequest]) (*connect.Response[zuvarov1.GetStatusResponse], error) {
	return connect.NewResponse(&zuvarov1.GetStatusResponse{ChainId: n.chainID.String()}), wait.ForDelay(ctx, n.latency)
}

func TestFirstComparisonLeavesASlowOwnNodeBesideAPausedNode(t *testing.T) {
	for pausedIndex := 1; pausedIndex < proofchain.FirmCount; pausedIndex++ {
		synctest.Test(t, func(t *testing.T) {
			ownFirm := proofchain.GetFirmName(0)
			config := Config{Genesis: proofchain.New(types.NewDefaultParameters(), 1, 1, 1, 1).Genesis}
			for firm := range types.FirmID(proofchain.FirmCount) {
				config.Endpoints = append(config.Endpoints,
					Endpoint{URL: fmt.Sprint("http://127.0.0.1:", 1+int(firm)), Firm: proofchain.GetFirmName(firm), TrustedBy: []string{AnyFirm}})
			}
			c, err := New(config, Options{Logger: slog.New(slog.DiscardHandler)})
			if err != nil {
				t.Fatal(err)
			}
			defer c.Close()
			slices.SortFunc(c.pool.nodes, func(a, b *node) int { return strings.Compare(a.URL, b.URL) })
			for index, n := range c.pool.nodes {
				// Concurrent timers of duration 0 in a synctest bubble crash the race detector.
				entryTime := time.Microsecond + map[int]time.Duration{0: 1900 * time.Microsecond, pausedIndex: time.Hour}[index]
				n.Query = pagingNode{downloads: &c.pool.downloads, nodeDownloads: &n.downloads, entryTime: entryTime}
				n.Chain = surveyedNode{chainID: c.chainID, latency: initialPageSize * entryTime} // A status waits behind a page.
			}
			startTime := time.Now()
			for entryCount := 0; entryCount < 20_000; {
				page, err := c.readStatementPage(t.Context(), ownFirm, new(zuvarov1.GetStatementRequest))
				if entryCount += len(page.GetEntries()); err != nil {
					t.Fatal(err)
				}
			}
			if duration := time.Since(startTime); duration > 2*downloadHedgeDelay {
				t.Errorf("the read took %v with node %d paused, expected at most %v", duration, pausedIndex, 2*downloadHedgeDelay)
			}
		})
	}
}
