package crypto

import (
	"cmp"
	"maps"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/ed25519table"
)

const (
	// maxTableCount bounds the small tables of keys at 60 MiB, and maxLargeTableCount the large ones at 30 MiB. The base point's
	// takes 12 MiB more.
	maxTableCount, maxLargeTableCount = 1024, 64
	// A key is busy if it has busyUseCount uses within busyPeriod. It then gets a large table, and keeps it for at least
	// largeTableLifetime after it was last busy.
	busyUseCount, busyPeriod, largeTableLifetime = 1024, 8 * time.Second, time.Minute
	// Building a table costs about as much as usesPerBuild verifications without one.
	usesPerBuild = 16
	// maxRegisteredKeyCount is far above the keys of a consortium. Beyond it, earlier registrations are dropped.
	maxRegisteredKeyCount = 1 << 17
	// The use counts are scaled down to a sum of about 2^recentUseBits, so that old uses stop counting.
	recentUseBits = 20
	// buildPause leaves most of a core to other work while all tables are built.
	buildPause = 1500 * time.Microsecond
)

// keyRegistry holds the tables of the most used registered keys. A table changes the cost of a verification, never its result.
type keyRegistry struct {
	path          *ed25519table.Path
	maxTableCount int
	// keys points to an immutable map.
	keys          atomic.Pointer[map[Ed25519PublicKey]*registeredKey]
	registerMutex sync.Mutex
	// buildMutex lets one build run at a time, so that many of them cannot fill the cores.
	buildMutex sync.Mutex
}

type registeredKey struct {
	table, largeTable atomic.Pointer[ed25519table.Table]
	useCount          atomic.Uint64
	// periodStart is the time at which useCount was last a multiple of busyUseCount, and busyTime the end of the last busy period.
	periodStart, busyTime atomic.Pointer[time.Time]
	// isBuilding stays true for a key that has no valid signature.
	isBuilding atomic.Bool
}

var registry = newKeyRegistry(ed25519table.GetFastestPath(), maxTableCount)

func newKeyRegistry(path *ed25519table.Path, maxTableCount int) *keyRegistry {
	r := &keyRegistry{path: path, maxTableCount: maxTableCount}
	r.keys.Store(&map[Ed25519PublicKey]*registeredKey{})
	return r
}

// RegisterEd25519Keys lets this process precompute a table for each of keys that it verifies often, which makes Verify and
// VerifyEd25519Batch several times faster, with the same results. The tables take at most 102 MiB and are built in the
// background. Pass all current keys, and none that a stranger can choose. See journal/key-tables.md.
func RegisterEd25519Keys(keys []Ed25519PublicKey) { registry.registerKeys(keys) }

// BuildEd25519Tables builds the tables of the registered keys before their first use, as far as the limit allows, so that the
// first load does not pay for them. It pauses after each key, and takes about 0.1 s, plus 2 ms for each key.
func BuildEd25519Tables() { registry.buildAllTables() }

func (r *keyRegistry) buildAllTables() {
	remainingCount := r.maxTableCount
	for key, registered := range *r.keys.Load() {
		if remainingCount--; remainingCount < 0 {
			return
		}
		if registered.isBuilding.CompareAndSwap(false, true) {
			r.buildTable(key, registered)
		}
		time.Sleep(buildPause)
	}
}

func (r *keyRegistry) registerKeys(keys []Ed25519PublicKey) {
	r.registerMutex.Lock()
	defer r.registerMutex.Unlock()
	previous := *r.keys.Load()
	if !slices.ContainsFunc(keys, func(key Ed25519PublicKey) bool { return previous[key] == nil }) {
		return
	}
	next := make(map[Ed25519PublicKey]*registeredKey, len(keys))
	for _, key := range keys {
		if next[key] = previous[key]; next[key] == nil {
			next[key] = new(registeredKey)
		}
	}
	if len(previous) < maxRegisteredKeyCount {
		maps.Copy(next, previous)
	}
	r.keys.Store(&next)
}

// findTable counts a use of key, and returns its table or nil.
func (r *keyRegistry) findTable(key *Ed25519PublicKey) *ed25519table.Table {
	registered := (*r.keys.Load())[*key]
	if registered == nil {
		return nil
	}
	table, useCount := registered.table.Load(), registered.useCount.Add(1)
	// Only a power of two starts an attempt, because each attempt reads all keys.
	if table == nil && useCount >= usesPerBuild && useCount&(useCount-1) == 0 && registered.isBuilding.CompareAndSwap(false, true) {
		go r.buildTable(*key, registered)
	}
	largeTable := registered.largeTable.Load()
	if useCount%busyUseCount == 0 && registered.endPeriod() && largeTable == nil && registered.isBuilding.CompareAndSwap(false, true) {
		go r.buildLargeTable(*key, registered)
	}
	return cmp.Or(largeTable, table)
}

