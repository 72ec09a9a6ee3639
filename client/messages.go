package client

import (
	"github.com/zuvaro-exchange-union/zuvaro/action"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func convertPosition(position types.Position) *zuvarov1.Position {
	return &zuvarov1.Position{Height: uint64(position.Height), Index: position.Index}
}

func parsePosition(position *zuvarov1.Position) types.Position {
	return types.Position{Height: types.Height(position.GetHeight()), Index: position.GetIndex()}
}

// parseAsset clamps decimals to an invalid value, so that the conversion cannot wrap it to a valid one.
func parseAsset(code string, decimals uint32) (types.Asset, error) {
	return types.NewAsset(code, uint8(min(decimals, types.MaxAssetDecimals+1)))
}

// rowMessage is a row of a posted group or of a waiting entry.
type rowMessage interface {
	GetDebitAccount() uint64
	GetCreditAccount() uint64
	GetAmount() string
	GetAsset() string
	GetDecimals() uint32
}

func parseGroupRow(message rowMessage) (row action.GroupRow, err error) {
	row.Debit, row.Credit = types.AccountID(message.GetDebitAccount()), types.AccountID(message.GetCreditAccount())
	if row.Asset, err = parseAsset(message.GetAsset(), message.GetDecimals()); err == nil {
		row.Amount, err = row.Asset.ParseAmount(message.GetAmount())
	}
	return row, err
}
