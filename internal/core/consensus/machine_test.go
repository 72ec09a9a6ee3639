package consensus_test

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/signer"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/fuzzbounds"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const validatorCount = 10

// harness drives one machine as a validator that proposes none of the rounds 2 to 4 of height 1.
// The test plays all other validators.
type harness struct {
	t       testing.TB
	view    *schedule.View
	self    int
	now     time.Duration
	machine *consensus.Machine
	alarms  []error
	// hasOverdueEvidence makes every block, which has no evidence, break the inclusion rule.
	hasOverdueEvidence bool
	loadCount          int
	provenHeight       types.Height
	latestValidators   *types.ValidatorSet
	// clockLag is how far the wall clock is behind the time at which the block is due.
	clockLag     types.Time
	roundTrip    time.Duration
	isOverloaded bool
	isBusy       bool
	// isWithheld keeps every block from being checked.
	isWithheld bool
	// foregroundCheckCount and backgroundCheckCount count the pairing checks, by isInBackground.
	foregroundCheckCount, backgroundCheckCount int
	isInBackground                             bool
}

func (h *harness) GetMonotonicTime() time.Duration { return h.now }
func (h *harness) GetWallTime() types.Time         { return h.view.Context.ParentTime + 1000 - h.clockLag }

// newHarness returns a machine in round 2, the first round above its fence.
func newHarness(t testing.TB) *harness {
	h := newFencedHarness(t)
	h.endRound(1)
	return h
}

// newFencedHarness returns a machine whose fence is complete at round 0.
func newFencedHarness(t testing.TB) *harness {
	return newHarnessWithOptions(t, chaintest.Options{ValidatorCount: validatorCount})
}

func newHarnessWithOptions(t testing.TB, options chaintest.Options) *harness {
	h := newUnstartedHarness(t, options)
	h.startMachine()
	return h
}

func newUnstartedHarness(t testing.TB, options chaintest.Options) *harness {
	return newHarnessWithRecord(t, options, consensus.NewVotingState())
}

// newHarnessWithRecord returns a machine that has not started. record is nil for an empty disk.
func newHarnessWithRecord(t testing.TB, options chaintest.Options, record *consensus.VotingState) *harness {
	h := &harness{t: t, view: chaintest.NewFixture(options).NewState().GetView()}
	for slices.Contains([]int{h.view.GetProposer(2), h.view.GetProposer(3), h.view.GetProposer(4)}, h.self) {
		h.self++
	}
	h.machine = consensus.NewMachine(consensus.Config{
		Self: h.getPeer(h.self), Scheme: countingScheme{harness: h}, Signer: signer.New(modelscheme.Key(h.self), h.getPeer(h.self), h.view.ChainID, h.view.Parameters.EpochLength, record, nil), Record: record,
		Clock: h, Timing: consensus.NewDefaultTiming(), IsConnected: func(transport.PeerID) bool { return true },
		GetRoundTrip: func(transport.PeerID) (time.Duration, bool) { return h.roundTrip, true }, IsBlockReceived: func(types.Hash) bool { return false },
		GetSiteCollectors: func(consensus.Position) []transport.PeerID { return nil }, GetLateBytes: func() int { return 0 },
		GetProvenHeight:     func() types.Height { return h.provenHeight },
		IsOverloaded:        func() bool { return h.isOverloaded },
		IsBusy:              func() bool { return h.isBusy },
		RequiresEvidence:    func(*schedule.View) bool { return h.hasOverdueEvidence },
		GetLatestValidators: func() *types.ValidatorSet { return h.latestValidators },
	})
	return h
}

// startMachine enters height 1, where every peer answers that it is too.
func (h *harness) startMachine() {
	h.machine.EnterHeight(h.view, nil, nil)
	for _, key := range h.getOthers() {
		h.machine.HandleMessage(h.getPeer(int(key)), &consensus.PositionResponse{Position: consensus.Position{Height: 1}})
	}
	h.machine.TakeEffects()
}

func (h *harness) getPeer(index int) transport.PeerID {
	return h.view.Validators.GetValidator(index).NodeKey
}

func (h *harness) getOthers() (keys []modelscheme.Key) {
	for index := range h.view.Validators.GetCount() {
		if index != h.self {
			keys = append(keys, modelscheme.Key(index))
		}
	}
	return keys
}

