package client

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/wait"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// A context does not show whether its block is of types.Protocol3, in which a receipt identifies its batch. The client
// learns that from the genesis, or from a quorum of the answers to a reference check.

// protocolLookupTimeout bounds the delay of a draft, which needs no other reference check.
const protocolLookupTimeout = 2 * time.Second

// receiptProtocolTimeout bounds the delay of a result whose IsRepeat depends on the protocol of its block.
const receiptProtocolTimeout = 5 * time.Second

func (c *Client) isInProtocol3() bool {
	return c.genesis.Version >= uint8(types.Protocol3) || c.hasSeenProtocol3.Load()
}

// findProtocol reports whether a quorum of the claims agrees that the chain is in types.Protocol3, or that it is not.
// In the latter case, it returns the highest height that the claims of such a quorum cover.
func (t *referenceTally) findProtocol() (isProtocol3, isAgreed bool, protocol2Height types.Height) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	nodesByAnswer := map[bool][]*node{}
	for _, claim := range t.claims {
		nodesByAnswer[claim.isProtocol3] = append(nodesByAnswer[claim.isProtocol3], claim.node)
		if !isAgreed && !claim.isProtocol3 && t.quorum.isReachedBy(nodesByAnswer[false]) {
			isAgreed, protocol2Height = true, claim.coveredHeight
		}
	}
	isProtocol3 = t.quorum.isReachedBy(nodesByAnswer[true])
	return isProtocol3, isProtocol3 || isAgreed, protocol2Height
}

// recordProtocol reports whether the client needs no further claim in tally to know the protocol.
func (c *Client) recordProtocol(tally *referenceTally) (isKnown bool) {
	if c.isInProtocol3() {
		return true
	}
	isProtocol3, isAgreed, protocol2Height := tally.findProtocol()
	if isProtocol3 {
		c.hasSeenProtocol3.Store(true)
	} else if uint64(protocol2Height) > c.protocol2Height.Load() {
		c.protocol2Height.Store(uint64(protocol2Height)) // A lost update costs one lookup.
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

// needsProtocol reports whether result, for the row at index, is a repeat exactly if its block is of types.Protocol3.
// That requires a batch which was signed before the client knew of the upgrade.
func (e *entry) needsProtocol(index int, result *Result) bool {
	return e.protocol2Height == noHeightLimit && result.HasReceipt() && !e.hasOwnSalt(index, result) && !e.isRepeat(index, result)
}

// resolveProtocols calls setProtocol2Height for those of entries whose firstResults need it.
func (j *job) resolveProtocols(ctx context.Context, entries []*entry, firstResults map[*row]Result) {
	var undecided []*entry
	var maxHeight types.Height
	for _, e := range entries {
		for index := range e.rows {
			if first := firstResults[&e.rows[index]]; e.needsProtocol(index, &first) {
				undecided, maxHeight = append(undecided, e), max(maxHeight, first.Height)
			}
		}
	}
	j.setProtocol2Height(ctx, undecided, maxHeight)
}

// setProtocol2Height sets the protocol2Height of entries if the block of height is of types.Protocol3. Without an answer
// it leaves them unchanged: a receipt must reach its caller even if no index answers.
func (j *job) setProtocol2Height(ctx context.Context, entries []*entry, height types.Height) {
	if len(entries) == 0 {
		return
	}
	index := slices.IndexFunc(entries[0].rows, func(r row) bool { return r.firm != nil })
	if index < 0 {
		return
	}
	if stopHeight := j.findProtocol3Stop(ctx, entries[0].rows[index].firm, height); stopHeight != 0 {
		for _, e := range entries {
			e.protocol2Height = stopHeight
		}
	}
}

// findProtocol3Stop returns the last height before types.Protocol3 according to a quorum of f. It can return 0
// if that is not below height, and does so after receiptProtocolTimeout.
func (j *job) findProtocol3Stop(ctx context.Context, f *firm, height types.Height) types.Height {
	ctx, cancel := context.WithTimeout(ctx, receiptProtocolTimeout)
	defer cancel()
	if f.protocolLookup.Acquire(ctx, 1) != nil {
		return 0
	}
	defer f.protocolLookup.Release(1)
	for failureCount := 0; ctx.Err() == nil && j.protocol3StopHeight.Load() == 0 && j.protocol2Height.Load() < uint64(height); failureCount++ {
		if j.isInProtocol3() {
			// After a failure the response is nil. A later stop replaces that of the upgrade.
			if response, _ := j.readConsortium(ctx, f.Firm); response.GetConsortium().GetStopUpgrade() == types.Protocol3Upgrade {
				j.protocol3StopHeight.Store(response.GetConsortium().GetStopHeight())
			}
			break
		}
		if failureCount > 0 && wait.ForDelay(ctx, getBackoff(failureCount-1)) != nil {
			break
		}
		// The receipt of a used reference could end the lookup before a quorum has answered.
		_, err := j.lookUpReferences(ctx, f, []types.Transfer{{Credit: 1, Amount: 1, Reference: "zuvaro/protocol-lookup"}}, height)
		if isPermanent(err) || errors.Is(err, errTooFewEndpoints) {
			break
		}
	}
	return types.Height(j.protocol3StopHeight.Load())
}
