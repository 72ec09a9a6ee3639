package evidencenet_test

import (
	"runtime"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelchain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// observedScheme counts the calls of Verify and the keys of VerifyPossession, which refuses the validator with invalidName.
type observedScheme struct {
	modelscheme.Scheme
	invalidName         string
	callCount, keyCount atomic.Int64
}

func (s *observedScheme) Verify(checks ...types.SignatureCheck) bool {
	s.callCount.Add(1)
	return s.Scheme.Verify(checks...)
}

func (s *observedScheme) VerifyPossession(validators []types.Validator) error {
	s.keyCount.Add(int64(len(validators)))
	if slices.ContainsFunc(validators, func(validator types.Validator) bool { return validator.Name == s.invalidName }) {
		return types.ErrInvalidSignature
	}
	return s.Scheme.VerifyPossession(validators)
}

// forgePaddedCommit returns a commit behind count handovers. The first adds addedCount validators, and each other changes a power.
func (c *testCluster) forgePaddedCommit(count types.Epoch, addedCount int, value byte) *verify.ProofFile {
	file, _ := forgeCommitsBehindEpochProofs(c, count)
	current := c.chain.Genesis.Validators
	certify := func(header *types.Header) types.Certificate {
		header.Context.ValidatorsHash, header.Payload.TransactionRoot = current.GetHash(), types.Hash{value}
		return c.chain.SignStatement(header.GetStatement(types.Precommit, 0), current, 1, 2, 3).GetCertificate()
	}
	members := modelchain.New(slices.Repeat([]types.Power{1}, 4+addedCount), 4, defaults).Genesis.Validators.GetValidators()
	for _, proof := range file.EpochProofs {
		members = slices.Clone(members)
		members[1].Power += 10_000
		next := modelchain.Must(types.NewValidatorSet(members))
		proof.ValidatorChanges, proof.Header.Context.NextValidatorsHash = current.FindChanges(next), next.GetHash()
		proof.Commit, current = certify(&proof.Header), next
	}
	file.Commit = certify(&file.Header)
	return &file
}

func TestParallelChecksOfALongListHaveTheResultOfSequentialOnes(t *testing.T) {
	cluster, scheme := newTestCluster(t, 4, defaults, 1, 2, 3), new(observedScheme)
	anchor := modelchain.Must(verify.NewGenesisAnchor(cluster.chain.Genesis, scheme))
	expectSameError := func(proofs []*types.EpochProof) {
		t.Helper()
		_, expectedErr := anchor.FollowEpochProofs(proofs)
		if _, err := anchor.WithCachedBranches().FollowEpochProofs(proofs); err == nil || expectedErr == nil || err.Error() != expectedErr.Error() {
			t.Errorf("got error %v, expected %v", err, expectedErr)
		}
	}
	for _, addedCount := range []int{1, 40} {
		proofs := cluster.forgePaddedCommit(70, addedCount, 0).EpochProofs
		scheme.callCount.Store(0)
		if _, err := anchor.WithCachedBranches().FollowEpochProofs(proofs); err != nil || scheme.callCount.Load() > 12 {
			t.Errorf("70 valid proofs took %d calls of Verify, with error %v", scheme.callCount.Load(), err)
		}
		for index, proof := range proofs {
			proof.Commit.Signature[0] ^= 1
			scheme.keyCount.Store(0)
			if expectSameError(proofs); index == 0 && addedCount > 1 && scheme.keyCount.Load() > 0 {
				t.Errorf("%d keys were checked for a handover that no quorum has signed", scheme.keyCount.Load())
			}
			proof.Commit.Signature[0] ^= 1
		}
		inserted := proofs[0].ValidatorChanges.Inserted
		scheme.invalidName = inserted[len(inserted)-1].Validator.Name
		expectSameError(proofs)
		scheme.invalidName = ""
	}
}

func measureAllocatedBytes(run func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	run()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

// The allocations count the derived sets, and do not depend on the load of the machine.
func TestComparisonOfLongListsCostsLessThanFollowingThem(t *testing.T) {
	cluster := newTestCluster(t, 4, defaults, 1, 2, 3)
	files, branches := []*verify.ProofFile{cluster.forgePaddedCommit(100, 500, 1), cluster.forgePaddedCommit(100, 500, 2)}, make([]*verify.Branch, 2)
	followedBytes := measureAllocatedBytes(func() {
		for index, file := range files {
			branches[index] = modelchain.Must(file.VerifyBranch(cluster.nodes[0].LightClient.GetAnchor()))
		}
	})
	var verdict verify.Verdict
	comparedBytes := measureAllocatedBytes(func() { _, verdict = verify.CompareBranches(branches[0], branches[1]) })
	if !verdict.NamesOverAThird() || 2*comparedBytes > followedBytes {
		t.Errorf("the comparison allocated %d bytes for result %s, and following the lists %d", comparedBytes, verdict.Result, followedBytes)
	}
}
