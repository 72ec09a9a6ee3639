package evidencenet

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	pendingIdentities, forkProofs, invalidEntries prometheus.Gauge
	committedOffenses                             *prometheus.CounterVec

	admittedEvidence, redundantEvidence, refusedBlocks                          prometheus.Counter
	storedStatements, forwardedStatements, invalidStatements, droppedStatements prometheus.Counter
	signatureChecks, diskErrors, damage                                         prometheus.Counter
	sentBytes, receivedBytes, droppedMessages, mutedPeers                       prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	const prefix = "zuvaro_evidence_"
	factory := promauto.With(registerer)
	newGauge := func(name, help string) prometheus.Gauge {
		return factory.NewGauge(prometheus.GaugeOpts{Name: prefix + name, Help: help})
	}
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: prefix + name + "_total", Help: help})
	}
	return &metrics{
		pendingIdentities: newGauge("pending_identities", "Offenses and fork reports that wait for a block."),
		forkProofs:        newGauge("fork_proofs", "Stored proofs of conflicting certificates. Any value above 0 is the fork alarm."),
		invalidEntries:    newGauge("invalid_entries", "Committed evidence with an invalid signature. Any value above 0 is an alarm."),
		committedOffenses: factory.NewCounterVec(prometheus.CounterOpts{
			Name: prefix + "committed_offenses_total", Help: "Offenses in the blocks that this process committed.",
		}, []string{"class"}),
		admittedEvidence:    newCounter("admitted", "Verified evidence that added an identity to the pool."),
		redundantEvidence:   newCounter("redundant", "Evidence from peers that was dropped before any signature check."),
		refusedBlocks:       newCounter("refused_blocks", "Proposals that broke the inclusion rule."),
		storedStatements:    newCounter("stored_statements", "Verified votes, aggregates and proposals that were recorded."),
		forwardedStatements: newCounter("forwarded_statements", "Statements forwarded because they differ from what their height certified."),
		invalidStatements:   newCounter("invalid_statements", "Votes whose signature was invalid."),
		droppedStatements:   newCounter("dropped_statements", "Statements that were malformed or beyond an allowance."),
		signatureChecks:     newCounter("signature_checks", "Signature checks made for detection, gossip and blocks."),
		diskErrors:          newCounter("disk_errors", "Failed reads and writes of the evidence directory."),
		damage:              newCounter("damage", "Damaged records and fork proofs that were found in the evidence directory."),
		sentBytes:           newCounter("sent_bytes", "Bytes sent on the evidence channel."),
		receivedBytes:       newCounter("received_bytes", "Bytes received on the evidence channel."),
		droppedMessages:     newCounter("dropped_messages", "Messages dropped unread because their peer was over its budget."),
		mutedPeers:          newCounter("muted_peers", "Times that a peer was muted for an invalid message."),
	}
}

func (s *Service) updateGauges() {
	status := s.GetStatus()
	s.metrics.pendingIdentities.Set(float64(status.PendingCount))
	s.metrics.forkProofs.Set(float64(status.ForkCount))
}
