package simload

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/ratelimit"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// These are the values of package references, which needs real clocks.
const (
	hedgeDelay, lookupTimeout = 250 * time.Millisecond, 3 * time.Second
	minUplinkBytesPerSecond   = 512 << 10
	lookupIDBytes             = 8
	// answerBytes is the size of an answer. A request is longer.
	answerBytes = lookupIDBytes + 64
)

// lookup is an open request of an entry node for the attestations of another firm's batches.
type lookup struct {
	batches []*types.Batch
	// request has the size of batches. attesters are the validators that have answered it.
	request   []byte
	attesters []int
}

// fetchAttestations bundles batches once one of their firm's validators has answered, or other firms with over a third of the power.
func (c *Cluster) fetchAttestations(entry *Node, batches []*types.Batch) {
	byteCount := answerBytes
	for _, batch := range batches {
		byteCount += len(batch.Bytes)
	}
	c.lookupCount++
	id, open := c.lookupCount, &lookup{batches: batches, request: make([]byte, byteCount)}
	binary.BigEndian.PutUint64(open.request, id)
	entry.lookups[id] = open
	isOwn := func(node *Node) bool {
		return node.Firm == batches[0].GetRowFirm(0) && entry.Endpoint.IsConnected(node.Endpoint.ID)
	}
	delay := time.Duration(0)
	if index := slices.IndexFunc(c.Nodes, isOwn); index >= 0 {
		entry.Endpoint.Send(c.Nodes[index].Endpoint.ID, transport.References, open.request)
		delay = hedgeDelay + ratelimit.GetCost(byteCount, minUplinkBytesPerSecond)
	}
	c.Schedule(delay, func() { c.askWitnesses(entry, id) })
}

// askWitnesses sends an open request to the firms that complete its attestations, and again after each timeout.
func (c *Cluster) askWitnesses(entry *Node, id uint64) {
	open := entry.lookups[id]
	if open == nil || entry.Process.IsStopped() {
		return
	}
	if !slices.ContainsFunc(open.batches, func(batch *types.Batch) bool { return c.submissions[batch.ID] != nil }) {
		delete(entry.lookups, id)
		return
	}
	witnesses := slices.Clone(open.attesters)
	for index, node := range c.Nodes {
		if !c.areAttestersEnough(open, witnesses) && !c.hasFirm(witnesses, node.Firm) && entry.Endpoint.IsConnected(node.Endpoint.ID) {
			witnesses = append(witnesses, index)
			entry.Endpoint.Send(node.Endpoint.ID, transport.References, open.request)
		}
	}
	c.Schedule(lookupTimeout+ratelimit.GetCost(len(witnesses)*len(open.request), minUplinkBytesPerSecond), func() { c.askWitnesses(entry, id) })
}

func (c *Cluster) hasFirm(validatorIndexes []int, firm types.FirmID) bool {
	return slices.ContainsFunc(validatorIndexes, func(index int) bool { return c.Nodes[index].Firm == firm })
}

func (c *Cluster) areAttestersEnough(open *lookup, attesters []int) bool {
	validators, power := c.Chain.Genesis.Validators, types.Power(0)
	for index, node := range c.Nodes {
		if c.hasFirm(attesters, node.Firm) {
			power += validators.GetValidator(index).Power
		}
	}
	return c.hasFirm(attesters, open.batches[0].GetRowFirm(0)) || (len(attesters) > 1 && 3*power > validators.GetTotalPower())
}

// handleLookupMessage answers a request, or counts an answer.
func (c *Cluster) handleLookupMessage(receiver *Node, peer transport.PeerID, payload []byte) {
	if len(payload) > answerBytes {
		receiver.Endpoint.Send(peer, transport.References, payload[:answerBytes])
		return
	}
	id := binary.BigEndian.Uint64(payload)
	index, _ := c.Chain.Genesis.Validators.FindNodeKey(peer)
	open := receiver.lookups[id]
	if open == nil || c.hasFirm(open.attesters, c.Nodes[index].Firm) {
		return
	}
	if open.attesters = append(open.attesters, index); c.Nodes[index].Firm == open.batches[0].GetRowFirm(0) {
		open.attesters = []int{index}
	}
	if c.areAttestersEnough(open, open.attesters) {
		delete(receiver.lookups, id)
		slices.Sort(open.attesters)
		c.submitBundle(receiver, c.Chain.SignBundle(receiver.Endpoint.Label, open.batches, open.attesters...))
	}
}
