package config

import (
	"fmt"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/replica"
)

// ConsensusConfig holds local settings that affect speed, never safety. Validators need not agree on them.
type ConsensusConfig struct {
	CollectorCount   int      `toml:"collector_count" comment:"Validators to which a vote is sent first."`
	ProposalTimeout  Duration `toml:"proposal_timeout" comment:"Wait for round 0's proposal after the block is due."`
	DecisionTimeout  Duration `toml:"decision_timeout" comment:"Wait for a commit after round 0's proposal."`
	RetryDelay       Duration `toml:"retry_delay" comment:"Wait for a certificate before a vote goes to more collectors."`
	SliceInterval    Duration `toml:"slice_interval" comment:"Time between the slices that this node streams as the proposer."`
	SnapshotInterval int      `toml:"snapshot_interval" comment:"Heights between state snapshots; a restart replays at most this many blocks."`
}

func newDefaultConsensusConfig() ConsensusConfig {
	timing := consensus.NewDefaultTiming()
	return ConsensusConfig{
		CollectorCount: timing.CollectorCount, ProposalTimeout: Duration{timing.ProposalTimeout},
		DecisionTimeout: Duration{timing.DecisionTimeout}, RetryDelay: Duration{timing.RetryDelay},
		SliceInterval: Duration{replica.DefaultSliceInterval}, SnapshotInterval: replica.DefaultSnapshotInterval,
	}
}

// GetTiming returns the settings of the consensus state machine.
func (c ConsensusConfig) GetTiming() consensus.Timing {
	timing := consensus.NewDefaultTiming()
	timing.CollectorCount, timing.RetryDelay = c.CollectorCount, c.RetryDelay.Duration
	timing.ProposalTimeout, timing.DecisionTimeout = c.ProposalTimeout.Duration, c.DecisionTimeout.Duration
	return timing
}

func (c *Config) validateConsensus() error {
	for _, setting := range []struct {
		key   string
		value int64
	}{
		{"collector_count", int64(c.Consensus.CollectorCount)},
		{"proposal_timeout", c.Consensus.ProposalTimeout.Milliseconds()},
		{"decision_timeout", c.Consensus.DecisionTimeout.Milliseconds()},
		{"retry_delay", c.Consensus.RetryDelay.Milliseconds()},
		{"slice_interval", c.Consensus.SliceInterval.Milliseconds()},
		{"snapshot_interval", int64(c.Consensus.SnapshotInterval)},
	} {
		if maximum := time.Hour.Milliseconds(); setting.value < 1 || setting.value > maximum {
			return &KeyError{
				"consensus." + setting.key, fmt.Sprintf("%d is outside 1 to %d (milliseconds for a duration)", setting.value, maximum),
				"remove the key to use the default",
			}
		}
	}
	return nil
}
