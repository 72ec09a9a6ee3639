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

// presenceTracker finds the validators that the schedule reports of this node's blocks list as missing.
type presenceTracker struct {
	*environment
	guard    *signingGuard
	deferred *deferredQueue

	// heights holds, by validator index, the highest height that the validator has said it has entered.
	heights []types.Height
	polls   []presencePoll
}

func (p *presenceTracker) resetValidators() {
	p.heights, p.polls = make([]types.Height, p.view.Validators.GetCount()), nil
}

// presencePoll is the wait for the announcements of height, which this node reports at reportHeight.
type presencePoll struct {
	height, reportHeight types.Height
	// requestAt is never once the missing validators have been asked.
	startedAt, requestAt time.Duration
}

// getPresenceLead returns presenceLead in heights.
func (s *protocolState) getPresenceLead() types.Height {
	interval := s.view.Parameters.GetBlockInterval()
	return types.Height((presenceLead + interval - 1) / interval)
}

// announcePresence tells the proposer of a later height that this validator takes part in the current one.
func (p *presenceTracker) announcePresence() {
	height, now := p.view.GetHeight(), p.getNow()
	p.polls = slices.DeleteFunc(p.polls, func(poll presencePoll) bool { return poll.reportHeight < height })
	if !p.guard.isVoting() {
		return
	}
	requestDelay := presenceRequestDelay
	if p.isGrouped() {
		requestDelay = groupedRequestDelay
	}
	if reporter := p.predictReporter(); reporter == p.selfIndex {
		p.polls = append(p.polls, presencePoll{height, height + p.getPresenceLead(), now, now + requestDelay})
	} else if !p.isGrouped() {
		p.sendToPeer(p.getPeer(reporter), &PresenceMessage{Height: height})
	}
}

// predictReporter returns the proposer that reports who takes part in the current height.
func (p *presenceTracker) predictReporter() int {
	return p.view.PredictProposer(p.view.GetHeight()+p.getPresenceLead(), 0)
}

// requestPresence asks the validators that are missing. Faulty proposers may have kept the last blocks from them.
// In a large set it makes no report without a confirm certificate, instead of asking everyone.
func (p *presenceTracker) requestPresence(now time.Duration) {
	p.polls = slices.DeleteFunc(p.polls, func(poll presencePoll) bool {
		validators := p.view.Validators
		return p.isGrouped() && now >= poll.requestAt && !validators.IsQuorum(validators.GetTotalPower()-validators.SumPower(p.selectMissing(poll.height)))
	})
	for index := range p.polls {
		if poll := &p.polls[index]; now >= poll.requestAt {
			poll.requestAt = never
			p.sendToIndexes(slices.Collect(p.selectMissing(poll.height).GetIndexes()), &PresenceRequest{Height: poll.height})
		}
	}
}

func (p *presenceTracker) getPresenceDeadline() time.Duration {
	deadline := never
	for _, poll := range p.polls {
		deadline = min(deadline, poll.requestAt)
	}
	return deadline
}

// handlePresenceRequest answers unless this validator is behind by its own fault: it is still storing an earlier
// block, or lacks more heights than can have passed unnoticed.
func (p *presenceTracker) handlePresenceRequest(peer transport.PeerID, height types.Height) {
	ownHeight := p.view.GetHeight()
	if p.guard.isVoting() && (height <= ownHeight || (!p.height.isCommitting && height <= ownHeight+p.getMaxExcusedLag())) {
		p.sendToPeer(peer, &PresenceMessage{Height: height})
	}
	if height > ownHeight {
		p.deferred.deferMessage(peer, Position{Height: height}, &StatusMessage{Position: Position{Height: height}})
	}
}

// recordPresence needs no signature: over an authenticated link a validator can speak only for itself.
func (p *presenceTracker) recordPresence(peer transport.PeerID, height types.Height) {
	if index, isValidator := p.view.Validators.FindNodeKey(peer); isValidator {
		p.heights[index] = max(p.heights[index], height)
	}
}

// recordConfirmSigners takes a verified confirm certificate of the current set.
func (p *presenceTracker) recordConfirmSigners(certificate types.SignedStatement) {
	for index := range certificate.Signers.GetIndexes() {
		p.heights[index] = max(p.heights[index], certificate.Height+1)
	}
}

// GetScheduleReport returns the report for a new block, or nil if it would be empty.
func (m *Machine) GetScheduleReport() *types.ScheduleReport {
	report := &types.ScheduleReport{Complaints: m.complaints.listForBlock(), Missing: m.presence.findMissing()}
	if len(report.Complaints) == 0 && report.Missing == nil {
		return nil
	}
	return report
}

// findMissing returns nil unless every timely validator has had the occasion and the time to reach this node.
func (p *presenceTracker) findMissing() types.Bitmap {
	index := slices.IndexFunc(p.polls, func(poll presencePoll) bool { return poll.reportHeight == p.view.GetHeight() })
	if index >= 0 && p.getNow()-p.polls[index].startedAt >= minPresenceWait {
		return p.selectMissing(p.polls[index].height)
	}
	return nil
}

// selectMissing returns the other validators that have not said that they take part in height.
func (p *presenceTracker) selectMissing(height types.Height) types.Bitmap {
	missing := types.NewBitmap(len(p.heights))
	for index, announcedHeight := range p.heights {
		if announcedHeight < height && index != p.selfIndex {
			missing.Add(index)
		}
	}
	return missing
}
