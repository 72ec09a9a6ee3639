package evidence

import (
	"container/heap"
	"errors"
	"fmt"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// InclusionDelay is the number of heights for which a validator holds and gossips an identity
	// before it refuses new blocks that omit it.
	InclusionDelay = 5
	// maxPendingPerValidator equals the quota, so that a proposer whose pool has no room for an
	// identity holds enough of that validator's offenses to excuse the omission.
	maxPendingPerValidator = QuotaCapacity
	// An offense is fresh until it has been held for pacedHeightCount heights. A backlog above
	// maxPacedBacklog entries needs every height.
	pacedHeightCount = 2
	maxPacedBacklog  = 64
)

// Reasons why a pool does not take an identity, or refuses a block.
var (
	ErrPending = errors.New("offense is already pending")
	ErrOmitted = errors.New("block omits overdue evidence")
)

// PoolEntry is verified evidence that waits for a block.
type PoolEntry struct {
	Claim *Claim
	// Identities are those of Claim that are pending through this entry. The slice is never modified.
	Identities []types.Offense
	// heldSince is the first height during all of which the node held and gossiped the entry.
	heldSince types.Height
}

// Pool holds at most one entry for each identity, and a bounded number of identities for each
// validator. Fork reports count as one further validator. It is not safe for concurrent use.
type Pool struct {
	entries       []*PoolEntry
	byIdentity    map[types.Offense]*PoolEntry
	pendingCounts map[crypto.BLSPublicKey]int
	// distant holds each validator's one identity that was beyond the next epoch when it arrived.
	distant map[crypto.BLSPublicKey]types.Offense
}

// NewPool returns an empty pool.
func NewPool() *Pool {
	return &Pool{byIdentity: map[types.Offense]*PoolEntry{}, pendingCounts: map[crypto.BLSPublicKey]int{}, distant: map[crypto.BLSPublicKey]types.Offense{}}
}

// GetEntries returns the entries in order of arrival. The slice is valid until the pool changes.
func (p *Pool) GetEntries() []*PoolEntry { return p.entries }

// GetIdentityCount returns the number of pending identities.
func (p *Pool) GetIdentityCount() int { return len(p.byIdentity) }

// FindEntry returns the entry through which identity is pending, or nil.
func (p *Pool) FindEntry(identity types.Offense) *PoolEntry { return p.byIdentity[identity] }

// CheckIdentity returns nil if the pool would take identity, and otherwise ErrPending, ErrCommitted,
// ErrExpired, or ErrOverQuota if it has no room for that validator.
func (p *Pool) CheckIdentity(section *Section, identity types.Offense) error {
	if p.byIdentity[identity] != nil {
		return ErrPending
	}
	if err := section.CheckIdentity(identity); isPermanent(err) {
		return err
	}
	if held, isHeld := p.distant[identity.Validator]; isHeld && section.isLimitedAsDistant(held) && section.isLimitedAsDistant(identity) {
		return errDistantOffense
	}
	if p.pendingCounts[identity.Validator] >= maxPendingPerValidator {
		return ErrOverQuota
	}
	return nil
}

func isPermanent(err error) bool {
	return err != nil && (!errors.Is(err, ErrOverQuota) || errors.Is(err, errDistantOffense) || errors.Is(err, errRetiredOffender))
}

// IsNew reports whether claim adds an identity. Callers ask before they verify its signatures.
func (p *Pool) IsNew(section *Section, claim *Claim) bool {
	return section.isUsable(claim) && p.IsAnyNew(section, claim.Identities)
}

// IsAnyNew reports whether the pool would take one of identities.
func (p *Pool) IsAnyNew(section *Section, identities []types.Offense) bool {
	return slices.ContainsFunc(identities, func(identity types.Offense) bool { return p.CheckIdentity(section, identity) == nil })
}

// Add marks the new identities of claim, whose signatures the caller has verified. It returns nil if
// there is none.
func (p *Pool) Add(section *Section, claim *Claim) *PoolEntry {
	if !p.IsNew(section, claim) {
		return nil
	}
	entry := &PoolEntry{Claim: claim, heldSince: section.view.GetHeight() + 1}
	for _, identity := range claim.Identities {
		if p.CheckIdentity(section, identity) == nil {
			entry.Identities = append(entry.Identities, identity)
			p.byIdentity[identity] = entry
			p.pendingCounts[identity.Validator]++
			if section.isLimitedAsDistant(identity) {
				p.distant[identity.Validator] = identity
			}
		}
	}
	p.entries = append(p.entries, entry)
	return entry
}

// Prune removes what is committed or can no longer be committed.
func (p *Pool) Prune(section *Section) {
	p.entries = slices.DeleteFunc(p.entries, func(entry *PoolEntry) bool {
		isUsable := section.isUsable(entry.Claim)
		var remaining []types.Offense
		for _, identity := range entry.Identities {
			if isUsable && !isPermanent(section.CheckIdentity(identity)) {
				remaining = append(remaining, identity)
				continue
			}
			delete(p.byIdentity, identity)
			if p.distant[identity.Validator] == identity {
				delete(p.distant, identity.Validator)
			}
			if p.pendingCounts[identity.Validator]--; p.pendingCounts[identity.Validator] == 0 {
				delete(p.pendingCounts, identity.Validator)
			}
		}
		entry.Identities = remaining
		return len(remaining) == 0
	})
}

