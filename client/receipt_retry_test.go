package client_test

import (
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
)

func TestRerunFinishesIfNodesServeOnlyOneBlockPerRequest(t *testing.T) {
	t.Parallel()
	f := newFixture(t, longWindow)
	rows := newRows(0, "row-", 40)
	f.appendPaidRows(rows)
	// Each row has a block of its own. The error is that of an archive which has not answered in time.
	f.setFaults(nodeFaults{checkReceiptRequest: func(request *zuvarov1.GetReceiptsRequest) error {
		if len(request.GetPositions()) > 1 {
			return newCallError(zuvarov1.ErrorCode_ERROR_CODE_NODE_BEHIND)
		}
		return nil
	}})
	f.requireStatus(client.StatusSettled, f.settleEach(f.openClient(f.newConfig(0), client.Options{Linger: time.Hour}), rows)...)
}
