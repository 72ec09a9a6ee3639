package node

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"syscall"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/referencefile"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/health"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// A node is stalled after stallIntervalCount block intervals without a commit, and at least minStallTime.
	stallIntervalCount = 4
	minStallTime       = 3 * time.Second
	// livenessTimeout is how long an event loop may be blocked.
	livenessTimeout = 20 * time.Second
)

// isStalled uses the monotonic clock, so a wrong wall clock does not look like a stall. It allows nothing for
// the quorum delay, which the congestion that causes a stall raises.
func (n *node) isStalled() bool {
	commitTime, _ := n.commits.getLastCommit()
	return time.Since(commitTime) > max(minStallTime, stallIntervalCount*n.replica.State.GetView().Parameters.GetBlockInterval())
}

// getOldProtocol returns health.Observation.OldProtocol.
func (n *node) getOldProtocol() types.ProtocolVersion {
	if view := n.replica.State.GetView(); view.Protocol < types.Protocol4 && !view.IsProtocol4Due {
		return view.Protocol
	}
	return 0
}

func (n *node) isBelowMark() bool {
	return n.replica.GetStatus().Position.Height < n.replica.GetMarkedHeight()
}

// checkReadiness returns why this node cannot settle a batch soon, or nil.
func (n *node) checkReadiness() error {
	status := n.replica.GetStatus()
	switch {
	case status.HaltCause != nil:
		return status.HaltCause
	case n.handover.isRefusing.Load():
		return errStopping
	case n.isCatchingUp():
		return fmt.Errorf("catching up: height %d of %d", status.Position.Height-1, n.replica.Syncer.GetTarget())
	case n.getOldProtocol() != 0:
		return fmt.Errorf("not upgraded: %s", health.GetUpgradeAdvice(n.getOldProtocol()))
	case n.replica.State.GetView().IsProtocol4Due:
		return errors.New("upgrading: the block that starts protocol 4 is not committed yet")
	case n.isBelowMark():
		return fmt.Errorf("recovering: the signer mark shows height %d, and this node is at %d", n.replica.GetMarkedHeight()-1, status.Position.Height-1)
	case !status.HasSignerRecord && n.replica.GetRestoreCause() != nil:
		return fmt.Errorf("recovering: %w, so this validator waits for the others to commit a block; see docs/runbooks.md", n.replica.GetRestoreCause())
	case !status.IsRecovered:
		return errors.New("recovering: the restart fence is not complete")
	default:
		return nil
	}
}

// checkSettling is checkReadiness for a load balancer, which should also avoid a node that is cut off.
// The API keeps admitting batches in a stall, so that they settle when it ends.
func (n *node) checkSettling() error {
	if err := cmp.Or(n.checkReadiness(), n.handover.checkStopping()); err != nil || !n.isStalled() {
		return err
	}
	return errors.New("stalled: no recent block; see zuvaro status")
}

// checkServing is checkSettling for a node that clients can also connect to, and that can check their references.
func (n *node) checkServing() error {
	err := n.checkSettling()
	if failure := n.index.GetFailure(); failure != nil {
		err = errors.Join(err, fmt.Errorf("the index is closed: %w", failure))
	}
	if n.certificate != nil {
		err = errors.Join(n.certificate.CheckValidity(), err)
	}
	return err
}

// checkBundles fails if the chain commits without the bundles that this node has admitted.
func (n *node) checkBundles() error {
	if age := n.replica.Mempool.GetOldestBundleAge(); n.commits.isOverdue(age) {
		return fmt.Errorf("not settling: %d or more blocks have omitted a batch that was admitted %v ago", overdueHeightCount, age.Round(time.Second))
	}
	return nil
}

// checkLiveness fails only if a restart could help: the node has halted, or an event loop is stuck.
func (n *node) checkLiveness() error {
	replies := make(chan struct{}, len(n.loops))
	pendingCount := 0
	for _, loop := range n.loops {
		// A full queue is overload, which a restart would make worse.
		if loop.TryPost(func() { replies <- struct{}{} }) {
			pendingCount++
		}
	}
	for timeout := time.After(livenessTimeout); pendingCount > 0; pendingCount-- {
		select {
		case <-replies:
		case <-timeout:
			return fmt.Errorf("an event loop has been blocked for %v", livenessTimeout)
		}
	}
	return n.replica.GetStatus().HaltCause
}

