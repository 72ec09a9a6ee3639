package simulator

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/signer"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/blocksync"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/replica"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelchain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	dataDirectory = "/data"
	markPath      = "/mark/signer.mark"
)

// node is one machine: its disk and clock outlive its processes.
type node struct {
	cluster         *cluster
	label, identity int
	peerID          transport.PeerID
	hasKey          bool
	// isByzantine says that the adversary operates the endpoint, and no replica runs.
	isByzantine bool
	// isRetired keeps the node down for the rest of the run.
	isRetired bool
	// completedUpgrades names the upgrades that the node's release has.
	completedUpgrades []string
	scheme            types.Scheme
	disk              *crashfs.FS
	// markDisk holds the signer mark. It loses power together with disk.
	markDisk    *crashfs.FS
	clockOffset time.Duration
	// diskDelay bounds the duration of background work.
	diskDelay time.Duration
	location  simnet.Location
	// extraLinkDelay is positive for a node at a distant site.
	extraLinkDelay time.Duration

	// process is nil while the node is down.
	process  *simnet.Process
	endpoint *simnet.Endpoint
	replica  *replica.Replica
	// dataPath is set only in a byzantine node.
	dataPath *dataPath
	view     *schedule.View
	status   replica.Status
	// sendsUntilPowerLoss, if positive, counts down with each consensus message.
	sendsUntilPowerLoss int
	// onUnplannedStop, if set, runs after a halt or an injected crash has stopped the node.
	onUnplannedStop func()
	lastPayload     []byte

	// hasDamagedDisk is set from a wipe, rollback or corruption until trackRepair clears it.
	hasDamagedDisk bool
	repairHeight   types.Height
	// wasEverDamaged exempts the node from checks that old blocks are on its disk.
	wasEverDamaged bool
	signatures     signatureHistory
}

func (c *cluster) addNode(identity int, hasKey bool) {
	added := &node{
		cluster: c, label: len(c.nodes), identity: identity, peerID: modelchain.GetNodeKey(identity).GetPublicKey(), hasKey: hasKey,
		isByzantine: slices.Contains(c.config.byzantine, identity), scheme: modelscheme.Scheme{},
		disk: crashfs.New(), markDisk: crashfs.New(), diskDelay: 2 * time.Millisecond,
	}
	if hasKey && !added.isByzantine {
		if err := replica.CreateSignerRecord(added.disk, dataDirectory, added.getStoreOptions()); err != nil {
			panic(fmt.Sprintf("cannot create the signer record of %v: %v", added, err))
		}
	}
	c.nodes = append(c.nodes, added)
}

func (n *node) String() string { return fmt.Sprint("node", n.label) }

func (n *node) isHonest() bool { return !n.cluster.faultyKeys.contains(n.identity) }

func (n *node) getKey() modelscheme.Key { return modelscheme.Key(n.identity) }

func (n *node) isRunning() bool { return n.process != nil }

func (n *node) getTip() types.Height { return max(n.status.Position.Height, 1) - 1 }

func (n *node) getStoreOptions() store.Options {
	return store.Options{LogID: n.cluster.Random.Uint64() | 1, SegmentBytes: n.cluster.config.segmentBytes, SnapshotChunkBytes: n.cluster.config.snapshotChunkBytes}
}

// start starts a process on the node's disk, unless one is running.
func (n *node) start() {
	if n.isRunning() || n.isRetired {
		return
	}
	c := n.cluster
	c.tracef("%v starts", n)
	if c.beforeStart != nil {
		c.beforeStart(n)
	}
	n.process = c.NewProcess()
	n.process.ClockOffset, n.process.MaxBackgroundDelay = n.clockOffset, n.diskDelay
	n.endpoint = c.network.Attach(n.process, n.peerID)
	n.endpoint.Label, n.endpoint.Location, n.endpoint.ExtraDelay = n.label, n.location, n.extraLinkDelay
	if n.isByzantine {
		c.adversary.attachNode(n)
	} else if !n.openReplica() {
		return
	}
	for _, other := range c.nodes {
		if other.isRunning() {
			c.reportLink(n, other)
			c.reportLink(other, n)
		}
	}
}

