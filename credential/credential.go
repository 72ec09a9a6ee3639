// Package credential signs and verifies the short-lived tokens that authorize reads over the API.
//
// A token names its audience: the host and port that the client dialed. A node accepts only its own
// addresses, so it cannot present a token that it received to another node.
package credential

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"net"
	"net/url"
	"strings"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
)

const (
	// MaxLifetime is the longest time from a node's clock to the expiry of a token that it accepts.
	MaxLifetime = 15 * time.Minute
	// RecommendedLifetime tolerates a clock offset of several minutes in both directions.
	RecommendedLifetime = 5 * time.Minute
	// MaxTokensPerRequest limits the tokens in one Authorization header.
	MaxTokensPerRequest = 64

	// domainTag starts the signed bytes and versions the format.
	domainTag = "zuvaro/read-credential/v1\x00"
	// fixedSize covers the domain tag, chain ID, public key and expiry.
	fixedSize    = len(domainTag) + crypto.HashSize + len(crypto.Ed25519PublicKey{}) + 8
	bearerPrefix = "Bearer "
)

// ErrInvalid is wrapped by every error about a malformed or wrongly signed token.
var ErrInvalid = errors.New("invalid read credential")

// Claims is the signed content of a token.
type Claims struct {
	ChainID crypto.Hash
	// Firm is the name of the firm that the key reads for. It is empty for an auditor.
	Firm string
	// Audience is the result of GetAudience for the URL of the node.
	Audience  string
	ExpiresAt time.Time
}

// GetAudience returns the lower-case "host:port" of an http or https URL.
func GetAudience(endpointURL string) (string, error) {
	endpoint, err := url.Parse(endpointURL)
	if err != nil {
		return "", fmt.Errorf("parse endpoint URL: %w", err)
	}
	defaultPort, isSupported := map[string]string{"http": "80", "https": "443"}[endpoint.Scheme]
	if !isSupported || endpoint.Hostname() == "" {
		return "", fmt.Errorf("endpoint URL %q must start with http://HOST or https://HOST", endpointURL)
	}
	port := endpoint.Port()
	if port == "" {
		port = defaultPort
	}
	return net.JoinHostPort(strings.ToLower(endpoint.Hostname()), port), nil
}

// SignToken returns the token for claims.
func SignToken(key *crypto.Ed25519PrivateKey, claims Claims) (string, error) {
	token := append([]byte(domainTag), claims.ChainID[:]...)
	publicKey := key.GetPublicKey()
	token = append(token, publicKey[:]...)
	token = binary.BigEndian.AppendUint64(token, uint64(claims.ExpiresAt.UnixMilli()))
	for _, text := range []string{claims.Firm, claims.Audience} {
		if len(text) > math.MaxUint8 {
			return "", fmt.Errorf("claim %q is longer than %d bytes", text, math.MaxUint8)
		}
		token = append(append(token, byte(len(text))), text...)
	}
	signature, err := key.TrySign(token)
	if err != nil {
		return "", err
	}
	return base64.RawURLEncoding.EncodeToString(append(token, signature[:]...)), nil
}

// VerifyToken checks the signature of token and returns its claims and signing key. The caller must
// check the chain ID, the audience, the expiry and the authority of the key.
func VerifyToken(token string) (Claims, crypto.Ed25519PublicKey, error) {
	var key crypto.Ed25519PublicKey
	data, err := base64.RawURLEncoding.DecodeString(token)
	if err != nil {
		return Claims{}, key, fmt.Errorf("%w: token is not unpadded base64url", ErrInvalid)
	}
	signedSize := len(data) - len(crypto.Ed25519Signature{})
	if signedSize < fixedSize || !bytes.HasPrefix(data, []byte(domainTag)) {
		return Claims{}, key, fmt.Errorf("%w: token is truncated or has an unknown version", ErrInvalid)
	}
	fields := data[len(domainTag):fixedSize]
	key = crypto.Ed25519PublicKey(fields[32:64])
	claims := Claims{
		ChainID:   crypto.Hash(fields[:32]),
		ExpiresAt: time.UnixMilli(int64(binary.BigEndian.Uint64(fields[64:]))),
	}
	remaining := data[fixedSize:signedSize]
	for _, text := range []*string{&claims.Firm, &claims.Audience} {
		if len(remaining) == 0 || len(remaining) <= int(remaining[0]) {
			return Claims{}, key, fmt.Errorf("%w: token is truncated", ErrInvalid)
		}
		end := 1 + int(remaining[0])
		*text, remaining = string(remaining[1:end]), remaining[end:]
	}
	if len(remaining) != 0 {
		return Claims{}, key, fmt.Errorf("%w: token has %d trailing bytes", ErrInvalid, len(remaining))
	}
	if !key.Verify(data[:signedSize], crypto.Ed25519Signature(data[signedSize:])) {
		return Claims{}, key, fmt.Errorf("%w: signature does not verify", ErrInvalid)
	}
	return claims, key, nil
}

// FormatHeader returns the value of the Authorization header that presents tokens. The caller gets
// the union of their rights.
func FormatHeader(tokens ...string) string {
	return bearerPrefix + strings.Join(tokens, ",")
}

// ParseHeader returns the tokens of an Authorization header value.
func ParseHeader(value string) ([]string, error) {
	if len(value) <= len(bearerPrefix) || !strings.EqualFold(value[:len(bearerPrefix)], bearerPrefix) {
		return nil, fmt.Errorf(`%w: the Authorization header must be "Bearer TOKEN"`, ErrInvalid)
	}
	tokens := strings.SplitN(value[len(bearerPrefix):], ",", MaxTokensPerRequest+1)
	if len(tokens) > MaxTokensPerRequest {
		return nil, fmt.Errorf("%w: more than %d tokens", ErrInvalid, MaxTokensPerRequest)
	}
	return tokens, nil
}
