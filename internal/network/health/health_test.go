package health

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/fuzzbounds"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/proofchain"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// newValidators returns four validators of equal power whose node keys start with their index.
func newValidators(t *testing.T) *types.ValidatorSet {
	t.Helper()
	var validators []types.Validator
	for index := range byte(4) {
		validators = append(validators, types.Validator{
			Name: fmt.Sprint("v", index), Firm: fmt.Sprint("firm", index), Power: 10,
			NodeKey: transport.PeerID{index}, PublicKey: crypto.BLSPublicKey{index},
		})
	}
	set, err := types.NewValidatorSet(validators)
	if err != nil {
		t.Fatal(err)
	}
	return set
}

func TestDiagnose(t *testing.T) {
	current, ahead := Answer{State: State{Height: 100, CanVote: true}}, Answer{State: State{Height: 200, CanVote: true}}
	liar, wiped, slowClock := Answer{State{Height: 1 << 40, CanVote: true}, time.Hour}, Answer{State: State{Height: 100}}, Answer{current.State, 5 * time.Second}
	for name, test := range map[string]struct {
		isStalled       bool
		peers           []Answer
		expectedVerdict Verdict
		expectedText    string
	}{
		"one firm missing":              {false, []Answer{current, current}, Settling, "[] [{firm3 10 [v3 (no answer)]}]"},
		"one liar changes nothing":      {false, []Answer{current, current, liar}, Settling, "[] []"},
		"own clock is off":              {false, []Answer{slowClock, slowClock, slowClock}, Settling, "clock differs"},
		"behind while it catches up":    {false, []Answer{ahead, ahead, ahead}, NodeProblem, "height 200"},
		"cut off":                       {true, nil, NodeProblem, "cut off"},
		"half the power answers":        {true, []Answer{current}, NetworkStalled, "no quorum"},
		"signer records lost":           {true, []Answer{current, wiped, wiped}, NetworkStalled, "v2 (not voting)"},
		"everyone answers but no block": {true, []Answer{current, current, current}, NetworkStalled, "clocks, disks"},
	} {
		observation := Observation{State: current.State, IsStalled: test.isStalled, Validators: newValidators(t), Answers: map[transport.PeerID]Answer{}}
		for index, answer := range test.peers {
			observation.Answers[transport.PeerID{byte(index + 1)}] = answer
		}
		report := Diagnose(observation)
		text := fmt.Sprint(report.Explanation, report.Alarms, report.MissingFirms)
		if report.Verdict != test.expectedVerdict || !strings.Contains(text, test.expectedText) {
			t.Errorf("%s: verdict %s with %q, expected %s with %q", name, report.Verdict, text, test.expectedVerdict, test.expectedText)
		}
	}
}

// sendFunc is a network on which every peer but the first is connected.
type sendFunc func(peer transport.PeerID, payload []byte)

func (f sendFunc) Send(peer transport.PeerID, _ transport.Channel, payload []byte) { f(peer, payload) }

func (sendFunc) IsConnected(peer transport.PeerID) bool { return peer[0] != 0 }

func TestProbeCountsOnlyFreshAnswersOfAskedPeers(t *testing.T) {
	var prober *Prober
	questionCount := 0
	prober = NewProber(sendFunc(func(peer transport.PeerID, question []byte) {
		questionCount++
		NewProber(sendFunc(func(_ transport.PeerID, answer []byte) {
			if peer[0] == 3 {
				answer[1]++ // Another nonce.
			}
			for _, sender := range []transport.PeerID{peer, peer, {9}} {
				prober.HandleMessage(sender, answer)
			}
		}), func() State { return State{types.Height(peer[0]), false, MissingUpgrade, true, 9} }).HandleMessage(transport.PeerID{}, question)
	}), nil)
	prober.Probe(newValidators(t))
	answers := prober.Probe(newValidators(t))
	if len(answers) != 2 || answers[transport.PeerID{2}].State != (State{2, false, MissingUpgrade, true, 0}) || questionCount != 3 {
		t.Errorf("two probes sent %d questions and returned %v", questionCount, answers)
	}
}

func FuzzDecodeMessage(f *testing.F) {
	f.Add(message{basicVersion, 7, true, State{Height: 100, CanVote: true}, 1 << 40}.encode())
	f.Add(message{detailedVersion, 7, true, State{100, false, MissingKey, true, 0}, 1 << 40}.encode())
	f.Add(message{surveyVersion, 7, true, State{100, false, MissingKey, true, 200}, 1 << 40}.encode())
	f.Fuzz(func(t *testing.T, payload []byte) {
		fuzzbounds.Enforce(t, len(payload))
		if decoded, err := decodeMessage(payload); err == nil && !bytes.Equal(decoded.encode(), payload) {
			t.Errorf("%x is not the canonical encoding of %+v", payload, decoded)
		}
	})
}

func (f sendFunc) GetRoundTrip(peer transport.PeerID) (time.Duration, bool) {
	return 0, f.IsConnected(peer)
}

func TestStalledNodeWithAFullDiskIsNotDiagnosedAsCutOff(t *testing.T) {
	observation := Observation{Validators: proofchain.NewValidatorSet(0, 1, 1, 1, 1), IsStalled: true, DiskSizeBytes: 1 << 30}
	for availableBytes, expected := range map[uint64]string{0: "disk is full", 1 << 29: "cut off"} {
		observation.DiskAvailableBytes = availableBytes
		if report := Diagnose(observation); report.Verdict != NodeProblem || !strings.Contains(report.Explanation, expected) {
			t.Errorf("with %d free bytes the diagnosis is %q, expected %q", availableBytes, report.Explanation, expected)
		}
	}
}
