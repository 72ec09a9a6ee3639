package evidence

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/fuzzbounds"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestEveryProofOfOneOffenseHasOneIdentity(t *testing.T) {
	chain := newTestChain(t, 7)
	original := chain.newEvidence(types.Equivocation, 3, 2)
	precommit := func(value byte) types.Statement {
		statement := newPrevote(3, 9, value)
		statement.Type = types.Precommit
		return statement
	}
	variants := map[string]types.Evidence{
		"same bytes":    original,
		"swapped":       {First: original.Second, Second: original.First},
		"third value":   {First: original.First, Second: chain.sign(newPrevote(3, 0, 3), 2)},
		"other signers": {First: chain.sign(newPrevote(3, 0, 1), 0, 1, 2), Second: chain.sign(newPrevote(3, 0, 2), 2, 5)},
		"other step":    {First: chain.sign(precommit(1), 2), Second: chain.sign(precommit(2), 2)},
	}
	for name, variant := range variants {
		if err := chain.check(original, variant); !errors.Is(err, ErrCommitted) {
			t.Errorf("%s in the same block: got %v, expected ErrCommitted", name, err)
		}
	}
	// Height 3 is not committed yet, which is no reason to refuse.
	expected := []types.Offense{{Validator: getKey(2), Height: 3, Class: types.Equivocation}}
	if offenses := chain.commit(original); !slices.Equal(offenses, expected) {
		t.Fatalf("got %v, expected %v", offenses, expected)
	}
	for name, variant := range variants {
		if err := chain.check(variant); !errors.Is(err, ErrCommitted) {
			t.Errorf("%s in a later block: got %v, expected ErrCommitted", name, err)
		}
	}
	if offenses := chain.commit(chain.newEvidence(types.Equivocation, 3, 2, 4)); len(offenses) != 1 || offenses[0].Validator != getKey(4) {
		t.Errorf("evidence with one old and one new culprit commits %v", offenses)
	}
}

func TestMalformedOrInnocentPairsAreRefused(t *testing.T) {
	chain := newTestChain(t, 4)
	for name, test := range map[string]struct {
		alter    func(*types.Evidence)
		expected error
	}{
		"unknown set":       {func(e *types.Evidence) { e.First.ValidatorsHash[0] ^= 1 }, ErrUnknownSet},
		"bit beyond set":    {func(e *types.Evidence) { e.First.Signers.Add(4) }, types.ErrMalformed},
		"no signer":         {func(e *types.Evidence) { e.Second.Signers.Remove(1) }, types.ErrMalformed},
		"different signers": {func(e *types.Evidence) { e.Second.Signers = types.NewBitmap(4, 2) }, ErrNoConflict},
		"different rounds":  {func(e *types.Evidence) { e.Second.Round++ }, ErrNoConflict},
		"timeout":           {func(e *types.Evidence) { e.Second.Statement = types.Statement{Type: types.Timeout, Height: 1} }, ErrNoConflict},
	} {
		evidence := chain.newEvidence(types.Equivocation, 1, 1)
		if test.alter(&evidence); !errors.Is(chain.check(evidence), test.expected) {
			t.Errorf("%s: got %v, expected %v", name, chain.check(evidence), test.expected)
		}
	}
}

func TestAmnesiaIsOneReportThatNamesNobody(t *testing.T) {
	chain := newTestChain(t, 6)
	if err := chain.check(chain.newEvidence(types.Amnesia, 1, 0, 1, 2, 3)); !errors.Is(err, ErrNoConflict) {
		t.Errorf("precommits of exactly two thirds: got %v, expected ErrNoConflict", err)
	}
	offenses := chain.commit(chain.newEvidence(types.Amnesia, 1, 0, 1, 2, 3, 4))
	if !slices.Equal(offenses, []types.Offense{{Height: 1, Class: types.Amnesia}}) || len(chain.registry.usedQuotas) > 0 {
		t.Errorf("amnesia commits %v and uses quotas %v", offenses, chain.registry.usedQuotas)
	}
	if err := chain.check(chain.newEvidence(types.Amnesia, 1, 1, 2, 3, 4, 5)); !errors.Is(err, ErrCommitted) {
		t.Errorf("other signer sets: got %v, expected ErrCommitted", err)
	}
}

func TestCulpritsAreKeysAndNotBitPositions(t *testing.T) {
	chain := newTestChain(t, 4)
	chain.parameters.EpochLength, chain.sets = 4, append(chain.sets, newSet(t, 2, 3, 8, 9))
	chain.advanceTo(5)
	confirm := types.Statement{Type: types.Confirm, Height: 4, ParentTime: 4000, ValueHash: types.Hash{7}}
	samePosition := types.Evidence{First: chain.sign(confirm, 0), Second: chain.sign(newPrevote(5, 0, 1), 0)}
	if err := chain.check(samePosition); !errors.Is(err, ErrNoConflict) {
		t.Errorf("one position with two keys: got %v, expected ErrNoConflict", err)
	}
	sameKey := types.Evidence{First: chain.sign(confirm, 0, 2), Second: chain.sign(newPrevote(5, 0, 1), 0, 2)}
	if offenses := chain.commit(sameKey); !slices.Equal(offenses, []types.Offense{{Validator: getKey(2), Height: 5, Class: types.Lunatic}}) {
		t.Errorf("got %v, expected only key 2 at height 5", offenses)
	}
}

