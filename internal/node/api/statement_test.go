package api

import (
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
)

func TestStatementPeriodIsClosedOnlyByABlock(t *testing.T) {
	node := startTestNode(t)
	node.commitBatches()
	getStatement := func(endTimeMs int64) (*zuvarov1.GetStatementResponse, error) {
		return callMethod(node.query.GetStatement, &zuvarov1.GetStatementRequest{EndTimeMs: endTimeMs}, node.signAuditorToken())
	}
	_, err := getStatement(getBlockTime(2) + 500)
	expectErrorCode(t, err, codeNodeBehind)
	if page := chaintest.Must(getStatement(time.Now().Add(time.Hour).UnixMilli())); !page.IsProvisional {
		t.Errorf("statement until a future time = %v, expected a provisional one", page)
	}
	node.commitBatches(node.SignTransfers(0, 1, newTransfer(0, 1, 10, "late")))
	node.commitBatches()
	if page := chaintest.Must(getStatement(getBlockTime(2) + 500)); page.IsProvisional || len(page.Entries) != 1 {
		t.Errorf("statement = %v, expected a final one with the entry of height 2", page)
	}
}
