package api

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/zuvaro-exchange-union/zuvaro/credential"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/mempool"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// submitStream is the client side of a SubmitBatches call.
type submitStream struct {
	node     *testNode
	messages chan *zuvarov1.SubmitBatchesResponse
	err      error
	blocks   []*zuvarov1.ConfirmedBlock
}

func (n *testNode) openStream(message *zuvarov1.SubmitBatchesRequest, tokens ...string) *submitStream {
	request := connect.NewRequest(message)
	if len(tokens) > 0 {
		request.Header().Set("Authorization", credential.FormatHeader(tokens...))
	}
	received := chaintest.Must(n.ledger.SubmitBatches(n.t.Context(), request))
	stream := &submitStream{node: n, messages: make(chan *zuvarov1.SubmitBatchesResponse, 16)}
	go func() {
		defer close(stream.messages)
		for received.Receive() {
			stream.messages <- received.Msg()
		}
		stream.err = errors.Join(received.Err(), received.Close())
	}()
	return stream
}

func newSubmitRequest(batches ...*types.Batch) *zuvarov1.SubmitBatchesRequest {
	request := new(zuvarov1.SubmitBatchesRequest)
	for _, batch := range batches {
		request.Batches = append(request.Batches, batch.Bytes)
	}
	return request
}

// receiveResults returns the results of the next message, which must have count of them.
func (s *submitStream) receiveResults(count int) []*zuvarov1.BatchResult {
	s.node.t.Helper()
	message, isOpen := <-s.messages
	if !isOpen {
		s.node.t.Fatalf("the stream ended with error %v, expected %d results", s.err, count)
	}
	if len(message.Results) != count {
		s.node.t.Fatalf("message has results %v, expected %d", message.Results, count)
	}
	s.blocks = append(s.blocks, message.Blocks...)
	return message.Results
}

func (s *submitStream) expectSilence() {
	s.node.t.Helper()
	select {
	case message := <-s.messages:
		s.node.t.Fatalf("received %v, expected no message yet", message)
	case <-time.After(30 * time.Millisecond):
	}
}

func (s *submitStream) expectEnd() {
	s.node.t.Helper()
	if message, isOpen := <-s.messages; isOpen || s.err != nil {
		s.node.t.Fatalf("received %v with error %v, expected the end of the stream", message, s.err)
	}
}

// expectStatuses verifies the receipts of batch and compares their statuses.
func (s *submitStream) expectStatuses(batch *types.Batch, result *zuvarov1.BatchResult, expected ...types.Status) {
	s.node.t.Helper()
	if len(result.GetOutcomes().GetStatuses()) != len(expected) || result.Error != nil {
		s.node.t.Fatalf("result = %v, expected statuses %v", result, expected)
	}
	outcomes := make([]types.Outcome, len(expected))
	for row := range outcomes {
		outcomes[row] = batch.GetRowOutcome(row)
		outcomes[row].Status, outcomes[row].Salt = types.Status(result.Outcomes.Statuses[row]), types.Salt(result.Outcomes.Salts[row*len(types.Salt{}):])
		if outcomes[row].Status != expected[row] {
			s.node.t.Errorf("row %d has status %v, expected %v", row, outcomes[row].Status, expected[row])
		}
	}
	s.node.verifyOutcomes(s.blocks, result.Outcomes.FirstPosition, outcomes, result.Outcomes.Proof)
}

func expectResultCode(t *testing.T, result *zuvarov1.BatchResult, expected zuvarov1.ErrorCode) {
	t.Helper()
	if result.GetError().GetCode() != expected || result.Outcomes != nil {
		t.Fatalf("result = %v, expected the code %v", result, expected)
	}
}

