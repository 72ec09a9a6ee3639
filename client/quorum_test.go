package client_test

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/slowtest"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
)

func TestTimeoutDuringTheFirstCheckNamesTheMissingQuorum(t *testing.T) {
	t.Parallel()
	f := newFixture(t, longWindow)
	f.setFaults(nodeFaults{isPaused: true}, 0, 2, 3)
	result := f.settle(f.openClient(f.newConfig(0), client.Options{Timeout: 300 * time.Millisecond}), newRow(0, "a", 1))[0]
	if f.requireStatus(client.StatusUnknown, result); !errors.Is(result.Err, client.ErrTimeout) || !strings.Contains(result.Err.Error(), "no quorum") {
		t.Errorf("error is %v, expected a timeout that names the missing quorum", result.Err)
	}
}

func TestSilentNodesDoNotHideACredentialError(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	f := newFixture(t, longWindow)
	f.setFaults(nodeFaults{isPaused: true})
	f.setFaults(nodeFaults{checkError: zuvarov1.ErrorCode_ERROR_CODE_INVALID_CREDENTIAL}, 0)
	result := f.settle(f.openClient(f.newConfig(0), client.Options{Timeout: 5 * time.Second}), newRow(0, "a", 1))[0]
	if f.requireStatus(client.StatusUnknown, result); !errors.Is(result.Err, client.ErrTimeout) || !strings.Contains(result.Err.Error(), "invalid_credential") {
		t.Errorf("error is %v, expected a timeout that names the credential error", result.Err)
	}
}

// handlerTransport serves unary calls without a socket, so that they run in virtual time.
type handlerTransport struct{ http.Handler }

func (h handlerTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	h.ServeHTTP(recorder, request)
	return recorder.Result(), nil
}

func TestTimeoutNamesTheCredentialErrorOfAnyNode(t *testing.T) {
	t.Parallel()
	f := newFixture(t, longWindow)
	row := newRow(0, "paid", 1)
	f.requireStatus(client.StatusSettled, f.settle(f.newClient(0), row)...)
	for number := range 2 * len(f.nodes) {
		// The other nodes are behind, or silent, which keeps the lookup open.
		refusingIndex, areOthersSilent := number/2, number%2 == 1
		f.setFaults(nodeFaults{checkError: zuvarov1.ErrorCode_ERROR_CODE_NODE_BEHIND})
		f.setFaults(nodeFaults{checkError: zuvarov1.ErrorCode_ERROR_CODE_INVALID_CREDENTIAL}, refusingIndex)
		synctest.Test(t, func(t *testing.T) {
			f := &fixture{fakeChain: f.fakeChain, t: t, nodes: f.nodes}
			c := f.openClient(f.newConfig(0), client.Options{Timeout: time.Second})
			for index, node := range f.nodes {
				handler := node.server.Config.Handler
				if areOthersSilent && index != refusingIndex {
					handler = http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() })
				}
				c.SetHTTPClient(index, &http.Client{Transport: handlerTransport{handler}})
			}
			result := f.settle(c, row)[0]
			if f.requireStatus(client.StatusUnknown, result); !errors.Is(result.Err, client.ErrTimeout) || !strings.Contains(result.Err.Error(), "invalid_credential") {
				t.Errorf("error is %v, expected a timeout that names the credential error of node %d", result.Err, refusingIndex)
			}
		})
	}
}