func TestExpiryNeedsBothAgesByTheChainsClock(t *testing.T) {
	for _, limits := range [][2]uint64{{10, 1}, {1, 10_000}, {640, 1}, {100, 640_000}} {
		chain := newTestChain(t, 4)
		chain.parameters.EvidenceMaxAgeHeights, chain.parameters.EvidenceMaxAgeMs = limits[0], limits[1]
		evidence, maxAge := chain.newEvidence(types.Equivocation, 3, 1), types.Height(max(limits[0], limits[1]/1000))
		evidence.First.ParentTime, evidence.Second.ParentTime = 0, 0
		chain.advanceTo(3 + maxAge + 1)
		if err := chain.check(evidence); err != nil {
			t.Errorf("limits %v: evidence whose age equals the greater limit: %v", limits, err)
		}
		chain.commit(chain.newEvidence(types.Equivocation, 3, 2))
		chain.advanceTo(chain.height + maxAge/checkpointsPerAge + 1)
		if err := chain.check(evidence); !errors.Is(err, ErrExpired) {
			t.Errorf("limits %v: got %v at height %d, expected ErrExpired", limits, err, chain.height)
		}
		chain.advanceTo(chain.height + 2*heightsPerLeaf)
		if chain.registry.identities != nil || len(chain.registry.checkpoints) > checkpointsPerAge+2 {
			t.Errorf("limits %v: an expired identity or %d checkpoints remain", limits, len(chain.registry.checkpoints))
		}
		chain.parameters.EvidenceMaxAgeHeights = 1 << 30
		if err := chain.check(chain.newEvidence(types.Equivocation, 3, 2)); !errors.Is(err, ErrExpired) {
			t.Errorf("limits %v: a longer limit revives a forgotten identity: %v", limits, err)
		}
	}
}

func TestForwardLunaticIsOneOffenseUntilItsEpochHasExpired(t *testing.T) {
	chain := newTestChain(t, 4)
	chain.parameters.EpochLength, chain.parameters.EvidenceMaxAgeHeights, chain.parameters.EvidenceMaxAgeMs = 200, 10, 1
	if offenses := chain.commit(chain.newEvidence(types.ForwardLunatic, 2, 1)); offenses[0].Height != 1 {
		t.Errorf("got %v, expected the epoch's first height", offenses)
	}
	for chain.advanceTo(5); chain.height < 300; chain.commit() {
		if err := chain.check(chain.newEvidence(types.ForwardLunatic, min(chain.height, 200), 1)); err == nil {
			t.Fatalf("a second offense of epoch 0 is admissible at height %d", chain.height)
		}
	}
	chain.commit(chain.newEvidence(types.ForwardLunatic, 300, 1))
}

func TestQuotaCommitsAnOffenderAtEveryHeightAndThrottlesFabrication(t *testing.T) {
	checkQuota(t, types.Protocol1)
	checkQuota(t, types.Protocol2)
}

func checkQuota(t *testing.T, protocol types.ProtocolVersion) {
	chain := newTestChain(t, 10)
	chain.protocol = protocol
	chain.parameters.EpochLength, chain.sets = 400, append(chain.sets, newSet(t, 0, 2, 3))
	for chain.height < 300 {
		forward := chain.newEvidence(types.ForwardLunatic, 1, 1)
		forward.First.Height, forward.Second.Height = 1000*chain.height, 1000*chain.height+2
		list := []types.Evidence{chain.newEvidence(types.Equivocation, chain.height, 1), chain.newEvidence(types.Lunatic, chain.height, 1), forward}
		if protocol == types.Protocol2 && chain.height > 1 {
			if chain.check(forward) == nil {
				t.Fatalf("a second offense beyond the next epoch is admissible at height %d", chain.height)
			}
			list = list[:2]
		}
		chain.commit(list...)
	}
	nextHeight := types.Height(0)
	commitAll := func() (count int) {
		var list []types.Evidence
		for section := chain.beginSection(); ; count++ {
			evidence := chain.newEvidence(types.Equivocation, nextHeight+1, 2)
			if err := section.AddAll([]types.Evidence{evidence}); err != nil {
				chain.commit(list...)
				return count
			}
			nextHeight, list = nextHeight+1, append(list, evidence)
		}
	}
	if burst, refill := commitAll(), commitAll(); burst != QuotaCapacity || refill != QuotaRefill {
		t.Errorf("committed %d and then %d fabricated offenses, expected %d and %d", burst, refill, QuotaCapacity, QuotaRefill)
	}
	chain.advanceTo(401)
	chain.commit(chain.newEvidence(types.Equivocation, 350, 1))
	if chain.advanceTo(450); chain.registry.usedQuotas[getKey(1)] != 1 {
		t.Error("the quota of a validator that left the set was refilled")
	}
}