func TestSubmitAnswersEachBatchWhenItsBlockIsConfirmed(t *testing.T) {
	node := startTestNode(t)
	batches := []*types.Batch{
		node.SignTransfers(0, 0, newTransfer(0, 1, 10, "a"), newTransfer(0, 1, 5000, "b"), newTransfer(0, 99, 1, "c")),
		node.SignBody(types.BatchBody{Kind: types.GroupBatch, Transfers: []types.Transfer{newTransfer(1, 2, 1, "g"), newTransfer(2, 1, 1, "g")}, RowSigners: []uint8{0, 1}},
			chaintest.GetSigners(1, 2)...),
		node.SignTransfers(3, 0, newTransfer(3, 0, 1, "a")),
	}
	stream := node.openStream(newSubmitRequest(batches...))
	stream.receiveResults(0)
	node.takeAdmitted(3)

	node.commitUnconfirmed(batches[1], batches[0])
	stream.expectSilence()
	node.confirmHeight(1)
	results := stream.receiveResults(2)
	stream.expectStatuses(batches[0], results[0], types.StatusSettled, types.StatusInsufficientFunds, types.StatusUnknownAccount)
	stream.expectStatuses(batches[1], results[1], types.StatusSettled, types.StatusSettled)
	if len(stream.blocks) != 1 {
		t.Errorf("the stream carried %d blocks for one height", len(stream.blocks))
	}

	node.commitBatches(batches[2])
	stream.expectStatuses(batches[2], stream.receiveResults(1)[0], types.StatusSettled)
	stream.expectEnd()
}

func TestMissingConfirmCertificateIsRequestedAndDelaysNoLaterBlock(t *testing.T) {
	node := startTestNode(t)
	first, second := node.SignTransfers(0, 0, newTransfer(0, 1, 1, "a")), node.SignTransfers(0, 0, newTransfer(0, 1, 1, "b"))
	stream := node.openStream(newSubmitRequest(first, second))
	stream.receiveResults(0)
	node.commitUnconfirmed(first)
	if height := <-node.confirmRequests; height != 1 {
		t.Fatalf("requested the confirm certificate of height %d, expected 1", height)
	}
	node.commitBatches(second)
	stream.expectStatuses(second, stream.receiveResults(1)[0], types.StatusSettled)
	node.confirmHeight(1)
	stream.expectStatuses(first, stream.receiveResults(1)[0], types.StatusSettled)
}

func TestBadBatchesGetSpecificCodesAndAreNotAdmitted(t *testing.T) {
	node := startTestNode(t)
	node.passReferenceWindow()
	height := node.dependencies.History.GetHeight()
	transfers := []types.Transfer{newTransfer(0, 1, 1, "a")}
	valid := node.SignTransfers(0, height, transfers...)
	altered := slices.Clone(valid.Bytes)
	altered[len(altered)-1] ^= 1
	cases := []struct {
		encoded  []byte
		expected zuvarov1.ErrorCode
	}{
		{nil, codeMalformedBatch},
		{valid.Encode(), codeMalformedBatch},
		{append(slices.Clone(valid.Bytes), 0), codeMalformedBatch},
		{make([]byte, types.MaxBatchBytes+1), codeLimitExceeded},
		{altered, codeInvalidSignature},
		{chaintest.Must(valid.Sign(types.Hash{1}, chaintest.GetKey(0))).Bytes, codeInvalidSignature},
		{node.SignBody(types.BatchBody{Kind: types.TransferBatch, CheckedHeight: height, Transfers: transfers}, chaintest.Signer{Firm: 0, KeyNumber: 1}).Bytes, codeUnauthorizedSigner},
		{node.SignTransfers(0, 0, transfers...).Bytes, codeBatchExpired},
		{node.SignTransfers(0, height+100, transfers...).Bytes, codeNodeBehind},
	}
	request := new(zuvarov1.SubmitBatchesRequest)
	for _, testCase := range cases {
		request.Batches = append(request.Batches, testCase.encoded)
	}
	stream := node.openStream(request)
	for _, result := range stream.receiveResults(len(cases)) {
		expectResultCode(t, result, cases[result.BatchIndex].expected)
	}
	stream.expectEnd()
	for _, testCase := range cases {
		_, err := callMethod(node.ledger.SubmitBatch, &zuvarov1.SubmitBatchRequest{Batch: testCase.encoded})
		expectErrorCode(t, err, testCase.expected)
	}
	if count := node.getAdmittedCount(); count != 0 {
		t.Errorf("%d bad batches were admitted", count)
	}
}

