package api

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/zuvaro-exchange-union/zuvaro/credential"
	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/wallclock"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const maxCachedTokens = 1024

// caller holds the keys of a call. Their rights are always those of the current state, because a call can wait for later
// blocks. The zero value is an anonymous caller.
type caller struct {
	state       *chain.State
	auditorKeys []crypto.Ed25519PublicKey
	firmKeys    []callerKey
	// unknownFirms are the names in tokens that no firm had when the caller was identified.
	unknownFirms []string
	// wasAuditor is the result of isAuditor when the caller was identified.
	wasAuditor bool
	// auditorRefusal is set if one of auditorKeys was not an auditor's then.
	auditorRefusal error
	// neededKeyErr is the refusal of a key without rights, once the call has needed the rights that its token claims.
	neededKeyErr atomic.Pointer[error]
}

type callerKey struct {
	types.Signer
	// initialRoles are the key's roles when the caller was identified.
	initialRoles types.Roles
	// refusal is set if the key had none.
	refusal error
}

func (c *caller) isAuditor() bool { return slices.ContainsFunc(c.auditorKeys, c.state.IsAuditor) }

func (c *caller) getRoles(firm types.FirmID) (roles types.Roles) {
	for _, key := range c.firmKeys {
		if key.Firm == firm {
			roles |= c.state.GetKeyRoles(firm, key.Key)
		}
	}
	for _, key := range c.firmKeys {
		if roles == 0 && key.Firm == firm && key.refusal != nil {
			c.neededKeyErr.Store(&key.refusal)
		}
	}
	return roles
}

// hasChangedRights reports whether a block since the identification has changed the rights of a key.
func (c *caller) hasChangedRights() bool {
	isAdmitted := func(name string) bool {
		_, exists := c.state.FindFirm(name)
		return exists
	}
	return c.isAuditor() != c.wasAuditor || slices.ContainsFunc(c.unknownFirms, isAdmitted) ||
		slices.ContainsFunc(c.firmKeys, func(key callerKey) bool { return c.state.GetKeyRoles(key.Firm, key.Key) != key.initialRoles })
}

// recordAccess returns isPermitted. If that is false, the call has needed the rights of a refused auditor key.
func (c *caller) recordAccess(isPermitted bool) bool {
	if !isPermitted && c.auditorRefusal != nil {
		c.neededKeyErr.Store(&c.auditorRefusal)
	}
	return isPermitted
}

// canReadAccounts reports whether the caller may see the accounts of firm and what settled on them.
func (c *caller) canReadAccounts(firm types.FirmID) bool {
	return c.recordAccess(c.isAuditor() || c.getRoles(firm)&types.RoleRead != 0)
}

// canReadReferences reports whether the caller may see what firm has signed. Every role may, because
// a signer must check its references first.
func (c *caller) canReadReferences(firm types.FirmID) bool {
	return c.recordAccess(c.isAuditor() || c.getRoles(firm) != 0)
}

// requireCaller is identifyCaller for a call that needs a credential.
func (s *service) requireCaller(ctx context.Context, header http.Header) (*caller, error) {
	if header.Get("Authorization") == "" {
		return nil, newError(codeInvalidCredential, "this call requires a read credential in the Authorization header")
	}
	identified, err := s.identifyCaller(ctx, header)
	getCall(ctx).requiredCaller = identified
	return identified, err
}

// requireFirmCaller is requireCaller for a call that needs any key of the firm with firmName, or of an auditor.
func (s *service) requireFirmCaller(ctx context.Context, header http.Header, firmName string) (types.FirmID, error) {
	caller, err := s.requireCaller(ctx, header)
	if err != nil {
		return 0, err
	}
	return s.findReadableFirm(caller, firmName)
}

func (s *service) findReadableFirm(caller *caller, firmName string) (types.FirmID, error) {
	firm, err := s.findFirm(firmName)
	if err == nil && !caller.canReadReferences(firm) {
		err = newError(codePermissionDenied, "the credential is not one of firm %q or of an auditor", firmName)
	}
	return firm, err
}

