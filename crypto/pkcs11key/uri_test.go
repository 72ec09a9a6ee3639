package pkcs11key

import (
	"maps"
	"strings"
	"testing"
)

func TestURIIsDecoded(t *testing.T) {
	actual, err := parseURI("pkcs11:token=My%20token;id=%01%ff;type=private?module-path=/lib/a+b.so&pin-source=file:/run/pin")
	expected := keyURI{"token": "My token", "id": "\x01\xff", "type": "private", "module-path": "/lib/a+b.so", "pin-source": "file:/run/pin"}
	if err != nil || !maps.Equal(actual, expected) || actual.getPINPath() != "/run/pin" {
		t.Errorf("the attributes are %q with error %v, expected %q", actual, err, expected)
	}
}

func TestInvalidURIIsRefusedWithoutItsPIN(t *testing.T) {
	for uri, expectedCause := range map[string]string{
		"pkcs11:token=a?module-path=/m.so&pin-value=secret":           "neither object nor id",
		"pkcs11:object=a?pin-value=secret":                            "module-path is missing",
		"pkcs11:object=a?module-path=/m.so":                           "either pin-source or pin-value",
		"pkcs11:object=a?module-path=/m.so&pin-source=secret":         "absolute path",
		"pkcs11:object=a;pin-value=secret?module-path=/m.so":          "attribute 2",
		"pkcs11:object=a?module-path=/m.so;pin-value=secret":          "wrong separator",
		"pkcs11:object=a;object=b?module-path=/m.so&pin-value=secret": "object is repeated",
		"pkcs11:object=a?module-path=/m.so&pin-value=secret%":         "percent-encoding",
		"pkcs11:object=a?module-path=/missing.so&pin-value=secret":    "library",
	} {
		if _, err := OpenKey(uri); err == nil || !strings.Contains(err.Error(), expectedCause) || strings.Contains(err.Error(), "secret") {
			t.Errorf("%s: the error is %v, expected %q without the PIN", uri, err, expectedCause)
		}
	}
}
