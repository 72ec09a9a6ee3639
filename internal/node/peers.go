package node

import (
	"cmp"
	"net"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/internal/health"
	"github.com/zuvaro-exchange-union/zuvaro/internal/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/internal/p2p"
	"github.com/zuvaro-exchange-union/zuvaro/internal/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/internal/transport"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func (n *node) openNetwork(listener net.Listener) (err error) {
	n.network, err = p2p.New(p2p.Config{
		ChainID: n.home.Genesis.GetChainID(), NodeKey: n.home.NodeKey, Listener: listener, Logger: n.logger,
		OnMessage: func(peer transport.PeerID, channel transport.Channel, payload []byte) {
			if channel == transport.Health {
				n.prober.HandleMessage(peer, payload)
			} else {
				n.replica.HandleMessage(peer, channel, payload)
			}
		},
		OnLinkChange:  func(peer transport.PeerID, isUp bool) { n.replica.HandleLinkChange(peer, isUp) },
		AdmitFollower: n.admitFollower,
	})
	n.prober = health.NewProber(n.network, n.getHealthState)
	return err
}

// admitFollower reports whether the chain entitles a node key to see every transfer: an auditor's key,
// the key of a validator that waits for its first epoch, or a key with the follow role in a firm that
// runs a validator and so sees every transfer already.
func (n *node) admitFollower(key transport.PeerID) bool {
	directory, _ := n.replica.State.GetDirectory()
	if _, isOnRoster := directory.Roster.FindNodeKey(key); isOnRoster || slices.Contains(directory.Auditors, key) {
		return true
	}
	return slices.ContainsFunc(n.replica.State.GetView().Validators.GetValidators(), func(validator types.Validator) bool {
		firm, isFound := directory.FindFirm(validator.Firm)
		return isFound && firm.Status == ledger.FirmActive && directory.GetKeyRoles(firm.ID, key)&types.RoleFollow != 0
	})
}

// updatePeers links this node with the validators of the previous, the current and the next epoch.
// The previous ones still owe the confirms of their last height. A change of the directory makes the
// network check its followers again, so a revoked key is disconnected.
func (n *node) updatePeers(view *schedule.View) {
	peerSets := [2]types.Hash{view.Context.ValidatorsHash, view.Context.NextValidatorsHash}
	directory, _ := n.replica.State.GetDirectory()
	if peerSets == n.peerSets && directory == n.peerDirectory {
		return
	}
	n.peerSets, n.peerDirectory = peerSets, directory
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
