package references

import (
	"encoding/binary"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

type attesterBehavior int

const (
	attests attesterBehavior = iota
	refuses
	refusesAll
	refusesUnknownBatch
	signsAnotherBundle
	staysSilent
)

// attesterNetwork has one validator of each firm, with the behavior at its index.
type attesterNetwork struct {
	responseChannel
	service   *Service
	behaviors [testFirmCount]attesterBehavior
}

func (n *attesterNetwork) Send(peer transport.PeerID, _ transport.Channel, payload []byte) {
	view := n.service.config.Local.State.GetView()
	index, _ := view.Validators.FindNodeKey(peer)
	bundleID := types.HashBundle(n.service.self, chaintest.Must(codec.Decode(payload[headerSize:], readAttestationRequest)).batches)
	if n.behaviors[index] == signsAnotherBundle {
		bundleID[0]++
	}
	refusedIndexes := map[attesterBehavior][]int{refuses: {1}, refusesAll: {0, 1}, refusesUnknownBatch: {2}}[n.behaviors[index]]
	answer := appendRefusedIndexes(encodeHeader(answerKind, binary.BigEndian.Uint64(payload[2:])), refusedIndexes)
	if len(refusedIndexes) == 0 {
		answer = append(answer, new(types.NewAttestation(view.ChainID, bundleID, 0, chaintest.GetNodeKey(modelscheme.Key(index)))).Signature[:]...)
	}
	if n.behaviors[index] != staysSilent {
		n.service.HandleMessage(peer, answer)
	}
}

func TestFaultyFirmsNeitherForgeNorBlockAttestations(t *testing.T) {
	fixture := chaintest.NewFixture(chaintest.Options{FirmCount: testFirmCount, Protocol: types.Protocol4})
	state := fixture.NewState()
	batches := []*types.Batch{fixture.SignTransfers(0, 0, chaintest.NewTransfer(0, 1, 1, "a")), fixture.SignTransfers(0, 0, chaintest.NewTransfer(0, 1, 1, "b"))}
	for name, testCase := range map[string]struct {
		behaviors       [testFirmCount]attesterBehavior
		expectedCount   int
		expectedErr     error
		expectedRefused []int
	}{
		"own firm":               {expectedCount: 1},
		"own firm finds a use":   {behaviors: [testFirmCount]attesterBehavior{refuses}, expectedRefused: []int{1}},
		"own firm is silent":     {behaviors: [testFirmCount]attesterBehavior{staysSilent}, expectedCount: 3},
		"two firms invent a use": {behaviors: [testFirmCount]attesterBehavior{staysSilent, refuses, refuses}, expectedCount: 3},
		"two firms hide a use":   {behaviors: [testFirmCount]attesterBehavior{staysSilent, refusesAll, refuses, refuses}, expectedRefused: []int{1}},
		"invalid refusal":        {behaviors: [testFirmCount]attesterBehavior{refusesUnknownBatch}, expectedCount: 3},
		"invalid signatures":     {behaviors: [testFirmCount]attesterBehavior{signsAnotherBundle, signsAnotherBundle, signsAnotherBundle}, expectedCount: 3},
		"too few firms answer":   {behaviors: [testFirmCount]attesterBehavior{staysSilent, staysSilent, staysSilent, staysSilent}, expectedErr: ErrNoAgreement},
	} {
		network := &attesterNetwork{behaviors: testCase.behaviors}
		network.service = NewService(Config{Local: Local{State: state}, Network: network, NodeKey: followerKey})
		synctest.Test(t, func(t *testing.T) {
			verdict, err := network.service.FetchAttestations(t.Context(), 0, batches)
			bundle := chaintest.Must(types.NewBundle(fixture.ChainID, followerKey, batches, verdict.Attestations...))
			isValid := state.CheckBundle(bundle) == nil && types.VerifySignatures(fixture.ChainID, []*types.Bundle{bundle}) == nil
			if !errors.Is(err, testCase.expectedErr) || len(verdict.Attestations) != testCase.expectedCount || isValid != (testCase.expectedCount > 0) ||
				!slices.Equal(verdict.RefusedIndexes, testCase.expectedRefused) {
				t.Errorf("%s: %d attestations with validity %t, refused indexes %v and error %v, expected %+v",
					name, len(verdict.Attestations), isValid, verdict.RefusedIndexes, err, testCase)
			}
		})
	}
}

// The server is the validator of firm 0, and so answers its own request.
func TestServerAttestsOnlyBatchesWithoutAUseUpToTheirCheckedHeight(t *testing.T) {
	service, _ := startServer(t)
	fixture := chaintest.NewFixture(chaintest.Options{})
	signRows := func(checkedHeight types.Height, reference string) *types.Batch {
		return fixture.SignTransfers(0, checkedHeight, chaintest.NewTransfer(0, 1, 1, "unused"), chaintest.NewTransfer(0, 1, 1, reference))
	}
	batches := []*types.Batch{signRows(2, "new"), signRows(1, "b"), signRows(2, "b"), signRows(1, "A"), signRows(0, "old")}
	verdict := chaintest.Must(service.FetchAttestations(t.Context(), 0, batches))
	if expected := []int{2, 3, 4}; !slices.Equal(verdict.RefusedIndexes, expected) || verdict.Attestations != nil {
		t.Errorf("verdict = %v, expected only the refused indexes %v", verdict, expected)
	}
	if verdict = chaintest.Must(service.FetchAttestations(t.Context(), 0, batches[:2])); len(verdict.Attestations) != 1 || verdict.RefusedIndexes != nil {
		t.Errorf("verdict without the refused batches = %v, expected one attestation", verdict)
	}
}

func TestServerAttestsNoLookalikeOfARowOfAPendingGroup(t *testing.T) {
	service, _ := startServer(t)
	fixture, local := chaintest.NewFixture(chaintest.Options{}), service.config.Local
	post := &action.PostGroup{Deadline: types.MaxExactInteger, Rows: []action.GroupRow{
		{Debit: 0, Credit: 1, Amount: 5, Asset: chaintest.USD}, {Debit: 1, Credit: 0, Amount: 3, Asset: chaintest.USD},
	}}
	result := chaintest.CommitBatches(local.State, fixture.SignAction(chaintest.GetSigners(0)[0], 0, "TRADE-9", post))
	local.Index.HandleCommit(result)
	service.config.WaitForHeight = local.Index.WaitUntilCovered
	batch := fixture.SignTransfers(0, result.Block.GetHeight(), post.Rows[0].GetTransfer("trade-9"))
	if verdict := chaintest.Must(service.FetchAttestations(t.Context(), 0, []*types.Batch{batch})); len(verdict.RefusedIndexes) != 1 {
		t.Errorf("verdict = %v, expected a refusal", verdict)
	}
}

func TestServerAttestsNoSecondSideWithAUsedTradeID(t *testing.T) {
	service, _ := startServer(t)
	fixture, local := chaintest.NewFixture(chaintest.Options{}), service.config.Local
	signSide := func(reference string, counterparty types.FirmID, tradeID string, amount types.Amount) *types.Batch {
		rows := []action.GroupRow{{Debit: 0, Credit: types.AccountID(counterparty), Amount: amount, Asset: chaintest.USD}}
		side := &action.PostInstruction{Rows: rows, Deadline: types.MaxExactInteger, TradeID: tradeID, Counterparty: counterparty}
		return fixture.SignAction(chaintest.GetSigners(0)[0], local.State.GetView().GetHeight()-1, reference, side)
	}
	local.Index.HandleCommit(chaintest.CommitBatches(local.State, signSide("side-1", 1, "000123", 5), signSide("side-2", 1, "Łódź-1", 6)))
	service.config.WaitForHeight = local.Index.WaitUntilCovered
	for batch, isUsed := range map[*types.Batch]bool{
		signSide("new", 1, "000123", 5): true, signSide("new", 1, "123", 7): true, signSide("new", 1, "'123.0", 7): true, signSide("new", 1, "LODZ-1", 7): true,
		signSide("new", 2, "000123", 5): false, signSide("new", 1, "1230", 5): false,
	} {
		verdict := chaintest.Must(service.FetchAttestations(t.Context(), 0, []*types.Batch{batch}))
		if (len(verdict.RefusedIndexes) == 1) != isUsed || local.State.IsRowInWindow(batch, 0) != isUsed {
			t.Errorf("the verdict on %q is %v, expected that it and the window find a use: %t", chaintest.Must(action.Decode(batch.Action)), verdict, isUsed)
		}
	}
}

func TestServerAttestsNothingWithoutTheReferenceFile(t *testing.T) {
	service, responses := startServer(t)
	batch := chaintest.NewFixture(chaintest.Options{}).SignTransfers(1, 1, chaintest.NewTransfer(1, 0, 1, "new"))
	service.HandleMessage(transport.PeerID{}, (&attestationRequest{1, []*types.Batch{batch}}).appendTo(encodeHeader(attestationRequestKind, 7)))
	if message := <-responses; !slices.Equal(message, encodeHeader(declineKind, 7)) {
		t.Errorf("response = %x, expected a decline", message)
	}
}

func TestSilentOwnValidatorDelaysOnlyTheFirstAttestationAfterAResponse(t *testing.T) {
	fixture := chaintest.NewFixture(chaintest.Options{FirmCount: testFirmCount, Protocol: types.Protocol4})
	batches := []*types.Batch{fixture.SignTransfers(0, 0, chaintest.NewTransfer(0, 1, 1, "a"))}
	network := &attesterNetwork{behaviors: [testFirmCount]attesterBehavior{staysSilent}}
	network.service = NewService(Config{Local: Local{State: fixture.NewState()}, Network: network, NodeKey: followerKey})
	synctest.Test(t, func(t *testing.T) {
		expectVerdict := func(expectedDelay time.Duration, expectedCount int) {
			t.Helper()
			startTime := time.Now()
			verdict := chaintest.Must(network.service.FetchAttestations(t.Context(), 0, batches))
			if time.Since(startTime) != expectedDelay || len(verdict.Attestations) != expectedCount {
				t.Errorf("got %d attestations after %s, expected %d after %s", len(verdict.Attestations), time.Since(startTime), expectedCount, expectedDelay)
			}
		}
		expectVerdict(0, 3)
		network.behaviors[0] = attests
		expectVerdict(0, 1)
		network.behaviors[0] = staysSilent
		expectVerdict(hedgeDelay, 3)
		expectVerdict(0, 3)
		network.behaviors[0] = attests
		expectVerdict(0, 1)
	})
}
