package evidence

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// exchange gives each pool what it takes of the other, as gossip does.
func (c *testChain) exchange(pools ...*Pool) {
	for _, source := range pools {
		source.Prune(c.beginSection())
		for _, entry := range slices.Clone(source.GetEntries()) {
			for _, target := range pools {
				c.addToPool(target, entry.Claim.Evidence)
			}
		}
	}
}

func TestOmissionIsRefusedAfterFiveWholeHeights(t *testing.T) {
	chain, pool := newTestChain(t, 4), NewPool()
	chain.addToPool(pool, chain.newEvidence(types.Equivocation, 1, 3))
	for range InclusionDelay + 1 {
		if err := chain.checkInclusion(pool, nil); err != nil {
			t.Fatalf("height %d: %v", chain.height, err)
		}
		chain.commit()
	}
	if err := chain.checkInclusion(pool, []types.Evidence{chain.newEvidence(types.Lunatic, 1, 3)}); !errors.Is(err, ErrOmitted) {
		t.Errorf("a block with another identity: got %v, expected ErrOmitted", err)
	}
	if err := chain.checkInclusion(pool, []types.Evidence{chain.newEvidence(types.Equivocation, 1, 2, 3)}); err != nil {
		t.Errorf("a block with another proof of the identity: %v", err)
	}
	chain.parameters.EvidenceMaxAgeHeights, chain.parameters.EvidenceMaxAgeMs = 1, 1
	if chain.advanceTo(20); chain.checkInclusion(pool, nil) != nil || pool.GetIdentityCount() != 0 {
		t.Error("expired evidence is still required")
	}
}

func TestHalvesThatHoldDifferentFullQuotasAcceptEachOthersBlocks(t *testing.T) {
	chain, halves := newTestChain(t, 10), []*Pool{NewPool(), NewPool()}
	for number := range types.Height(2 * QuotaCapacity) {
		chain.addToPool(halves[number%2], chain.newEvidence(types.Equivocation, number+1, 0))
	}
	chain.exchange(halves...)
	if count := halves[0].GetIdentityCount(); count != QuotaCapacity {
		t.Fatalf("a pool holds %d identities of one validator", count)
	}
	chain.advanceTo(InclusionDelay + 2) // Five faulty proposers.
	committedCount := 0
	for turn := 0; committedCount < 2*QuotaCapacity; turn++ {
		list := chain.propose(halves[turn%2])
		if err := chain.checkInclusion(halves[1-turn%2], list); err != nil || len(list) == 0 {
			t.Fatalf("height %d with %d entries: %v", chain.height, len(list), err)
		}
		committedCount += len(chain.commit(list...))
		chain.exchange(halves...)
	}
}

func TestFullSectionsOfDifferentOffensesOfTheSameKeysAreAccepted(t *testing.T) {
	chain, halves := newTestChain(t, 4), []*Pool{NewPool(), NewPool()}
	for number := range types.Height(2 * QuotaCapacity) {
		chain.addToPool(halves[number%2], chain.newEvidence(types.Equivocation, number+1, 0))
		chain.addToPool(halves[number%2], chain.newEvidence(types.Lunatic, number+1, 1))
	}
	chain.advanceTo(InclusionDelay + 2)
	for turn := range 4 {
		list := chain.propose(halves[turn%2])
		if err := chain.checkInclusion(halves[1-turn%2], list); err != nil || len(list) != 4*entriesPerValidator {
			t.Fatalf("height %d with %d entries: %v", chain.height, len(list), err)
		}
		chain.commit(list...)
	}
}

func TestFullSectionCannotCrowdOutALowerRank(t *testing.T) {
	chain, filler := newTestChain(t, 4), NewPool()
	victims := map[string]*Pool{"first offense": NewPool(), "fork report": NewPool()}
	chain.addToPool(victims["first offense"], chain.newEvidence(types.Equivocation, 1, 1))
	chain.addToPool(victims["fork report"], chain.newEvidence(types.Amnesia, 1, 0, 1, 2))
	for number := range types.Height(QuotaCapacity) {
		chain.addToPool(filler, chain.newEvidence(types.Equivocation, number+1, 0))
	}
	chain.advanceTo(InclusionDelay + 2)
	full := chain.propose(filler)
	if err := chain.check(append(full, chain.newEvidence(types.Lunatic, 1, 2))...); !errors.Is(err, ErrSectionLimit) {
		t.Errorf("one entry beyond a full section: got %v, expected ErrSectionLimit", err)
	}
	for name, pool := range victims {
		if err := chain.checkInclusion(pool, full); !errors.Is(err, ErrOmitted) {
			t.Errorf("%s: got %v, expected ErrOmitted", name, err)
		}
	}
}