// newBusyChain calls visit after each block of a chain with set changes, offenses and expiry.
func newBusyChain(t testing.TB, visit func(*testChain, []types.Evidence)) *testChain {
	chain, random := newTestChain(t, 4), rand.New(rand.NewPCG(1, 1))
	chain.parameters.EpochLength, chain.parameters.EvidenceMaxAgeHeights, chain.parameters.EvidenceMaxAgeMs = 20, 70, 1
	chain.sets = append(chain.sets, newSet(t, 1, 2, 3, 4), newSet(t, 1, 2, 3, 4), newSet(t, 4, 3, 2, 5), newSet(t, 0, 1, 2, 3))
	var submitted []types.Evidence
	for chain.height < 150 {
		class := []types.EvidenceClass{types.Lunatic, types.Equivocation, types.ForwardLunatic}[random.IntN(3)]
		submitted = append(submitted, chain.newEvidence(class, 1+types.Height(random.IntN(int(chain.height))), random.IntN(4)))
		if last := submitted[len(submitted)-1]; chain.check(last) == nil && random.IntN(3) > 0 {
			chain.commit(last)
		} else {
			chain.commit()
		}
		visit(chain, submitted)
	}
	return chain
}

func TestDecodedRegistryJudgesEveryProofAsTheOriginalDoes(t *testing.T) {
	outcomes := map[error]int{}
	newBusyChain(t, func(chain *testChain, submitted []types.Evidence) {
		decoded, err := DecodeRegistry(chain.registry.Encode())
		if err != nil || decoded.GetHash() != chain.registry.GetHash() {
			t.Fatalf("height %d: the decoded registry has another hash (error: %v)", chain.height, err)
		}
		for _, evidence := range submitted {
			_, _, actual := decoded.Apply(chain.getView(), []types.Evidence{evidence})
			for _, cause := range []error{nil, ErrCommitted, ErrExpired, ErrUnknownSet} {
				if errors.Is(actual, cause) != errors.Is(chain.check(evidence), cause) {
					t.Fatalf("height %d: the decoded registry says %v, the original %v", chain.height, actual, chain.check(evidence))
				} else if errors.Is(actual, cause) {
					outcomes[cause]++
				}
			}
		}
	})
	if len(outcomes) != 4 {
		t.Errorf("the test covers only %v", outcomes)
	}
}

func TestHashCoversEveryEncodedByte(t *testing.T) {
	registry := newBusyChain(t, func(*testChain, []types.Evidence) {}).registry
	encoded := registry.Encode()
	for index := range encoded {
		altered := slices.Clone(encoded)
		altered[index] ^= 1
		if decoded, err := DecodeRegistry(altered); err == nil && decoded.GetHash() == registry.GetHash() {
			t.Fatalf("byte %d of %d does not affect the hash", index, len(encoded))
		}
	}
}

func FuzzDecodeRegistry(f *testing.F) {
	f.Add(NewRegistry().Encode())
	f.Add(newBusyChain(f, func(*testChain, []types.Evidence) {}).registry.Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		fuzzbounds.Enforce(t, len(data))
		if registry, err := DecodeRegistry(data); err == nil && !bytes.Equal(registry.Encode(), data) {
			t.Error("the registry has a second encoding")
		}
	})
}

func TestIdentityTrieAgreesWithAMapInAnyOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	var identities []types.Offense
	for range 2000 {
		height := types.Height(random.Uint64N(1<<random.IntN(53)) + 1)
		identities = append(identities, types.Offense{Validator: getKey(random.IntN(5)), Height: height, Class: types.EvidenceClass(1 + random.IntN(3))})
	}
	build := func(identities []types.Offense, firstHeight types.Height) (trie *identityNode) {
		for _, identity := range identities {
			if identity.Height/heightsPerLeaf >= firstHeight/heightsPerLeaf {
				trie = trie.addHeightBits(newLeafKey(identity.Height, identity.Class, &identity.Validator))
			}
		}
		return trie
	}
	members := identities[:1000]
	trie := build(members, 0)
	for _, identity := range identities {
		key, heightBit := newLeafKey(identity.Height, identity.Class, &identity.Validator)
		if isFound := trie.getHeightBits(key)&heightBit != 0; isFound != slices.Contains(members, identity) {
			t.Fatalf("membership of %v is %t", identity, isFound)
		}
	}
	for _, identity := range identities[:50] {
		if slices.Reverse(members); trie.removeBelow(identity.Height).getHash() != build(members, identity.Height).getHash() {
			t.Fatalf("removing the heights below %d gives another trie than never adding them", identity.Height)
		}
	}
}

func TestBlockCommitsExactlyTheQuotaOfOneKey(t *testing.T) {
	chain := newTestChain(t, 20)
	var list []types.Evidence
	for height := range types.Height(QuotaCapacity + 1) {
		list = append(list, chain.newEvidence(types.Equivocation, height+1, 0))
	}
	if err := chain.check(list[1:]...); err != nil {
		t.Fatal(err)
	}
	if err := chain.check(list...); !errors.Is(err, ErrOverQuota) {
		t.Errorf("got %v, expected ErrOverQuota", err)
	}
}
