package references

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestFollowersOfOneFirmShareOneQueue(t *testing.T) {
	service, responses := startServer(t)
	service.getFollowerGroup = func(peer transport.PeerID) string { return string(peer[:1]) }
	large := &request{height: testHeight + 1, queries: slices.Repeat([]types.ReferenceQuery{{Reference: strings.Repeat("x", 64)}}, maxRequestQueries)}
	const excessID = maxQueuedBytes / (maxRequestQueries * 73)
	for id := range uint64(excessID + 1) {
		service.HandleMessage(transport.PeerID{'a', byte(id)}, large.appendTo(encodeHeader(requestKind, id)))
	}
	service.HandleMessage(transport.PeerID{'b'}, (&request{queries: testQueries}).appendTo(encodeHeader(requestKind, 99)))
	for _, expected := range [][]byte{encodeHeader(declineKind, excessID), encodeHeader(answerKind, 99)} {
		if message := <-responses; !slices.Equal(message, expected) {
			t.Errorf("response = %x, expected %x", message, expected)
		}
	}
}

func TestNeitherFollowersNorOneFirmOccupyAllLookupSlots(t *testing.T) {
	validator := chaintest.GetNodeKey(3).GetPublicKey()
	for name, peers := range map[string][]transport.PeerID{"followers": {{1}, {2}, {3}}, "one firm": {validator, validator, validator}} {
		service, responses := startServer(t)
		cancelledContext, cancel := context.WithCancel(t.Context())
		cancel()
		for _, peer := range peers {
			if turn, err := service.waitForLookupSlot(cancelledContext, service.getRequester(peer), 0, 1); err == nil {
				defer turn.End(0)
			}
		}
		service.HandleMessage(chaintest.GetNodeKey(1).GetPublicKey(), (&request{queries: testQueries}).appendTo(encodeHeader(requestKind, 7)))
		if message := <-responses; !slices.Equal(message, encodeHeader(answerKind, 7)) {
			t.Errorf("%s: response = %x, expected an answer", name, message)
		}
	}
}

func TestPostedRowsCountTowardTheQueriesOfARequest(t *testing.T) {
	post := &action.PostGroup{Deadline: 1}
	for index := range types.MaxGroupTransfers {
		post.Rows = append(post.Rows, action.GroupRow{Debit: 1, Credit: 2, Amount: types.Amount(1 + index), Asset: chaintest.Must(types.NewAsset("A", 0))})
	}
	body := types.BatchBody{Kind: types.ActionBatch, Signers: []types.Signer{{}}, ActionReference: "a", Action: chaintest.Must(action.Encode(post))}
	batches := slices.Repeat([]*types.Batch{chaintest.Must(types.DecodeBatch(append(body.Encode(), make([]byte, 64)...)))}, maxRequestQueries)
	for !fitsOneRequest(batches) {
		batches = batches[1:]
	}
	if lookup, _ := (&attestationRequest{batches: batches}).getLookup(); len(lookup.queries) > maxRequestQueries {
		t.Errorf("one request makes %d queries, expected at most %d", len(lookup.queries), maxRequestQueries)
	}
}

func TestValidatorWithFullQueuesDelaysNoOtherOfItsFirm(t *testing.T) {
	service, responses := startServer(t)
	enqueueLookup := func(peer transport.PeerID, id uint64, lookup *request) bool {
		return service.enqueueRequest(queuedRequest{
			peer: peer, sender: requester{firm: "firm03"}, kind: requestKind, id: id, body: lookup.appendTo(nil), deadline: time.Now().Add(time.Minute),
		})
	}
	queries := slices.Repeat([]types.ReferenceQuery{{Reference: strings.Repeat("x", 64)}}, maxRequestQueries)
	for firm := range types.FirmID(3) {
		for isQueued := true; isQueued; {
			isQueued = enqueueLookup(transport.PeerID{1}, 0, &request{firm: firm, height: testHeight + 1, queries: queries})
		}
	}
	if !enqueueLookup(transport.PeerID{2}, 7, &request{queries: queries}) {
		t.Fatal("the request of the other validator was declined")
	}
	if header := (<-responses)[:headerSize]; !slices.Equal(header, encodeHeader(answerKind, 7)) {
		t.Errorf("the first response has the header %x, expected the answer to request 7", header)
	}
}
