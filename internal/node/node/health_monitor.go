package node

import (
	"context"
	"log/slog"
	"os"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/wait"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/health"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/api"
)

const (
	// healthCheckInterval is the time between two checks that need no probe.
	healthCheckInterval = time.Second
	// stallLogInterval separates two diagnoses of one stall, each of which probes every validator.
	stallLogInterval = 30 * time.Second
)

// logHealthChanges logs each stall with its diagnosis, its end, and each new alarm, until ctx ends. It also measures
// the quorum delay.
func (n *node) logHealthChanges(ctx context.Context) {
	var alarms []string
	var isStallLogged bool
	var missingReferenceBytes int64
	// A node that has just started has committed no block yet.
	for nextDiagnosisTime := time.Now().Add(minStallTime); wait.ForDelay(ctx, healthCheckInterval) == nil; {
		previousBytes := missingReferenceBytes
		missingReferenceBytes = n.countMissingReferenceBytes()
		n.commits.backfill.observeMissingCount(countHeights(n.listMissingHeights()), n.isCatchingUp() || missingReferenceBytes < previousBytes)
		n.replica.VisitView(n.updatePeers) // The peers depend on the backfill, which also changes on a stalled chain.
		commitTime, _ := n.commits.getLastCommit()
		n.prober.MeasureQuorumDelay(n.replica.State.GetView().Validators, n.home.NodeKey.GetPublicKey(), time.Since(commitTime) > minStallTime)
		previous, observation := alarms, n.observeHealth(nil)
		isRecovering := observation.IsIndexIncomplete || (observation.MissingHeights != "" && !observation.IsBackfillStalled) || n.isCatchingUp()
		n.diskForecast.observeSample(diskSample{time.Now(), observation.DiskAvailableBytes, observation.DiskSizeBytes}, isRecovering)
		// These two are no errors after a start or an upgrade. The archiver and the index log their own failures.
		observation.IsArchiveUnchecked, observation.IsIndexIncomplete = false, false
		observation.State.LacksHistory = observation.MissingHeights != ""
		alarms = health.Diagnose(observation).Alarms
		for _, alarm := range alarms {
			if !slices.Contains(previous, alarm) {
				n.logger.Error("ALARM: " + alarm)
			}
		}
		if isStalled := n.isStalled(); isStalled && time.Now().After(nextDiagnosisTime) {
			isStallLogged, nextDiagnosisTime = true, time.Now().Add(stallLogInterval)
			n.logStall()
		} else if !isStalled && isStallLogged {
			isStallLogged, nextDiagnosisTime = false, time.Now()
			n.logger.Info("blocks are committed again", "height", n.replica.State.GetView().GetHeight()-1)
		}
	}
}

func (n *node) logStall() {
	if position := n.replica.GetStatus().Position; n.hasLargeSet() {
		n.logger.Warn("no block is committed; zuvaro status names the cause", "height", position.Height-1, "round", position.Round,
			"estimated_voting_ratio", n.prober.GetVotingRatio())
		return
	}
	report := n.buildHealthReport()
	var missingFirms []string
	for _, firm := range report.MissingFirms {
		missingFirms = append(missingFirms, firm.Firm)
	}
	n.logger.Warn("no block is committed", "diagnosis", report.Explanation, "height", report.Height, "round", report.Round,
		"voting_power", report.VotingPower, "total_power", report.TotalPower, "missing_firms", missingFirms)
}

// reloadCertificate reloads certificate, which may be nil, on each request until ctx ends.
func reloadCertificate(ctx context.Context, requests <-chan os.Signal, certificate *api.Certificate, logger *slog.Logger) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-requests:
		}
		if certificate == nil {
			logger.Info("the node has no API certificate to reload")
		} else if err := certificate.Reload(); err != nil {
			logger.Error("the node keeps its API certificate", "error", err)
		} else {
			_, notAfter := certificate.GetValidity()
			logger.Info("reloaded the API certificate", "valid_until", notAfter)
		}
	}
}
