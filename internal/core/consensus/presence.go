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
)

// presenceState is what this node needs for the schedule reports of its blocks. It is discarded when the set changes.
type presenceState struct {
	// heights holds, by validator index, the highest height that the validator has said it has entered.
	heights []types.Height
	polls   []presencePoll
}

// presencePoll is the wait for the announcements of height, which this node reports at reportHeight.
type presencePoll struct {
	height, reportHeight types.Height
	// requestAt is never once the missing validators have been asked.
	startedAt, requestAt time.Duration
}

// getPresenceLead returns presenceLead in heights.
func (m *Machine) getPresenceLead() types.Height {
	interval := m.view.Parameters.GetBlockInterval()
	return types.Height((presenceLead + interval - 1) / interval)
}

// announcePresence tells the proposer of a later height that this validator takes part in the current one.
func (m *Machine) announcePresence() {
	height, now := m.view.GetHeight(), m.getNow()
	m.presence.polls = slices.DeleteFunc(m.presence.polls, func(poll presencePoll) bool { return poll.reportHeight < height })
	if !m.IsVoting() {
		return
	}
	reportHeight := height + m.getPresenceLead()
	if reporter := m.view.PredictProposer(reportHeight, 0); reporter != m.selfIndex {
		m.sendToPeer(m.getPeer(reporter), &PresenceMessage{Height: height})
	} else {
		m.presence.polls = append(m.presence.polls, presencePoll{height, reportHeight, now, now + presenceRequestDelay})
	}
}

// requestPresence asks the validators that are missing. Faulty proposers may have kept the last blocks from them.
func (m *Machine) requestPresence(now time.Duration) {
	for index := range m.presence.polls {
		if poll := &m.presence.polls[index]; now >= poll.requestAt {
			poll.requestAt = never
			m.sendToIndexes(slices.Collect(m.selectMissing(poll.height).GetIndexes()), &PresenceRequest{Height: poll.height})
		}
	}
}

func (m *Machine) getPresenceDeadline() time.Duration {
	deadline := never
	for _, poll := range m.presence.polls {
		deadline = min(deadline, poll.requestAt)
	}
	return deadline
}

// handlePresenceRequest answers unless this validator is behind by its own fault: it is still storing an earlier
// block, or lacks more heights than can have passed unnoticed.
func (m *Machine) handlePresenceRequest(peer transport.PeerID, height types.Height) {
	ownHeight := m.view.GetHeight()
	if m.IsVoting() && (height <= ownHeight || (!m.height.isCommitting && height <= ownHeight+m.getPresenceLead()+paceBurst)) {
		m.sendToPeer(peer, &PresenceMessage{Height: height})
	}
	if height > ownHeight {
		m.deferMessage(peer, Position{Height: height}, &StatusMessage{Position: Position{Height: height}})
	}
}

// recordPresence needs no signature: over an authenticated link a validator can speak only for itself.
func (m *Machine) recordPresence(peer transport.PeerID, height types.Height) {
	if index, isValidator := m.view.Validators.FindNodeKey(peer); isValidator {
		m.presence.heights[index] = max(m.presence.heights[index], height)
	}
}

// GetScheduleReport returns the report for a new block, or nil if it would be empty. It says who is missing only if
// every timely validator has had the occasion and the time to reach this node.
func (m *Machine) GetScheduleReport() *types.ScheduleReport {
	report := &types.ScheduleReport{Complaints: slices.Clone(m.complaints[:min(len(m.complaints), types.MaxBlockComplaints)])}
	index := slices.IndexFunc(m.presence.polls, func(poll presencePoll) bool { return poll.reportHeight == m.view.GetHeight() })
	if index >= 0 && m.getNow()-m.presence.polls[index].startedAt >= minPresenceWait {
		report.Missing = m.selectMissing(m.presence.polls[index].height)
	} else if len(report.Complaints) == 0 {
		return nil
	}
	return report
}

// selectMissing returns the other validators that have not said that they take part in height.
func (m *Machine) selectMissing(height types.Height) types.Bitmap {
	missing := types.NewBitmap(len(m.presence.heights))
	for index, announcedHeight := range m.presence.heights {
		if announcedHeight < height && index != m.selfIndex {
			missing.Add(index)
		}
	}
	return missing
}
