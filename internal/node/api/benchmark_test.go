package api

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1/zuvarov1connect"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// signBatches returns batches of firm 0 that are admissible at the next height.
func (n *testNode) signBatches(batchCount, rowCount int) []*types.Batch {
	height, batches := n.dependencies.History.GetHeight(), make([]*types.Batch, batchCount)
	for index := range batches {
		transfers := make([]types.Transfer, rowCount)
		for row := range transfers {
			transfers[row] = newTransfer(0, 0, 1, fmt.Sprint("reference-", height, "-", index, "-", row))
		}
		batches[index] = n.SignTransfers(0, height, transfers...)
	}
	return batches
}

// BenchmarkEntryNode runs one block's share of one entry node among 40, with the client in the same
// process. It reports the median time to admit the batches, and from the confirm certificate to the
// last decoded response.
func BenchmarkEntryNode(b *testing.B) {
	for _, load := range []struct {
		name                            string
		callCount, batchCount, rowCount int
	}{
		{"150_batches_of_50_in_50_calls", 50, 150, 50},
		{"750_batches_of_1_in_50_calls", 50, 750, 1},
		{"750_batches_of_1_in_750_calls", 750, 750, 1},
	} {
		for _, codec := range []string{"protobuf", "json"} {
			b.Run(load.name+"/"+codec, func(b *testing.B) {
				node := startTestNode(b)
				if node.ledger = zuvarov1connect.NewLedgerServiceClient(node.httpClient, node.url); codec == "json" {
					node.ledger = zuvarov1connect.NewLedgerServiceClient(node.httpClient, node.url, connect.WithProtoJSON())
				}
				var admissionTimes, responseTimes []time.Duration
				for b.Loop() {
					batches, startTime := node.signBatches(load.batchCount, load.rowCount), time.Now()
					var calls sync.WaitGroup
					for chunk := range slices.Chunk(batches, load.batchCount/load.callCount) {
						calls.Go(func() { receiveAllResults(b, node.ledger, chunk) })
					}
					node.takeAdmitted(load.batchCount)
					admissionTimes = append(admissionTimes, time.Since(startTime))
					height := node.commitUnconfirmed(batches...).Block.GetHeight()
					time.Sleep(20 * time.Millisecond) // The confirm round.
					startTime = time.Now()
					node.confirmHeight(height)
					calls.Wait()
					responseTimes = append(responseTimes, time.Since(startTime))
				}
				for unit, times := range map[string][]time.Duration{"admission-ms": admissionTimes, "response-ms": responseTimes} {
					slices.Sort(times)
					b.ReportMetric(times[len(times)/2].Seconds()*1000, unit)
				}
				b.ReportMetric(0, "ns/op")
			})
		}
	}
}

func receiveAllResults(b *testing.B, client zuvarov1connect.LedgerServiceClient, batches []*types.Batch) {
	stream := chaintest.Must(client.SubmitBatches(b.Context(), connect.NewRequest(newSubmitRequest(batches...))))
	defer stream.Close()
	remainingCount := len(batches)
	for remainingCount > 0 && stream.Receive() {
		for _, result := range stream.Msg().Results {
			if remainingCount--; result.Error != nil {
				b.Error(result.Error)
			}
		}
	}
	if remainingCount > 0 {
		b.Error(stream.Err())
	}
}

// BenchmarkQueries reads 20 stored blocks of 15,000 transfers each, all on one account.
func BenchmarkQueries(b *testing.B) {
	const heightCount, batchCount, rowCount = 20, 300, 50
	node := startTestNode(b)
	for range heightCount {
		node.commitBatches(node.signBatches(batchCount, rowCount)...)
	}
	token := node.signAuditorToken()
	b.Run("feed_scan_of_all_blocks", func(b *testing.B) {
		for b.Loop() {
			for page := new(zuvarov1.ReadFeedResponse); !page.IsCurrent; {
				page = chaintest.Must(callMethod(node.query.ReadFeed, &zuvarov1.ReadFeedRequest{Firm: chaintest.GetFirmName(1), Cursor: page.NextCursor}, token))
			}
		}
	})
	b.Run("statement_page_of_20000_entries", func(b *testing.B) {
		for b.Loop() {
			chaintest.Must(callMethod(node.query.GetStatement, &zuvarov1.GetStatementRequest{FirstHeight: 5}, token))
		}
	})
	b.Run("uncached_receipt", func(b *testing.B) {
		for count := uint64(0); b.Loop(); count++ {
			position := &zuvarov1.Position{Height: 1 + count%(heightCount-2)}
			chaintest.Must(callMethod(node.ledger.GetTransfer, &zuvarov1.GetTransferRequest{Position: position}, token))
		}
	})
}