func (n *node) getHealthState() health.State {
	view, status := n.replica.State.GetView(), n.replica.GetStatus()
	state := health.State{Height: view.GetHeight() - 1, LacksHistory: n.checkHistory() != nil || n.isRecoveringDisk()}
	if state.CommittedHeight = n.replica.GetCommittedHeight(); n.archiver != nil {
		state.CommittedHeight = max(state.CommittedHeight, n.archiver.GetCommittedHeight())
	}
	switch {
	case n.home.ValidatorKey == nil || n.lacksValidatorKey():
		state.Obstacle = health.MissingKey
	case view.IsStopped || n.getOldProtocol() != 0:
		state.Obstacle = health.MissingUpgrade
	case !status.HasSignerRecord:
		state.Obstacle = health.MissingSignerRecord
	case !status.IsRecovered:
		state.Obstacle = health.IncompleteFence
	case view.IsProtocol4Due || view.IsProtocol5Due:
		state.CanVote, state.Obstacle = true, health.NoObstacleAtStop
	default:
		state.CanVote = true
	}
	return state
}

// isRecoveringDisk reports whether the node may lack heights above its own tip.
func (n *node) isRecoveringDisk() bool {
	return n.isCatchingUp() || n.isBelowMark() || (n.home.ValidatorKey != nil && !n.replica.GetStatus().HasSignerRecord)
}

func (n *node) isCatchingUp() bool {
	return n.replica.Syncer.GetTarget() >= n.replica.GetStatus().Position.Height+health.MaxLag
}

func (n *node) holdsConsensusKey(publicKey crypto.BLSPublicKey) bool {
	return slices.ContainsFunc([]*crypto.BLSPrivateKey{n.home.ValidatorKey, n.home.NextValidatorKey}, func(key *crypto.BLSPrivateKey) bool {
		return key != nil && key.GetPublicKey() == publicKey
	})
}

// lacksValidatorKey reports whether the current set has this node, with a key that it does not hold.
func (n *node) lacksValidatorKey() bool {
	validators := n.replica.State.GetView().Validators
	index, isMember := validators.FindNodeKey(n.home.NodeKey.GetPublicKey())
	return isMember && !n.holdsConsensusKey(validators.GetValidator(index).PublicKey)
}

// isNamed reports whether committed evidence has convicted this validator, which then leaves the set.
func (n *node) isNamed() bool {
	view := n.replica.State.GetView()
	if index, isMember := view.Validators.FindNodeKey(n.home.NodeKey.GetPublicKey()); isMember {
		return view.Excluded.Contains(index)
	}
	directory, _ := n.replica.State.GetDirectory()
	return slices.ContainsFunc(directory.Tenures, func(tenure ledger.Tenure) bool { return tenure.IsConvicted && n.holdsConsensusKey(tenure.PublicKey) })
}

// getDiskSpace returns zeros if the file system of directory cannot be queried. Like df, it leaves reserved blocks out of the size.
func getDiskSpace(directory string) (availableBytes, sizeBytes uint64) {
	var fileSystem syscall.Statfs_t
	if syscall.Statfs(directory, &fileSystem) != nil {
		return 0, 0
	}
	return convertDiskSpace(&fileSystem)
}

func convertDiskSpace(fileSystem *syscall.Statfs_t) (availableBytes, sizeBytes uint64) {
	return fileSystem.Bavail * uint64(fileSystem.Bsize), (fileSystem.Blocks - fileSystem.Bfree + fileSystem.Bavail) * uint64(fileSystem.Bsize)
}

// buildHealthReport probes the validators, which takes up to a second.
func (n *node) buildHealthReport() *health.Report {
	observation := n.observeHealth(n.prober.Probe(n.replica.State.GetView().Validators))
	observation.Readiness = listReadiness(n.listReadinessChecks())
	report := health.Diagnose(observation)
	if daysLeft := n.diskForecast.getDaysLeft(); !math.IsInf(daysLeft, 1) {
		report.DiskDaysLeft = &daysLeft
	}
	return report
}

