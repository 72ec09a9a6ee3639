package client_test

import (
	"errors"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// submitOverlapping returns the results of two clients that have both signed one row before it executes.
func (f *fixture) submitOverlapping() (first, second client.Result) {
	f.update(func() { f.isStalled = true })
	clients := []*client.Client{f.newClient(0), f.newClient(0)}
	var results [][]client.Result
	for _, c := range clients {
		results = append(results, f.submitEach(c, newRows(0, "row-", 1)))
		f.waitUntil(func() bool { return c.GetStatistics().SubmissionCount > 0 })
	}
	f.update(func() { f.isStalled = false })
	f.flush(clients[0])
	f.flush(clients[1])
	f.requireSamePositions(results[0], results[1])
	return results[0][0], results[1][0]
}

func (f *fixture) checkOverlappingSubmissions() {
	if first, second := f.submitOverlapping(); first.IsRepeat == second.IsRepeat {
		f.t.Errorf("both clients have IsRepeat = %t", first.IsRepeat)
	}
}

func TestOneOfTwoOverlappingSubmissionsIsARepeat(t *testing.T) {
	newFixture(t, longWindow).checkOverlappingSubmissions()
}

// misreportProtocol leaves firm 0 without its own index, and makes the fastest other firm report falseProtocol.
func (f *fixture) misreportProtocol(protocol, falseProtocol types.ProtocolVersion) {
	reportProtocol := func(reported types.ProtocolVersion) func(*zuvarov1.CheckReferencesResponse) {
		return func(response *zuvarov1.CheckReferencesResponse) { response.Protocol = uint32(reported) }
	}
	f.setFaults(nodeFaults{checkError: zuvarov1.ErrorCode_ERROR_CODE_NODE_BEHIND}, 0)
	f.setFaults(nodeFaults{rewriteCheck: reportProtocol(falseProtocol)}, 1)
	f.setFaults(nodeFaults{rewriteCheck: reportProtocol(protocol), checkDelay: 20 * time.Millisecond}, 2, 3)
}

func TestOneFirmCannotHideProtocol3FromOverlappingSubmissions(t *testing.T) {
	f := newFixture(t, longWindow)
	f.misreportProtocol(types.Protocol3, types.Protocol2)
	f.checkOverlappingSubmissions()
}

// A receipt of protocol 2 does not show its batch, so every payment would read as a repeat.
func TestOneFirmCannotMakeTheClientPayInProtocol2(t *testing.T) {
	t.Parallel()
	f := newLegacyFixture(t, types.Protocol2)
	f.misreportProtocol(types.Protocol2, types.Protocol3)
	if result := f.settle(f.openClient(f.newConfig(0), client.Options{Timeout: time.Second}), newRow(0, "row", 1))[0]; !errors.Is(result.Err, client.ErrNotSent) {
		t.Errorf("the row is %s with the error %v, expected that it was not sent", result.Status, result.Err)
	}
}

func TestDuplicateOutcomeOfAnotherBatchDoesNotMakeTheFirstSubmissionARepeat(t *testing.T) {
	f := newFixture(t, longWindow)
	f.setFaults(nodeFaults{forgedStatus: types.StatusDuplicateReference, forwardsRefused: true}, 0, 1, 2, 3)
	if result := f.settle(f.newClient(0), newRows(0, "row-", 1)...)[0]; !result.HasReceipt() || result.IsRepeat {
		t.Errorf("status %v with IsRepeat = %t, expected a receipt of the first submission", result.Status, result.IsRepeat)
	}
}
