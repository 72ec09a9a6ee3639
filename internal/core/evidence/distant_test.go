package evidence

import (
	"errors"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const distantHeight = 1 << 40

func (c *testChain) restoreFromSnapshot() {
	c.t.Helper()
	var err error
	if c.registry, err = DecodeRegistry(c.registry.Encode()); err != nil {
		c.t.Fatal(err)
	}
}

func TestKeyHasOneOffenseBeyondTheNextEpoch(t *testing.T) {
	for _, isRestored := range []bool{false, true} {
		chain := newTestChain(t, 4)
		chain.parameters.EpochLength = 10
		if err := chain.check(chain.newEvidence(types.Equivocation, 21, 0), chain.newEvidence(types.Equivocation, 22, 0)); !errors.Is(err, ErrOverQuota) {
			t.Errorf("two in one block: got %v, expected ErrOverQuota", err)
		}
		chain.commit(chain.newEvidence(types.Equivocation, 21, 0), chain.newEvidence(types.Equivocation, 20, 0))
		if isRestored {
			chain.restoreFromSnapshot()
		}
		for _, class := range []types.EvidenceClass{types.Equivocation, types.Lunatic, types.ForwardLunatic} {
			if err := chain.check(chain.newEvidence(class, distantHeight, 0)); !errors.Is(err, ErrOverQuota) {
				t.Errorf("a second %s: got %v, expected ErrOverQuota", class, err)
			}
		}
		if offenses := chain.commit(chain.newEvidence(types.Lunatic, 19, 0), chain.newEvidence(types.Lunatic, 35, 0, 1)); len(offenses) != 2 || offenses[1].Validator != getKey(1) {
			t.Errorf("got %v, expected the near offense and the other key's distant one", offenses)
		}
		// From epoch 1 on, height 21 is in the next epoch.
		chain.advanceTo(11)
		chain.commit(chain.newEvidence(types.Equivocation, distantHeight, 0))
	}
}

func TestPoolHoldsOneDistantOffenseOfAKeyAndExcusesAnother(t *testing.T) {
	chain, proposer, voter := newTestChain(t, 4), NewPool(), NewPool()
	for number := range types.Height(QuotaCapacity) {
		if isAdded := chain.addToPool(voter, chain.newEvidence(types.Equivocation, distantHeight+number, 0)); isAdded != (number == 0) {
			t.Fatalf("distant offense %d was added: %t", number+1, isAdded)
		}
	}
	chain.addToPool(proposer, chain.newEvidence(types.Lunatic, distantHeight, 0))
	chain.advanceTo(2 + InclusionDelay)
	list := chain.propose(proposer)
	if err := chain.checkInclusion(voter, list); err != nil || chain.checkInclusion(voter, nil) == nil {
		t.Errorf("a block with the proposer's offense gets %v; one without any must be refused", err)
	}
	chain.commit(list...)
	if !chain.addToPool(voter, chain.newEvidence(types.Equivocation, 1, 0)) || voter.GetIdentityCount() != 1 {
		t.Errorf("the pool holds %d identities, expected only the near one", voter.GetIdentityCount())
	}
}

// Five keys equivocate at distant heights within their quota, and then leave the set.
func TestDistantOffensesLeaveABoundedRegistry(t *testing.T) {
	for _, protocol := range []types.ProtocolVersion{types.Protocol1, types.Protocol2} {
		chain := newTestChain(t, 20)
		chain.parameters.EpochLength, chain.parameters.EvidenceMaxAgeHeights, chain.parameters.EvidenceMaxAgeMs = 200, 100, 100_000
		chain.protocol, chain.sets = protocol, append(chain.sets, newSet(t, listNumbers(20)[5:]...))
		newOffense := func(height types.Height) types.Evidence {
			offense := chain.newEvidence(types.Equivocation, 1, 0, 1, 2, 3, 4)
			offense.First.Height, offense.Second.Height = distantHeight+heightsPerLeaf*height, distantHeight+heightsPerLeaf*height
			return offense
		}
		committedCount := 0
		for chain.height <= 200 {
			if offense := newOffense(chain.height); chain.check(offense) == nil {
				committedCount += len(chain.commit(offense))
			} else {
				chain.commit()
			}
		}
		if expected := map[types.ProtocolVersion]int{types.Protocol1: 1000, types.Protocol2: 5}[protocol]; committedCount != expected {
			t.Errorf("protocol %d committed %d offenses, expected %d", protocol, committedCount, expected)
		}
		chain.advanceTo(402)
		if leafCount := len(chain.registry.identities.appendLeaves(nil)); leafCount != committedCount {
			t.Errorf("protocol %d keeps %d of %d offenses", protocol, leafCount, committedCount)
		}
		chain.protocol = types.Protocol2
		restored := *chain
		restored.restoreFromSnapshot()
		chain.advanceTo(602)
		restored.advanceTo(602)
		if leafCount := len(chain.registry.identities.appendLeaves(nil)); leafCount != 5 || chain.registry.GetHash() != restored.registry.GetHash() {
			t.Errorf("after protocol %d: %d offenses remain, expected 5 and the hash of a restored registry", protocol, leafCount)
		}
		hash := chain.registry.GetHash()
		if chain.restoreFromSnapshot(); chain.registry.GetHash() != hash {
			t.Errorf("after protocol %d: the trie's shape depends on the removals", protocol)
		}
	}
}

func TestUpgradeKeepsTheDistantOffensesOfAKnownKey(t *testing.T) {
	chain := newTestChain(t, 4)
	chain.parameters.EpochLength, chain.protocol = 10, types.Protocol1
	first := chain.newEvidence(types.Equivocation, 200, 0)
	chain.commit(first, chain.newEvidence(types.Equivocation, distantHeight, 0))
	chain.protocol = types.Protocol2
	chain.advanceTo(200)
	if err := chain.check(first); !errors.Is(err, ErrCommitted) {
		t.Errorf("got %v, expected ErrCommitted", err)
	}
}

func TestDetectorForgetsTheStatementsOfAnExpiredSet(t *testing.T) {
	chain := newTestChain(t, 4)
	chain.parameters.EpochLength, chain.parameters.EvidenceMaxAgeHeights, chain.parameters.EvidenceMaxAgeMs = 10, 10, 1
	detector := NewDetector(1, func(types.Height) (Decision, []*Observation) { return Decision{}, nil })
	for _, height := range []types.Height{1, distantHeight} {
		observation := &Observation{EvidenceStatement: chain.sign(newPrevote(height, 0, 1), 0), Validators: chain.sets[0], IsVerified: true}
		detector.Insert(observation)
		detector.KeepSurplus(observation)
	}
	chain.sets = append(chain.sets, newSet(t, 1, 2, 3))
	if detector.RemoveExpired(chain.beginSection()) || len(detector.ListFuture()) != 1 {
		t.Error("a statement of the current set was removed")
	}
	chain.advanceTo(30)
	if !detector.RemoveExpired(chain.beginSection()) || len(detector.ListFuture())+len(detector.timelines) > 0 {
		t.Errorf("%d future statements and %d timelines remain", len(detector.ListFuture()), len(detector.timelines))
	}
}

// newReadmittedKeyChain commits an offense of key 0 at offenseHeight in protocol 1, and readmits that key in protocol 2.
func newReadmittedKeyChain(t *testing.T, offenseHeight types.Height) *testChain {
	chain := newTestChain(t, 4)
	chain.parameters.EpochLength, chain.parameters.EvidenceMaxAgeHeights, chain.parameters.EvidenceMaxAgeMs = 10, 10, 1
	chain.protocol = types.Protocol1
	offense := chain.newEvidence(types.Equivocation, offenseHeight, 0)
	chain.commit(offense, chain.newEvidence(types.Equivocation, distantHeight, 0))
	chain.protocol = types.Protocol2
	withoutKey := newSet(t, 1, 2, 3)
	chain.sets = append(chain.sets, withoutKey, withoutKey, withoutKey, withoutKey, withoutKey, chain.sets[0])
	chain.advanceTo(200)
	chain.protocol = types.Protocol3
	return chain
}

// No rule can refuse the repeat without refusing a first offense too, so the upgrade to protocol 4 removes the key.
func TestRegistryHasNoTraceOfAForgottenDistantOffense(t *testing.T) {
	var hashes [2]types.Hash
	for index, offenseHeight := range []types.Height{200, 201} {
		chain := newReadmittedKeyChain(t, offenseHeight)
		hashes[index] = chain.registry.GetHash()
	}
	if hashes[0] != hashes[1] {
		t.Error("the registry shows which offense was committed")
	}
}

func TestForgottenOffenseIsInadmissibleOnceTheSetsOfItsKeyHaveExpired(t *testing.T) {
	chain := newReadmittedKeyChain(t, 300)
	offense := chain.newEvidence(types.Equivocation, 300, 0)
	chain.sets = append(chain.sets, newSet(t, 1, 2, 3))
	chain.advanceTo(300)
	if err := chain.check(offense); !errors.Is(err, ErrUnknownSet) {
		t.Errorf("got %v, expected ErrUnknownSet", err)
	}
}
