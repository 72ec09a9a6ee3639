package consensus_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// tokenPeriod is the refill time of one token with the default block interval.
const tokenPeriod = time.Second * 100 / 105

// newCaughtUpHarness is newHarnessAtHeight for a height whose proposer of round 0 is the machine exactly if isProposer is set.
func newCaughtUpHarness(t *testing.T, isProposer bool) (*harness, []consensus.Effect) {
	return newHarnessAtHeight(t, func(h *harness) bool { return (h.view.GetProposer(0) == h.self) == isProposer })
}

// newHarnessAtHeight returns a machine that has committed at least 10 heights at time 0, up to one that satisfies
// isSuitable, and the effects of entering that height.
func newHarnessAtHeight(t *testing.T, isSuitable func(*harness) bool) (h *harness, effects []consensus.Effect) {
	h = newFencedHarness(t)
	state := chaintest.NewFixture(chaintest.Options{ValidatorCount: validatorCount}).NewState()
	for h.view.GetHeight() <= 10 || !isSuitable(h) {
		result := chaintest.CommitBatches(state)
		commit := chaintest.SignStatement(h.view, result.Block.Header.GetStatement(types.Precommit, 0), h.getOthers()...)
		h.view = result.NextView
		h.machine.EnterHeight(h.view, &commit, nil)
		effects = h.machine.TakeEffects()
	}
	return h, effects
}

// tickAtDeadline advances the clock to the machine's next deadline, and returns what it then sends.
func (h *harness) tickAtDeadline() (sent []string) {
	h.now, _ = h.machine.GetDeadline()
	h.machine.HandleTick()
	for _, effect := range h.machine.TakeEffects() {
		if send, isSend := effect.(consensus.Send); isSend {
			sent = append(sent, describeMessage(send.Message))
		}
	}
	return sent
}

func TestPrevoteOfANewBlockWaitsForOneToken(t *testing.T) {
	h, _ := newCaughtUpHarness(t, false)
	block := h.newBlock(1, 0)
	h.expect(h.propose(block, 0), "")
	if sent := h.tickAtDeadline(); h.now != tokenPeriod || !slices.Equal(sent, []string{"prevote"}) {
		t.Fatalf("sent %q at %v, expected a prevote at %v", sent, h.now, tokenPeriod)
	}
	h.certify(block.Header.GetStatement(types.Prevote, 0))
	for !slices.Contains(h.tickAtDeadline(), "timeout") {
	}
	if expected := tokenPeriod + consensus.NewDefaultTiming().DecisionTimeout; h.now != expected {
		t.Errorf("timed out at %v, expected %v", h.now, expected)
	}
}

func TestPolkaEndsTheWaitForAToken(t *testing.T) {
	h, _ := newCaughtUpHarness(t, false)
	block := h.newBlock(1, 0)
	h.expect(h.propose(block, 0), "")
	h.expect(h.certify(block.Header.GetStatement(types.Prevote, 0)), "prevote, sync, precommit")
}

func TestRoundTimerStartsWithTheToken(t *testing.T) {
	h, _ := newCaughtUpHarness(t, false)
	h.expect(strings.Join(h.tickAtDeadline(), ", "), "complaint")
	if sent, expected := h.tickAtDeadline(), tokenPeriod+consensus.NewDefaultTiming().ProposalTimeout; h.now != expected || !slices.Equal(sent, []string{"timeout"}) {
		t.Errorf("sent %q at %v, expected a timeout at %v", sent, h.now, expected)
	}
}

func TestBlockIsCutWithTheToken(t *testing.T) {
	if _, effects := newCaughtUpHarness(t, true); !slices.ContainsFunc(effects, func(effect consensus.Effect) bool {
		build, isBuild := effect.(consensus.BuildBlock)
		return isBuild && build.DueAt == tokenPeriod
	}) {
		t.Errorf("effects are %+v, expected a BuildBlock that is due at %v", effects, tokenPeriod)
	}
}

func TestProposerReportsOnlyAfterTheAnnouncementsHadTime(t *testing.T) {
	h, _ := newCaughtUpHarness(t, true)
	others := h.getOthers()
	h.deliver(int(others[0]), &consensus.PresenceMessage{Height: h.view.GetHeight() - 2})
	for _, key := range others[1:] {
		h.deliver(int(key), &consensus.PresenceMessage{Height: h.view.GetHeight() - 1})
	}
	if h.now = 700 * time.Millisecond; h.machine.GetScheduleReport() != nil {
		t.Errorf("there is a report %v after the announcements were due", h.now)
	}
	h.now = time.Second
	if report, expected := h.machine.GetScheduleReport(), types.NewBitmap(validatorCount, int(others[0])); report == nil || !slices.Equal(report.Missing, expected) {
		t.Errorf("report is %v, expected the missing validators %x", report, expected)
	}
}

// The parent arrived early and took 700 ms to decide, and this node's bucket is nearly empty.
func TestVoterWaitsForTheTokenOfABucketThatTrailsItsOwn(t *testing.T) {
	h, _ := newHarnessAtHeight(t, func(h *harness) bool {
		return h.view.PredictNextProposer(0) != h.self && h.view.GetProposer(0) != h.self
	})
	parent := h.newBlock(1, 0)
	h.propose(parent, 0)
	h.now = tokenPeriod + 700*time.Millisecond
	enteredAt := h.now
	h.enterView(h.newNextView(), parent.Header.GetStatement(types.Precommit, 0))
	for !slices.Contains(h.tickAtDeadline(), "complaint") {
		h.deliver(h.view.GetProposer(0), &consensus.PositionResponse{Position: h.machine.GetPosition()}) // The proposer answers probes.
	}
	if h.now < enteredAt+tokenPeriod {
		t.Errorf("complained %v after the entry into the height, expected at least %v", h.now-enteredAt, tokenPeriod)
	}
}