func (n *node) openReplica() bool {
	n.signatures.handleRestart()
	n.cluster.resetPace()
	opened, err := replica.Open(n.newReplicaConfig())
	if err != nil {
		n.handleFailure(err)
		return false
	}
	n.replica, n.status, n.process.AfterTask = opened, replica.Status{}, n.pollReplica
	for channel := range transport.ChannelCount {
		n.endpoint.Handlers[channel] = func(peer transport.PeerID, payload []byte) { opened.HandleMessage(peer, channel, payload) }
	}
	return true
}

func (n *node) newReplicaConfig() replica.Config {
	c, process := n.cluster, n.process
	config := replica.Config{
		Genesis: c.chain.Genesis, Scheme: n.scheme, NodeKey: modelchain.GetNodeKey(n.identity),
		OpenAccountsFile: func() (io.ReadCloser, error) { return io.NopCloser(c.chain.OpenAccountsFile()), nil },
		FS:               n.disk, DataDirectory: dataDirectory, Network: auditedNetwork{n.endpoint, n, process}, NewLoop: process.NewLoop,
		Logger: c.newLogger(n), SnapshotInterval: c.config.snapshotInterval, IgnoresReplayBytes: c.config.hasRestartSnapshots,
		CompletedUpgrades: n.completedUpgrades,
		// Simulated chains are so short that catch-up would end during the default wait for offers.
		Sync: blocksync.Config{StateSyncLag: c.config.stateSyncLag, OfferCollectionTime: time.Microsecond}, Store: n.getStoreOptions(),
	}
	if c.config.hasVoteGroups {
		config.Timing = consensus.NewDefaultTiming()
		config.Timing.MaxUngroupedValidators = 0
	}
	binary.BigEndian.PutUint64(config.Seed[:], c.Random.Uint64())
	if n.hasKey {
		config.ValidatorKey, config.MarkFS, config.MarkPath = n.getKey(), n.markDisk, markPath
		if c.config.hasVoteGroups {
			config.ValidatorKey = recordingKey{n.getKey(), n}
		}
	}
	config.Hooks.OnView = func(view *schedule.View) {
		n.view = view
		c.checkView(n, view)
	}
	config.Hooks.OnCommit = func(result *chain.Result, certificate types.Certificate) {
		c.checkCommit(n, result, certificate)
		c.checkOffenses(n, result)
		c.adversary.handleCommit(result, certificate)
	}
	config.Hooks.OnConfirm = func(height types.Height, certificate types.Aggregate) {
		if !process.IsStopped() {
			c.checkAcknowledgement(n, height, certificate)
		}
	}
	config.Hooks.OnOmission = func(firm string) { c.checkOmissionReport(n, firm) }
	config.Hooks.OnSnapshot = func(types.Height) {
		c.counts["state sync"]++
		if c.resetPace(); !process.IsStopped() && c.config.isOnlyNamingChecked && c.adversary.realBlocks[n.view.Context.ParentHash] == nil {
			c.counts["forged snapshot installed"]++
		}
	}
	return config
}

// pollReplica runs after every task of the node.
func (n *node) pollReplica() {
	if n.replica == nil {
		return
	}
	previous := n.status
	n.status = n.replica.GetStatus()
	switch {
	case n.disk.IsCrashed():
		n.handleFailure(crashfs.ErrCrashed)
	case n.status.HaltCause != nil:
		n.handleFailure(n.status.HaltCause)
	case n.status != previous:
		n.trackRepair()
		if n.view != nil && n.status.Position.Height == n.view.GetHeight() && (n.status.Position != previous.Position || n.status.IsVoting != previous.IsVoting) {
			n.cluster.adversary.handlePosition(n)
		}
	}
}

// trackRepair returns a damaged node to the honest power once it has committed the height after its
// fence and holds the history again.
func (n *node) trackRepair() {
	if !n.hasDamagedDisk || !n.status.IsRecovered {
		return
	}
	if n.repairHeight == 0 {
		n.repairHeight = n.status.Position.Height + 1
	}
	n.hasDamagedDisk = n.getTip() < n.repairHeight || len(n.replica.Store.GetMissingHeights()) > 0
}

