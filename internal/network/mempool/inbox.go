package mempool

import (
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/ratelimit"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/broadcast"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/overlay"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// itemOverheadBytes bounds the number of queued items.
	itemOverheadBytes = 256
	// turnBytes is what one source adds to a job in its turn, so that a job holds batches of many sources, and the first
	// one mutes all that send invalid signatures.
	turnBytes = 4 << 10
	// A source may send wasteBytesPerSecond of batches that are known, inadmissible or beyond their firm's share. The
	// rest of its messages are dropped unread.
	wasteBytesPerSecond = 1 << 20
	wasteBurst          = 4 * time.Second
)

// source is where unverified batches come from. A relay has not verified what it sends, so it is judged apart from the
// same peer's own messages.
type source struct {
	peer    transport.PeerID
	isRelay bool
}

// item is a message of an entry node, or batches from the pool. Once queued, the latter all name firm.
type item struct {
	sender *sourceQueue
	tree   overlay.Tree
	// payload is nil for batches from the pool.
	payload []byte
	batches []broadcast.Batch
	// lacksKeys is set once payload has been split into batches, which the job hashes.
	lacksKeys bool
	firm      types.FirmID
	cost      int
}

// takePrefix removes batches of about turnBytes, and returns them with their cost in a job. A malformed payload stays whole.
func (i *item) takePrefix() (prefix item, jobBytes int) {
	if i.payload != nil {
		if message, err := decodeForwardMessage(i.payload); err == nil {
			i.payload, i.lacksKeys = nil, true
			for _, encoded := range message.batches {
				i.batches = append(i.batches, broadcast.Batch{Bytes: encoded})
			}
		}
	}
	count := 0
	for ; count < len(i.batches) && jobBytes < turnBytes; count++ {
		jobBytes += len(i.batches[count].Bytes) + signatureCostBytes
	}
	prefix = *i
	prefix.batches, i.batches = i.batches[:count], i.batches[count:]
	return prefix, max(jobBytes, itemOverheadBytes)
}

// inbox holds the batches that are not verified yet. The firm that such a batch names is unproven, so the inbox is
// fair between sources.
type inbox struct {
	queues map[source]*sourceQueue
	// ready lists the sources with items, in round-robin order.
	ready       []*sourceQueue
	queuedBytes int
	jobCount    int
}

type sourceQueue struct {
	source
	items []*item
	// firmItems indexes the items of a relay. They take turns, so that one firm's backlog does not delay the other firms.
	firmItems   map[types.FirmID]*item
	queuedBytes int
	waste       ratelimit.Bucket
}

func (q *sourceQueue) isThrottled(now time.Duration) bool {
	return q.waste.GetDelay(now, wasteBurst) > 0
}

func (q *sourceQueue) chargeWaste(now time.Duration, byteCount int) {
	q.waste.Spend(now, ratelimit.GetCost(byteCount, wasteBytesPerSecond))
}

// mute drops the source's messages for period.
func (q *sourceQueue) mute(now, period time.Duration) {
	q.waste.Spend(now, max(wasteBurst+period-q.waste.GetRefillTime(now), 0))
}

// push queues added, or returns false if its source is throttled or has filled its share of limit.
func (i *inbox) push(from source, added item, now time.Duration, limit int) bool {
	if i.queues[from] == nil {
		i.queues[from] = &sourceQueue{source: from, firmItems: map[types.FirmID]*item{}}
	}
	sender := i.queues[from]
	added.sender, added.cost = sender, added.cost+itemOverheadBytes
	if sender.isThrottled(now) || !ratelimit.FitsFairShare(added.cost, sender.queuedBytes, i.queuedBytes, limit) {
		return false
	}
	if !from.isRelay {
		i.appendItem(&added)
	}
	for _, batch := range added.batches {
		firm, _ := types.FindTransferFirm(batch.Bytes)
		if sender.firmItems[firm] == nil {
			sender.firmItems[firm] = &item{sender: sender, tree: noTree, firm: firm, cost: itemOverheadBytes}
			i.appendItem(sender.firmItems[firm])
		}
		queued := sender.firmItems[firm]
		queued.batches = append(queued.batches, batch)
		i.addCost(queued, len(batch.Bytes))
	}
	return true
}

func (i *inbox) appendItem(added *item) {
	sender := added.sender
	sender.queuedBytes += added.cost
	i.queuedBytes += added.cost
	if sender.items = append(sender.items, added); len(sender.items) == 1 {
		i.ready = append(i.ready, sender)
	}
}

// addCost changes the cost of a queued item by delta.
func (i *inbox) addCost(queued *item, delta int) {
	queued.cost += delta
	queued.sender.queuedBytes += delta
	i.queuedBytes += delta
}

// takeItems removes batches of about targetBytes, a few of each source in turn.
func (i *inbox) takeItems(targetBytes int, now time.Duration) (items []item) {
	for takenBytes := 0; takenBytes < targetBytes && len(i.ready) > 0; {
		sender := i.ready[0]
		first, isThrottled := sender.items[0], sender.isThrottled(now)
		if !isThrottled {
			prefix, jobBytes := first.takePrefix()
			items, takenBytes = append(items, prefix), takenBytes+jobBytes
			if sender.isRelay {
				for _, batch := range prefix.batches {
					i.addCost(first, -len(batch.Bytes))
				}
			}
		}
		if isThrottled || len(first.batches) == 0 {
			i.addCost(first, -first.cost)
			delete(sender.firmItems, first.firm)
			sender.items[0], sender.items = nil, sender.items[1:]
		} else if sender.isRelay {
			sender.items = append(sender.items[1:], first)
		}
		if i.ready = i.ready[1:]; len(sender.items) > 0 {
			i.ready = append(i.ready, sender)
		}
	}
	return items
}
