package client

import (
	"fmt"
	"net/http"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/credential"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	tokenRenewalInterval = credential.RecommendedLifetime / 5
	// tokenGracePeriod is how long a token that is due is still sent while an external key signs the next.
	tokenGracePeriod = 3 * tokenRenewalInterval
	// tokenTimeout bounds the wait of a call that has no valid token.
	tokenTimeout = 3 * time.Second
)

type token struct {
	text      string
	renewalAt time.Time
	// renewal is the signing of the next token, or nil.
	renewal *tokenRenewal
}

// tokenRenewal is one signing. Closing done publishes text and err.
type tokenRenewal struct {
	done chan struct{}
	text string
	err  error
}

// addCredentials adds a read credential for each of keys to header.
func (n *node) addCredentials(header http.Header, chainID types.Hash, keys ...FirmKey) (err error) {
	texts := make([]string, len(keys))
	for index, key := range keys {
		if texts[index], err = n.getToken(chainID, key); err != nil {
			return err
		}
	}
	header.Set("Authorization", credential.FormatHeader(texts...))
	return nil
}

// getToken never holds the mutex while key signs, because an external key can hang.
func (n *node) getToken(chainID types.Hash, key FirmKey) (string, error) {
	n.mutex.Lock()
	cached := n.tokens[key.Firm]
	// After the clock is set back, a token may expire later than nodes accept.
	remaining := time.Until(cached.renewalAt)
	isUsable := remaining > -tokenGracePeriod && remaining <= tokenRenewalInterval
	if (remaining <= 0 || !isUsable) && cached.renewal == nil {
		cached.renewal = &tokenRenewal{done: make(chan struct{})}
		n.tokens[key.Firm] = cached
		go n.renewToken(chainID, key, cached.renewal)
	}
	n.mutex.Unlock()
	if isUsable && (remaining > 0 || key.PrivateKey.IsExternal()) {
		return cached.text, nil
	}
	var timeout <-chan time.Time
	if key.PrivateKey.IsExternal() {
		timeout = time.After(tokenTimeout)
	}
	select {
	case <-cached.renewal.done:
		return cached.renewal.text, cached.renewal.err
	case <-timeout:
		return "", fmt.Errorf("the HSM token with the key of firm %q has not signed a read credential within %s", key.Firm, tokenTimeout)
	}
}

func (n *node) renewToken(chainID types.Hash, key FirmKey, renewal *tokenRenewal) {
	defer close(renewal.done)
	now := time.Now()
	claims := credential.Claims{ChainID: chainID, Firm: key.Firm, Audience: n.audience, ExpiresAt: now.Add(credential.RecommendedLifetime)}
	renewal.text, renewal.err = credential.SignToken(key.PrivateKey, claims)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	cached := n.tokens[key.Firm]
	if cached.renewal = nil; renewal.err == nil {
		// Round drops the monotonic reading: the token expires by the wall clock, also across a suspend.
		cached.text, cached.renewalAt = renewal.text, now.Add(tokenRenewalInterval).Round(0)
	}
	n.tokens[key.Firm] = cached
}
