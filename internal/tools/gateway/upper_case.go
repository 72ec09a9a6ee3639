package gateway

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// lookupLinger lets messages share a lookup. One for each would cost the gateway half as much CPU again.
const lookupLinger = 10 * time.Millisecond

// upperCaseLookups holds the lookup that further messages can join, or nil.
type upperCaseLookups struct {
	mutex sync.Mutex
	open  *upperCaseLookup
}

// upperCaseLookup publishes isUsed and err by closing done.
type upperCaseLookup struct {
	references []string
	done       chan struct{}
	isUsed     []bool
	err        error
}

// hasUpperCaseUse reports whether a payment in JSON or a file may have the UETR of one of transfers in upper case.
func (g *gateway) hasUpperCaseUse(ctx context.Context, transfers []types.Transfer) (bool, error) {
	references := make([]string, len(transfers))
	for index := range transfers {
		references[index] = strings.ToUpper(transfers[index].Reference)
	}
	lookups := &g.upperCaseLookups
	lookups.mutex.Lock()
	if lookups.open == nil {
		lookups.open = &upperCaseLookup{done: make(chan struct{})}
		time.AfterFunc(lookupLinger, func() { g.runUpperCaseLookup(context.WithoutCancel(ctx)) })
	}
	lookup, offset := lookups.open, len(lookups.open.references)
	lookup.references = append(lookup.references, references...)
	lookups.mutex.Unlock()
	select {
	case <-lookup.done:
		return lookup.err == nil && slices.Contains(lookup.isUsed[offset:][:len(references)], true), lookup.err
	case <-ctx.Done():
		return false, g.Client.NewTimeoutError(g.Firm)
	}
}

func (g *gateway) runUpperCaseLookup(ctx context.Context) {
	g.upperCaseLookups.mutex.Lock()
	lookup := g.upperCaseLookups.open
	g.upperCaseLookups.open = nil
	g.upperCaseLookups.mutex.Unlock()
	lookup.isUsed, lookup.err = g.Client.CheckRecentUses(ctx, g.Firm, lookup.references)
	close(lookup.done)
}
