package founding

import (
	"bytes"
	"fmt"
	"io"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// warningPercent is the share of the power from which one firm is near the third that halts the chain.
const warningPercent = 30

// Assemble returns the genesis of charter and one registration of each founder, in any order. Without a
// predecessor, its AccountsHash is still zero.
func Assemble(charter *Charter, registrations []*Registration, scheme types.Scheme) (*types.Genesis, error) {
	if err := charter.Validate(); err != nil {
		return nil, err
	}
	byFirm := map[string]*Registration{}
	for _, registration := range registrations {
		if err := registration.Validate(charter, scheme); err != nil {
			return nil, err
		}
		if byFirm[registration.Firm] != nil {
			return nil, fmt.Errorf("firm %q has two registrations", registration.Firm)
		}
		byFirm[registration.Firm] = registration
	}
	genesis := charter.newGenesis()
	var validators []types.Validator
	for _, name := range charter.Founders {
		registration := byFirm[name]
		if registration == nil {
			return nil, fmt.Errorf("founder %q has no registration", name)
		}
		id, _ := genesis.FindFirm(name)
		genesis.Firms[id].Keys, genesis.Firms[id].Bond = registration.Keys, registration.Bond
		validators = append(validators, registration.Validators...)
	}
	var err error
	if genesis.Validators, err = types.NewValidatorSet(validators); err != nil {
		return nil, err
	}
	if charter.Predecessor != nil {
		genesis.AccountsHash = charter.Predecessor.AccountsHash
	}
	if err := checkDistinctUses(genesis, charter); err != nil {
		return nil, err
	}
	return genesis, genesis.Validate()
}

// keyUse is one purpose of an Ed25519 key or an address.
type keyUse struct{ value, owner string }

func listKeyUses(genesis *types.Genesis) (uses []keyUse) {
	for _, firm := range genesis.Firms {
		for _, key := range firm.Keys {
			uses = append(uses, keyUse{"key " + key.PublicKey.String(), "firm " + firm.Name})
		}
	}
	if genesis.Validators != nil {
		for _, validator := range genesis.Validators.GetValidators() {
			owner := "validator " + validator.Name
			uses = append(uses, keyUse{"key " + validator.NodeKey.String(), owner}, keyUse{"address " + validator.Address, owner})
		}
	}
	for _, key := range genesis.Auditors {
		uses = append(uses, keyUse{"key " + key.String(), "an auditor"})
	}
	return uses
}

// checkDistinctUses refuses an Ed25519 key or an address that has two owners or two purposes, unless the
// predecessor had both.
func checkDistinctUses(genesis *types.Genesis, charter *Charter) error {
	isInherited := map[keyUse]bool{}
	for _, use := range listKeyUses(charter.newGenesis()) {
		isInherited[use] = charter.Predecessor != nil
	}
	firstUses := map[string]keyUse{}
	for _, use := range listKeyUses(genesis) {
		first, isUsed := firstUses[use.value]
		if isUsed && (!isInherited[first] || !isInherited[use]) {
			return fmt.Errorf("%s is repeated: it belongs to %s and to %s", use.value, first.owner, use.owner)
		}
		firstUses[use.value] = use
	}
	return nil
}

// ListPowerWarnings describes each firm that holds one third of the power, or nearly.
func ListPowerWarnings(validators *types.ValidatorSet) (warnings []string) {
	total := validators.GetTotalPower()
	for firm, power := range validators.SumPowerByFirm() {
		if 100*power < warningPercent*total {
			continue
		}
		consequence := "which is near the one third that can halt the chain"
		if !validators.IsQuorum(total - power) {
			consequence = "so it alone can halt the chain, and block every proposal"
		}
		warnings = append(warnings, fmt.Sprintf("firm %s holds %.1f%% of the power, %s", firm, 100*float64(power)/float64(total), consequence))
	}
	slices.Sort(warnings)
	return warnings
}

// MergeAccounts writes the accounts file from the share of each of registrations, and sets
// genesis.AccountsHash. The salt seed is secret if one founder's part of it is. It returns all accounts.
func MergeAccounts(charter *Charter, genesis *types.Genesis, registrations []*Registration, readShare func(*Registration) ([]byte, error), output io.Writer,
) (accounts []types.Account, err error) {
	seeds := make([]byte, len(genesis.Firms)*len(crypto.Seed{}))
	for _, registration := range registrations {
		share, err := readShare(registration)
		if err != nil {
			return nil, err
		}
		if hash := crypto.HashBytes(share); hash != registration.AccountsHash {
			return nil, fmt.Errorf("accounts of firm %q have SHA-256 %s, but it registered %s", registration.Firm, hash, registration.AccountsHash)
		}
		firmAccounts, seed, err := ledger.ReadAccountsFile(bytes.NewReader(share))
		if err != nil {
			return nil, fmt.Errorf("firm %q: %w", registration.Firm, err)
		}
		id, _ := genesis.FindFirm(registration.Firm)
		for _, account := range firmAccounts {
			account.Firm = id
			accounts = append(accounts, account)
		}
		copy(seeds[int(id)*len(seed):], seed[:])
	}
	firms, err := BuildPayees(genesis, charter.BICs, nil, nil)
	if err != nil {
		return nil, err
	}
	for _, registration := range registrations {
		id, _ := genesis.FindFirm(registration.Firm)
		firms[id].DefaultAccounts = registration.DefaultAccounts // The writer checks them.
	}
	var file bytes.Buffer
	if genesis.AccountsHash, err = ledger.WriteAccountsFileWithFirms(&file, accounts, crypto.Seed(crypto.HashTagged("zuvaro/founding-salts/v1", seeds)), firms); err != nil {
		return nil, err
	}
	// Loading the file checks its assets and supplies, as every node will.
	if _, err := ledger.New(genesis, bytes.NewReader(file.Bytes())); err != nil {
		return nil, err
	}
	_, err = file.WriteTo(output)
	return accounts, err
}