// endPeriod reports whether the last busyUseCount uses make the key busy.
func (k *registeredKey) endPeriod() (isBusy bool) {
	now := time.Now()
	if start := k.periodStart.Swap(&now); start == nil || now.Sub(*start) > busyPeriod {
		return false
	}
	k.busyTime.Store(&now)
	return true
}

// buildLargeTable drops the expired large tables, and builds that of key unless maxLargeTableCount remain.
func (r *keyRegistry) buildLargeTable(key Ed25519PublicKey, registered *registeredKey) {
	r.buildMutex.Lock()
	defer r.buildMutex.Unlock()
	defer registered.isBuilding.Store(false)
	tableCount := 0
	for _, other := range *r.keys.Load() {
		switch {
		case other.largeTable.Load() == nil:
		case time.Since(*other.busyTime.Load()) > largeTableLifetime:
			other.largeTable.Store(nil)
		default:
			tableCount++
		}
	}
	if tableCount < min(maxLargeTableCount, r.maxTableCount) {
		registered.largeTable.Store(ed25519table.NewLargeTable(key))
	}
}

func (r *keyRegistry) buildTable(key Ed25519PublicKey, registered *registeredKey) {
	r.buildMutex.Lock()
	defer r.buildMutex.Unlock()
	if registered.table.Load() == nil && r.reserveTable(registered) {
		table := ed25519table.NewTable(key)
		if table == nil {
			return
		}
		registered.table.Store(table)
	}
	registered.isBuilding.Store(false)
}

// reserveTable reports whether candidate may get a table. At the limit, it drops that of the least used key, if candidate
// has over twice its recent uses. So more keys than tables, equally busy, do not displace each other.
func (r *keyRegistry) reserveTable(candidate *registeredKey) bool {
	keys := *r.keys.Load()
	var leastUsed *registeredKey
	var tableCount int
	var totalUseCount uint64
	for _, key := range keys {
		if totalUseCount += key.useCount.Load(); key.table.Load() != nil {
			if tableCount++; leastUsed == nil || key.useCount.Load() < leastUsed.useCount.Load() {
				leastUsed = key
			}
		}
	}
	if shift := bits.Len64(totalUseCount >> recentUseBits); shift > 0 {
		for _, key := range keys {
			key.useCount.Store(key.useCount.Load() >> shift) // Losing a concurrent use does no harm.
		}
	}
	if tableCount < r.maxTableCount {
		return true
	}
	if candidate.useCount.Load() <= 2*leastUsed.useCount.Load() {
		return false
	}
	leastUsed.table.Store(nil)
	return true
}

// verifyChecks is VerifyEd25519Batch.
func (r *keyRegistry) verifyChecks(checks []Ed25519Check) (invalidIndexes []int) {
	var tableChecks [128]ed25519table.Check
	var tableIndexes [len(tableChecks)]int
	var otherChecks []Ed25519Check
	var otherIndexes []int
	for index := 0; index < len(checks); {
		count := 0
		for ; index < len(checks) && count < len(tableChecks); index++ {
			check := &checks[index]
			if table := r.findTable(&check.Key); table != nil {
				tableChecks[count] = ed25519table.Check{Table: table, Message: check.Message, Signature: (*[64]byte)(&check.Signature)}
				tableIndexes[count] = index
				count++
			} else {
				otherChecks, otherIndexes = append(otherChecks, *check), append(otherIndexes, index)
			}
		}
		r.path.Verify(tableChecks[:count])
		for offset := range count {
			if !tableChecks[offset].IsValid {
				invalidIndexes = append(invalidIndexes, tableIndexes[offset])
			}
		}
	}
	if len(otherChecks) > 0 {
		for _, offset := range verifyWeightedSums(otherChecks) {
			invalidIndexes = append(invalidIndexes, otherIndexes[offset])
		}
		slices.Sort(invalidIndexes)
	}
	return invalidIndexes
}

// verifyCheck is Ed25519PublicKey.Verify.
func (r *keyRegistry) verifyCheck(check *Ed25519Check) bool {
	table := r.findTable(&check.Key)
	if table == nil {
		return check.verifyWithoutTable()
	}
	checks := [1]ed25519table.Check{{Table: table, Message: check.Message, Signature: (*[64]byte)(&check.Signature)}}
	r.path.Verify(checks[:])
	return checks[0].IsValid
}
