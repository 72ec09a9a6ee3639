package ledger

import (
	"math"
	"math/bits"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// maxScannedNeeds is the longest queue that queuedNeeds may lack. Nearly all are shorter, and a scan costs less than counting them.
const maxScannedNeeds = 16

// queuedNeeds counts the queued instructions by account, which is the high half of a key, and by need, which is the low half.
type queuedNeeds struct{ counts orderedIndex }

func (q *queuedNeeds) hasAccount(account types.AccountID) bool {
	entry, isFound := q.counts.findEntry(indexKey{high: uint64(account)}, math.MaxUint64)
	return isFound && entry.key.high == uint64(account)
}

// updateCount counts an instruction that needs need at account if sign is 1, and removes it if sign is -1.
func (q *queuedNeeds) updateCount(owner *editor, account types.AccountID, need uint64, sign int) {
	key := indexKey{uint64(account), need}
	if count := q.counts.getValue(key) + uint64(sign); count > 0 {
		q.counts.setValue(owner, key, count)
	} else {
		q.counts.deleteKey(owner, key)
	}
}

// sumNeeds returns the sum of the needs at account that are each at most maxNeed, in logarithmic time.
func (q *queuedNeeds) sumNeeds(account types.AccountID, maxNeed uint64) wideAmount {
	if q.counts.isEmpty() {
		return wideAmount{}
	}
	return q.counts.root.sumNeedsBetween(indexKey{uint64(account), 0}, indexKey{uint64(account), maxNeed})
}

// cacheSums precedes the sharing of the nodes with other goroutines, because sumNeeds writes to a node that has no sum.
func (q *queuedNeeds) cacheSums() {
	if !q.counts.isEmpty() {
		q.counts.root.getNeedSum()
	}
}

// sumNeedsBetween includes the keys first and last.
func (n *indexNode) sumNeedsBetween(first, last indexKey) (sum wideAmount) {
	start, end := max(n.countUpTo(first)-1, 0), n.countUpTo(last)
	for index := start; index < end; index++ {
		switch {
		case n.children != nil && (index == start || index == end-1):
			sum = sum.add(n.children[index].sumNeedsBetween(first, last))
		case !n.entries[index].key.isLess(first):
			sum = sum.add(n.getEntryNeedSum(index))
		}
	}
	return sum
}

func (n *indexNode) getEntryNeedSum(index int) wideAmount {
	if n.children != nil {
		return n.children[index].getNeedSum()
	}
	high, low := bits.Mul64(n.entries[index].key.low, n.entries[index].value)
	return wideAmount{int64(high), low}
}

func (n *indexNode) getNeedSum() wideAmount {
	if !n.hasNeedSum {
		n.needSum, n.hasNeedSum = wideAmount{}, true
		for index := range n.entries {
			n.needSum = n.needSum.add(n.getEntryNeedSum(index))
		}
	}
	return n.needSum
}