func (h *harness) newBlock(number types.Time, round types.Round) *types.Block {
	return types.NewBlock(h.view.Context, h.view.Context.ParentTime+number, uint16(h.view.GetProposer(round)), nil, nil, nil)
}

// deliver returns the syncs, sends and commits that a message causes, in order. Every block is valid.
func (h *harness) deliver(sender int, message consensus.Message) string {
	h.machine.HandleMessage(h.getPeer(sender), chaintest.Must(consensus.DecodeMessage(message.Encode())))
	var steps []string
	for effects := h.machine.TakeEffects(); len(effects) > 0; effects = h.machine.TakeEffects() {
		for _, effect := range effects {
			switch effect := effect.(type) {
			case consensus.LoadBlock:
				if h.loadCount++; h.isWithheld {
					continue
				}
				h.machine.HandleCheckedBlock(effect.Manifest.Header.Payload.GetHash(), consensus.BlockCheck{OmitsEvidence: h.hasOverdueEvidence})
			case consensus.RunInBackground:
				h.isInBackground = true
				effect.Work()
				h.isInBackground = false
				effect.Done()
			case consensus.SaveState:
				steps = append(steps, "sync")
			case consensus.Commit:
				steps = append(steps, "commit")
			case consensus.Alarm:
				h.alarms = append(h.alarms, effect.Cause)
			case consensus.Send:
				steps = append(steps, describeMessage(effect.Message))
			}
		}
	}
	return strings.Join(steps, ", ")
}

func describeMessage(message consensus.Message) string {
	switch message := message.(type) {
	case *consensus.VoteMessage:
		return message.Vote.Type.String()
	case *consensus.CertificateMessage:
		return fmt.Sprint(message.Certificate.Type, " certificate of ", message.Certificate.Signers.GetCount())
	case *consensus.ComplaintMessage:
		return "complaint"
	case *consensus.LockMessage:
		return fmt.Sprint("lock ", message.Lock != nil)
	default:
		return fmt.Sprintf("%T", message)
	}
}

func (h *harness) certify(statement types.Statement) string {
	others := h.getOthers()
	return h.deliver(int(others[0]), &consensus.CertificateMessage{Certificate: chaintest.SignStatement(h.view, statement, others...)})
}

func (h *harness) endRound(round types.Round) string {
	return h.certify(types.Statement{Type: types.Timeout, Height: 1, Round: round})
}

func (h *harness) newProposal(block *types.Block, round types.Round, polkaRounds ...types.Round) *consensus.ProposalMessage {
	signed := chaintest.SignStatement(h.view, block.Header.GetStatement(types.Proposal, round), modelscheme.Key(h.view.GetProposer(round)))
	message := &consensus.ProposalMessage{Round: round, Signature: signed.Signature, Manifest: block.GetManifest()}
	for _, polkaRound := range polkaRounds {
		message.Polka = new(chaintest.SignStatement(h.view, block.Header.GetStatement(types.Prevote, polkaRound), h.getOthers()...).GetCertificate())
	}
	return message
}

func (h *harness) propose(block *types.Block, round types.Round, polkaRounds ...types.Round) string {
	return h.deliver(h.view.GetProposer(round), h.newProposal(block, round, polkaRounds...))
}

func (h *harness) expect(actual, expected string) {
	h.t.Helper()
	if actual != expected {
		h.t.Fatalf("effects are %q, expected %q", actual, expected)
	}
}

func TestLockIsSyncedBeforeThePrecommitAndReleasedOnlyByALaterPolka(t *testing.T) {
	h := newHarness(t)
	first, second := h.newBlock(1, 2), h.newBlock(2, 3)
	h.expect(h.propose(first, 2), "prevote")
	h.expect(h.certify(first.Header.GetStatement(types.Prevote, 2)), "sync, precommit")
	h.expect(h.endRound(2), "sync, lock true")
	h.expect(h.propose(second, 3), "timeout")
	h.expect(h.endRound(3), "sync, lock true")
	h.expect(h.propose(second, 4), "timeout")
	h.expect(h.propose(second, 4, 3), "prevote")
	h.expect(h.certify(first.Header.GetStatement(types.Precommit, 2)), "commit")
}

