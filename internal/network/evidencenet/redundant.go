package evidencenet

import (
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/evidence"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// maxRedundantConflicts bounds redundantOffenses, because the sender of evidence chooses its conflict.
const maxRedundantConflicts = 1024

// redundantOffenses caches, for each conflict, the offenders that the pool would not take, so that a further
// permutation costs a bitmap comparison. Within one height, the pool never takes what it has refused.
type redundantOffenses struct {
	height    types.Height
	offenders map[conflictKey]types.Bitmap
}

type conflictKey struct {
	conflict       verify.Conflict
	validatorsHash types.Hash
}

// findNewClaim returns the claim of received if it adds an identity, and otherwise nil.
func (s *Service) findNewClaim(section *evidence.Section, received *types.Evidence) *evidence.Claim {
	cache, first, second := &s.redundant, &received.First, &received.Second
	if height := section.GetView().GetHeight(); cache.height != height || len(cache.offenders) >= maxRedundantConflicts {
		*cache = redundantOffenses{height: height, offenders: map[conflictKey]types.Bitmap{}}
	}
	conflict, _ := verify.ClassifyEvidence(received, section.GetView().Parameters.EpochLength)
	key := conflictKey{conflict: conflict, validatorsHash: first.ValidatorsHash}
	// Bits of different sets are not comparable, and a fork report is an identity that no bit stands for.
	isCacheable := first.ValidatorsHash == second.ValidatorsHash && !section.IsFinalityCertificate(first)
	if !isCacheable || !coversCommonSigners(cache.offenders[key], first.Signers, second.Signers) {
		claim, err := section.Analyze(received)
		if err == nil && s.isNew(claim) {
			return claim
		}
		if err == nil && isCacheable {
			cache.offenders[key] = addCommonSigners(cache.offenders[key], first.Signers, second.Signers)
		}
	}
	s.metrics.redundantEvidence.Inc()
	return nil
}

func coversCommonSigners(known, first, second types.Bitmap) bool {
	if len(first) != len(known) || len(second) != len(known) {
		return false
	}
	for index := range known {
		if first[index]&second[index]&^known[index] != 0 {
			return false
		}
	}
	return true
}

// addCommonSigners adds to known, which is nil or as long as first and second, the signers of both.
func addCommonSigners(known, first, second types.Bitmap) types.Bitmap {
	if known == nil {
		known = make(types.Bitmap, len(first))
	}
	for index := range known {
		known[index] |= first[index] & second[index]
	}
	return known
}