// identifyCaller returns the rights that the tokens in header give under the current state.
func (s *service) identifyCaller(ctx context.Context, header http.Header) (*caller, error) {
	value := header.Get("Authorization")
	if value == "" {
		return new(caller), nil
	}
	tokens, err := credential.ParseHeader(value)
	if err != nil {
		return nil, newError(codeInvalidCredential, "%v", err)
	}
	identified, hasRights := &caller{state: s.State}, false
	var refusal error
	for _, text := range tokens {
		token, err := s.tokens.verifyToken(text)
		if err == nil {
			err = s.checkClaims(ctx, token.claims)
		}
		if err != nil {
			return nil, newError(codeInvalidCredential, "%v", err)
		}
		// A key without rights fails only the calls that need the rights that it claims. An unknown firm has no data that a call could omit.
		err = s.addRights(identified, token)
		hasRights, refusal = hasRights || err == nil, cmp.Or(refusal, err)
	}
	if refusal != nil && !hasRights {
		return nil, refusal
	}
	return identified, nil
}

func (s *service) checkClaims(ctx context.Context, claims credential.Claims) error {
	now := wallclock.GetTime().UTC()
	switch {
	case claims.ChainID != s.chainID:
		return fmt.Errorf("token is for chain %s, this node serves chain %s", claims.ChainID, s.chainID)
	case !isOwnAudience(ctx, claims.Audience):
		return fmt.Errorf("token audience %q is not an address of this node; behind a proxy, list it in api.public_addresses", claims.Audience)
	case !now.Before(claims.ExpiresAt) || claims.ExpiresAt.Sub(now) > credential.MaxLifetime:
		return fmt.Errorf("token expires at %s, expected a time within %v after the node's clock %s",
			claims.ExpiresAt.UTC().Format(time.RFC3339), credential.MaxLifetime, now.Format(time.RFC3339))
	}
	return nil
}

func (s *service) addRights(identified *caller, token verifiedToken) error {
	if token.claims.Firm == "" {
		identified.auditorKeys = append(identified.auditorKeys, token.key)
		if !s.State.IsAuditor(token.key) {
			identified.auditorRefusal = newError(codePermissionDenied, "key %s is not an auditor key at height %d", token.key, s.History.GetHeight())
			return identified.auditorRefusal
		}
		identified.wasAuditor = true
		return nil
	}
	firm, exists := s.State.FindFirm(token.claims.Firm)
	roles := s.State.GetKeyRoles(firm.ID, token.key)
	var refusal error
	if !exists || roles == 0 {
		refusal = newError(codePermissionDenied, "key %s is not a key of firm %q at height %d", token.key, token.claims.Firm, s.History.GetHeight())
	}
	if exists {
		identified.firmKeys = append(identified.firmKeys, callerKey{types.Signer{Firm: firm.ID, Key: token.key}, roles, refusal})
	} else {
		identified.unknownFirms = append(identified.unknownFirms, token.claims.Firm)
	}
	return refusal
}

type verifiedToken struct {
	claims credential.Claims
	key    crypto.Ed25519PublicKey
}

// tokenCache saves the signature check of a token that is presented again. It caches no rights, so a
// revoked key stops working at the next block.
type tokenCache struct {
	tokens *lru.Cache[string, verifiedToken]
}

func newTokenCache() *tokenCache {
	tokens, _ := lru.New[string, verifiedToken](maxCachedTokens) // Fails only for a size below 1.
	return &tokenCache{tokens}
}

func (c *tokenCache) verifyToken(text string) (verifiedToken, error) {
	if token, isCached := c.tokens.Get(text); isCached {
		return token, nil
	}
	claims, key, err := credential.VerifyToken(text)
	if err != nil {
		return verifiedToken{}, err
	}
	token := verifiedToken{claims, key}
	c.tokens.Add(strings.Clone(text), token) // text aliases the whole header.
	return token, nil
}
