package client

import (
	"context"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// A context does not show whether its block is of types.Protocol3, in which a receipt identifies its batch. The client
// learns that from the genesis, or from a quorum of the answers to a reference check.

// protocolLookupTimeout bounds the delay of a draft, which needs no other reference check.
const protocolLookupTimeout = 2 * time.Second

func (c *Client) isInProtocol3() bool {
	return c.genesis.Version >= uint8(types.Protocol3) || c.hasSeenProtocol3.Load()
}

// findProtocol reports whether a quorum of the claims agrees that the chain is in types.Protocol3, or that it is not.
func (t *referenceTally) findProtocol() (isProtocol3, isAgreed bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	nodesByAnswer := map[bool][]*node{}
	for _, claim := range t.claims {
		nodesByAnswer[claim.isProtocol3] = append(nodesByAnswer[claim.isProtocol3], claim.node)
	}
	isProtocol3 = t.quorum.isReachedBy(nodesByAnswer[true])
	return isProtocol3, isProtocol3 || t.quorum.isReachedBy(nodesByAnswer[false])
}

// recordProtocol reports whether the client needs no further claim in tally to know the protocol.
func (c *Client) recordProtocol(tally *referenceTally) (isKnown bool) {
	if c.isInProtocol3() {
		return true
	}
	isProtocol3, isAgreed := tally.findProtocol()
	if isProtocol3 {
		c.hasSeenProtocol3.Store(true)
	}
	return isAgreed
}

// lookUpProtocol makes one reference check for an entry that skips its own.
func (c *Client) lookUpProtocol(ctx context.Context, e *entry) {
	if index := slices.IndexFunc(e.rows, func(r row) bool { return r.firm != nil }); index >= 0 && !c.isInProtocol3() {
		ctx, cancel := context.WithTimeout(ctx, protocolLookupTimeout)
		defer cancel()
		_, _ = c.lookUpReferences(ctx, e.rows[index].firm, []types.Transfer{e.rows[index].transfer}, 0) // A failure must not stop the draft.
	}
}
