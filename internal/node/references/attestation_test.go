package references

import (
	"encoding/binary"
	"errors"
	"slices"
	"testing"
	"testing/synctest"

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
	signsAnotherBatch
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
	batchID := chaintest.Must(codec.Decode(payload[headerSize:], readAttestationRequest)).batches[0].ID
	if n.behaviors[index] == signsAnotherBatch {
		batchID[0]++
	}
	signature := new(types.NewAttestation(view.ChainID, batchID, 0, chaintest.GetNodeKey(modelscheme.Key(index)))).Signature[:]
	if n.behaviors[index] == refuses {
		signature = nil
	}
	if n.behaviors[index] != staysSilent {
		n.service.HandleMessage(peer, codec.AppendBytes(encodeHeader(answerKind, binary.BigEndian.Uint64(payload[2:])), signature))
	}
}

func TestFaultyFirmsNeitherForgeNorBlockAttestations(t *testing.T) {
	fixture := chaintest.NewFixture(chaintest.Options{FirmCount: testFirmCount})
	state, batch := fixture.NewState(), fixture.SignTransfers(0, 0, chaintest.NewTransfer(0, 1, 1, "a"))
	for name, testCase := range map[string]struct {
		behaviors     [testFirmCount]attesterBehavior
		expectedCount int
		expectedErr   error
	}{
		"own firm":               {expectedCount: 1},
		"own firm finds a use":   {behaviors: [testFirmCount]attesterBehavior{refuses}},
		"own firm is silent":     {behaviors: [testFirmCount]attesterBehavior{staysSilent}, expectedCount: 3},
		"two firms invent a use": {behaviors: [testFirmCount]attesterBehavior{staysSilent, refuses, refuses}, expectedCount: 3},
		"two firms hide a use":   {behaviors: [testFirmCount]attesterBehavior{staysSilent, refuses, refuses, refuses}},
		"invalid signatures":     {behaviors: [testFirmCount]attesterBehavior{signsAnotherBatch, signsAnotherBatch, signsAnotherBatch}, expectedCount: 3},
		"too few firms answer":   {behaviors: [testFirmCount]attesterBehavior{staysSilent, staysSilent, staysSilent, staysSilent}, expectedErr: ErrNoAgreement},
	} {
		network := &attesterNetwork{behaviors: testCase.behaviors}
		network.service = NewService(Config{Local: Local{State: state}, Network: network, NodeKey: followerKey})
		synctest.Test(t, func(t *testing.T) {
			lists, err := network.service.FetchAttestations(t.Context(), 0, []*types.Batch{batch})
			attested := chaintest.Must(batch.WithAttestations(slices.Concat(lists...)...))
			isValid := state.CheckAttestations(attested) == nil && types.VerifyBatches(fixture.ChainID, []*types.Batch{attested}) == nil
			if !errors.Is(err, testCase.expectedErr) || len(attested.Attestations) != testCase.expectedCount || isValid != (testCase.expectedCount > 0) {
				t.Errorf("%s: %d attestations with validity %t and error %v, expected %+v", name, len(attested.Attestations), isValid, err, testCase)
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
	var counts []int
	for _, attestations := range chaintest.Must(service.FetchAttestations(t.Context(), 0, batches)) {
		counts = append(counts, len(attestations))
	}
	if expected := []int{1, 1, 0, 0, 0}; !slices.Equal(counts, expected) {
		t.Errorf("attestation counts = %v, expected %v", counts, expected)
	}
	if _, isOwnFirm := service.AttestOwnRows(1, batches[0]); isOwnFirm {
		t.Error("the validator of firm 0 attests alone for firm 1")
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
