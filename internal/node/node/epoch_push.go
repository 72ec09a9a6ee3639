package node

import (
	"io"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// pushedEpochProofs implements p2p.EpochProofs. The network is created before the replica.
type pushedEpochProofs struct{ node *node }

// GetLastEpoch accepts pushes unless the node commits recent blocks, from which it learns of new validators itself.
// Old blocks do not count, because a stale peer can supply them as slowly as it likes. Nor do blocks that need this node's
// vote: after the restore of an old backup, they can be of a branch that the current validators do not have.
func (p pushedEpochProofs) GetLastEpoch() (epoch types.Epoch, isAccepting bool) {
	view := p.node.replica.State.GetView()
	isTipOld := time.Since(view.Context.ParentTime.ToTime()) > minStallTime+stallIntervalCount*view.Parameters.GetBlockInterval()
	index, isMember := view.Validators.FindNodeKey(p.node.home.NodeKey.GetPublicKey())
	isInEveryQuorum := isMember && !view.Validators.IsQuorum(view.Validators.GetTotalPower()-view.Validators.GetValidator(index).Power)
	return p.node.replica.LightClient.GetLastEpoch(), p.node.isStalled() || isTipOld || isInEveryQuorum
}

func (p pushedEpochProofs) EncodeEpochProofs(firstEpoch types.Epoch) []byte {
	return p.node.replica.Syncer.EncodeEpochProofs(firstEpoch)
}

func (p pushedEpochProofs) ReceiveEpochProofs(firstEpoch types.Epoch, reader io.Reader) error {
	return p.node.replica.Syncer.ReceiveEpochProofs(firstEpoch, reader)
}