func TestSubmitEnforcesRequestLimits(t *testing.T) {
	node := startTestNode(t)
	for count, expected := range map[int]zuvarov1.ErrorCode{0: codeInvalidRequest, zuvarov1.MaxSubmitBatches + 1: codeLimitExceeded} {
		stream := node.openStream(&zuvarov1.SubmitBatchesRequest{Batches: make([][]byte, count)})
		<-stream.messages
		expectErrorCode(t, stream.err, expected)
	}
	_, err := callMethod(node.ledger.SubmitBatch, &zuvarov1.SubmitBatchRequest{Batch: make([]byte, zuvarov1.MaxSubmitBytes)})
	if connect.CodeOf(err) != connect.CodeResourceExhausted {
		t.Errorf("error of an oversized request = %v, expected resource_exhausted", err)
	}
	large := node.SignTransfers(0, 0, slices.Repeat([]types.Transfer{newTransfer(0, 1, 1, "a")}, zuvarov1.MaxReceiptFileRows+1)...)
	_, err = callMethod(node.ledger.SubmitBatch, &zuvarov1.SubmitBatchRequest{Batch: large.Bytes, IncludeReceiptFiles: true})
	expectErrorCode(t, err, codeLimitExceeded)
}

func TestNodeThatCannotAdmitSaysWhy(t *testing.T) {
	for expected, configure := range map[zuvarov1.ErrorCode]func(*testNode, *Dependencies){
		codeOverloaded: func(node *testNode, _ *Dependencies) {
			node.bundlerConfig.SubmitBundle = func(*types.Bundle) error { return &mempool.OverloadedError{RetryAfter: 500 * time.Millisecond} }
		},
		codeNodeBehind: func(_ *testNode, d *Dependencies) {
			d.CheckReadiness = func() error { return errors.New("catching up") }
		},
	} {
		node := startTestNode(t, configure)
		batch := node.SignTransfers(0, 0, newTransfer(0, 1, 1, "a"))
		_, err := callMethod(node.ledger.SubmitBatch, &zuvarov1.SubmitBatchRequest{Batch: batch.Bytes})
		if detail := expectErrorCode(t, err, expected); detail.RetryAfterMs == 0 {
			t.Errorf("%v has retry_after_ms %d", expected, detail.RetryAfterMs)
		}
		node.commitBatches(batch) // Another node admitted it.
		stream := node.openStream(newSubmitRequest(batch))
		stream.expectStatuses(batch, stream.receiveResults(1)[0], types.StatusSettled)
	}
}

func TestTimeoutIsUnknownEvenAfterTheCommit(t *testing.T) {
	node := startTestNode(t)
	committed, pending := node.SignTransfers(0, 0, newTransfer(0, 1, 1, "a")), node.SignTransfers(0, 0, newTransfer(0, 1, 1, "b"))
	node.commitUnconfirmed(committed)
	request := newSubmitRequest(committed, pending)
	request.TimeoutMs = 300
	stream := node.openStream(request)
	stream.receiveResults(0)
	for _, result := range stream.receiveResults(2) {
		expectResultCode(t, result, codeOutcomeUnknown)
	}
	stream.expectEnd()
}

func TestBatchSlightlyAheadOfTheNodeIsHeld(t *testing.T) {
	t.Parallel()
	node := startTestNode(t, func(_ *testNode, d *Dependencies) { d.CatchUpTimeout = time.Second })
	reached, unreached := node.SignTransfers(0, 1, newTransfer(0, 1, 1, "a")), node.SignTransfers(0, 2, newTransfer(0, 1, 1, "b"))
	stream := node.openStream(newSubmitRequest(reached, unreached))
	stream.receiveResults(0)
	node.commitBatches()
	node.takeAdmitted(1)
	result := stream.receiveResults(1)[0]
	if expectResultCode(t, result, codeNodeBehind); result.BatchIndex != 1 || result.Error.NodeHeight != 1 {
		t.Errorf("result = %v, expected batch 1 at node height 1", result)
	}
	node.commitBatches(reached)
	stream.expectStatuses(reached, stream.receiveResults(1)[0], types.StatusSettled)
}

