package client

import (
	"cmp"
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

const slowEntryTime = 1900 * time.Microsecond

// nodeLink describes one node of a comparison. Without a statusLatency, a status waits behind a page.
type nodeLink struct {
	entryTime, statusLatency time.Duration
	isOwn                    bool
}

func TestFirstComparisonLeavesASlowOwnNodeBesideAPausedNode(t *testing.T) {
	for pausedIndex := 1; pausedIndex < proofchain.FirmCount; pausedIndex++ {
		for _, isOwn := range []bool{false, true} {
			checkFirstComparison(t, map[int]nodeLink{0: {entryTime: slowEntryTime}, pausedIndex: {entryTime: time.Hour, isOwn: isOwn}})
		}
	}
}

func TestFirstComparisonAsksAnOwnNodeThatMissedTheSurvey(t *testing.T) {
	nearLink := nodeLink{entryTime: slowEntryTime, statusLatency: time.Millisecond}
	checkFirstComparison(t, map[int]nodeLink{0: nearLink, 1: {statusLatency: 50 * time.Millisecond, isOwn: true}, 2: nearLink, 3: nearLink})
}

// checkFirstComparison fails unless a statement of firm 0 ends before the second comparison.
func checkFirstComparison(t *testing.T, links map[int]nodeLink) {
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
			entryTime := time.Microsecond + links[index].entryTime
			n.IsOwn = links[index].isOwn
			n.Query = pagingNode{downloads: &c.pool.downloads, nodeDownloads: &n.downloads, entryTime: entryTime}
			n.Chain = surveyedNode{chainID: c.chainID, latency: cmp.Or(links[index].statusLatency, initialPageSize*entryTime)}
		}
		startTime := time.Now()
		for entryCount := 0; entryCount < 20_000; {
			page, err := c.readStatementPage(t.Context(), ownFirm, new(zuvarov1.GetStatementRequest))
			if entryCount += len(page.GetEntries()); err != nil {
				t.Fatal(err)
			}
		}
		if duration := time.Since(startTime); duration > 2*downloadHedgeDelay {
			t.Errorf("the read took %v with the links %+v, expected at most %v", duration, links, 2*downloadHedgeDelay)
		}
	})
}
