package client

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
)

func TestResponseWithTooManyNestedElementsIsNotDecoded(t *testing.T) {
	for rowCount, isAccepted := range map[int]bool{maxResponseElements - 1: true, maxResponseElements: false} {
		// One PostedGroup, in field 2, whose rows in field 6 are empty.
		body := protowire.AppendBytes([]byte{2<<3 | 2}, bytes.Repeat([]byte{6<<3 | 2, 0}, rowCount))
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Content-Type", "application/proto")
			_, _ = writer.Write(body)
		}))
		t.Cleanup(server.Close)
		n := chaintest.Must(newNode(Endpoint{URL: server.URL}, new(Config), server.Client()))
		if _, err := n.Governance.ListGroups(t.Context(), connect.NewRequest(new(zuvarov1.ListGroupsRequest))); (err == nil) != isAccepted {
			t.Errorf("%d rows: error = %v, expected acceptance = %t", rowCount, err, isAccepted)
		}
	}
}
