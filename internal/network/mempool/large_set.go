package mempool

import (
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// In a set above transport.MaxDirectFanout, a message from every validator or entry node would cost an honest proposer its
// round. So a validator only notes its offers, and sends them once a block of the proposer's firm has omitted a noted bundle.
// A complaint needs an offer that was sent, so a censor has one more turn than in a small set. See journal/vote-groups.md.
const (
	// suspicionHeights is how long after an omission the firm's proposers are sent offers.
	suspicionHeights = 4096
	// An entry node sends the proposers a bundle directCopyHeights after its submission, when at least two blocks have omitted it.
	directCopyHeights = 3
)

func (m *Mempool) isLargeSet() bool { return m.view.Validators.GetCount() > transport.MaxDirectFanout }

// isOfferSent reports whether proposer, one of the coming proposers, is sent this node's offers.
func (m *Mempool) isOfferSent(proposer transport.PeerID) bool {
	return !m.isLargeSet() || (proposer == m.proposers[0] && m.view.GetHeight() < m.audit.suspicionEndHeights[m.getNodeFirm(proposer)])
}

func (m *Mempool) suspectFirm(proposer transport.PeerID) {
	m.audit.suspicionEndHeights[m.getNodeFirm(proposer)] = m.view.GetHeight() + suspicionHeights
}

// isDirectCopyDeferred reports whether a bundle that was submitted at height is left to the trees for now.
func (m *Mempool) isDirectCopyDeferred(height types.Height) bool {
	return m.isLargeSet() && m.view.GetHeight() < height+directCopyHeights
}
