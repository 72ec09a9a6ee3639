package consensus

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// In a large set, probes from everyone would cost a running proposer its round. So only the committee probes at first, and
// reports a silent proposer to the groups. Each validator then probes that one itself: a report alone ends no round.

// SilenceReport says that the validator with Index in the set of Height is silent or far behind.
type SilenceReport struct {
	Height types.Height
	Index  uint16
}

// Encode implements Message.
func (m *SilenceReport) Encode() []byte {
	return binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint64([]byte{silenceReportKind}, uint64(m.Height)), m.Index)
}

// silenceState is a prober's record of one height. Its keys are coming proposers.
type silenceState struct {
	// reporters holds the members of the committee that have reported each.
	reporters map[int][]int
	// isReported and isProbed say that this node has sent its own report, and has probed because of a report.
	isReported, isProbed map[int]bool
	reportAt             time.Duration
}

func newSilenceState() silenceState {
	return silenceState{reporters: map[int][]int{}, isReported: map[int]bool{}, isProbed: map[int]bool{}, reportAt: never}
}

// watchProposers follows the entry into a round. The committee always probes ahead, so that the groups know of a proposer's
// silence when its round starts.
func (p *prober) watchProposers() {
	if p.isCommitteeMember(p.selfIndex) && p.guard.isActive() {
		p.probeValidators(appendMissing(nil, p.round.proposer, p.view.GetProposer(p.round.number+1), p.view.PredictNextProposer(0)))
	}
}

// reportSilence reports the coming proposers whose answer is overdue or shows that they lag, or whose link is down.
func (p *prober) reportSilence(now time.Duration) {
	if now < p.silence.reportAt {
		return
	}
	p.silence.reportAt = never
	for _, index := range p.listComingProposers() {
		probe, isPending := p.pending[p.getPeer(index)]
		switch dueAt := probe.firstSentAt + p.getReportDelay(index); {
		case p.silence.isReported[index] || (!isPending && p.isReachable(index) && !p.reachability.isLagging(index)):
		case isPending && now < dueAt:
			p.silence.reportAt = min(p.silence.reportAt, dueAt)
		default:
			report := &SilenceReport{Height: p.view.GetHeight(), Index: uint16(index)}
			p.silence.isReported[index] = true
			p.sendToIndexes(p.listAggregators(-1), report)
			p.handleSilenceReport(p.config.Self, report)
		}
	}
}

// getReportDelay is longer for a later proposer, whose link has been idle.
func (p *prober) getReportDelay(index int) time.Duration {
	if index != p.round.proposer {
		return p.config.Timing.ProposalTimeout + p.timer.getNetworkDelay()
	}
	return p.config.Timing.ProposalTimeout/4 + p.timer.getNetworkDelay()
}

// handleSilenceReport believes half of the committee, and any aggregator of the own group. A faulty one can only make that
// group send one probe a height to each coming proposer.
func (p *prober) handleSilenceReport(peer transport.PeerID, report *SilenceReport) {
	sender, isValidator := p.view.Validators.FindNodeKey(peer)
	index := int(report.Index)
	if !isValidator || !p.isGrouped() || report.Height != p.view.GetHeight() || p.silence.isProbed[index] || !slices.Contains(p.listComingProposers(), index) {
		return
	}
	if p.isCommitteeMember(sender) {
		p.silence.reporters[index] = appendMissing(p.silence.reporters[index], sender)
	}
	isAggregator := p.isAggregator()
	if 2*len(p.silence.reporters[index]) < len(p.getCommittee()) && (isAggregator || !slices.Contains(p.getOwnAggregators(aggregatorCount), sender)) {
		return
	}
	if p.silence.isProbed[index] = true; isAggregator {
		p.sendToIndexes(p.listOwnGroup(), report)
	}
	p.sendProbe(index)
}
