package founding

import (
	"slices"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func getFounderKeys(charter *Charter) map[string]crypto.Ed25519PublicKey {
	keys := map[string]crypto.Ed25519PublicKey{}
	for index, name := range charter.Founders {
		keys[name] = chaintest.GetKey(uint64(index)).GetPublicKey()
	}
	return keys
}

// confirmWithKeys returns the confirmations of the founders with the keys from number firstKey on.
func confirmWithKeys(genesis *types.Genesis, charter *Charter, firstKey uint64) (confirmations []*Confirmation) {
	for index, name := range charter.Founders {
		confirmations = append(confirmations, chaintest.Must(Confirm(genesis, name, chaintest.GetKey(firstKey+uint64(index)))))
	}
	return confirmations
}

func TestCheckTakesNoKeyFromTheGenesis(t *testing.T) {
	firstCharter := newCharter()
	_, err := firstCharter.ListTrustedKeys(nil)
	expectError(t, err, "the charter has no key of founder")
	successorCharter, _ := exportState(t, chaintest.NewFixture(chaintest.Options{}).NewState(), SuccessorOptions{Founders: []string{"firm00", "firm01"}})
	for charter, adminKeys := range map[*Charter]map[string]crypto.Ed25519PublicKey{firstCharter: getFounderKeys(firstCharter), successorCharter: nil} {
		trustedKeys := chaintest.Must(charter.ListTrustedKeys(adminKeys))
		genesis := chaintest.Must(Assemble(charter, newRegistrations(charter, nil), modelscheme.Scheme{}))
		if err := CheckConfirmations(genesis, charter, trustedKeys, confirmWithKeys(genesis, charter, 0)); err != nil {
			t.Error(err)
		}
		for index := range charter.Founders {
			genesis.Firms[index].Keys = []types.FirmKey{{PublicKey: chaintest.GetKey(uint64(100 + index)).GetPublicKey(), Roles: types.RoleAdmin}}
		}
		expectError(t, CheckConfirmations(genesis, charter, trustedKeys, confirmWithKeys(genesis, charter, 100)), "not that founder's admin key")
	}
}

func TestCheckComparesTheGenesisWithTheCharter(t *testing.T) {
	charter, _ := exportState(t, chaintest.NewFixture(chaintest.Options{}).NewState(), SuccessorOptions{Founders: []string{"firm00", "firm01"}})
	for _, alter := range []func(*types.Genesis){
		func(genesis *types.Genesis) { genesis.Parameters.BondPerPower++ },
		func(genesis *types.Genesis) {
			genesis.Auditors = append(slices.Clone(genesis.Auditors), chaintest.GetKey(100).GetPublicKey())
		},
		func(genesis *types.Genesis) { genesis.AccountsHash[0]++ },
		func(genesis *types.Genesis) { genesis.Firms[0].Bond++ },
		func(genesis *types.Genesis) { genesis.Firms[3].Keys = genesis.Firms[0].Keys },
		func(genesis *types.Genesis) { genesis.Firms[3].Inherited = nil },
		func(genesis *types.Genesis) { genesis.Firms = genesis.Firms[:3] },
	} {
		genesis := chaintest.Must(Assemble(charter, newRegistrations(charter, nil), modelscheme.Scheme{}))
		alter(genesis)
		expectError(t, CheckConfirmations(genesis, charter, chaintest.Must(charter.ListTrustedKeys(nil)), confirmWithKeys(genesis, charter, 0)), "does not follow charter")
	}
}