// handleFailure stops a node that halted or cannot start. Only an injected fault excuses that.
func (n *node) handleFailure(cause error) {
	c := n.cluster
	c.tracef("%v failed: %v", n, cause)
	isDiskFault := errors.Is(cause, crashfs.ErrCrashed) || errors.Is(cause, syscall.ENOSPC) || errors.Is(cause, syscall.EIO)
	isTwin := !n.isHonest() && errors.Is(cause, consensus.ErrKeyInUse)
	// A faulty quorum can certify an invalid block, or serve a snapshot of another branch.
	isForkDefense := c.canFork() && (errors.Is(cause, consensus.ErrInvalidCertifiedBlock) || errors.Is(cause, signer.ErrRefused) || errors.Is(cause, store.ErrConflict))
	if !isDiskFault && !isTwin && !isForkDefense && !c.config.isOnlyNamingChecked {
		c.fail("%v stopped without an injected fault: %w", n, cause)
	}
	if errors.Is(cause, syscall.ENOSPC) || isTwin {
		n.kill()
	} else {
		n.cutPower()
	}
	if isTwin {
		// A faulty operator starts its twin again. After an injected disk error, the next start fails and retries this.
		_ = vfs.RemoveIfExists(n.disk, filepath.Join(dataDirectory, replica.KeyInUseFileName))
	}
	if n.onUnplannedStop != nil {
		n.onUnplannedStop()
	}
}

func (n *node) stopProcess() {
	if !n.isRunning() {
		return
	}
	c := n.cluster
	c.tracef("%v stops", n)
	n.process.Stop()
	n.markDisk = n.markDisk.Clone() // Releases the file lock.
	n.process, n.replica, n.view, n.sendsUntilPowerLoss = nil, nil, nil, 0
	n.status.IsRecovered, n.status.IsVoting = false, false
	for _, other := range c.nodes {
		c.reportLink(other, n)
	}
}

// kill ends the process as SIGKILL does: unsynced data stays, and stays unsynced.
func (n *node) kill() {
	n.stopProcess()
	n.disk = n.disk.Clone()
}

// cutPower ends the process and loses all unsynced data or a random part, which tears records.
func (n *node) cutPower() {
	n.stopProcess()
	if n.cluster.drawChance(0.5) {
		n.disk, n.markDisk = n.disk.CrashLosingUnsynced(), n.markDisk.CrashLosingUnsynced()
	} else {
		seed := n.cluster.Random.Uint64()
		n.disk, n.markDisk = n.disk.Crash(seed), n.markDisk.Crash(seed+1)
	}
}

// restoreDisk is restoreData on a new machine, which has no signer mark, so that only the fence guards the key.
func (n *node) restoreDisk(disk *crashfs.FS) {
	n.restoreData(disk)
	n.loseMark()
}

// loseMark erases the signer mark of a stopped node.
func (n *node) loseMark() { n.markDisk, n.signatures.marked = crashfs.New(), consensus.Position{} }

// restoreData stops the node and gives it an older or damaged disk. The signer mark stays.
func (n *node) restoreData(disk *crashfs.FS) {
	n.stopProcess()
	n.disk, n.hasDamagedDisk, n.wasEverDamaged, n.repairHeight = disk, true, true, 0
	n.signatures.handleRollback()
}

// wipeDisk stops the node and erases its data and its signer mark.
func (n *node) wipeDisk() {
	n.wipeData()
	n.loseMark()
}

// wipeData stops the node and gives it an empty disk. The signer mark stays.
func (n *node) wipeData() {
	n.restoreData(crashfs.New())
	n.signatures.handleWipe()
}

func (n *node) setClockOffset(offset time.Duration) {
	if n.clockOffset = offset; n.isRunning() {
		n.process.ClockOffset = offset
	}
	n.cluster.commits.maxClockOffset = max(n.cluster.commits.maxClockOffset, offset)
}

// auditedNetwork shows the checkers each consensus message that a replica releases, even one that no
// link carries.
type auditedNetwork struct {
	*simnet.Endpoint
	node    *node
	process *simnet.Process
}

func (a auditedNetwork) Send(peer transport.PeerID, channel transport.Channel, payload []byte) {
	sender := a.node
	if channel != transport.Consensus || a.process.IsStopped() {
		a.Endpoint.Send(peer, channel, payload)
		return
	}
	if sender.lastPayload == nil || &sender.lastPayload[0] != &payload[0] {
		sender.lastPayload = payload
		sender.cluster.checkMessage(sender, modelchain.Must(consensus.DecodeMessage(payload)))
	}
	a.Endpoint.Send(peer, channel, payload)
	if sender.sendsUntilPowerLoss--; sender.sendsUntilPowerLoss == 0 {
		sender.handleFailure(crashfs.ErrCrashed)
	}
}