func TestValidatorAbstainsOnlyInAFencedRound(t *testing.T) {
	h := newFencedHarness(t)
	reportLock := func(round types.Round) string {
		admission := chaintest.SignStatement(h.view, types.Statement{Type: types.Timeout, Height: 1, Round: round - 1}, h.getOthers()...)
		return h.deliver(int(h.getOthers()[0]), &consensus.LockMessage{Position: consensus.Position{Height: 1, Round: round}, Admission: admission})
	}
	h.endRound(0)
	h.expect(reportLock(1), "*consensus.AbstentionMessage")
	h.endRound(1)
	h.expect(reportLock(2), "")
}

func TestPolkaOfAnEarlierRoundDoesNotLock(t *testing.T) {
	h := newHarness(t)
	first := h.newBlock(1, 2)
	h.expect(h.propose(first, 2), "prevote")
	h.expect(h.endRound(2), "sync, lock false")
	h.expect(h.certify(first.Header.GetStatement(types.Prevote, 2)), "")
	h.expect(h.propose(h.newBlock(2, 3), 3), "prevote")
}

func TestNewBlockAheadOfTheClockGetsNoPrevote(t *testing.T) {
	h := newHarness(t)
	h.expect(h.propose(h.newBlock(types.Time(1001+h.view.Parameters.MaxClockDriftMs), 2), 2), "complaint, timeout")
}

func TestCollectorExcludesInvalidVotesAndIgnoresTheirSenders(t *testing.T) {
	h := newHarness(t)
	statement, others := types.Statement{Type: types.Timeout, Height: 1, Round: 3}, h.getOthers()
	var effects string
	for offset, key := range others {
		vote := chaintest.SignStatement(h.view, statement, key)
		if offset == 1 || offset == 4 {
			vote.Signature[5]++
		}
		h.expect(effects, "")
		effects = h.deliver(int(key), &consensus.VoteMessage{Vote: vote})
	}
	h.expect(effects, "timeout certificate of 7, sync, lock false")
	h.expect(h.deliver(int(others[1]), &consensus.PositionRequest{}), "")
	h.expect(h.deliver(int(others[2]), &consensus.PositionRequest{}), "*consensus.PositionResponse")
}

func TestOwnKeyInACertificateThatThisProcessDidNotSignStopsSigning(t *testing.T) {
	h := newHarness(t)
	block := h.newBlock(1, 2)
	polka := chaintest.SignStatement(h.view, block.Header.GetStatement(types.Prevote, 2), append(h.getOthers(), modelscheme.Key(h.self))...)
	h.deliver(h.view.GetProposer(2), &consensus.CertificateMessage{Certificate: polka})
	if len(h.alarms) != 1 || !errors.Is(h.alarms[0], consensus.ErrKeyInUse) {
		t.Fatalf("alarms are %v", h.alarms)
	}
	h.expect(h.propose(block, 2), "")
}

func FuzzMessage(f *testing.F) {
	h := newHarness(f)
	block := h.newBlock(1, 2)
	vote := chaintest.SignStatement(h.view, block.Header.GetStatement(types.Prevote, 2), modelscheme.Key(h.view.GetProposer(2)))
	position := consensus.Position{Height: 1, Round: 3}
	for _, message := range []consensus.Message{
		h.newProposal(block, 2, 1), &consensus.VoteMessage{Vote: vote}, &consensus.CertificateMessage{Certificate: vote},
		&consensus.LockMessage{Position: position, Admission: vote, Lock: &vote}, &consensus.StatusMessage{Position: position},
		&consensus.BlockRequest{Height: 1}, &consensus.BlockResponse{Manifest: block.GetManifest()}, &consensus.ConfirmRequest{Height: 1},
		&consensus.AbstentionMessage{Position: position}, &consensus.PositionRequest{}, &consensus.PositionResponse{Position: position, Admission: &vote},
		&consensus.PresenceMessage{Height: 1}, &consensus.ProposalRequest{Position: position}, &consensus.PresenceRequest{Height: 2},
		&consensus.ComplaintMessage{Complaint: types.Complaint{Height: 1, Firm: "firm", Aggregate: vote.Aggregate}},
	} {
		f.Add(message.Encode())
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		fuzzbounds.Enforce(t, len(data))
		message, err := consensus.DecodeMessage(data)
		if err != nil {
			return
		}
		if !bytes.Equal(message.Encode(), data) {
			t.Fatalf("%x is accepted but is not canonical", data)
		}
		h := newHarness(t)
		if effects := h.deliver(h.view.GetProposer(2), message); strings.Contains(effects, "precommit") || strings.Contains(effects, "commit") {
			t.Fatalf("one validator's message caused %q", effects)
		}
	})
}

