package evidencenet

import (
	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/evidence"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// signatureBatchSize is the number of statements that share one final exponentiation.
	signatureBatchSize = 32
	// maxVerifiedStatements holds both statements of every entry of two of the largest evidence sections.
	maxVerifiedStatements = 4 * types.MaxBlockEvidence
)

// verifySignatures reports whether all statements of list are valid. It is safe for concurrent use.
func (s *Service) verifySignatures(section *evidence.Section, list []types.Evidence) bool {
	var keys []types.Hash
	var checks []types.SignatureCheck
	isListed := map[types.Hash]bool{}
	for index := range list {
		for _, statement := range []*types.EvidenceStatement{&list[index].First, &list[index].Second} {
			key := hashStatement(statement)
			if isListed[key] || s.verifiedStatements.Contains(key) {
				continue
			}
			check, err := section.NewCheck(statement)
			if err != nil {
				return false
			}
			keys, checks, isListed[key] = append(keys, key), append(checks, check), true
		}
	}
	for start := 0; start < len(checks); start += signatureBatchSize {
		end := min(start+signatureBatchSize, len(checks))
		s.metrics.signatureChecks.Add(float64(end - start))
		if !s.scheme.Verify(checks[start:end]...) {
			return false
		}
		s.markVerified(keys[start:end]...)
	}
	return true
}

func hashStatement(statement *types.EvidenceStatement) types.Hash {
	return crypto.HashBytes(statement.AppendTo(make([]byte, 0, 256)))
}

func (s *Service) markVerified(keys ...types.Hash) {
	for _, key := range keys {
		s.verifiedStatements.Add(key, struct{}{})
	}
}
