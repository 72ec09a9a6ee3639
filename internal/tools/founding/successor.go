package founding

import (
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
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
	// ReferenceFiles is the result of CollectReferences.
	ReferenceFiles map[types.FirmID][]byte
}

// ExportSuccessor writes the accounts file of a chain that continues snapshot, and returns its charter.
// Equal snapshots and options give equal files, so each founder can check the export on its own node.
// The notes list what a genesis cannot carry.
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
	predecessor.AccountsHash, err = ledger.WriteAccountsFile(accountsFile, accounts, snapshot.DeriveSaltSeed())
	return charter, notes, err
}

// inheritFirm returns firm as a genesis firm. A genesis cannot suspend or remove a firm or freeze a bond, so
// such a firm has no keys unless it is a founder; governance can give it one again. Nor can it hold an approval
// threshold, so a firm that had one loses the submit role, with which one key could pay any amount.
func inheritFirm(firm *ledger.Firm, options SuccessorOptions, now types.Time) (inherited types.GenesisFirm, notes []string) {
	inherited = types.GenesisFirm{Name: firm.Name, Bond: firm.Bond}
	if file := options.ReferenceFiles[firm.ID]; file != nil {
		inherited.UsedReferencesHash = crypto.HashBytes(file)
	}
	keptRoles := types.AllRoles
	if len(firm.Thresholds) > 0 {
		keptRoles &^= types.RoleSubmit
		notes = append(notes, fmt.Sprintf("firm %s must set its approval thresholds, and then grant the submit role again", firm.Name))
	}
	for _, key := range firm.Keys {
		if key.Roles&types.RoleFollow != 0 {
			notes = append(notes, fmt.Sprintf("firm %s must grant key %s the follow role again", firm.Name, key.PublicKey))
		}
		if key.Roles &= keptRoles; key.Roles != 0 {
			inherited.Keys = append(inherited.Keys, key)
		}
	}
	_, isForfeited := options.Forfeitures[firm.Name]
	isRestricted := firm.Status != ledger.FirmActive || (firm.IsBondFrozen && !isForfeited)
	switch {
	case isRestricted && slices.Contains(options.Founders, firm.Name):
		notes = append(notes, fmt.Sprintf("founder %s is active again, and its bond is not frozen", firm.Name))
	case isRestricted:
		inherited.Keys = nil
		notes = append(notes, fmt.Sprintf("firm %s was suspended, was removed or had a frozen bond, so it has no key until a proposal gives it one", firm.Name))
	}
	if slices.ContainsFunc(firm.Groups, func(group *ledger.PendingGroup) bool { return group.GetState(now) == ledger.GroupPending }) {
		notes = append(notes, fmt.Sprintf("the pending groups of firm %s are dropped", firm.Name))
	}
	return inherited, notes
}
