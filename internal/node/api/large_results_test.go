package api

import (
	"fmt"
	"testing"

	"connectrpc.com/connect"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1/zuvarov1connect"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestAnonymousCallerGetsEveryResultOfALargeRerun(t *testing.T) {
	const batchCount = 8
	node := startTestNode(t)
	signBatches := func(checkedHeight types.Height) (batches []*types.Batch) {
		for batchIndex := range batchCount {
			transfers := make([]types.Transfer, types.MaxBatchTransfers)
			for index := range transfers {
				transfers[index] = newTransfer(0, 1, 1, fmt.Sprintf("invoice-%014d-%014d", batchIndex, index))
			}
			batches = append(batches, node.SignTransfers(0, checkedHeight, transfers...))
		}
		return batches
	}
	node.commitBatches(signBatches(0)...)
	node.ledger = zuvarov1connect.NewLedgerServiceClient(node.httpClient, node.url, connect.WithProtoJSON())
	stream, resultCount := chaintest.Must(node.ledger.SubmitBatches(t.Context(), connect.NewRequest(newSubmitRequest(signBatches(1)...)))), 0
	defer stream.Close()
	for stream.Receive() {
		resultCount += len(stream.Msg().GetResults())
	}
	if resultCount != batchCount || stream.Err() != nil {
		t.Errorf("got %d results and the error %v, expected %d", resultCount, stream.Err(), batchCount)
	}
}
