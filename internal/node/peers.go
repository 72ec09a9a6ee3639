package node

import (
	"cmp"
	"net"

	"github.com/zuvaro-exchange-union/zuvaro/internal/p2p"
	"github.com/zuvaro-exchange-union/zuvaro/internal/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/internal/transport"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func (n *node) openNetwork(listener net.Listener) (err error) {
	n.network, err = p2p.New(p2p.Config{
		ChainID: n.home.Genesis.GetChainID(), NodeKey: n.home.NodeKey, Listener: listener, Logger: n.logger,
		OnMessage: func(peer transport.PeerID, channel transport.Channel, payload []byte) {
			n.replica.HandleMessage(peer, channel, payload)
		},
		OnLinkChange:  func(peer transport.PeerID, isUp bool) { n.replica.HandleLinkChange(peer, isUp) },
		AdmitFollower: func(peer transport.PeerID) bool { return n.replica.State.IsAuditor(peer) },
	})
	return err
}

// updatePeers links this node with the validators of the previous, the current and the next epoch.
// The previous ones still owe the confirms of their last height.
func (n *node) updatePeers(view *schedule.View) {
	peerSets := [2]types.Hash{view.Context.ValidatorsHash, view.Context.NextValidatorsHash}
	if peerSets == n.peerSets {
		return
	}
	n.peerSets = peerSets
	length := view.Parameters.EpochLength
	previous, _ := n.replica.LightClient.GetValidators(max(length.GetFirstHeight(length.GetEpoch(view.GetHeight()))-1, 1))
	var peers []p2p.Peer
	for _, validators := range []*types.ValidatorSet{previous, view.Validators, view.NextValidators} {
		if validators == nil {
			continue
		}
		for _, validator := range validators.GetValidators() {
			peers = append(peers, p2p.Peer{ID: validator.NodeKey, Address: cmp.Or(n.home.Config.Peer.AddressOverrides[validator.Name], validator.Address)})
		}
	}
	n.network.SetPeers(peers)
}
