package evidencenet

import (
	"fmt"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/evidence"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

const (
	// signatureBatchSize is the number of statements that share one final exponentiation.
	signatureBatchSize = 32
	// maxVerifiedStatements holds both statements of every entry of two of the largest evidence sections.
	maxVerifiedStatements = 4 * types.MaxBlockEvidence
)

// verifySignatures reports whether all statements of list are valid under the sets that they name, which findValidators
// looks up by hash. Only it fills verifiedStatements. It is safe for concurrent use.
func (s *Service) verifySignatures(findValidators func(types.Hash) *types.ValidatorSet, list ...types.Evidence) bool {
	var keys []types.Hash
	var checks []types.SignatureCheck
	isListed := map[types.Hash]bool{}
	for index := range list {
		for _, statement := range []*types.EvidenceStatement{&list[index].First, &list[index].Second} {
			key := hashStatement(statement)
			if isListed[key] || s.verifiedStatements.Contains(key) {
				continue
			}
			validators := findValidators(statement.ValidatorsHash)
			if validators == nil {
				return false
			}
			check, err := statement.NewCheck(s.anchor.GetChainID(), validators)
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
		for _, key := range keys[start:end] {
			s.verifiedStatements.Add(key, struct{}{})
		}
	}
	return true
}

// verifyClaim is the check that precedes every entry into the pool, whatever the source of the statements has
// reported about them.
func (s *Service) verifyClaim(section *evidence.Section, claim *evidence.Claim) bool {
	if s.verifySignatures(section.FindValidators, claim.Evidence) {
		return true
	}
	s.metrics.invalidStatements.Inc()
	s.logger.Error("discarded evidence with an invalid signature", "class", claim.Conflict.Class, "height", claim.Conflict.Height)
	return false
}

// findChainValidators returns the set with hash among those of all epochs of the node's chain, or nil.
func (s *Service) findChainValidators(hash types.Hash) *types.ValidatorSet {
	validators, _ := s.config.LightClient.FindValidators(hash)
	return validators
}

// checkFile runs the check of an outsider on a file that is about to leave the node or to be stored as a fork proof.
func (s *Service) checkFile(file *verify.EvidenceFile) error {
	if verdict := file.Check(s.anchor); verdict.GetExitCode() != 0 {
		return fmt.Errorf("verdict is %s: %s", verdict.Result, verdict.Reason)
	}
	return nil
}

func hashStatement(statement *types.EvidenceStatement) types.Hash {
	return crypto.HashBytes(statement.AppendTo(make([]byte, 0, 256)))
}