// isUsable reports whether a claim that was analyzed at an earlier height still has a valid form.
func (s *Section) isUsable(claim *Claim) bool {
	return !s.IsExpired(claim) && s.FindValidators(claim.Evidence.First.ValidatorsHash) != nil &&
		s.FindValidators(claim.Evidence.Second.ValidatorsHash) != nil
}

// GetHeldHeightCount returns the number of whole heights before height for which the entry was held.
func (e *PoolEntry) GetHeldHeightCount(height types.Height) int {
	return int(max(height, e.heldSince) - e.heldSince)
}

// CheckInclusion returns ErrOmitted if section, which holds a block's evidence, leaves out an overdue
// identity without an excuse.
func (p *Pool) CheckInclusion(section *Section) error {
	for _, entry := range p.entries {
		if entry.GetHeldHeightCount(section.view.GetHeight()) < InclusionDelay || !section.isUsable(entry.Claim) {
			continue
		}
		for _, identity := range entry.Identities {
			if !section.IsOmissionExcused(identity) {
				return fmt.Errorf("%w: %s at height %d, held since height %d", ErrOmitted, identity.Class, identity.Height, entry.heldSince)
			}
		}
	}
	return nil
}

// IsInclusionWaived reports whether the proposers of the rounds before round hold more than a third of
// the power. One of them was honest, so gossip is not getting through, and refusing further blocks of
// this height would only stall the chain.
func IsInclusionWaived(view *schedule.View, round types.Round) bool {
	// Only a schedule that excludes most of the power reaches this limit.
	if int64(round) >= 4*int64(view.Validators.GetCount()) {
		return true
	}
	proposers := types.NewBitmap(view.Validators.GetCount())
	for earlier := range round {
		proposers.Add(view.GetProposer(earlier))
	}
	return 3*view.Validators.SumPower(proposers) > view.Validators.GetTotalPower()
}

// HasBacklog reports whether the pool holds so many entries that each block must take all that it can.
func (p *Pool) HasBacklog() bool { return len(p.entries) > maxPacedBacklog }

// FillSection adds pending evidence to the empty section, lowest rank first, until it is full or
// nothing admissible remains, and returns the entries.
//
// Every validator verifies a block's evidence before it prevotes. So unless the pool has a backlog, fresh
// offenses beyond pacedEntryCount entries wait for the next block, which has other proofs that cover more
// of them. With types.MaxBlockEvidence for that count, any pool that this one was offered accepts the result.
func (p *Pool) FillSection(section *Section, pacedEntryCount int) []types.Evidence {
	isPaced := pacedEntryCount < types.MaxBlockEvidence && !p.HasBacklog()
	var queue candidateQueue
	entries := slices.Clone(p.entries)
	if isPaced {
		slices.SortStableFunc(entries, func(left, right *PoolEntry) int { return len(right.Identities) - len(left.Identities) })
	}
	for _, entry := range entries {
		for _, identity := range entry.Identities {
			queue = append(queue, candidate{entry: entry, identity: identity, rank: section.getRank(identity), order: len(queue)})
		}
	}
	heap.Init(&queue)
	var list []types.Evidence
	for len(queue) > 0 && !section.IsFull() {
		// Ranks only rise, so a candidate whose stored rank is current is a true minimum.
		if rank := section.getRank(queue[0].identity); rank != queue[0].rank {
			queue[0].rank = rank
			heap.Fix(&queue, 0)
			continue
		}
		next := queue[0]
		heap.Pop(&queue)
		isFresh := !IsForkReport(next.identity) && next.entry.GetHeldHeightCount(section.view.GetHeight()) < pacedHeightCount
		if section.CheckIdentity(next.identity) != nil || (isPaced && isFresh && len(list) >= pacedEntryCount) {
			continue
		}
		// The claim is derived again, exactly as every validator of the block derives it.
		if section.AddAll([]types.Evidence{next.entry.Claim.Evidence}) == nil {
			list = append(list, next.entry.Claim.Evidence)
		}
	}
	return list
}

type candidate struct {
	entry       *PoolEntry
	identity    types.Offense
	rank, order int
}

// candidateQueue implements heap.Interface. The order among equal ranks is the proposer's choice;
// validators of its block do not check it.
type candidateQueue []candidate

func (q *candidateQueue) Len() int { return len(*q) }

func (q *candidateQueue) Less(left, right int) bool {
	first, second := &(*q)[left], &(*q)[right]
	return first.rank < second.rank || (first.rank == second.rank && first.order < second.order)
}

func (q *candidateQueue) Swap(left, right int) { (*q)[left], (*q)[right] = (*q)[right], (*q)[left] }

func (q *candidateQueue) Push(value any) { *q = append(*q, value.(candidate)) }

func (q *candidateQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}
