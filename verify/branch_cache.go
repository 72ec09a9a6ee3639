package verify

import (
	"crypto/sha256"
	"sync"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// A list of minCachedProofs takes long enough to be worth its hash.
	minCachedProofs = 64
	// cachedBranchCount covers two proofs and the two sides of their evidence.
	cachedBranchCount = 4
)

// branchCache holds the light clients of the last long lists of epoch proofs. It is safe for concurrent use.
type branchCache struct {
	mutex     sync.Mutex
	keys      [cachedBranchCount]types.Hash
	clients   [cachedBranchCount]*LightClient
	nextIndex int
}

// WithCachedBranches returns a copy of the anchor that derives the validator sets of a long list of epoch proofs only once for the
// files that repeat it, and checks its signatures on several cores. The caller must modify neither those proofs nor the light clients that its files return.
func (a *Anchor) WithCachedBranches() *Anchor {
	caching := *a
	caching.branches = new(branchCache)
	return &caching
}

func (c *branchCache) followOnce(proofs []*types.EpochProof, follow func([]*types.EpochProof) (*LightClient, error)) (*LightClient, error) {
	hasher := sha256.New()
	for _, proof := range proofs {
		if proof.ValidatorChanges != nil && proof.NextValidators != nil { // It is invalid, and its encoding omits one of them.
			return follow(proofs)
		}
		hash := sha256.Sum256(proof.AppendTo(nil))
		hasher.Write(hash[:])
	}
	key := types.Hash(hasher.Sum(nil))
	if client := c.findClient(key); client != nil {
		return client, nil
	}
	client, err := follow(proofs)
	if err == nil {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.keys[c.nextIndex], c.clients[c.nextIndex], c.nextIndex = key, client, (c.nextIndex+1)%cachedBranchCount
	}
	return client, err
}

func (c *branchCache) findClient(key types.Hash) *LightClient {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index, cached := range c.keys {
		if cached == key {
			return c.clients[index]
		}
	}
	return nil
}