func TestAdmittedBatchExpiresWithItsWindow(t *testing.T) {
	t.Parallel()
	node := startTestNode(t)
	last, excluded := node.SignTransfers(0, 0, newTransfer(0, 1, 1, "a")), node.SignTransfers(0, 0, newTransfer(0, 1, 1, "b"))
	stream := node.openStream(newSubmitRequest(last, excluded))
	stream.receiveResults(0)
	for range testReferenceWindow - 1 {
		node.commitBatches()
	}
	stream.expectSilence()
	node.commitUnconfirmed(last)
	expectResultCode(t, stream.receiveResults(1)[0], codeBatchExpired)
	node.confirmHeight(testReferenceWindow)
	stream.expectStatuses(last, stream.receiveResults(1)[0], types.StatusSettled)
}

func TestResendReturnsTheFirstOutcomeAtAnyLaterTime(t *testing.T) {
	node := startTestNode(t)
	batch := node.SignTransfers(0, 0, newTransfer(0, 1, 600, "a"), newTransfer(0, 1, 600, "b"))
	node.commitBatches(node.SignTransfers(1, 0, newTransfer(1, 2, 1, "a")), batch)
	node.commitBatches(batch)
	for range 2 * testReferenceWindow {
		stream := node.openStream(newSubmitRequest(batch))
		result := stream.receiveResults(1)[0]
		stream.expectStatuses(batch, result, types.StatusSettled, types.StatusInsufficientFunds)
		if position := result.Outcomes.FirstPosition; position.Height != 1 || position.Index != 1 {
			t.Fatalf("position = %v, expected height 1, index 1", position)
		}
		node.commitBatches()
	}
	if count := node.getAdmittedCount(); count != 0 {
		t.Errorf("a committed batch was admitted %d times", count)
	}
}

func TestDuplicateRowRevealsOtherContentOnlyWithACredential(t *testing.T) {
	node := startTestNode(t)
	node.commitBatches(node.SignTransfers(0, 0, newTransfer(0, 1, 10, "same"), newTransfer(0, 1, 20, "other")))
	batch := node.SignTransfers(0, 0, newTransfer(0, 1, 1, "new"), newTransfer(0, 1, 10, "same"), newTransfer(0, 1, 21, "other"))
	node.commitBatches(batch)
	for _, testCase := range []struct {
		tokens     []string
		isEntitled bool
	}{{nil, false}, {[]string{node.signFirmToken(2)}, false}, {[]string{node.signFirmToken(0)}, true}} {
		stream := node.openStream(newSubmitRequest(batch), testCase.tokens...)
		result := stream.receiveResults(1)[0]
		stream.expectStatuses(batch, result, types.StatusSettled, types.StatusDuplicateReference, types.StatusDuplicateReference)
		same, other := result.FirstOutcomes[0], result.FirstOutcomes[1]
		if outcome := node.verifyOutcomeProof(stream.blocks, same.Proof); same.RowIndex != 1 || outcome.Transfer != batch.Transfers[1] {
			t.Errorf("first outcome of row %d = %+v", same.RowIndex, outcome)
		}
		if other.RowIndex != 2 || other.Position.Height != 1 || (other.Proof != nil) != testCase.isEntitled {
			t.Errorf("first outcome with other content = %v for isEntitled = %t", other, testCase.isEntitled)
		}
	}
}

