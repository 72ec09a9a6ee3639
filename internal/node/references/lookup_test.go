package references

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// Among testFirmCount firms of equal power, two hold exactly a third.
const testFirmCount = 6

var (
	testQueries = []types.ReferenceQuery{{Reference: "a"}}
	followerKey = chaintest.GetKey(100)
	testUse     = Use{Position: types.Position{Height: 3, Index: 1}}
)

// script is how every node of a firm responds. A firm without one is disconnected.
type script struct {
	roundTrip time.Duration
	kind      messageKind
	use       Use
	delay     time.Duration
}

var (
	answersUsed   = script{kind: answerKind, use: testUse, delay: 20 * time.Millisecond}
	answersUnused = script{kind: answerKind}
	declines      = script{kind: declineKind}
	isSilent      = script{}
)

// scriptedNetwork has two validators of each firm.
type scriptedNetwork struct {
	service      *Service
	scripts      map[transport.PeerID]script
	mutex        sync.Mutex
	requestCount int
	// Every silencePeriod-th request gets no response, unless that is 0.
	silencePeriod int
}

func newScriptedNetwork(validatorCount int, scripts map[types.FirmID]script) *scriptedNetwork {
	return newScriptedNetworkOfFirms(testFirmCount, validatorCount, scripts)
}

func newScriptedNetworkOfFirms(firmCount, validatorCount int, scripts map[types.FirmID]script) *scriptedNetwork {
	fixture := chaintest.NewFixture(chaintest.Options{FirmCount: firmCount, ValidatorCount: validatorCount})
	network := &scriptedNetwork{scripts: map[transport.PeerID]script{}}
	for _, validator := range fixture.Genesis.Validators.GetValidators() {
		firm, _ := fixture.Genesis.FindFirm(validator.Firm)
		if firmScript, isConnected := scripts[firm]; isConnected {
			network.scripts[validator.NodeKey] = firmScript
		}
	}
	network.service = NewService(Config{Local: Local{State: fixture.NewState()}, Network: network, NodeKey: followerKey})
	return network
}

func (n *scriptedNetwork) IsConnected(peer transport.PeerID) bool {
	_, isConnected := n.scripts[peer]
	return isConnected
}

// Send delivers each response twice, which must not count twice.
func (n *scriptedNetwork) Send(peer transport.PeerID, _ transport.Channel, payload []byte) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.requestCount++
	received, peerScript := chaintest.Must(codec.Decode(payload[headerSize:], readRequest)), n.scripts[peer]
	if peerScript.kind == isSilent.kind || (n.silencePeriod > 0 && n.requestCount%n.silencePeriod == 0) {
		return
	}
	received.height = types.MaxExactInteger // A script may name a height that was not asked for.
	message := received.appendAnswer(encodeHeader(peerScript.kind, binary.BigEndian.Uint64(payload[2:])), []Use{peerScript.use})
	time.AfterFunc(peerScript.delay, func() {
		n.service.HandleMessage(peer, message)
		n.service.HandleMessage(peer, message)
	})
}

