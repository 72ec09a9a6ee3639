package founding

import (
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// SuccessorOptions are the decisions that the founders of a successor chain take together.
type SuccessorOptions struct {
	Name     string
	Founders []string
	// Forfeitures moves the whole bond of each named firm to an account.
	Forfeitures map[string]types.AccountID
	// CulpritFirms are named by a fork proof. Their bonds are frozen, even if the exported state has no conviction.
	CulpritFirms []string
	// ReferenceHashes is the result of WriteReferenceFiles.
	ReferenceHashes map[types.FirmID]types.Hash
}

// ExportSuccessor writes the accounts file of a chain that continues snapshot, and returns its charter.
// Equal snapshots and options give equal files, so each founder can check the export on its own node.
// The notes list what a firm has to do on the successor.
func ExportSuccessor(snapshot *chain.Snapshot, options SuccessorOptions, accountsFile io.Writer) (charter *Charter, notes []string, err error) {
	view, directory, accounts := snapshot.GetView(), snapshot.GetDirectory(), snapshot.GetAccounts()
	predecessor := &Predecessor{ChainID: view.ChainID, Height: snapshot.GetHeight(), StateRoot: view.Context.StateRoot}
	charter = &Charter{
		Version: FormatVersion, Name: options.Name, Time: view.Context.ParentTime, Parameters: directory.Parameters,
		BondAsset: directory.BondAsset, Auditors: directory.Auditors, Founders: options.Founders, Predecessor: predecessor,
	}
	for _, asset := range directory.Assets {
		charter.Assets = append(charter.Assets, types.GenesisAsset{Asset: asset.Asset, Issuer: directory.Firms[asset.Issuer].Name})
	}
	for index := range directory.Firms {
		firm, firmNotes := inheritFirm(&directory.Firms[index], options, view.Context.ParentTime)
		predecessor.Firms, notes = append(predecessor.Firms, firm), append(notes, firmNotes...)
	}
	notes = append(notes, describeOpenInstructions(snapshot)...)
	for _, name := range slices.Sorted(maps.Keys(options.Forfeitures)) {
		firm, isKnown := directory.FindFirm(name)
		index := slices.IndexFunc(accounts, func(account types.Account) bool { return account.ID == options.Forfeitures[name] })
		if !isKnown || index < 0 || accounts[index].IsClosed || accounts[index].Asset != directory.BondAsset {
			return nil, nil, fmt.Errorf("forfeiture needs a known firm and an open account in %s, and has firm %q and account %d",
				directory.BondAsset, name, options.Forfeitures[name])
		}
		accounts[index].Balance, predecessor.Firms[firm.ID].Bond = accounts[index].Balance+firm.Bond, 0
	}
	if err := charter.Validate(); err != nil {
		return nil, nil, err
	}
	predecessor.AccountsHash, err = ledger.WriteAccountsFileWithFirms(accountsFile, accounts, snapshot.DeriveSaltSeed(), directory.Firms)
	return charter, notes, err
}

// inheritFirm returns firm as a genesis firm. No evidence of this chain can be committed on the successor, so the
// bond of a firm that is no founder starts frozen, and stays available for an offense that is found later.
func inheritFirm(firm *ledger.Firm, options SuccessorOptions, now types.Time) (inherited types.GenesisFirm, notes []string) {
	isFounder := slices.Contains(options.Founders, firm.Name)
	_, isForfeited := options.Forfeitures[firm.Name]
	state := &types.InheritedState{
		Status: firm.Status.String(), AccountAllowance: firm.AccountAllowance,
		IsBondFrozen: firm.Bond > 0 && !isForfeited && (firm.IsBondFrozen || !isFounder || slices.Contains(options.CulpritFirms, firm.Name)),
	}
	inherited = types.GenesisFirm{Name: firm.Name, Bond: firm.Bond, UsedReferencesHash: options.ReferenceHashes[firm.ID], Inherited: state}
	for _, key := range firm.Keys {
		if key.Roles&types.RoleFollow != 0 {
			notes = append(notes, fmt.Sprintf("firm %s must grant key %s the follow role again", firm.Name, key.PublicKey))
		}
		if key.Roles &= types.AllRoles; key.Roles != 0 {
			inherited.Keys = append(inherited.Keys, key)
		}
	}
	if isFounder && firm.Status != ledger.FirmActive {
		state.Status = ledger.FirmActive.String()
		notes = append(notes, fmt.Sprintf("founder %s was %s, and is active again", firm.Name, firm.Status))
	}
	if state.IsBondFrozen {
		notes = append(notes, fmt.Sprintf("the bond of firm %s is frozen until a proposal releases or forfeits it", firm.Name))
	}
	for _, mandate := range firm.Mandates {
		if mandate.IsValidAt(now) {
			notes = append(notes, fmt.Sprintf("firm %s must grant firm number %d its mandate for account %d again", firm.Name, mandate.House, mandate.Account))
		}
	}
	for _, group := range firm.Groups {
		if group.GetState(now) == ledger.GroupPending {
			notes = append(notes, fmt.Sprintf("the pending group %q of firm %s is dropped, and can be posted again under that reference", group.Reference, firm.Name))
		}
	}
	return inherited, notes
}