func FuzzVotingState(f *testing.F) {
	state := consensus.NewVotingState()
	state.Lock = &types.SignedStatement{Statement: types.Statement{Type: types.Prevote, Height: 1}}
	f.Add(state.Encode())
	f.Add(append(append([]byte{2}, state.Encode()[1:]...), 0)) // Version 2 without a jump.
	f.Fuzz(func(t *testing.T, data []byte) {
		fuzzbounds.Enforce(t, len(data))
		if state, err := consensus.DecodeVotingState(data); err == nil && !bytes.Equal(state.Encode(), data) {
			t.Fatalf("%x is accepted but is not canonical", data)
		}
	})
}

func TestBlockWithoutOverdueEvidenceIsRefusedUnloadedUnlessItIsCertified(t *testing.T) {
	h := newHarness(t)
	h.hasOverdueEvidence = true
	block := h.newBlock(1, 2)
	if h.expect(h.propose(block, 2), "complaint, timeout"); h.loadCount > 0 {
		t.Error("the refused block was loaded")
	}
	h.expect(h.certify(block.Header.GetStatement(types.Prevote, 2)), "*consensus.BlockRequest")
	h.expect(h.deliver(h.view.GetProposer(2), &consensus.BlockResponse{Manifest: block.GetManifest()}), "sync, precommit")
	h.expect(h.endRound(2), "sync, lock true")
	h.expect(h.propose(block, 3, 2), "prevote")
}

func findEffect[T consensus.Effect](t testing.TB, effects []consensus.Effect) (found T) {
	t.Helper()
	if !slices.ContainsFunc(effects, func(effect consensus.Effect) (isFound bool) {
		found, isFound = effect.(T)
		return isFound
	}) {
		t.Fatalf("effects are %+v, expected a %T", effects, found)
	}
	return found
}

// newNextView returns the view of the next height, whose block is due at once.
func (h *harness) newNextView() *schedule.View {
	next := &schedule.View{ChainID: h.view.ChainID, Context: h.view.Context, Parameters: h.view.Parameters, Validators: h.view.Validators, Protocol: h.view.Protocol}
	next.Context.Height, next.Context.ParentTime = next.Context.Height+1, next.Context.ParentTime+1
	return next
}

// enterView returns the effects of entering next after the block of commit.
func (h *harness) enterView(next *schedule.View, commit types.Statement) []consensus.Effect {
	h.view = next
	h.machine.EnterHeight(next, &types.SignedStatement{Statement: commit}, nil)
	return h.machine.TakeEffects()
}

func TestFormerPeerLeavesNoEntry(t *testing.T) {
	h, peer := newFencedHarness(t), transport.PeerID{1}
	forged := chaintest.SignStatement(h.view, types.Statement{Type: types.Timeout, Height: 1}, h.getOthers()...)
	forged.Signature[0]++
	for _, message := range []consensus.Message{&consensus.ConfirmRequest{}, &consensus.ConfirmRequest{Height: 1}, &consensus.CertificateMessage{Certificate: forged}} {
		h.machine.HandleMessage(peer, message)
	}
	expectEntryCount := func(expected int) {
		for name, component := range map[string]string{"budgets": "confirms", "deferredCounts": "lag", "distrustedUntil": "filter", "distrustCounts": "filter"} {
			if count := reflect.ValueOf(h.machine).Elem().FieldByName(component).Elem().FieldByName(name).Len(); count != expected {
				t.Errorf("%s has %d entries after %v, expected %d", name, count, h.now, expected)
			}
		}
	}
	expectEntryCount(1)
	h.commitBlocks(0, func() bool { return h.now > 20*time.Minute })
	expectEntryCount(0)
}
