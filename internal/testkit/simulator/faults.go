package simulator

import (
	"slices"
	"syscall"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// fault is one kind of random fault. inject reports whether the fault was possible.
type fault struct {
	name   string
	inject func(injector *faultInjector, target *node) bool
}

var faults = []fault{
	{"kill", (*faultInjector).killNode},
	{"power loss", (*faultInjector).cutPower},
	{"power loss of all nodes", (*faultInjector).cutAllPower},
	{"crash at a write", (*faultInjector).crashAtWrite},
	{"crash after a send", (*faultInjector).crashAfterSend},
	{"pause", (*faultInjector).pauseNode},
	{"full disk", (*faultInjector).fillDisk},
	{"failed sync", (*faultInjector).failSyncs},
	{"slow background work", (*faultInjector).slowBackgroundWork},
	{"disk wipe", (*faultInjector).wipeDisk},
	{"disk rollback", (*faultInjector).rollBackDisk},
	{"disk corruption", (*faultInjector).corruptDisk},
	{"partition", (*faultInjector).partitionNodes},
	{"one-way partition", (*faultInjector).partitionOneWay},
	{"broken pairs", (*faultInjector).breakPairs},
	{"loss and duplication", (*faultInjector).loseMessages},
	{"delay", (*faultInjector).delayMessages},
	{"loss of one step", (*faultInjector).loseStep},
	{"contested height", (*faultInjector).contestHeight},
	{"clock jump", (*faultInjector).jumpClocks},
}

// faultInjector injects faults until heal. Each fault ends by itself after a random duration.
type faultInjector struct {
	*cluster
	enabledFaults        []fault
	meanGap, maxDuration time.Duration
	baseDelay            time.Duration
	backups              map[*node]*crashfs.FS
	lostSteps            []*lostStep
	// contestedSteps holds, for the rounds of contestedHeight, the nodes that each step reaches.
	contestedHeight types.Height
	contestedSteps  map[types.Statement]uint64
	isHealed        bool
}

// lostStep drops the votes or the certificates of one type on their way to some nodes. That splits
// the validators into locked and unlocked ones far more often than random loss does.
type lostStep struct {
	statementType    types.StatementType
	areVotesLost     bool
	recipientsByMask uint64
}

func (f *faultInjector) start() {
	f.backups, f.filterMessage = map[*node]*crashfs.FS{}, f.isStepDelivered
	f.resetNetwork()
	for _, target := range f.nodes {
		target.onUnplannedStop = func() { f.startLater(target) }
	}
	f.scheduleFault()
}

func (f *faultInjector) scheduleFault() {
	f.Schedule(f.DrawDuration(0, 2*f.meanGap), func() {
		if f.isHealed || len(f.enabledFaults) == 0 {
			return
		}
		chosen, target := drawElement(f.Scheduler, f.enabledFaults...), drawElement(f.Scheduler, f.nodes...)
		if !target.isByzantine && chosen.inject(f, target) {
			f.tracef("FAULT %s, target %v", chosen.name, target)
			f.counts[chosen.name]++
		}
		f.scheduleFault()
	})
}

// undoLater favors short faults, which end within the round that they disturb.
func (f *faultInjector) undoLater(undo func()) {
	f.Schedule(f.DrawDuration(0, f.maxDuration>>f.Random.IntN(5)), undo)
}

func (f *faultInjector) startLater(target *node) { f.undoLater(target.start) }

// heal ends every fault except the adversary and the twins.
func (f *faultInjector) heal() {
	f.tracef("HEAL")
	f.isHealed, f.lostSteps, f.contestedHeight = true, nil, 0
	f.resetNetwork()
	f.healLinks()
	for _, target := range f.nodes {
		for _, disk := range []*crashfs.FS{target.disk, target.markDisk} {
			disk.CrashAtWrite(0)
			disk.SetCapacity(0)
			disk.SetSyncError(nil)
		}
		target.setClockOffset(0)
		target.sendsUntilPowerLoss, target.onUnplannedStop = 0, nil
		if target.isHonest() {
			target.onUnplannedStop = func() { f.Schedule(time.Second, target.start) }
		}
		if target.start(); target.isRunning() {
			target.process.SetPaused(false)
			target.process.MaxBackgroundDelay = target.diskDelay
		}
	}
}

func (f *faultInjector) resetNetwork() {
	f.network.MinDelay, f.network.MaxDelay = f.baseDelay/2, f.baseDelay
	f.network.LossRate, f.network.DuplicationRate = 0, 0
}

func (f *faultInjector) drawGroup(member *node) []*node {
	return slices.DeleteFunc(slices.Clone(f.nodes), func(other *node) bool {
		return other.isByzantine || (other != member && f.drawChance(0.6))
	})
}

func (f *faultInjector) killNode(target *node) bool {
	target.kill()
	f.startLater(target)
	return true
}

func (f *faultInjector) cutPower(target *node) bool {
	target.cutPower()
	f.startLater(target)
	return true
}

func (f *faultInjector) cutAllPower(*node) bool {
	for _, target := range f.nodes {
		if !target.isByzantine {
			f.cutPower(target)
		}
	}
	return true
}

// drawDisk returns the disk of the signer mark for a quarter of the faults.
func (f *faultInjector) drawDisk(target *node) *crashfs.FS {
	return drawElement(f.Scheduler, target.disk, target.disk, target.disk, target.markDisk)
}

// drawMarkLoss erases the signer mark in half of the calls, so that the fence is also tested alone.
func (f *faultInjector) drawMarkLoss(target *node) {
	if f.drawChance(0.5) {
		f.tracef("%v loses its signer mark", target)
		f.counts["lost signer mark"]++
		target.loseMark()
	}
}

// crashAtWrite also hits the recovery of a node that is down.
func (f *faultInjector) crashAtWrite(target *node) bool {
	f.drawDisk(target).CrashAtWrite(1 + f.Random.IntN(12))
	return true
}

func (f *faultInjector) crashAfterSend(target *node) bool {
	target.sendsUntilPowerLoss = 1 + f.Random.IntN(16)
	return target.isRunning()
}

func (f *faultInjector) pauseNode(target *node) bool {
	process := target.process
	if process != nil {
		process.SetPaused(true)
		f.undoLater(func() { process.SetPaused(false) })
	}
	return process != nil
}

func (f *faultInjector) fillDisk(target *node) bool {
	disk := f.drawDisk(target)
	disk.SetCapacity(1 + disk.GetUsedBytes() + f.Random.Int64N(1000))
	f.undoLater(func() { disk.SetCapacity(0) })
	return true
}

func (f *faultInjector) failSyncs(target *node) bool {
	disk := f.drawDisk(target)
	disk.SetSyncError(syscall.EIO)
	f.undoLater(func() { disk.SetSyncError(nil) })
	return true
}

func (f *faultInjector) slowBackgroundWork(target *node) bool {
	process := target.process
	if process != nil {
		process.MaxBackgroundDelay = f.DrawDuration(10*time.Millisecond, time.Second)
		f.undoLater(func() { process.MaxBackgroundDelay = target.diskDelay })
	}
	return process != nil
}

// retireNodes stops as many nodes for good as the fault budget allows, so that the recovery needs every
// remaining validator.
func (c *cluster) retireNodes() {
	for _, index := range c.Random.Perm(len(c.nodes)) {
		if target := c.nodes[index]; target.isHonest() && c.canDamageDisk(target) {
			target.cutPower()
			target.isRetired = true
			c.counts["node that never returns"]++
		}
	}
}

// canDamageDisk reports whether faulty, retired and damaged validators, with target, stay below a third.
func (c *cluster) canDamageDisk(target *node) bool {
	keys := c.faultyKeys | newKeySet(target.identity)
	for _, other := range c.nodes {
		if other.hasDamagedDisk || other.isRetired {
			keys |= newKeySet(other.identity)
		}
	}
	return c.isWithinFaultBudget(keys)
}

func (f *faultInjector) wipeDisk(target *node) bool {
	if !f.canDamageDisk(target) {
		return false
	}
	target.wipeData()
	f.drawMarkLoss(target)
	f.startLater(target)
	return true
}

// rollBackDisk takes a backup now and restores it later, or restores the one that it took before.
func (f *faultInjector) rollBackDisk(target *node) bool {
	backup := f.backups[target]
	if backup == nil || f.drawChance(0.5) {
		f.backups[target] = target.disk.Clone()
		f.undoLater(func() { f.restoreBackup(target) })
	} else {
		f.restoreBackup(target)
	}
	return f.canDamageDisk(target)
}

func (f *faultInjector) restoreBackup(target *node) {
	if !f.isHealed && f.canDamageDisk(target) {
		f.tracef("%v is restored from a backup", target)
		target.restoreData(f.backups[target].Clone())
		f.drawMarkLoss(target)
		f.startLater(target)
	}
}

func (f *faultInjector) corruptDisk(target *node) bool {
	if !f.canDamageDisk(target) {
		return false
	}
	target.cutPower()
	for range 1 + f.Random.IntN(3) {
		path, offset := target.disk.CorruptRandomByte(f.Random.Uint64())
		f.tracef("%v has a corrupted byte %d in %s", target, offset, path)
	}
	target.restoreData(target.disk)
	f.drawMarkLoss(target)
	f.startLater(target)
	return true
}

func (f *faultInjector) partitionNodes(target *node) bool {
	group, state := f.drawGroup(target), drawElement(f.Scheduler, linkSilent, linkDown)
	f.partition(group, state, state)
	f.undoLater(func() { f.partition(group, linkUp, linkUp) })
	return true
}

func (f *faultInjector) partitionOneWay(target *node) bool {
	group, outgoing := f.drawGroup(target), drawElement(f.Scheduler, linkUp, linkSilent)
	f.partition(group, outgoing, linkSilent-outgoing)
	f.undoLater(func() { f.partition(group, linkUp, linkUp) })
	return true
}

// breakPairs cuts links between live nodes without forming sides.
func (f *faultInjector) breakPairs(*node) bool {
	state := drawElement(f.Scheduler, linkSilent, linkDown)
	for range 1 + f.Random.IntN(3) {
		left, right := drawElement(f.Scheduler, f.nodes...), drawElement(f.Scheduler, f.nodes...)
		setPair := func(state linkState) {
			f.setLink(left, right, state)
			f.setLink(right, left, state)
		}
		setPair(state)
		f.undoLater(func() { setPair(linkUp) })
	}
	return true
}

func (f *faultInjector) loseMessages(*node) bool {
	f.network.LossRate, f.network.DuplicationRate = f.Random.Float64()/2, f.Random.Float64()/4
	f.undoLater(f.resetNetwork)
	return true
}

func (f *faultInjector) delayMessages(*node) bool {
	f.network.MaxDelay = f.DrawDuration(f.baseDelay, 2*time.Second)
	f.undoLater(f.resetNetwork)
	return true
}

func (f *faultInjector) loseStep(*node) bool {
	step := &lostStep{
		statementType: drawElement(f.Scheduler, types.Proposal, types.Prevote, types.Prevote, types.Precommit, types.Precommit, types.Confirm, types.Timeout),
		areVotesLost:  f.drawChance(0.8), recipientsByMask: f.Random.Uint64() | f.Random.Uint64(),
	}
	f.lostSteps = append(f.lostSteps, step)
	f.Schedule(f.DrawDuration(0, 2*f.maxDuration), func() {
		f.lostSteps = slices.DeleteFunc(f.lostSteps, func(other *lostStep) bool { return other == step })
	})
	return true
}

// contestHeight lets each polka of the next height reach only a few validators, hides most locks from
// the proposers, and loses most precommits. Validators then hold different locks for many rounds.
func (f *faultInjector) contestHeight(*node) bool {
	if f.contestedHeight > f.commits.tip {
		return false
	}
	f.contestedHeight, f.contestedSteps = f.commits.tip+1, map[types.Statement]uint64{}
	return true
}

func (f *faultInjector) isDeliveredInContest(message *simnet.Message, statement types.Statement) bool {
	if statement.Type != types.Prevote && statement.Type != types.Precommit {
		_, isLock := decodeConsensusMessage(message).(*consensus.LockMessage)
		return !isLock || f.drawChance(0.2)
	}
	recipients, isDrawn := f.contestedSteps[statement]
	if !isDrawn {
		if recipients = f.Random.Uint64() & f.Random.Uint64(); statement.Type == types.Precommit && f.drawChance(0.8) {
			recipients = 0
		}
		f.contestedSteps[statement] = recipients
	}
	return statement.Height != f.contestedHeight || recipients&(1<<message.To.Label) != 0
}

func (f *faultInjector) isStepDelivered(message *simnet.Message) bool {
	isContested := f.contestedHeight > f.commits.tip
	if len(f.lostSteps) == 0 && !isContested {
		return true
	}
	statement, isVote := findStatement(message)
	if isContested && !f.isDeliveredInContest(message, statement) {
		return false
	}
	return !slices.ContainsFunc(f.lostSteps, func(step *lostStep) bool {
		return step.statementType == statement.Type && step.recipientsByMask&(1<<message.To.Label) != 0 && (!isVote || step.areVotesLost)
	})
}

// findStatement returns the statement of a proposal, vote or certificate, and otherwise the zero statement.
func findStatement(message *simnet.Message) (statement types.Statement, isVote bool) {
	switch typed := decodeConsensusMessage(message).(type) {
	case *consensus.ProposalMessage:
		return typed.Manifest.Header.GetStatement(types.Proposal, typed.Round), false
	case *consensus.VoteMessage:
		return typed.Vote.Statement, true
	case *consensus.CertificateMessage:
		return typed.Certificate.Statement, false
	default:
		return types.Statement{}, false
	}
}

func (f *faultInjector) jumpClocks(target *node) bool {
	limit := drawElement(f.Scheduler, time.Second, 10*time.Second, 4*time.Hour)
	group, offset := f.drawGroup(target), f.DrawDuration(-limit, limit)
	if f.drawChance(0.3) {
		group = f.nodes
	}
	for _, member := range group {
		member.setClockOffset(offset)
		f.undoLater(func() { member.setClockOffset(0) })
	}
	return true
}
