package client_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/client"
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
	t.Parallel()
	f := newFixture(t, longWindow)
	f.setFaults(nodeFaults{isPaused: true})
	f.setFaults(nodeFaults{checkError: zuvarov1.ErrorCode_ERROR_CODE_INVALID_CREDENTIAL}, 0)
	result := f.settle(f.openClient(f.newConfig(0), client.Options{Timeout: 5 * time.Second}), newRow(0, "a", 1))[0]
	if f.requireStatus(client.StatusUnknown, result); !errors.Is(result.Err, client.ErrTimeout) || !strings.Contains(result.Err.Error(), "invalid_credential") {
		t.Errorf("error is %v, expected a timeout that names the credential error", result.Err)
	}
}
