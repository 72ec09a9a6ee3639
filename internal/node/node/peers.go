package node

import (
	"cmp"
	"net"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/blocksync"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/health"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/p2p"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// handoverHeights is how many heights of an epoch the validators of the previous one stay peers, and so read every transfer.
const handoverHeights = 20

func (n *node) openNetwork(listener net.Listener) (err error) {
	n.network, err = p2p.New(p2p.Config{
		ChainID: n.home.Genesis.GetChainID(), NodeKey: n.home.NodeKey, Listener: listener, Logger: n.logger,
		OnMessage: func(peer transport.PeerID, channel transport.Channel, payload []byte) {
			if channel == transport.Health {
				n.prober.HandleMessage(peer, payload)
			} else if channel == transport.References {
				n.referenceService.HandleMessage(peer, payload)
			} else if intercept := n.options.InterceptMessage; intercept == nil || !intercept(peer, channel, payload) {
				n.replica.HandleMessage(peer, channel, payload)
			}
		},
		OnLinkChange:  func(peer transport.PeerID, isUp bool) { n.replica.HandleLinkChange(peer, isUp) },
		AdmitFollower: func(key transport.PeerID) bool { return n.getFollowerGroup(key) != "" }, GetFollowerGroup: n.getFollowerGroup,
		EpochProofs: pushedEpochProofs{n}, AllowRestrictedMessage: blocksync.IsBackfillMessage,
	})
	n.prober = health.NewProber(n.network, n.getHealthState)
	return err
}

func (n *node) getFollowerGroup(key transport.PeerID) string {
	return n.replica.State.GetFollowerGroup(key)
}

// listVotedPeers lists the keys that the genesis or a vote entitles to every transfer: the auditors, and the active firms' part of the
// roster, which has the validators that wait for their first epoch. They are never dialed, and do not compete with the firms' followers for links.
func listVotedPeers(directory *ledger.Directory) (peers []p2p.Peer) {
	for _, key := range directory.Auditors {
		peers = append(peers, p2p.Peer{ID: key})
	}
	for _, validator := range directory.Roster.GetValidators() {
		if firm, isKnown := directory.FindFirm(validator.Firm); isKnown && firm.Status == ledger.FirmActive {
			peers = append(peers, p2p.Peer{ID: validator.NodeKey})
		}
	}
	return peers
}

// updatePeers links this node with the validators of the previous, the current and the next epoch,
// and with the latest that the light client knows. The previous ones stay for handoverHeights, because they still owe the confirms of their
// last height, and the latest are the sources of a node that is far behind. A change of the directory
// makes the network check its followers again, so a revoked key is disconnected.
func (n *node) updatePeers(view *schedule.View) {
	latest := n.replica.LightClient.GetCheckpoint().Validators
	peerSets := [3]types.Hash{view.Context.ValidatorsHash, view.Context.NextValidatorsHash, latest.GetHash()}
	directory, _ := n.replica.State.GetDirectory()
	admitsFormerValidators := (n.admitsFormerValidators || n.commits.backfill.isStalled()) && len(n.listMissingHeights()) > 0
	length := view.Parameters.EpochLength
	epoch := length.GetEpoch(view.GetHeight())
	isHandover := view.GetHeight() < length.GetFirstHeight(epoch)+handoverHeights
	if isHandover == n.isHandover && peerSets == n.peerSets && directory == n.peerDirectory && admitsFormerValidators == n.admitsFormerValidators && len(n.bootstrapPeers) == 0 {
		return
	}
	n.peerSets, n.peerDirectory, n.admitsFormerValidators, n.isHandover = peerSets, directory, admitsFormerValidators, isHandover
	// A block from after the start shows that the light client has reached the live validators; an older one can come from
	// a retired peer. A listed peer can read every transfer, so the chain alone decides that from then on.
	if n.bootstrapTime = cmp.Or(n.bootstrapTime, time.Now()); view.Context.ParentTime.ToTime().After(n.bootstrapTime) {
		n.bootstrapPeers = nil
	}
	var previous, preceding *types.ValidatorSet
	if isHandover {
		previous, _ = n.replica.LightClient.GetValidators(max(length.GetFirstHeight(epoch)-1, 1))
	}
	// Between a cutoff and the end of its epoch, the set before the latest one still decides.
	if lastEpoch := n.replica.LightClient.GetLastEpoch(); lastEpoch > epoch {
		preceding, _ = n.replica.LightClient.GetValidators(length.GetFirstHeight(lastEpoch) - 1)
	}
	// The roster has the address of a validator that has moved since the last cutoff, unless the light client knows a later cutoff.
	roster := directory.Roster
	if !slices.Contains(peerSets[:2], latest.GetHash()) {
		roster = latest
	}
	dialedPeers := listPeers(n.home.Config.Peer.AddressOverrides, roster, n.bootstrapPeers, previous, view.Validators, view.NextValidators, preceding, latest)
	n.network.SetPeers(slices.Concat(n.listFormerValidators(length), listVotedPeers(directory), dialedPeers))
}

// listFormerValidators lists the validators of every epoch as sources of blocks, if admitsFormerValidators. They may hold the only
// copies of the missing heights. They are not dialed, and a key that is now a follower's keeps that admission.
func (n *node) listFormerValidators(length types.EpochLength) (peers []p2p.Peer) {
	if !n.admitsFormerValidators {
		return nil
	}
	keys := map[transport.PeerID]bool{}
	var previous *types.ValidatorSet
	for epoch := range n.replica.LightClient.GetLastEpoch() {
		validators, err := n.replica.LightClient.GetValidators(length.GetFirstHeight(epoch))
		if err != nil || validators == previous {
			continue
		}
		previous = validators
		for _, validator := range validators.GetValidators() {
			keys[validator.NodeKey] = true
		}
	}
	for key := range keys {
		if n.getFollowerGroup(key) == "" {
			peers = append(peers, p2p.Peer{ID: key, IsRestricted: true})
		}
	}
	return peers
}

// listPeers lists the validators of sets, which may be nil, and then bootstrapPeers. Of two entries
// for one key, the network uses the later. The address of a node key in roster, which may be nil, replaces that in sets.
func listPeers(addressOverrides map[string]string, roster *types.ValidatorSet, bootstrapPeers map[transport.PeerID]string, sets ...*types.ValidatorSet) []p2p.Peer {
	rosterAddresses := map[transport.PeerID]string{}
	if roster != nil {
		for _, validator := range roster.GetValidators() {
			rosterAddresses[validator.NodeKey] = validator.Address
		}
	}
	var peers []p2p.Peer
	for _, validators := range sets {
		if validators == nil {
			continue
		}
		for _, validator := range validators.GetValidators() {
			peers = append(peers, p2p.Peer{ID: validator.NodeKey, Address: cmp.Or(addressOverrides[validator.Name], rosterAddresses[validator.NodeKey], validator.Address)})
		}
	}
	for id, address := range bootstrapPeers {
		peers = append(peers, p2p.Peer{ID: id, Address: address})
	}
	return peers
}
