package devnet

import (
	"io"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	foundingfiles "github.com/zuvaro-exchange-union/zuvaro/internal/tools/founding"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/tablefile"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// bondAssetCode names an asset of its own, so that bonds take nothing from the supply of the others.
	bondAssetCode = "BOND"
	// bondMultiple leaves each firm room to add power without posting more bond.
	bondMultiple = 2
)

// seededGenesisTime replaces the clock when the genesis must be reproducible.
var seededGenesisTime = time.Date(2025, time.January, 1, 0, 0, 0, 0, time.UTC)

// secretSource derives every secret of a devnet from one root.
type secretSource crypto.Seed

func newSecretSource(seed string) secretSource {
	if seed == "" {
		return secretSource(crypto.GenerateSeed())
	}
	return secretSource(crypto.HashTagged("zuvaro/devnet-seed/v1", []byte(seed)))
}

func (s secretSource) deriveSecret(label string) crypto.Seed {
	return crypto.Seed(crypto.HashTagged("zuvaro/devnet-secret/v1", append(s[:], label...)))
}

func (s secretSource) deriveNodeSeed(name string) crypto.Seed { return s.deriveSecret("node/" + name) }

func (s secretSource) deriveValidatorSeed(name string) crypto.Seed {
	return s.deriveSecret("validator/" + name)
}

func (s secretSource) deriveFirmKey(firm string) *crypto.Ed25519PrivateKey {
	return crypto.NewEd25519PrivateKey(s.deriveSecret("firm/" + firm))
}

func (s secretSource) deriveAuditorKey() *crypto.Ed25519PrivateKey {
	return crypto.NewEd25519PrivateKey(s.deriveSecret("auditor"))
}

// writeGenesis writes the accounts file and the genesis file. The first firm issues every asset.
func (f *founding) writeGenesis() (err error) {
	f.firms = listFirms(f.options.Validators)
	f.validatorFirmCount = len(f.firms)
	f.genesis = &types.Genesis{
		Version: types.GenesisVersion, Name: "devnet", Time: types.NewTime(time.Now()), Parameters: f.options.Parameters,
		Auditors: []crypto.Ed25519PublicKey{f.secrets.deriveAuditorKey().GetPublicKey()},
	}
	if f.options.Seed != "" {
		f.genesis.Time = types.NewTime(seededGenesisTime)
	}
	if f.genesis.Validators, err = f.buildValidatorSet(); err != nil {
		return err
	}
	for _, asset := range f.options.Assets {
		f.addAsset(asset)
	}
	accounts := f.buildAccounts()
	f.genesis.BondAsset = f.addAsset(newDefaultAsset(bondAssetCode))
	for _, firm := range f.firms {
		entry := types.GenesisFirm{Name: firm, Keys: []types.FirmKey{{PublicKey: f.secrets.deriveFirmKey(firm).GetPublicKey(), Roles: types.AllRoles}}}
		for _, member := range f.nodes {
			if member.Firm == firm {
				entry.Bond += types.Amount(bondMultiple * uint64(member.Power) * f.options.Parameters.BondPerPower)
			}
		}
		f.genesis.Firms = append(f.genesis.Firms, entry)
	}
	if err := f.genesis.Validate(); err != nil {
		return err
	}
	payees, err := foundingfiles.BuildPayees(f.genesis, f.options.BICs, f.options.DefaultAccounts, accounts)
	if err != nil {
		return err
	}
	if err := writeFile(f.getPath(accountsFileName), 0o600, func(output io.Writer) (err error) {
		f.genesis.AccountsHash, err = ledger.WriteAccountsFileWithFirms(output, accounts, f.secrets.deriveSecret("salt"), payees)
		return err
	}); err != nil {
		return err
	}
	return writeJSON(f.getPath(GenesisFileName), f.genesis)
}

func (f *founding) buildValidatorSet() (*types.ValidatorSet, error) {
	validators := make([]types.Validator, len(f.nodes))
	for index, member := range f.nodes {
		key, firmKey := crypto.NewBLSPrivateKey(f.secrets.deriveValidatorSeed(member.Name)), f.secrets.deriveFirmKey(member.Firm)
		validator := &validators[index]
		*validator = types.Validator{
			Name: member.Name, Firm: member.Firm, Power: member.Power, Address: member.PeerAddress,
			PublicKey: key.GetPublicKey(), ProofOfPossession: key.ProvePossession(),
			NodeKey:         crypto.NewEd25519PrivateKey(f.secrets.deriveNodeSeed(member.Name)).GetPublicKey(),
			RegistrationKey: firmKey.GetPublicKey(),
		}
		validator.RegistrationSignature = firmKey.Sign(validator.GetRegistrationBytes())
	}
	return types.NewValidatorSet(validators)
}

// buildAccounts resolves the opening accounts, and adds their firms and assets to the genesis.
func (f *founding) buildAccounts() []types.Account {
	rows := f.options.Accounts
	if rows == nil {
		rows = f.buildSampleAccounts()
	}
	names, firmIDs := tablefile.FirmNames{}, map[string]types.FirmID{}
	for index, firm := range f.firms {
		names.Add(firm)
		firmIDs[firm] = types.FirmID(index)
	}
	accounts, hasAsset := make([]types.Account, len(rows)), map[types.Asset]bool{}
	for index, row := range rows {
		firm, isNew := names.Add(row.Firm)
		if isNew {
			firmIDs[firm], f.firms = types.FirmID(len(f.firms)), append(f.firms, firm)
		}
		if !hasAsset[row.Asset] {
			hasAsset[f.addAsset(row.Asset)] = true
		}
		accounts[index] = types.Account{ID: row.ID, Firm: firmIDs[firm], Asset: row.Asset, Balance: row.Balance}
	}
	return accounts
}

// buildSampleAccounts gives firm number n (from 1) the accounts n01 and n02 in USD and n03 in EUR, with
// 100,000,000 minor units each.
func (f *founding) buildSampleAccounts() []tablefile.Account {
	var accounts []tablefile.Account
	for firmIndex, firm := range f.firms {
		for index, code := range []string{"USD", "USD", "EUR"} {
			accounts = append(accounts, tablefile.Account{
				ID: types.AccountID(100*(firmIndex+1) + index + 1), Firm: firm, Asset: f.addAsset(newDefaultAsset(code)), Balance: 100_000_000,
			})
		}
	}
	return accounts
}

// addAsset declares asset unless its code is declared already, and returns the declared one.
func (f *founding) addAsset(asset types.Asset) types.Asset {
	index := slices.IndexFunc(f.genesis.Assets, func(entry types.GenesisAsset) bool { return entry.Asset.GetCode() == asset.GetCode() })
	if index >= 0 {
		return f.genesis.Assets[index].Asset
	}
	f.genesis.Assets = append(f.genesis.Assets, types.GenesisAsset{Asset: asset, Issuer: f.firms[0]})
	return asset
}

// newDefaultAsset returns the asset of a constant, valid code.
func newDefaultAsset(code string) types.Asset {
	asset, _ := types.NewAsset(code, tablefile.DefaultDecimals)
	return asset
}

// ListAssets returns the assets that genesis declares.
func ListAssets(genesis *types.Genesis) []types.Asset {
	assets := make([]types.Asset, len(genesis.Assets))
	for index, entry := range genesis.Assets {
		assets[index] = entry.Asset
	}
	return assets
}
