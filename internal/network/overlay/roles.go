package overlay

import "github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"

// A message is: version | the sender's rootTrees | the trees in which the sender is the receiver's child.
const (
	messageVersion = 1
	messageBytes   = 3
)

// roles is what a node is to one of its peers.
type roles struct {
	rootTrees, childTrees TreeSet
}

// HandleMessage receives a message of the transport.Overlay channel.
func (o *Overlay) HandleMessage(id transport.PeerID, payload []byte) {
	if len(payload) != messageBytes || payload[0] != messageVersion {
		return
	}
	// The link limits the rate of these messages.
	o.config.Loop.Post(func() {
		if sender, received := o.getPeer(id), (roles{TreeSet(payload[1]), TreeSet(payload[2])}); sender.received != received {
			sender.received = received
			o.scheduleUpdate()
		}
	})
}

// announceRoles tells every linked peer what has changed for it.
func (o *Overlay) announceRoles(topology *Topology) {
	for _, recipient := range o.peers {
		current := roles{rootTrees: topology.RootTrees}
		for tree := range Tree(TreeCount) {
			if topology.Parents[tree] == recipient.id {
				current.childTrees.Add(tree)
			}
		}
		if recipient.isConnected && current != recipient.sent {
			o.sendRoles(recipient, current)
		}
	}
}

func (o *Overlay) sendRoles(recipient *peer, current roles) {
	recipient.sent = current
	o.config.Network.Send(recipient.id, transport.Overlay, []byte{messageVersion, byte(current.rootTrees), byte(current.childTrees)})
}
