package node

import (
	"io"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// pushedEpochProofs implements p2p.EpochProofs. The network is created before the replica.
type pushedEpochProofs struct{ node *node }

// GetLastEpoch accepts pushes only in a stall: a node that commits learns of new validators from its own blocks.
func (p pushedEpochProofs) GetLastEpoch() (epoch types.Epoch, isAccepting bool) {
	return p.node.replica.LightClient.GetLastEpoch(), p.node.isStalled()
}

func (p pushedEpochProofs) EncodeEpochProofs(firstEpoch types.Epoch) []byte {
	return p.node.replica.Syncer.EncodeEpochProofs(firstEpoch)
}

func (p pushedEpochProofs) ReceiveEpochProofs(firstEpoch types.Epoch, reader io.Reader) error {
	return p.node.replica.Syncer.ReceiveEpochProofs(firstEpoch, reader)
}
