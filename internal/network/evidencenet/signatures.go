package evidencenet

import (
	lru "github.com/hashicorp/golang-lru/v2"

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

// signatureCache spares the pairings of a block whose evidence this node has seen. It is safe for concurrent use.
type signatureCache struct {
	*environment
	verifiedStatements *lru.Cache[types.Hash, struct{}]
}

func newSignatureCache(shared *environment) *signatureCache {
	verifiedStatements, _ := lru.New[types.Hash, struct{}](maxVerifiedStatements) // Fails only for a size below 1.
	return &signatureCache{environment: shared, verifiedStatements: verifiedStatements}
}

// verifySignatures reports whether all statements of list are valid.
func (c *signatureCache) verifySignatures(section *evidence.Section, list []types.Evidence) bool {
	var keys []types.Hash
	var checks []types.SignatureCheck
	isListed := map[types.Hash]bool{}
	for index := range list {
		for _, statement := range []*types.EvidenceStatement{&list[index].First, &list[index].Second} {
			key := hashStatement(statement)
			if isListed[key] || c.verifiedStatements.Contains(key) {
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
		c.metrics.signatureChecks.Add(float64(end - start))
		if !c.scheme.Verify(checks[start:end]...) {
			return false
		}
		c.markVerified(keys[start:end]...)
	}
	return true
}

func hashStatement(statement *types.EvidenceStatement) types.Hash {
	return crypto.HashBytes(statement.AppendTo(make([]byte, 0, 256)))
}

func (c *signatureCache) markVerified(keys ...types.Hash) {
	for _, key := range keys {
		c.verifiedStatements.Add(key, struct{}{})
	}
}

func (c *signatureCache) isVerified(pair *types.Evidence) bool {
	return c.verifiedStatements.Contains(hashStatement(&pair.First)) && c.verifiedStatements.Contains(hashStatement(&pair.Second))
}
