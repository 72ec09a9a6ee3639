package evidencenet

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// A commit shows that the node was cut off or down, or that the chain had stalled, if the block that the node committed before is older
	// than minCatchUpAge and than catchUpIntervals.
	minCatchUpAge    = 4 * time.Second
	catchUpIntervals = 5
	// resyncInterval separates two resync requests, and is also added to the age that they ask for.
	resyncInterval = 10 * time.Second
	// maxEarlyForwardCount bounds the votes above the tip that one resync forwards. Further ones wait for the catch-up.
	maxEarlyForwardCount = 2 * maxMessageItems
	// restartHeightCount is the number of the last committed heights whose forwards a crash may have prevented.
	restartHeightCount = 4
)

// resyncState belongs to the loop.
type resyncState struct {
	// lastBlockTime is that of the last block that the node has applied, at lastCommitAt.
	lastBlockTime types.Time
	lastCommitAt  time.Duration
	// gapStartTime is the block time from which forwards may have been lost, or 0. nextResyncAt is the earliest time to ask for them.
	gapStartTime types.Time
	nextResyncAt time.Duration
	// coveredTime is a block time up to which no forward is missing, or 0. It is the last record of coveredLog, so that a restart
	// forgets no gap. A lost record only makes the next resync reach further back.
	coveredTime types.Time
	coveredLog  *recordLog
}

// openResyncState syncs a first record, because the blocks after parentTime may be durable before any later one.
func openResyncState(directory *logDirectory, parentTime types.Time) (state resyncState, err error) {
	state.coveredLog, err = directory.openLog("resync", recordVisitor{visitRecord: func(_ recordLocation, payload []byte) error {
		coveredTime, err := codec.Decode(payload, types.ReadTime)
		if err == nil {
			state.coveredTime = coveredTime
		}
		return err
	}})
	if err == nil && (state.coveredTime == 0 || state.coveredTime > parentTime) {
		directory.reportDiskError("write resync time", errors.Join(state.saveCoveredTime(parentTime), state.coveredLog.sync()))
	}
	return state, err
}

func (r *resyncState) saveCoveredTime(coveredTime types.Time) error {
	r.coveredTime = coveredTime
	return r.coveredLog.saveLatest(binary.BigEndian.AppendUint64(nil, uint64(coveredTime)))
}

// resumeForwards follows the start. A restart drops the messages in flight, so the first commit after it causes a resync.
func (s *Service) resumeForwards(view *schedule.View) {
	s.resync.lastBlockTime, s.resync.lastCommitAt = view.Context.ParentTime, s.config.Loop.GetMonotonicTime()
	if view.GetHeight() > 1 {
		s.resync.gapStartTime = s.resync.coveredTime
	}
	for height := max(view.GetHeight(), restartHeightCount+1) - restartHeightCount; height < view.GetHeight(); height++ {
		s.detector.ResetForwards(height, s.forwarder.history.contains)
		s.forwarder.queueDivergent(height)
	}
}

// checkCatchUp repairs what a partition, a stall or a restart dropped, in both directions. It follows the commit of the block with header.
// A wrong clock causes only needless requests.
func (s *Service) checkCatchUp(view *schedule.View, header *types.Header) {
	state, now, wallTime := &s.resync, s.config.Loop.GetMonotonicTime(), s.config.Loop.GetWallTime()
	minAge := max(minCatchUpAge, catchUpIntervals*view.Parameters.GetBlockInterval())
	// The old blocks that closely follow a resync belong to its gap.
	isLate := header.Context.Height > 1 && getAge(state.lastBlockTime, wallTime) >= minAge && now >= state.nextResyncAt
	if isLate || now-state.lastCommitAt >= minAge {
		state.gapStartTime = cmp.Or(state.gapStartTime, state.lastBlockTime)
	}
	// The answers to the last resync have had until nextResyncAt to arrive.
	if state.gapStartTime == 0 && now >= state.nextResyncAt && getAge(state.coveredTime, state.lastBlockTime) >= resyncInterval {
		s.reportDiskError("write resync time", state.saveCoveredTime(state.lastBlockTime))
	}
	if state.lastBlockTime, state.lastCommitAt = header.Payload.Time, now; state.gapStartTime == 0 || now < state.nextResyncAt {
		return
	}
	age := min(getAge(state.gapStartTime, wallTime)+resyncInterval, maxResyncAge)
	state.gapStartTime, state.nextResyncAt = 0, now+resyncInterval
	// The delay lets the links to all peers come back.
	s.config.Loop.PostAfter(2*forwardDelay, func() {
		view := s.getSection().GetView()
		s.sendMessage(&Message{ResyncAge: age}, s.listResyncPeers(view)...)
		forwards := s.forwarder.history.listSince(age, wallTime)
		// Only the catch-up shows which votes above the tip diverge, and it can take longer than an offense may wait.
		for _, observation := range s.detector.ListUncertified(maxEarlyForwardCount) {
			forwards = append(forwards, s.forwarder.newForward(observation))
		}
		s.forwarder.forwardVotes(view, forwards)
		s.gossip.unannounced = s.listPoolEntries()
		s.announceNewEvidence()
	})
}

func (s *Service) handleResync(peer transport.PeerID, age time.Duration) {
	for chunk := range slices.Chunk(listStatements(s.forwarder.history.listSince(age, s.config.Loop.GetWallTime())), maxMessageItems) {
		s.sendReply(&Message{Forwarded: chunk}, peer)
	}
	if entries := s.listPoolEntries(); len(entries) > 0 {
		s.sendReply(&Message{Announced: s.summarizeEntries(s.sampleEntries(entries))}, peer)
	}
}
