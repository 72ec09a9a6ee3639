package crypto_test

import (
	"fmt"
	"os"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/bls"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/bls/native"
)

// TestMain runs every test and benchmark with each BLS library.
func TestMain(m *testing.M) {
	for _, bls.Selected = range []bls.Library{native.Library{}, bls.Portable{}} {
		if exitStatus := m.Run(); exitStatus != 0 {
			fmt.Printf("the failure is with %T\n", bls.Selected)
			os.Exit(exitStatus)
		}
	}
}