func TestEntryNodeRefusesReferenceUsedBeforeTheCheckedHeight(t *testing.T) {
	t.Parallel()
	node := startTestNode(t)
	indexed, unindexed := newTransfer(0, 1, 10, "a"), newTransfer(3, 1, 10, "a")
	node.commitBatches(node.SignTransfers(0, 0, indexed))
	node.passReferenceWindow()
	height := node.commitBatches(node.SignTransfers(3, testReferenceWindow, unindexed)).Block.GetHeight()
	stream := node.openStream(newSubmitRequest(
		node.SignTransfers(0, height, newTransfer(0, 1, 1, "new"), indexed),
		node.SignTransfers(3, height, newTransfer(3, 1, 1, "new"), unindexed),
		node.SignBody(types.BatchBody{Kind: types.GroupBatch, CheckedHeight: height, Transfers: []types.Transfer{newTransfer(1, 0, 1, "a"), indexed}, RowSigners: []uint8{0, 1}},
			chaintest.GetSigners(1, 0)...),
	))
	// The batch of firm 3 follows the lookup on other nodes, which fails.
	for _, result := range append(stream.receiveResults(2), stream.receiveResults(1)...) {
		if expectResultCode(t, result, codeReferenceUsed); len(result.FirstOutcomes) != 1 || result.FirstOutcomes[0].RowIndex != 1 {
			t.Errorf("result = %v, expected the first outcome of row 1", result)
		}
	}
	if count := node.getAdmittedCount(); count != 0 {
		t.Errorf("%d batches with a used reference were admitted", count)
	}
}

func TestForeignKeyLearnsNothingAboutAFirmsReferences(t *testing.T) {
	node := startTestNode(t)
	transfers := []types.Transfer{newTransfer(0, 1, 10, "a")}
	node.commitBatches(node.SignTransfers(0, 0, transfers...))
	probe := node.SignBody(types.BatchBody{Kind: types.TransferBatch, Transfers: transfers}, chaintest.Signer{Firm: 0, KeyNumber: 2})
	for _, expected := range []zuvarov1.ErrorCode{codeUnauthorizedSigner, codeBatchExpired} {
		stream := node.openStream(newSubmitRequest(probe))
		result := stream.receiveResults(1)[0]
		if expectResultCode(t, result, expected); len(result.FirstOutcomes)+len(stream.blocks) != 0 {
			t.Errorf("result = %v, expected no first outcome", result)
		}
		node.passReferenceWindow()
	}
}

func TestUnarySubmitDescribesRowsWithReceiptFiles(t *testing.T) {
	node := startTestNode(t)
	same, other := newTransfer(0, 1, 10, "same"), newTransfer(0, 1, 21, "other")
	node.commitBatches(node.SignTransfers(0, 0, same, newTransfer(0, 1, 20, "other")))
	submitBatch := func(batch *types.Batch) string {
		response, err := callMethod(node.ledger.SubmitBatch, &zuvarov1.SubmitBatchRequest{Batch: batch.Bytes, IncludeReceiptFiles: true}, node.signFirmToken(0))
		node.check(err)
		var rows []string
		for _, row := range response.Rows {
			rows = append(rows, fmt.Sprintf("%s %s %d/%d %t %s", row.Reference, row.Status, row.Position.GetHeight(), row.Position.GetIndex(), row.IsRepeat, row.DifferingField))
			if verdict := node.checkProofFile(row.ReceiptFile); row.Position != nil && (verdict.Result != verify.Valid || verdict.Outcome.GetReference() != row.Reference) {
				t.Errorf("receipt of row %q has the verdict %+v", row.Reference, verdict)
			}
		}
		return strings.Join(rows, "|")
	}
	go func() { node.commitBatches(node.takeAdmitted(1)...) }()
	const repeats = "same settled 1/0 true |other duplicate_reference 0/0 false amount"
	if rows := submitBatch(node.SignTransfers(0, 0, newTransfer(0, 1, 1, "new"), same, other)); rows != "new settled 2/0 false |"+repeats {
		t.Errorf("rows = %q", rows)
	}
	node.passReferenceWindow()
	height := node.dependencies.History.GetHeight()
	if rows := submitBatch(node.SignTransfers(0, height, same, other)); rows != repeats {
		t.Errorf("rows after the window = %q", rows)
	}
	_, err := callMethod(node.ledger.SubmitBatch, &zuvarov1.SubmitBatchRequest{Batch: node.SignTransfers(0, height, same, newTransfer(0, 1, 1, "unused")).Bytes})
	expectErrorCode(t, err, codeReferenceUsed)
}

