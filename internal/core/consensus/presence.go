package consensus

import (
	"maps"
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
)

// presenceState is what this node needs for the schedule reports of its blocks. It is discarded when the set changes.
type presenceState struct {
	// heights holds, by validator index, the highest height that the validator has said it has entered.
	heights []types.Height
	// polls is keyed by the heights for which this node was sent the validators' PresenceMessages.
	polls map[types.Height]presencePoll
}

// presencePoll is the height at which the validators announced themselves, and when this node entered it.
type presencePoll struct {
	height    types.Height
	startedAt time.Duration
}

// announcePresence tells the proposer of a later height that this validator takes part in the current one.
func (m *Machine) announcePresence() {
	height, interval := m.view.GetHeight(), m.view.Parameters.GetBlockInterval()
	maps.DeleteFunc(m.presence.polls, func(reportHeight types.Height, _ presencePoll) bool { return reportHeight < height })
	if !m.IsVoting() {
		return
	}
	reportHeight := height + types.Height((presenceLead+interval-1)/interval)
	if reporter := m.view.PredictProposer(reportHeight, 0); reporter != m.selfIndex {
		m.sendToPeer(m.getPeer(reporter), &PresenceMessage{Height: height})
	} else {
		m.presence.polls[reportHeight] = presencePoll{height: height, startedAt: m.getNow()}
	}
}

// recordPresence needs no signature: over an authenticated link a validator can speak only for itself.
func (m *Machine) recordPresence(peer transport.PeerID, height types.Height) {
	if index, isValidator := m.view.Validators.FindNodeKey(peer); isValidator {
		m.presence.heights[index] = max(m.presence.heights[index], height)
	}
}

// GetScheduleReport returns the report for a new block. It is nil unless every timely validator has had the
// occasion and the time to reach this node.
func (m *Machine) GetScheduleReport() *types.ScheduleReport {
	poll, isPolled := m.presence.polls[m.view.GetHeight()]
	if !isPolled || m.getNow()-poll.startedAt < minPresenceWait {
		return nil
	}
	missing := types.NewBitmap(len(m.presence.heights))
	for index, height := range m.presence.heights {
		if height < poll.height && index != m.selfIndex {
			missing.Add(index)
		}
	}
	return &types.ScheduleReport{Missing: missing}
}