func (n *node) observeHealth(answers map[transport.PeerID]health.Answer) health.Observation {
	view, status := n.replica.State.GetView(), n.replica.GetStatus()
	observation := health.Observation{
		ChainID: view.ChainID, ProvenHeight: n.replica.Syncer.GetTarget(),
		Name: n.home.Config.Name, Self: n.home.NodeKey.GetPublicKey(), State: n.getHealthState(), Round: status.Position.Round,
		BlockAge: time.Since(view.Context.ParentTime.ToTime()), IsStalled: n.isStalled(), IsStopped: view.IsStopped,
		MaxClockDrift: time.Duration(view.Parameters.MaxClockDriftMs) * time.Millisecond,
		Validators:    view.Validators, PassedOverFirms: view.ListPassedOverFirms(), Answers: answers, OldProtocol: n.getOldProtocol(),
		HasSeenFork: n.replica.Evidence.GetStatus().ForkCount > 0, IsNamed: n.isNamed(), HasSeenForeignContext: status.HasSeenForeignContext,
	}
	observation.MissingUpgrades = n.replica.State.ListMissingUpgrades(view.GetHeight(), n.home.Config.CompletedUpgrades)
	observation.FirmsWithoutReferenceFiles, observation.IsOriginAmbiguous = n.listFirmsWithoutReferenceFiles(), referencefile.IsOriginAmbiguous(n.home.Genesis)
	for _, validator := range view.Validators.GetValidators() {
		if n.network.IsRefusedBy(validator.NodeKey) {
			observation.RefusingPower += validator.Power
		}
	}
	observation.HasUnmarkedLock, observation.IsProtocol4Due, observation.IsProtocol5Due = status.HasUnmarkedLock, view.IsProtocol4Due, view.IsProtocol5Due
	observation.RunsProtocol4 = view.Protocol == types.Protocol4 && !n.isCatchingUp()
	observation.HasOverdueBundle = n.checkBundles() != nil
	observation.IsIndexClosed = n.index.GetFailure() != nil
	observation.IsIndexIncomplete = n.checkAllIndexes() != nil
	observation.HasForeignArchive = n.archiver != nil && n.archiver.HasOtherBranch()
	observation.IsArchiveStalled = n.archiver != nil && n.archiver.GetStall() != nil
	observation.IsArchiveIncomplete = n.isArchiveIncomplete()
	observation.IsArchiveUnchecked = len(n.listUncheckedHeights()) > 0
	observation.LacksHistoryProof = n.replica.Syncer.LacksHistoryProof()
	observation.OmissionCounts = n.metrics.omissionCounts.copyCounts()
	observation.DiskAvailableBytes, observation.DiskSizeBytes = getDiskSpace(n.home.Config.DataDirectory)
	observation.MissingHeights, observation.IsBackfillStalled = describeHeights(n.listMissingHeights()), n.commits.backfill.isStalled()
	// One sample decides which alarm applies.
	observation.State.LacksHistory = observation.MissingHeights != "" || observation.IsArchiveUnchecked || observation.IsIndexIncomplete
	// The set of a node that is catching up can precede its admission or a rotation of its key.
	if !n.isCatchingUp() {
		_, isMember := view.Validators.FindNodeKey(observation.Self)
		observation.LacksValidatorKey, observation.IsOutsideSet = n.lacksValidatorKey(), n.home.ValidatorKey != nil && !isMember
	}
	if n.certificate != nil {
		notBefore, notAfter := n.certificate.GetValidity()
		if observation.CertificateLifetime = notAfter.Sub(notBefore); n.certificate.CheckValidity() == nil {
			observation.CertificateTimeLeft = time.Until(notAfter)
		}
	}
	return observation
}

// hasLargeSet reports whether only an operator's request may probe every validator. In a stall, all nodes would do so at once.
func (n *node) hasLargeSet() bool {
	return n.replica.State.GetView().Validators.GetCount() > transport.MaxDirectFanout
}

// getPresentPowerRatio reads the chain while it advances, and probes the validators only in a stall.
func (n *node) getPresentPowerRatio() float64 {
	if _, participation := n.commits.getLastCommit(); participation > 0 && !n.isStalled() {
		return participation
	}
	if n.hasLargeSet() {
		return n.prober.GetVotingRatio()
	}
	report := n.buildHealthReport()
	return float64(report.VotingPower) / float64(report.TotalPower)
}

func registerHealthHandlers(mux *http.ServeMux, checkLiveness, checkServing func() error, checks []readinessCheck, buildReport func() *health.Report) {
	mux.Handle("GET /livez", newHealthHandler(checkLiveness))
	mux.Handle("GET /servingz", newHealthHandler(checkServing))
	registerReadinessHandlers(mux, checks)
	mux.HandleFunc("GET /statusz", func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(writer).Encode(buildReport()) // Fails only if the client has gone.
	})
}

func newHealthHandler(check func() error) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) {
		if err := check(); err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			return
		}
		_, _ = fmt.Fprintln(writer, "ok")
	}
}

func (n *node) listFirmsWithoutReferenceFiles() (names []string) {
	for firm := range types.FirmID(len(n.home.Genesis.Firms)) {
		if _, isMissing := n.predecessorFiles.GetFile(firm); isMissing && n.index.IndexesFirm(firm) {
			names = append(names, n.home.Genesis.Firms[firm].Name)
		}
	}
	return names
}
