package consensus

import (
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// presenceLead is the least time, in whole block intervals, by which a PresenceMessage precedes the height of
	// the proposer that it goes to. It exceeds any timely round trip, however short the interval is.
	presenceLead = time.Second
	// minPresenceWait is the shortest wait for those messages after which a proposer reports. Early or backdated
	// blocks can shorten the lead.
	minPresenceWait = 750 * time.Millisecond
	// presenceRequestDelay is the wait after which it asks those that are still missing. It leaves a round trip.
	presenceRequestDelay = 300 * time.Millisecond
	// groupedRequestDelay applies in a large set, whose validators announce themselves only by their confirms.
	groupedRequestDelay = presenceRequestDelay + participationDelay
)

// presencePoll is the wait for the announcements of height, which this node reports at reportHeight.
type presencePoll struct {
	height, reportHeight types.Height
	// requestAt is never once the missing validators have been asked.
	startedAt, requestAt time.Duration
}

// presenceTracker finds the missing validators for the schedule reports of this node's blocks.
type presenceTracker struct {
	*environment
	guard *signingGuard
	lag   *lagRecovery

	// heights holds, by validator index, the highest height that the validator has said it has entered.
	heights []types.Height
	polls   []presencePoll
}

func (t *presenceTracker) resetPresence() {
	t.heights, t.polls = make([]types.Height, t.view.Validators.GetCount()), nil
}

// getPresenceLead returns presenceLead in heights.
func (t *presenceTracker) getPresenceLead() types.Height {
	interval := t.view.Parameters.GetBlockInterval()
	return types.Height((presenceLead + interval - 1) / interval)
}

// announcePresence tells the proposer of a later height that this validator takes part in the current one.
func (t *presenceTracker) announcePresence() {
	height, now := t.view.GetHeight(), t.getNow()
	t.polls = slices.DeleteFunc(t.polls, func(poll presencePoll) bool { return poll.reportHeight < height })
	if !t.guard.isVoting() {
		return
	}
	requestDelay := presenceRequestDelay
	if t.isGrouped() {
		requestDelay = groupedRequestDelay
	}
	if reporter := t.predictReporter(); reporter == t.selfIndex {
		t.polls = append(t.polls, presencePoll{height, height + t.getPresenceLead(), now, now + requestDelay})
	} else if !t.isGrouped() {
		t.sendToPeer(t.getPeer(reporter), &PresenceMessage{Height: height})
	}
}

// predictReporter returns the proposer that reports who takes part in the current height.
func (t *presenceTracker) predictReporter() int {
	return t.view.PredictProposer(t.view.GetHeight()+t.getPresenceLead(), 0)
}

// requestPresence asks the validators that are missing. Faulty proposers may have kept the last blocks from them.
// In a large set it asks none that is absent already, and makes no report without a confirm certificate.
func (t *presenceTracker) requestPresence(now time.Duration) {
	validators := t.view.Validators
	t.polls = slices.DeleteFunc(t.polls, func(poll presencePoll) bool {
		return t.isGrouped() && now >= poll.requestAt && !validators.IsQuorum(validators.GetTotalPower()-validators.SumPower(t.selectMissing(poll.height)))
	})
	for index := range t.polls {
		if poll := &t.polls[index]; now >= poll.requestAt {
			poll.requestAt = never
			missing := slices.Collect(t.selectMissing(poll.height).GetIndexes())
			if t.isGrouped() {
				missing = slices.DeleteFunc(missing, t.view.Absent.Contains)
			}
			t.sendToIndexes(missing, &PresenceRequest{Height: poll.height})
		}
	}
}

func (t *presenceTracker) getPresenceDeadline() time.Duration {
	deadline := never
	for _, poll := range t.polls {
		deadline = min(deadline, poll.requestAt)
	}
	return deadline
}

// handlePresenceRequest answers unless this validator is behind by its own fault: it is still storing an earlier
// block, or lacks more heights than can have passed unnoticed.
func (t *presenceTracker) handlePresenceRequest(peer transport.PeerID, height types.Height) {
	ownHeight := t.view.GetHeight()
	if t.guard.isVoting() && (height <= ownHeight || (!t.height.isCommitting && height <= ownHeight+t.getPresenceLead()+paceBurst)) {
		t.sendToPeer(peer, &PresenceMessage{Height: height})
	}
	if height > ownHeight {
		t.lag.deferMessage(peer, Position{Height: height}, &StatusMessage{Position: Position{Height: height}})
	}
}

// recordPresence needs no signature: over an authenticated link a validator can speak only for itself.
func (t *presenceTracker) recordPresence(peer transport.PeerID, height types.Height) {
	if index, isValidator := t.view.Validators.FindNodeKey(peer); isValidator {
		t.heights[index] = max(t.heights[index], height)
	}
}

// recordConfirmSigners takes a verified confirm certificate of the current set.
func (t *presenceTracker) recordConfirmSigners(certificate types.SignedStatement) {
	for index := range certificate.Signers.GetIndexes() {
		t.heights[index] = max(t.heights[index], certificate.Height+1)
	}
}

// findMissing returns the validators to report, or nil unless every timely one has had the occasion and the time to reach this node.
func (t *presenceTracker) findMissing() types.Bitmap {
	index := slices.IndexFunc(t.polls, func(poll presencePoll) bool { return poll.reportHeight == t.view.GetHeight() })
	if index >= 0 && t.getNow()-t.polls[index].startedAt >= minPresenceWait {
		return t.selectMissing(t.polls[index].height)
	}
	return nil
}

// selectMissing returns the other validators that have not said that they take part in height.
func (t *presenceTracker) selectMissing(height types.Height) types.Bitmap {
	missing := types.NewBitmap(len(t.heights))
	for index, announcedHeight := range t.heights {
		if announcedHeight < height && index != t.selfIndex {
			missing.Add(index)
		}
	}
	return missing
}