func TestOnlyTheOwnFirmOrOthersWithOverAThirdOfThePowerDecide(t *testing.T) {
	slowlyUsed, beyondHeight := answersUsed, script{kind: answerKind, use: Use{Position: types.Position{Height: 11}}}
	slowlyUsed.delay = ownFirmTimeout / 2
	unconfirmed := script{kind: answerKind, use: Use{Position: testUse.Position, IsUnconfirmed: true}}
	onPredecessor := script{kind: answerKind, use: Use{IsOnPredecessor: true}}
	for name, testCase := range map[string]struct {
		scripts map[types.FirmID]script
		// expected is nil if there must be no answer.
		expected *Use
	}{
		"own firm alone":                  {map[types.FirmID]script{0: answersUsed}, &testUse},
		"slow own firm against three":     {map[types.FirmID]script{0: slowlyUsed, 1: answersUnused, 2: answersUnused, 3: answersUnused}, &testUse},
		"silent own firm":                 {map[types.FirmID]script{0: isSilent, 1: answersUnused, 2: answersUnused, 3: answersUnused}, &Use{}},
		"own firm rebuilds its index":     {map[types.FirmID]script{0: declines, 1: answersUsed, 2: answersUsed, 3: answersUsed}, &testUse},
		"two fast firms hide a use":       {map[types.FirmID]script{1: answersUnused, 2: answersUnused, 3: answersUsed, 4: answersUsed, 5: answersUsed}, &testUse},
		"own firm cannot read the block":  {map[types.FirmID]script{0: unconfirmed}, &unconfirmed.use},
		"one of three cannot read it":     {map[types.FirmID]script{1: unconfirmed, 2: answersUsed, 3: answersUsed}, &testUse},
		"two firms invent a use":          {map[types.FirmID]script{1: onPredecessor, 2: onPredecessor, 3: answersUnused, 4: answersUnused, 5: answersUnused}, &Use{}},
		"two firms are silent":            {map[types.FirmID]script{1: isSilent, 2: isSilent, 3: onPredecessor, 4: onPredecessor, 5: onPredecessor}, &onPredecessor.use},
		"four nodes of two other firms":   {map[types.FirmID]script{1: answersUnused, 2: answersUnused}, nil},
		"two other firms after a timeout": {map[types.FirmID]script{0: isSilent, 1: answersUnused, 2: answersUnused, 3: isSilent}, nil},
		"declines are no answers":         {map[types.FirmID]script{0: declines, 1: answersUnused, 2: answersUnused, 3: declines}, nil},
		"three firms disagree":            {map[types.FirmID]script{1: answersUnused, 2: answersUnused, 3: answersUsed}, nil},
		"invalid answers":                 {map[types.FirmID]script{0: beyondHeight, 1: beyondHeight, 2: beyondHeight, 3: beyondHeight}, nil},
	} {
		network := newScriptedNetwork(2*testFirmCount, testCase.scripts)
		synctest.Test(t, func(t *testing.T) {
			uses, err := network.service.FetchUses(t.Context(), 0, testQueries, 10)
			if testCase.expected == nil && !errors.Is(err, ErrNoAgreement) {
				t.Errorf("%s: uses = %v with error %v, expected ErrNoAgreement", name, uses, err)
			} else if testCase.expected != nil && !slices.Equal(uses, []Use{*testCase.expected}) {
				t.Errorf("%s: uses = %v with error %v, expected %v", name, uses, err, *testCase.expected)
			}
		})
	}
}

func TestHealthyOwnFirmGetsOneRequestForEachChunk(t *testing.T) {
	network := newScriptedNetwork(2*testFirmCount, map[types.FirmID]script{0: answersUsed, 2: answersUsed, 4: answersUsed})
	queries := make([]types.ReferenceQuery, maxRequestQueries+1)
	for index := range queries {
		queries[index].Reference = fmt.Sprint(index)
	}
	synctest.Test(t, func(t *testing.T) {
		uses := chaintest.Must(network.service.FetchUses(t.Context(), 0, queries, 10))
		if network.requestCount != 2 || len(uses) != len(queries) || uses[1] != (Use{}) || uses[maxRequestQueries] != testUse {
			t.Errorf("%d requests gave %d uses, expected 2 requests and a use for the first query of each", network.requestCount, len(uses))
		}
	})
}

func TestOtherFirmsDecideForAFirmWithoutAValidator(t *testing.T) {
	network := newScriptedNetwork(2, map[types.FirmID]script{0: answersUsed, 1: answersUsed})
	synctest.Test(t, func(t *testing.T) {
		if uses, err := network.service.FetchUses(t.Context(), 2, testQueries, 10); !slices.Equal(uses, []Use{testUse}) {
			t.Errorf("uses = %v with error %v, expected %v", uses, err, testUse)
		}
	})
}

func TestTwoNodesOfOneOtherFirmDoNotDecideEvenWithOverAThirdOfThePower(t *testing.T) {
	network := newScriptedNetworkOfFirms(2, 4, map[types.FirmID]script{1: answersUnused})
	synctest.Test(t, func(t *testing.T) {
		if uses, err := network.service.FetchUses(t.Context(), 0, testQueries, 10); !errors.Is(err, ErrNoAgreement) || network.requestCount != 2 {
			t.Errorf("uses = %v with error %v after %d requests, expected ErrNoAgreement after 2", uses, err, network.requestCount)
		}
	})
}

func (n *scriptedNetwork) GetRoundTrip(peer transport.PeerID) (time.Duration, bool) {
	return n.scripts[peer].roundTrip, n.IsConnected(peer)
}
