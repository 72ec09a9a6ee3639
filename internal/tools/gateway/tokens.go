package gateway

import (
	"crypto/sha256"
	"fmt"
	"os"
	"strings"
)

const minTokenLength = 32

// Tokens holds the hashes of the callers' bearer tokens, so that the time of a lookup reveals nothing about a token.
type Tokens map[[sha256.Size]byte]bool

// ReadTokens reads a file with one token on each line. No error quotes a token.
func ReadTokens(path string) (Tokens, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	if permissions := info.Mode().Perm(); permissions&0o027 != 0 {
		return nil, fmt.Errorf("token file %s has permissions %04o, which admit other users; run: chmod 600 %[1]s", path, permissions)
	}
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	tokens := Tokens{}
	for index, line := range strings.Split(string(data), "\n") {
		token := strings.TrimSpace(line)
		if token == "" {
			continue
		}
		// A line with a space could be a comment, which must not become a token.
		if len(token) < minTokenLength || strings.ContainsAny(token, "# \t") {
			return nil, fmt.Errorf("token file %s, line %d: expected a random token of at least %d characters, without a space or #", path, index+1, minTokenLength)
		}
		tokens[sha256.Sum256([]byte(token))] = true
	}
	if len(tokens) == 0 {
		return nil, fmt.Errorf("token file %s has no token", path)
	}
	return tokens, nil
}

func (t Tokens) isAccepted(authorization string) bool {
	scheme, token, _ := strings.Cut(authorization, " ")
	return strings.EqualFold(scheme, "Bearer") && t[sha256.Sum256([]byte(token))]
}
