package api

import (
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/knownissue"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1/zuvarov1connect"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestHandshakeFloodDelaysNoOtherCallerOfItsAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const floodCount = 400
		arbiter := newShares(ServerConfig{Logger: slog.New(slog.DiscardHandler)})
		runHandshake := func(number int) {
			c := &connection{shares: arbiter, address: "127.0.0.1/32", name: fmt.Sprint(number), lifetime: t.Context(), tenant: anonymousTenant}
			if err := c.chargeWork(handshakeCost); err != nil {
				t.Error(err)
			}
		}
		var flood sync.WaitGroup
		defer flood.Wait()
		for number := range floodCount {
			flood.Go(func() { runHandshake(number) })
		}
		synctest.Wait()
		startTime := time.Now()
		var violation error
		if runHandshake(floodCount); time.Since(startTime) > 10*handshakeCost {
			violation = fmt.Errorf("a handshake waited %s behind %d others", time.Since(startTime), floodCount)
		}
		knownissue.ExpectFailure(t, "resources-not-shared-by-firm", violation)
	})
}

// The node builds the response in one turn, and charges its memory only afterwards.
func TestListGroupsBuildsAtMostOnePage(t *testing.T) {
	node, post := startTestNode(t), *trade
	post.Rows = slices.Repeat(trade.Rows, types.MaxGroupTransfers/len(trade.Rows))
	for firm := range types.FirmID(2) {
		var batches []*types.Batch
		for number := range ledger.MaxFirmGroups {
			batches = append(batches, node.signAction(firm, fmt.Sprint("trade-", number), &post))
		}
		node.commitBatches(batches...)
	}
	governance := zuvarov1connect.NewGovernanceServiceClient(node.httpClient, node.url)
	response, err := callMethod(governance.ListGroups, &zuvarov1.ListGroupsRequest{IncludeEnded: true}, node.signFirmToken(1))
	node.check(err)
	var violation error
	if rowCount := len(response.Groups) * len(post.Rows); rowCount > zuvarov1.MaxPageSize {
		violation = fmt.Errorf("the response has %d rows, expected at most %d", rowCount, zuvarov1.MaxPageSize)
	}
	knownissue.ExpectFailure(t, "resources-not-shared-by-firm", violation)
}
