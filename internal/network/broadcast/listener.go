package broadcast

import (
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/overlay"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// Listener follows the pool. Its methods run on the loop of the Service. No bundle that they receive is verified.
type Listener interface {
	// HandlePooledBundles receives the uncommitted bundles that arrive from source. tree is overlay.TreeCount or above if they came by none.
	HandlePooledBundles(source transport.PeerID, tree overlay.Tree, bundles []Bundle)
	// HandleOfferedBundles receives the bundles that a validator expects in this node's next block.
	HandleOfferedBundles(validator transport.PeerID, bundles []Bundle)
	// HandleStreamedSlice receives each slice that a proposer has signed, without its data.
	HandleStreamedSlice(height types.Height, round types.Round, hash types.Hash, keys []Key)
	// HandleCommittedKeys receives the keys of each committed slice.
	HandleCommittedKeys(keys []Key)
	// GetBusyTime returns the time that this node spent on checks in the last committed height.
	GetBusyTime() time.Duration
}

// SetListener must precede the first SetView.
func (s *Service) SetListener(listener Listener) { s.listener = listener }

type nullListener struct{}

func (nullListener) HandlePooledBundles(transport.PeerID, overlay.Tree, []Bundle)     {}
func (nullListener) HandleOfferedBundles(transport.PeerID, []Bundle)                  {}
func (nullListener) HandleStreamedSlice(types.Height, types.Round, types.Hash, []Key) {}
func (nullListener) GetBusyTime() time.Duration                                       { return 0 }
func (nullListener) HandleCommittedKeys([]Key)                                        {}
