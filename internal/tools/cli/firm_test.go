package cli

import (
	"strings"
	"testing"
)

func TestKeyOfSmallOrderCanOnlyBeRevoked(t *testing.T) {
	zeroKey := strings.Repeat("00", 32)
	if _, err := parseFirmKeys([]string{zeroKey + "=admin"}); err == nil || !strings.Contains(err.Error(), "small order") {
		t.Errorf("granting a role gives the error %v, expected one that names the small order", err)
	}
	if _, err := parseFirmKeys([]string{zeroKey + "=none"}); err != nil {
		t.Errorf("revoking gives the error %v", err)
	}
}
