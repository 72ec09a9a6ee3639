package client

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
)

func TestUplinkCountsTheAcknowledgedBytesOfATLSSocket(t *testing.T) {
	const requestBytes = 200 << 10
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
	}))
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	n := chaintest.Must(newNode(Endpoint{URL: server.URL}, new(Config), server.Client()))
	_, _ = n.Ledger.CheckReferences(t.Context(), connect.NewRequest(&zuvarov1.CheckReferencesRequest{Firm: strings.Repeat("f", requestBytes)}))
	var link uplink
	if link.sampleSockets([]*node{n}, sampleSocket); link.recentBytes.Load() < requestBytes || link.isFull() {
		t.Errorf("recentBytes is %d and isFull is %t, expected at least %d and false", link.recentBytes.Load(), link.isFull(), requestBytes)
	}
}
