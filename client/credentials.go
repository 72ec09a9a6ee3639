package client

import (
	"net/http"
	"sync"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/credential"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// A token is renewed in the background from tokenRenewalAge, and replaced before use from maxTokenAge. So a slow
// signer delays only the first call to a node, and reads outlast a short outage of the signer.
const (
	tokenRenewalAge = credential.RecommendedLifetime / 5
	maxTokenAge     = 2 * tokenRenewalAge
)

// tokenCache holds the read credentials for one node.
type tokenCache struct {
	audience string

	mutex sync.Mutex
	// latest is keyed by the name of the firm. An entry of renewals may be unfinished.
	latest, renewals map[string]*token
}

// token is one signing of a credential. Closing done publishes text and err.
type token struct {
	// startTime has no monotonic reading: the token expires by the wall clock, also across a suspend.
	startTime time.Time
	done      chan struct{}
	text      string
	err       error
}

func newTokenCache(audience string) *tokenCache {
	return &tokenCache{audience: audience, latest: map[string]*token{}, renewals: map[string]*token{}}
}

// addCredentials adds a read credential for each of keys to header.
func (c *tokenCache) addCredentials(header http.Header, chainID types.Hash, keys ...FirmKey) error {
	tokens, texts := make([]*token, len(keys)), make([]string, len(keys))
	for index, key := range keys {
		tokens[index] = c.selectToken(chainID, key)
	}
	for index, selected := range tokens {
		if <-selected.done; selected.err != nil {
			return selected.err
		}
		texts[index] = selected.text
	}
	header.Set("Authorization", credential.FormatHeader(texts...))
	return nil
}

// selectToken returns the token to present for key, and starts its renewal when that is due.
func (c *tokenCache) selectToken(chainID types.Hash, key FirmKey) *token {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now, latest := time.Now().Round(0), c.latest[key.Firm]
	if (latest == nil || now.Sub(latest.startTime) >= tokenRenewalAge) && c.renewals[key.Firm] == nil {
		c.renewals[key.Firm] = &token{startTime: now, done: make(chan struct{})}
		go c.signToken(c.renewals[key.Firm], chainID, key)
	}
	if latest == nil || now.Sub(latest.startTime) >= maxTokenAge {
		return c.renewals[key.Firm]
	}
	return latest
}

func (c *tokenCache) signToken(renewal *token, chainID types.Hash, key FirmKey) {
	defer close(renewal.done)
	signingKey, err := key.getSigningKey()
	if err == nil {
		renewal.text, err = credential.SignToken(signingKey, credential.Claims{
			ChainID: chainID, Firm: key.Firm, Audience: c.audience, ExpiresAt: renewal.startTime.Add(credential.RecommendedLifetime),
		})
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.renewals, key.Firm)
	if renewal.err = err; err == nil {
		c.latest[key.Firm] = renewal
	}
}
