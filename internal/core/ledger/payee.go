package ledger

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// FindFirmByBIC returns the firm with bic, which is a result of types.ParseBIC. The caller must not modify it.
func (d *Directory) FindFirmByBIC(bic string) (*Firm, bool) {
	for index := range d.Firms {
		if bic != "" && d.Firms[index].BIC == bic {
			return &d.Firms[index], true
		}
	}
	return nil, false
}

func (d *Directory) setBIC(firm *Firm, bic string) *Refusal {
	if owner, isTaken := d.FindFirmByBIC(bic); isTaken && owner != firm {
		return newRefusal(types.StatusAlreadyExists, "BIC %s belongs to firm %q", bic, owner.Name)
	}
	firm.BIC = bic
	return nil
}

func (e *actionExecution) setDefaultAccount(id types.AccountID) *Refusal {
	account, refusal := e.requireAccount(id, true)
	if refusal != nil {
		return refusal
	}
	firm, asset := e.getFirm(), e.directory.Assets[account.assetIndex].Asset
	others := slices.DeleteFunc(slices.Clone(firm.DefaultAccounts), func(other action.NewAccount) bool { return other.Asset == asset })
	firm.DefaultAccounts = append(others, action.NewAccount{ID: id, Asset: asset})
	return nil
}

func (f *Firm) removeDefaultAccount(id types.AccountID) {
	f.DefaultAccounts = slices.DeleteFunc(slices.Clone(f.DefaultAccounts), func(account action.NewAccount) bool { return account.ID == id })
}

// checkPayees applies the rules of the actions to the payee fields of firms, and to accounts, which ascend by id.
func checkPayees(firms []Firm, accounts []types.Account) error {
	isBICTaken := map[string]bool{}
	for id := range firms {
		firm, hasDefault := &firms[id], map[types.Asset]bool{}
		if parsed, _ := types.ParseBIC(firm.BIC); parsed != firm.BIC || isBICTaken[firm.BIC] {
			return fmt.Errorf("BIC %q of firm number %d is malformed, or belongs to an earlier firm", firm.BIC, id)
		}
		isBICTaken[firm.BIC] = firm.BIC != ""
		for _, listed := range firm.DefaultAccounts {
			index, isFound := slices.BinarySearchFunc(accounts, listed.ID, func(account types.Account, id types.AccountID) int { return cmp.Compare(account.ID, id) })
			if !isFound || int(accounts[index].Firm) != id || accounts[index].Asset != listed.Asset || accounts[index].IsClosed || hasDefault[listed.Asset] {
				return fmt.Errorf("default account %d of firm number %d must be an open account of that firm, and its only default in %s", listed.ID, id, listed.Asset)
			}
			hasDefault[listed.Asset] = true
		}
	}
	return nil
}

func (f *Firm) hasPayeeFields() bool { return f.BIC != "" || len(f.DefaultAccounts) > 0 }

func (f *Firm) appendPayeeFields(buffer []byte) []byte {
	return codec.AppendList(codec.AppendBytes(buffer, f.BIC), f.DefaultAccounts, func(account *action.NewAccount, buffer []byte) []byte {
		return account.Asset.AppendTo(binary.BigEndian.AppendUint64(buffer, uint64(account.ID)))
	})
}

func (f *Firm) readPayeeFields(reader *codec.Reader) {
	f.BIC = reader.ReadString(types.MaxNameLength)
	f.DefaultAccounts = codec.ReadList(reader, MaxAssets, func(reader *codec.Reader) action.NewAccount {
		return action.NewAccount{ID: types.AccountID(reader.ReadUint64()), Asset: types.ReadAsset(reader)}
	})
}

func (d *Directory) appendPayees(buffer []byte) []byte {
	for index := range d.Firms {
		buffer = d.Firms[index].appendPayeeFields(buffer)
	}
	return buffer
}

func (d *Directory) readPayees(reader *codec.Reader) {
	for index := range d.Firms {
		d.Firms[index].readPayeeFields(reader)
	}
}
