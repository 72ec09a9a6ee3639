package blocksync

import (
	"sync/atomic"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// localChain answers what this node knows of the chain, and verifies peers' certificates against that. It is safe for concurrent use.
type localChain struct {
	config  *Config
	chainID types.Hash
	// target is the highest height for which a commit certificate was verified.
	target atomic.Uint64
}

func (c *localChain) getTarget() types.Height { return types.Height(c.target.Load()) }

func (c *localChain) getTip() types.Height { return c.config.GetView().GetHeight() - 1 }

// findContext returns this node's own context of height.
func (c *localChain) findContext(height types.Height) (types.Context, bool) {
	if view := c.config.GetView(); view.GetHeight() == height {
		return view.Context, true
	}
	commit, err := c.config.Store.ReadCommit(height)
	if err != nil {
		return types.Context{}, false
	}
	return commit.Header.Context, true
}

// lacksOwnEpochProofs reports whether the light client is behind this node's own state, which a damaged
// proof on disk causes. Such a node can be at the tip, so nothing else makes it ask its peers.
func (c *localChain) lacksOwnEpochProofs() bool {
	return c.config.LightClient.GetLastEpoch() < c.config.Genesis.Parameters.EpochLength.GetEpoch(c.config.GetView().GetHeight())
}

// getLastCutoffHeight returns the height of the light client's last epoch proof, or 0.
func (c *localChain) getLastCutoffHeight() types.Height {
	if proofs := c.config.LightClient.GetEpochProofs(); len(proofs) > 0 {
		return proofs[len(proofs)-1].Header.Context.Height
	}
	return 0
}

// hasPeersEpochProof reports whether the light client rests on a cutoff header above this node's tip. A
// faulty quorum may have forged it, which the node learns only by committing its own.
func (c *localChain) hasPeersEpochProof() bool { return c.getLastCutoffHeight() > c.getTip() }

func (c *localChain) encodeEpochProofs(firstEpoch uint64) []byte {
	var buffer []byte
	proofs := c.config.LightClient.GetEpochProofs()
	for epoch := firstEpoch; epoch < uint64(len(proofs)) && len(buffer) < chunkBytes; epoch++ {
		buffer = proofs[epoch].AppendTo(buffer)
	}
	return buffer
}
