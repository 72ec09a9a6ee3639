package replica

import (
	"errors"

	"github.com/zuvaro-exchange-union/zuvaro/internal/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/evidence"
	"github.com/zuvaro-exchange-union/zuvaro/internal/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/internal/transport"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// noEvidence is the evidence layer of a chain that carries no evidence: it proposes none and refuses any.
type noEvidence struct{}

func (r *Replica) openEvidence() (*noEvidence, error) { return &noEvidence{}, nil }

func (r *Replica) observe(consensus.Observe) {}

func (*noEvidence) SelectEvidence(*schedule.View) []types.Evidence { return nil }
func (*noEvidence) VerifyEvidence(*schedule.View, []types.Evidence) error {
	return errors.New("blocks with evidence are not supported")
}
func (*noEvidence) CheckInclusion(*schedule.View, []types.Evidence) error { return nil }
func (*noEvidence) HandleCommit(*chain.Result, types.Certificate)         {}
func (*noEvidence) HandleSnapshot(*schedule.View, *evidence.Registry)     {}
func (*noEvidence) HandleMessage(transport.PeerID, []byte)                {}
func (*noEvidence) Close() error                                          { return nil }
