// Package pkcs11key signs with Ed25519 keys that never leave a PKCS #11 token. Importing it lets client.LoadConfig take
// a PKCS #11 URI (RFC 7512) in place of a key file. It needs cgo; without it, every call fails. See docs/hsm.md.
package pkcs11key

import (
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/keyfile"
)

func init() { keyfile.OpenURI = OpenKey }

// OpenKey logs in to the token that uri names, and returns its key. The session lasts until the process exits.
func OpenKey(uri string) (*crypto.Ed25519PrivateKey, error) { return loadKey(uri, false) }

// GenerateKey is OpenKey for a new key pair, whose private key cannot be extracted. It fails if the key exists.
func GenerateKey(uri string) (*crypto.Ed25519PrivateKey, error) { return loadKey(uri, true) }

func loadKey(text string, isNew bool) (*crypto.Ed25519PrivateKey, error) {
	uri, err := parseURI(text)
	if err != nil {
		return nil, fmt.Errorf("PKCS #11 URI: %w", err)
	}
	key, err := runCall(newCallQueue(), callTimeout, func() (*crypto.Ed25519PrivateKey, error) { return openTokenKey(uri, isNew) })
	if err != nil {
		return nil, fmt.Errorf("PKCS #11 key %q: %w", uri["object"]+uri["id"], err)
	}
	return key, nil
}

// keyURI holds the decoded attributes of a URI, by name.
type keyURI map[string]string

var (
	pathAttributes  = []string{"token", "serial", "manufacturer", "model", "object", "id", "type"}
	queryAttributes = []string{"module-path", "pin-source", "pin-value"}
)

// parseURI quotes no value in an error, because a misplaced separator can put the PIN in any of them.
func parseURI(text string) (keyURI, error) {
	if !keyfile.IsURI(text) {
		return nil, errors.New(`expected the prefix "pkcs11:"`)
	}
	path, query, _ := strings.Cut(text[len("pkcs11:"):], "?")
	uri := keyURI{}
	if err := errors.Join(uri.addAttributes(path, ";", pathAttributes), uri.addAttributes(query, "&", queryAttributes)); err != nil {
		return nil, err
	}
	switch {
	case uri["object"] == "" && uri["id"] == "":
		return nil, errors.New("it has neither object nor id, so it names no key")
	case uri["type"] != "" && uri["type"] != "private":
		return nil, errors.New(`type is not "private"`)
	case !filepath.IsAbs(uri["module-path"]):
		return nil, errors.New("module-path is missing or relative, expected the absolute path of the token's library")
	case (uri["pin-source"] == "") == (uri["pin-value"] == ""):
		return nil, errors.New("expected either pin-source or pin-value")
	case uri["pin-source"] != "" && !filepath.IsAbs(uri.getPINPath()):
		return nil, errors.New("pin-source is not the absolute path of a file")
	}
	return uri, nil
}

func (u keyURI) addAttributes(text, separator string, knownNames []string) error {
	for index, attribute := range strings.Split(text, separator) {
		if attribute == "" {
			continue
		}
		name, encoded, _ := strings.Cut(attribute, "=")
		if !slices.Contains(knownNames, name) {
			return fmt.Errorf("attribute %d of those separated by %q is none of %s", index+1, separator, strings.Join(knownNames, ", "))
		}
		value, err := url.PathUnescape(encoded)
		if _, isRepeated := u[name]; isRepeated || err != nil || value == "" || (name != "pin-value" && strings.Contains(value, "pin-value")) {
			return fmt.Errorf("%s is repeated or empty, or has a wrong separator or percent-encoding", name)
		}
		u[name] = value
	}
	return nil
}

func (u keyURI) getPINPath() string { return strings.TrimPrefix(u["pin-source"], "file:") }

func (u keyURI) readPIN() (string, error) {
	if pin := u["pin-value"]; pin != "" {
		return pin, nil
	}
	data, err := os.ReadFile(u.getPINPath())
	return strings.TrimRight(string(data), "\r\n"), err
}
