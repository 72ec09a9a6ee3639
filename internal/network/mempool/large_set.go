package mempool

import (
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// In a set above transport.MaxDirectFanout, a message from every validator or entry node would cost an honest proposer its
// round. So a validator only notes its offers, and sends them once a block of the proposer's firm has omitted a noted bundle.
// A complaint needs an offer that was sent, so a censor has one more turn than in a small set. See journal/vote-groups.md.
const (
	// suspicionHeights is how long after an omission the firm's proposers are sent offers.
	suspicionHeights = 4096
	// An entry node sends a proposer that streams nothing a bundle directCopyHeights after its submission, when at least two blocks have omitted it.
	directCopyHeights = 3
)

// streamStart is when the first slice of a position arrived.
type streamStart struct {
	position  position
	startTime time.Duration
}

func (m *Mempool) isLargeSet() bool { return m.view.Validators.GetCount() > transport.MaxDirectFanout }

// isOfferSent reports whether proposer, one of the coming proposers, is sent this node's offers.
func (m *Mempool) isOfferSent(proposer transport.PeerID) bool {
	return !m.isLargeSet() || (proposer == m.proposers[0] && m.view.GetHeight() < m.audit.suspicionEndHeights[m.getNodeFirm(proposer)])
}

func (m *Mempool) suspectFirm(proposer transport.PeerID) {
	m.audit.suspicionEndHeights[m.getNodeFirm(proposer)] = m.view.GetHeight() + suspicionHeights
}

// isDirectCopyDeferred reports whether an overdue bundle that was submitted at height is left to the trees for now. After a lost
// round or an empty block every bundle is overdue, but only a few are once the proposer has streamed for limits.OverdueAge.
func (m *Mempool) isDirectCopyDeferred(height types.Height) bool {
	stream := m.audit.latestStream
	isStreaming := stream.position == m.getPosition() && stream.startTime <= m.getOverdueTime()
	return m.isLargeSet() && !isStreaming && m.view.GetHeight() < height+directCopyHeights
}

// listDirectRecipients returns the proposers that are sent overdue bundles.
func (m *Mempool) listDirectRecipients() []transport.PeerID {
	if m.isLargeSet() {
		return m.proposers[:1]
	}
	return m.proposers
}
