package ledger

import (
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func isAdminKey(key types.FirmKey) bool { return key.Roles&types.RoleAdmin != 0 }

func (d *Directory) setKeys(f *Firm, changes []types.FirmKey) *Refusal {
	keys := slices.Clone(f.Keys)
	var grantedKeys []crypto.Ed25519PublicKey
	for _, change := range changes {
		canApprove := func(key types.FirmKey) bool {
			return key.PublicKey == change.PublicKey && key.Roles&approvingRoles != 0
		}
		if canApprove(change) && !slices.ContainsFunc(keys, canApprove) && !slices.Contains(grantedKeys, change.PublicKey) {
			grantedKeys = append(grantedKeys, change.PublicKey)
		}
		oldCount := len(keys)
		keys = slices.DeleteFunc(keys, func(key types.FirmKey) bool { return key.PublicKey == change.PublicKey })
		if change.Roles != 0 {
			keys = append(keys, change)
		} else if len(keys) == oldCount {
			// A mistyped key must not look like a revocation.
			return newRefusal(types.StatusNotFound, "key %s is not a key of firm %q", change.PublicKey, f.Name)
		}
	}
	if len(keys) > action.MaxFirmKeys {
		return newRefusal(types.StatusLimitExceeded, "firm %q would have %d keys, the limit is %d", f.Name, len(keys), action.MaxFirmKeys)
	}
	if !slices.ContainsFunc(keys, isAdminKey) {
		return newRefusal(types.StatusNotPermitted, "firm %q would have no admin key", f.Name)
	}
	f.Keys = keys
	d.recordKeyGrants(f, grantedKeys)
	return nil
}

func (d *Directory) requireAsset(asset types.Asset) (int, *Refusal) {
	index, isKnown := d.findAsset(asset)
	if !isKnown {
		return 0, newRefusal(types.StatusNotFound, "asset %s is not registered", asset)
	}
	return index, nil
}

func (e *actionExecution) openAccounts(accounts []action.NewAccount) *Refusal {
	firm, overlay := e.getFirm(), &e.accounts
	if uint64(len(accounts)) > firm.AccountAllowance || overlay.accountCount+len(accounts) > MaxAccounts {
		return newRefusal(types.StatusLimitExceeded, "%d accounts exceed the firm's allowance of %d or the ledger's limit of %d",
			len(accounts), firm.AccountAllowance, MaxAccounts)
	}
	overlay.reserveAccounts(len(accounts))
	records, isListed := make([]accountRecord, len(accounts)), make(map[types.AccountID]bool, len(accounts))
	for index, account := range accounts {
		assetIndex, refusal := e.directory.requireAsset(account.Asset)
		if refusal != nil {
			return refusal
		}
		if isListed[account.ID] || overlay.getAccount(account.ID) != nil {
			return newRefusal(types.StatusAlreadyExists, "account %d exists, has existed or is listed twice", account.ID)
		}
		records[index], isListed[account.ID] = accountRecord{id: account.ID, firm: firm.ID, assetIndex: uint16(assetIndex)}, true
	}
	for index := range records {
		overlay.openAccount(&records[index])
	}
	firm.AccountAllowance -= uint64(len(accounts))
	return nil
}

// requireAccount returns the open account with id. With isOwn, it must belong to the acting firm.
func (e *actionExecution) requireAccount(id types.AccountID, isOwn bool) (*accountRecord, *Refusal) {
	account := e.accounts.getAccount(id)
	switch {
	case account == nil || account.isClosed:
		return nil, newRefusal(types.StatusUnknownAccount, "account %d does not exist or is closed", id)
	case isOwn && account.firm != e.signer.Firm:
		return nil, newRefusal(types.StatusNotAccountOwner, "account %d belongs to another firm", id)
	}
	return account, nil
}

// requireAssetAccount is requireAccount for an account that must hold asset.
func (e *actionExecution) requireAssetAccount(id types.AccountID, asset types.Asset, isOwn bool) (*accountRecord, *Refusal) {
	account, refusal := e.requireAccount(id, isOwn)
	if refusal == nil && e.directory.Assets[account.assetIndex].Asset != asset {
		return nil, newRefusal(types.StatusAssetMismatch, "account %d does not hold %s", id, asset)
	}
	return account, refusal
}

func (e *actionExecution) closeAccount(id types.AccountID) *Refusal {
	account, refusal := e.requireAccount(id, true)
	if refusal != nil {
		return refusal
	}
	if account.balance > 0 {
		return newRefusal(types.StatusNotPermitted, "account %d has a balance", id)
	}
	account.isClosed = true
	e.getFirm().removeDefaultAccount(id)
	return nil
}

// creditAccount adds movement to its account from outside the accounts, or changes nothing.
func (e *actionExecution) creditAccount(movement action.Movement, isOwn bool) *Refusal {
	account, refusal := e.requireAssetAccount(movement.Account, movement.Asset, isOwn)
	if refusal != nil {
		return refusal
	}
	if owner := &e.directory.Firms[account.firm]; !isOwn && owner.Status != FirmActive {
		return newRefusal(types.StatusSuspended, "account %d belongs to a firm that is %s", account.id, owner.Status)
	}
	account.balance += movement.Amount
	e.appendMovement(types.CreditOutcome, types.Transfer{Credit: account.id, Amount: movement.Amount, Asset: movement.Asset})
	return nil
}

// debitAccount takes movement out of an account of the acting firm, or changes nothing.
func (e *actionExecution) debitAccount(movement action.Movement) *Refusal {
	account, refusal := e.requireAssetAccount(movement.Account, movement.Asset, true)
	if refusal != nil {
		return refusal
	}
	if e.getAvailable(account) < movement.Amount {
		return newRefusal(types.StatusInsufficientFunds, "account %d has less than %s available", account.id, movement.Asset.FormatAmount(movement.Amount))
	}
	account.balance -= movement.Amount
	e.appendMovement(types.DebitOutcome, types.Transfer{Debit: account.id, Amount: movement.Amount, Asset: movement.Asset})
	return nil
}

func (e *actionExecution) appendMovement(kind types.OutcomeKind, transfer types.Transfer) {
	transfer.Reference = e.reference
	e.results.appendEffect(types.Outcome{Kind: kind, Status: types.StatusSettled, Firm: e.signer.Firm, Transfer: transfer})
}

func (e *actionExecution) requireIssuedAsset(asset types.Asset) (*Asset, *Refusal) {
	index, refusal := e.directory.requireAsset(asset)
	if refusal != nil {
		return nil, refusal
	}
	if issuer := e.directory.Assets[index].Issuer; issuer != e.signer.Firm {
		return nil, newRefusal(types.StatusNotPermitted, "the issuer of %s is firm %q", asset, e.directory.Firms[issuer].Name)
	}
	return &e.directory.Assets[index], nil
}

func (e *actionExecution) mintAsset(movement action.Movement) *Refusal {
	asset, refusal := e.requireIssuedAsset(movement.Asset)
	if refusal != nil {
		return refusal
	}
	minted := *asset
	if err := minted.addSupply(movement.Amount); err != nil {
		return newRefusal(types.StatusLimitExceeded, "%v", err)
	}
	if refusal = e.creditAccount(movement, false); refusal == nil {
		*asset = minted
	}
	return refusal
}

func (e *actionExecution) burnAsset(movement action.Movement) *Refusal {
	asset, refusal := e.requireIssuedAsset(movement.Asset)
	if refusal != nil {
		return refusal
	}
	if refusal = e.debitAccount(movement); refusal == nil {
		asset.Supply -= movement.Amount
	}
	return refusal
}
