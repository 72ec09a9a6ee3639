package client

import (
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

func convertAccountIDs(ids []types.AccountID) []uint64 {
	numbers := make([]uint64, len(ids))
	for index, id := range ids {
		numbers[index] = uint64(id)
	}
	return numbers
}

// parseOptionalHash returns the zero hash for an empty text.
func parseOptionalHash(text string) (hash types.Hash, err error) {
	if text != "" {
		err = hash.UnmarshalText([]byte(text))
	}
	return hash, err
}
