package bundler

import (
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/wait"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/wallclock"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/references"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// maxGatheredWork bounds a bundle of several batches. Its own signature then adds under 1%, and relays and proposers
	// can still alternate between firms in small steps.
	maxGatheredWork = 128 * types.SignatureWork
	// maxSlowLinkWork replaces it on slow links. Each link holds a bundle, so their size sets how much later than the entry node's own site
	// the others get one, and how long another firm's bundle waits behind it.
	maxSlowLinkWork = maxGatheredWork / 8
	// A firm's bundles close at least minBundleSpacing apart, or maxBundleSpacing while the next cut is half an interval away.
	minBundleSpacing, maxBundleSpacing = 10 * time.Millisecond, 100 * time.Millisecond
)

// firmState gathers the admitted batches of one firm.
type firmState struct {
	unbundled []*Ticket
	// hasWorker is set while gatherBundles runs.
	hasWorker bool
	// requestBytes bounds the open attestation requests to what an attester queues.
	requestBytes *semaphore.Weighted
}

// scheduleAdmittedTickets requires the mutex.
func (b *Bundler) scheduleAdmittedTickets() {
	for _, batch := range b.gate.TakeAdmittedBatches() {
		b.scheduleTickets(b.tickets[batch.ID])
	}
}

// scheduleTickets adds admitted tickets to the next bundles of their firms. It requires the mutex.
func (b *Bundler) scheduleTickets(tickets ...*Ticket) {
	for _, ticket := range tickets {
		if !ticket.isHeld || b.lifetime.Err() != nil {
			continue
		}
		id := ticket.batch.Signers[0].Firm
		if b.firms[id] == nil {
			b.firms[id] = &firmState{requestBytes: semaphore.NewWeighted(references.MaxOpenRequestBytes)}
		}
		firm := b.firms[id]
		if firm.unbundled = append(firm.unbundled, ticket); !firm.hasWorker {
			firm.hasWorker = true
			b.workers.Go(func() { b.gatherBundles(firm) })
		}
	}
}

// gatherBundles bundles the first batch of an idle firm at once, and the later ones after each spacing.
func (b *Bundler) gatherBundles(firm *firmState) {
	for {
		b.mutex.Lock()
		tickets, spacing := firm.unbundled, b.getBundleSpacing()
		firm.unbundled, firm.hasWorker = nil, len(tickets) > 0
		b.mutex.Unlock()
		if len(tickets) == 0 {
			return
		}
		height := b.config.State.GetView().GetHeight()
		maxWork := maxGatheredWork
		if b.areLinksSlow() {
			maxWork = maxSlowLinkWork
		}
		for _, group := range groupTickets(slices.DeleteFunc(tickets, b.dropIfInadmissible), maxWork) {
			b.startBundle(firm, &draft{tickets: group, height: height})
		}
		if wait.ForDelay(b.lifetime, spacing) != nil {
			return
		}
	}
}

// getBundleSpacing requires the mutex. The last cut preceded both the last block's time and its commit on this node.
func (b *Bundler) getBundleSpacing() time.Duration {
	view := b.config.State.GetView()
	timeSinceCut := max(b.getNow()-b.commitTime, wallclock.GetTime().Sub(time.UnixMilli(int64(view.Context.ParentTime))))
	return min(max(view.Parameters.GetBlockInterval()/2-timeSinceCut, minBundleSpacing), maxBundleSpacing)
}

func (b *Bundler) dropIfInadmissible(ticket *Ticket) (isDropped bool) {
	err := b.config.State.CheckBatch(ticket.batch)
	if err != nil {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.dropTicket(ticket, err)
		b.scheduleAdmittedTickets()
	}
	return err != nil
}

// groupTickets splits one firm's tickets, in order, into bundles. A group or an action goes alone.
func groupTickets(tickets []*Ticket, maxWork types.Work) (groups [][]*Ticket) {
	var work types.Work
	for index, ticket := range tickets {
		batch := ticket.batch
		if work += batch.GetWork(); index == 0 || work > maxWork || batch.Kind != types.TransferBatch || tickets[index-1].batch.Kind != types.TransferBatch {
			groups, work = append(groups, nil), batch.GetWork()
		}
		groups[len(groups)-1] = append(groups[len(groups)-1], ticket)
	}
	return groups
}