// Only a quorum can sign these, but a retired one can.
func TestForkReportsCannotCrowdOutAFirstOffense(t *testing.T) {
	chain, filler, victim := newTestChain(t, 4), NewPool(), NewPool()
	chain.protocol = types.Protocol5
	chain.advanceTo(4 * entriesPerValidator)
	for number := range types.Height(4 * entriesPerValidator) {
		chain.addToPool(filler, chain.newEvidence(types.Amnesia, number+1, 0, 1, 2))
	}
	offense := chain.newEvidence(types.Equivocation, 1, 3)
	chain.addToPool(victim, offense)
	chain.advanceTo(chain.height + InclusionDelay + 1)
	if full := chain.propose(filler); len(full) != 4*entriesPerValidator || !errors.Is(chain.checkInclusion(victim, full), ErrOmitted) {
		t.Errorf("a section of %d fork reports gives %v, expected a full one and ErrOmitted", len(full), chain.checkInclusion(victim, full))
	}
	chain.addToPool(filler, offense)
	if err := chain.checkInclusion(victim, chain.propose(filler)); err != nil {
		t.Errorf("the section of a proposer that has the offense: %v", err)
	}
}

func TestFullBucketsOfAllValidatorsCommitInThirteenHeights(t *testing.T) {
	const validatorCount = 30
	chain, pool := newTestChain(t, validatorCount), NewPool()
	addOffenses := func(class types.EvidenceClass, firstHeight, count types.Height) {
		for validator := range validatorCount {
			for height := firstHeight; height < firstHeight+count; height++ {
				chain.addToPool(pool, chain.newEvidence(class, height, validator))
			}
		}
	}
	addOffenses(types.Equivocation, 1, QuotaCapacity)
	remainingCount := validatorCount * QuotaCapacity
	for range 13 {
		for _, offense := range chain.commit(chain.propose(pool)...) {
			if offense.Class == types.Equivocation {
				remainingCount--
			}
		}
		addOffenses(types.Lunatic, QuotaRefill*chain.height, QuotaRefill)
	}
	if remainingCount != 0 {
		t.Errorf("%d offenses remain", remainingCount)
	}
}

// The inclusion rule cannot stall the chain if a proposer that has been offered a voter's evidence
// always builds a block which that voter accepts.
func TestProposerThatWasOfferedTheEvidenceSatisfiesEveryVoter(t *testing.T) {
	for seed := range uint64(3) {
		chain, random := newTestChain(t, 4), rand.New(rand.NewPCG(seed, 0))
		chain.parameters.EvidenceMaxAgeHeights, chain.parameters.EvidenceMaxAgeMs, chain.parameters.EpochLength = 20, 1, 8
		pools := []*Pool{NewPool(), NewPool(), NewPool()}
		for range 40 {
			for range random.IntN(80) {
				class, height := types.EvidenceClass(1+random.IntN(3)), 1+types.Height(random.IntN(300))
				chain.addToPool(pools[random.IntN(3)], chain.newEvidence(class, height, random.Perm(4)[:1+random.IntN(2)]...))
			}
			proposer := pools[random.IntN(3)]
			for _, voter := range pools {
				voter.Prune(chain.beginSection())
				for _, entry := range slices.Clone(voter.GetEntries()) {
					chain.addToPool(proposer, entry.Claim.Evidence)
				}
			}
			list := chain.propose(proposer)
			for _, voter := range pools {
				if err := chain.checkInclusion(voter, list); err != nil {
					t.Fatalf("seed %d, height %d, %d entries: %v", seed, chain.height, len(list), err)
				}
			}
			chain.commit(list[:len(list)*random.IntN(2)]...)
		}
	}
}

func TestWaiverNeedsEarlierProposersWithOverAThird(t *testing.T) {
	view := newTestChain(t, 30).getView()
	proposers := map[int]bool{}
	for round := range types.Round(40) {
		if isWaived := IsInclusionWaived(view, round); isWaived != (len(proposers) > 10) {
			t.Fatalf("round %d after %d distinct proposers: waiver is %t", round, len(proposers), isWaived)
		}
		proposers[view.GetProposer(round)] = true
	}
}

func TestPacedSectionDelaysOnlyASmallBacklogOfFreshOffenses(t *testing.T) {
	const pacedEntryCount = 6
	chain, pool := newTestChain(t, 20), NewPool()
	addOffenses := func(class types.EvidenceClass, count types.Height) {
		for height := range count {
			chain.addToPool(pool, chain.newEvidence(class, height+1, int(height%2)))
		}
	}
	expectEntryCount := func(description string, expected int) {
		if actual := len(pool.FillSection(chain.beginSection(), pacedEntryCount)); actual != expected {
			t.Errorf("%s: got %d entries, expected %d", description, actual, expected)
		}
	}
	addOffenses(types.Equivocation, 20)
	expectEntryCount("fresh offenses", pacedEntryCount)
	chain.advanceTo(2 + pacedHeightCount)
	expectEntryCount("held offenses", 20)
	addOffenses(types.Lunatic, maxPacedBacklog)
	expectEntryCount("a large backlog", 20+maxPacedBacklog)
}
