package client_test

import (
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestActionThatTheUpgradeExpiresIsSignedAgainWithItsProtocol3Payload(t *testing.T) {
	t.Parallel()
	f := newFixture(t, longWindow)
	inProtocol2 := nodeFaults{rewriteCheck: func(response *zuvarov1.CheckReferencesResponse) { response.Protocol = uint32(types.Protocol2) }}
	f.setFaults(inProtocol2)
	c := f.newClient(0)
	expectPayload := func(reference, expected string, isRepeat bool) {
		t.Helper()
		result := chaintest.Must(c.SubmitAction(t.Context(), client.Action{
			Reference: reference, Payload: []byte("old"), Protocol3Payload: []byte("new"), Signers: f.newConfig(0).Keys,
		}))
		if f.requireStatus(client.StatusSettled, result); result.GetOutcome().Action.Hash != crypto.HashBytes([]byte(expected)) || result.IsRepeat != isRepeat {
			t.Errorf("%q has the outcome %+v and IsRepeat = %t, expected the payload %q and %t", reference, result.GetOutcome().Action, result.IsRepeat, expected, isRepeat)
		}
	}
	expectPayload("early", "old", false)

	// The chain passes the stop while the first node answers the reference check.
	lastHeight := f.getHeight()
	f.setFaults(nodeFaults{rewriteCheck: func(response *zuvarov1.CheckReferencesResponse) {
		inProtocol2.rewriteCheck(response)
		response.CoveredRange.LastHeight = uint64(lastHeight)
		refusal := &zuvarov1.Error{Code: zuvarov1.ErrorCode_ERROR_CODE_BATCH_EXPIRED}
		f.setFaults(nodeFaults{refusal: refusal, minCheckedHeight: lastHeight + 1})
	}})
	expectPayload("late", "new", false)
	expectPayload("late", "new", true)
	expectPayload("early", "old", true)
}
