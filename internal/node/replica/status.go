package replica

import (
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// Stage is a step of a block's path through one node.
type Stage string

// The stages, in order.
const (
	StageProposal  Stage = "proposal"
	StageChecked   Stage = "checked"
	StagePolka     Stage = "polka"
	StageLocked    Stage = "locked"
	StageDecided   Stage = "decided"
	StageCommitted Stage = "committed"
	StageConfirmed Stage = "confirmed"
)

// Status is a snapshot of the replica's progress.
type Status struct {
	Position consensus.Position
	// IsRecovered says that the restart fence is complete, and IsVoting that this node is a validator above its fence.
	IsRecovered, IsVoting bool
	HasSignerRecord       bool
	// HasUnmarkedLock is consensus.Machine.HasUnmarkedLock.
	HasUnmarkedLock bool
	// HasSeenForeignContext says that a quorum certified a context other than this node's.
	HasSeenForeignContext bool
	// UnconfirmedHeightCount is the number of stored heights whose confirm certificate is known to be missing.
	UnconfirmedHeightCount int
	// HaltCause is nil while the replica runs.
	HaltCause error
	// LostRoundCount and SyncCount count the round changes and the log syncs since the start.
	LostRoundCount, SyncCount uint64
}

func (r *Replica) publishStatus() {
	status := r.counters
	status.Position, status.UnconfirmedHeightCount = r.machine.GetPosition(), len(r.confirmRepair.gaps)
	status.IsRecovered, status.IsVoting = r.machine.IsRecovered() && !r.isHalted(), r.machine.IsVoting() && !r.isHalted()
	status.HasUnmarkedLock = r.machine.HasUnmarkedLock()
	if previous := r.GetStatus(); status != previous {
		if status.IsVoting && !previous.IsVoting {
			r.config.Logger.Info("voting", "height", status.Position.Height, "round", status.Position.Round)
		}
		r.status.Store(new(status))
	}
}

func (r *Replica) reportStage(stage Stage, blockTime types.Time) {
	if r.config.Hooks.OnStage != nil {
		r.config.Hooks.OnStage(stage, time.Duration(int64(r.loop.GetWallTime())-int64(blockTime))*time.Millisecond)
	}
}

// GetStatus returns the latest status.
func (r *Replica) GetStatus() Status { return *r.status.Load() }
