package founding

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestGenesisHasTheBICsAndOnlyOwnDefaultAccounts(t *testing.T) {
	charter := newCharter()
	charter.BICs = map[string]string{"firm03": "DDDDGB2LXXX"}
	for id, isOwn := range map[types.AccountID]bool{3: true, 2: false} {
		defaults := []action.NewAccount{{ID: id, Asset: chaintest.USD}}
		registrations := newRegistrations(charter, func(r *Registration) { r.DefaultAccounts = defaults })
		genesis, file := chaintest.Must(Assemble(charter, registrations, modelscheme.Scheme{})), new(bytes.Buffer)
		if _, err := MergeAccounts(charter, genesis, registrations, readShare, file); (err == nil) != isOwn {
			t.Errorf("default account %d gives the error %v", id, err)
		} else if isOwn {
			firm, isFound := chaintest.Must(ledger.New(genesis, file)).GetDirectory().FindFirmByBIC("DDDDGB2LXXX")
			if !isFound || firm.Name != "firm03" || !slices.Equal(firm.DefaultAccounts, defaults) {
				t.Errorf("the BIC belongs to %+v, expected firm03 with the default account 3", firm)
			}
		}
	}
}

func TestCharterRefusesAnUnclearBIC(t *testing.T) {
	for expectedCause, bics := range map[string]map[string]string{
		"two firms":          {"firm00": "AAAAGB2LXXX", "firm01": "AAAAGB2LXXX"},
		"not in the genesis": {"firm09": "AAAAGB2LXXX"},
		"11 upper-case":      {"firm00": "aaaagb2l"},
	} {
		charter := newCharter()
		charter.BICs = bics
		if err := charter.Validate(); err == nil || !strings.Contains(err.Error(), expectedCause) {
			t.Errorf("%v: the error is %v, expected %q", bics, err, expectedCause)
		}
	}
}
