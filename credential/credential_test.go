package credential

import (
	"encoding/base64"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/fuzzbounds"
)

var (
	testKey    = crypto.NewEd25519PrivateKey(crypto.Seed{1})
	testClaims = Claims{ChainID: crypto.Hash{1}, Firm: "firm00", Audience: "node.example:443", ExpiresAt: time.UnixMilli(1_800_000_000_000)}
)

func signTestToken(t testing.TB) string {
	t.Helper()
	token, err := SignToken(testKey, testClaims)
	if err != nil {
		t.Fatal(err)
	}
	return token
}

func TestVerifyTokenReturnsSignedClaims(t *testing.T) {
	claims, key, err := VerifyToken(signTestToken(t))
	if err != nil || claims != testClaims || key != testKey.GetPublicKey() {
		t.Fatalf("VerifyToken = %+v, %x, %v; expected %+v", claims, key, err, testClaims)
	}
}

func TestVerifyTokenRejectsEveryAlteredOrTruncatedByte(t *testing.T) {
	data, _ := base64.RawURLEncoding.DecodeString(signTestToken(t))
	for index := range data {
		altered := slices.Clone(data)
		altered[index] ^= 1
		for _, candidate := range [][]byte{altered, data[:index]} {
			if _, _, err := VerifyToken(base64.RawURLEncoding.EncodeToString(candidate)); !errors.Is(err, ErrInvalid) {
				t.Fatalf("byte %d: error = %v, expected ErrInvalid", index, err)
			}
		}
	}
}

func TestSignTokenRejectsOversizedClaim(t *testing.T) {
	if _, err := SignToken(testKey, Claims{Firm: strings.Repeat("f", 256)}); err == nil {
		t.Fatal("SignToken accepted a 256-byte firm name")
	}
}

func TestGetAudienceNormalizesHostAndPort(t *testing.T) {
	for endpoint, expected := range map[string]string{
		"https://Node.Example":   "node.example:443",
		"http://127.0.0.1:7000/": "127.0.0.1:7000",
		"http://[::1]":           "[::1]:80",
		"node.example:443":       "",
	} {
		if audience, err := GetAudience(endpoint); audience != expected || (err != nil) != (expected == "") {
			t.Errorf("GetAudience(%q) = %q, %v; expected %q", endpoint, audience, err, expected)
		}
	}
}

func TestParseHeaderLimitsTokenCount(t *testing.T) {
	tokens := slices.Repeat([]string{"token"}, MaxTokensPerRequest)
	if parsed, err := ParseHeader(FormatHeader(tokens...)); err != nil || !slices.Equal(parsed, tokens) {
		t.Fatalf("ParseHeader = %v, %v", parsed, err)
	}
	for _, header := range []string{FormatHeader(append(tokens, "token")...), "Basic token", "Bearer "} {
		if _, err := ParseHeader(header); !errors.Is(err, ErrInvalid) {
			t.Errorf("ParseHeader(%q) error = %v, expected ErrInvalid", header, err)
		}
	}
}

func FuzzVerifyToken(f *testing.F) {
	f.Add(signTestToken(f))
	f.Add("")
	f.Fuzz(func(t *testing.T, token string) {
		fuzzbounds.Enforce(t, len(token))
		if claims, key, err := VerifyToken(token); err == nil && key == testKey.GetPublicKey() && claims != testClaims {
			t.Fatalf("VerifyToken accepted unsigned claims %+v", claims)
		}
	})
}
