package client_test

import (
	"cmp"
	"context"
	"testing"

	"connectrpc.com/connect"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/proofchain"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func (n *fakeNode) GetConsortium(context.Context, *connect.Request[zuvarov1.GetConsortiumRequest]) (*connect.Response[zuvarov1.GetConsortiumResponse], error) {
	consortium := &zuvarov1.Consortium{StopUpgrade: cmp.Or(n.faults.Load().stopUpgrade, types.Protocol3Upgrade), StopHeight: uint64(n.faults.Load().stopHeight)}
	return connect.NewResponse(&zuvarov1.GetConsortiumResponse{Height: uint64(n.getView().GetHeight()), Consortium: consortium}), nil
}

// stallBeforeProtocol3 stalls the chain, whose next blockCount blocks are the last of protocol 2. It returns the height of the stop.
func (f *fixture) stallBeforeProtocol3(blockCount types.Height) types.Height {
	f.update(func() { f.isStalled, f.chain.KeepsSalts = true, blockCount == 0 })
	stopHeight := f.getHeight() + blockCount
	f.setFaults(nodeFaults{stopHeight: stopHeight})
	return stopHeight
}

func TestOneOfTwoSubmissionsThatSpanTheStartOfProtocol3IsARepeat(t *testing.T) {
	f := newFixture(t, longWindow)
	f.stallBeforeProtocol3(0)
	f.checkOverlappingSubmissions()
}

func TestResultFromTheIndexIsARepeatAcrossTheStartOfProtocol3(t *testing.T) {
	f := newFixture(t, shortWindow)
	f.setFaults(nodeFaults{stopHeight: f.stallBeforeProtocol3(0), hidesReceipts: true})
	f.checkOverlappingSubmissions()
}

func TestFirstSubmissionInProtocol2IsNoRepeat(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		blockCount types.Height
		checkError zuvarov1.ErrorCode
	}{
		"block of the stop":                  {blockCount: 1},
		"long before the stop":               {blockCount: 1 << 20},
		"no index answers after the receipt": {blockCount: 1, checkError: zuvarov1.ErrorCode_ERROR_CODE_NODE_BEHIND},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, longWindow)
			stopHeight, c := f.stallBeforeProtocol3(test.blockCount), f.newClient(0)
			results := f.submitEach(c, newRows(0, "row-", 1))
			f.waitUntil(func() (isAdmitted bool) {
				f.update(func() { isAdmitted = len(f.pool) > 0 })
				return isAdmitted
			})
			f.setFaults(nodeFaults{stopHeight: stopHeight, checkError: test.checkError})
			f.update(func() {
				f.isStalled = false
				f.commitBlock()
				f.commitBlock()
			})
			if f.flush(c); results[0].Status != client.StatusSettled || results[0].IsRepeat {
				t.Errorf("the row is %s with IsRepeat = %t, expected a first settlement", results[0].Status, results[0].IsRepeat)
			}
		})
	}
}

func TestProtocolLookupSkipsAnIndexBelowTheReceiptAndTheStopOfAnotherUpgrade(t *testing.T) {
	f := newFixture(t, longWindow)
	stopHeight := f.stallBeforeProtocol3(0)
	f.appendPaidRows(newRows(0, "row-", 1))
	for stopUpgrade, expectedHeight := range map[string]types.Height{types.Protocol3Upgrade: stopHeight, "another-upgrade": 0} {
		faults := nodeFaults{stopHeight: stopHeight, stopUpgrade: stopUpgrade}
		f.setFaults(faults)
		faults.rewriteCheck = func(response *zuvarov1.CheckReferencesResponse) {
			response.CoveredRange.LastHeight, response.Protocol = uint64(stopHeight), uint32(types.Protocol2)
		}
		f.setFaults(faults, 0)
		if height := f.newClient(0).FindProtocol3Stop(proofchain.GetFirmName(0), stopHeight+1); height != expectedHeight {
			t.Errorf("the stop for %q gave the height %d, expected %d", stopUpgrade, height, expectedHeight)
		}
	}
}