func TestConcurrentCallsEachGetOneVerifiedResult(t *testing.T) {
	const callCount = 200
	node := startTestNode(t)
	batches, streams := make([]*types.Batch, callCount), make([]*submitStream, callCount)
	for index := range batches {
		batches[index] = node.SignTransfers(0, 0, newTransfer(0, 1, 1, fmt.Sprint(index)))
		streams[index] = node.openStream(newSubmitRequest(batches[index]))
	}
	for _, stream := range streams {
		stream.receiveResults(0)
	}
	// After a commit the bundler can submit a batch again, so all are taken before the first.
	for chunk := range slices.Chunk(node.takeAdmitted(callCount), callCount/testReferenceWindow) {
		node.commitBatches(chunk...)
	}
	for index, stream := range streams {
		stream.expectStatuses(batches[index], stream.receiveResults(1)[0], types.StatusSettled)
		stream.expectEnd()
	}
}

func TestProofsOfFirstOutcomesAreBounded(t *testing.T) {
	node := startTestNode(t)
	original := node.signBatches(1, types.MaxBatchTransfers)[0]
	node.commitBatches(original)
	repeat := node.SignTransfers(0, 1, original.Transfers...)
	const batchCount = maxFirstOutcomeProofs/types.MaxBatchTransfers + 1
	var positionCount, proofCount int
	stream := node.openStream(newSubmitRequest(slices.Repeat([]*types.Batch{repeat}, batchCount)...))
	var results []*zuvarov1.BatchResult
	for message := range stream.messages {
		results = append(results, message.Results...)
	}
	if len(results) != batchCount || stream.err != nil {
		t.Fatalf("got %d results and the error %v, expected %d", len(results), stream.err, batchCount)
	}
	for _, result := range results {
		positionCount += len(result.FirstOutcomes)
		proofCount += len(slices.DeleteFunc(result.FirstOutcomes, func(first *zuvarov1.FirstOutcome) bool { return first.Proof == nil }))
	}
	if positionCount != batchCount*types.MaxBatchTransfers || proofCount != maxFirstOutcomeProofs {
		t.Errorf("%d positions and %d proofs, expected every position and %d proofs", positionCount, proofCount, maxFirstOutcomeProofs)
	}
}

func TestProofsOfFirstOutcomesAreOmittedOnRequest(t *testing.T) {
	node := startTestNode(t)
	original := node.signBatches(1, 3)[0]
	node.commitBatches(original)
	request := newSubmitRequest(node.SignTransfers(0, 1, original.Transfers...))
	request.OmitFirstOutcomeProofs = true
	stream := node.openStream(request)
	firstOutcomes := stream.receiveResults(1)[0].FirstOutcomes
	if len(firstOutcomes) != 3 || len(stream.blocks) > 0 ||
		slices.ContainsFunc(firstOutcomes, func(first *zuvarov1.FirstOutcome) bool { return first.Proof != nil || first.Position.GetHeight() != 1 }) {
		t.Errorf("first outcomes are %v with %d blocks, expected 3 positions at height 1 and no proof", firstOutcomes, len(stream.blocks))
	}
}

func TestFirstMessageReportsTheProcessingTime(t *testing.T) {
	const delayMs = 30
	node := startTestNode(t, func(_ *testNode, d *Dependencies) {
		d.CheckReadiness = func() error { time.Sleep(delayMs * time.Millisecond); return nil }
	})
	stream := node.openStream(newSubmitRequest(node.SignTransfers(0, 0, newTransfer(0, 1, 1, "a"))))
	if reportedMs := (<-stream.messages).GetProcessingTimeMs(); reportedMs < delayMs {
		t.Errorf("processing_time_ms is %d, expected at least %d", reportedMs, delayMs)
	}
}
