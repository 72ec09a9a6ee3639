package tablefile

import (
	"math/big"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// Total is the exact sum of some rows.
type Total struct {
	RowCount int
	// sums is indexed by decimal places. A sum of amounts can exceed 64 bits.
	sums [types.MaxAssetDecimals + 1]big.Int
}

// SumRows returns the total of the rows of each label.
func SumRows(rows []TransferRow, getLabel func(index int) string) map[string]*Total {
	totals := map[string]*Total{}
	for index := range rows {
		label := getLabel(index)
		if totals[label] == nil {
			totals[label] = new(Total)
		}
		totals[label].addAmount(rows[index].Amount, rows[index].Asset)
	}
	return totals
}

func (t *Total) addAmount(amount types.Amount, asset types.Asset) {
	t.RowCount++
	sum := &t.sums[asset.GetDecimals()]
	sum.Add(sum, big.NewInt(int64(amount)))
}

func (t *Total) getSum() (sum *big.Rat, maxDecimals int) {
	sum = new(big.Rat)
	for decimals := range t.sums {
		if t.sums[decimals].Sign() > 0 {
			scale := new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(decimals)), nil)
			sum.Add(sum, new(big.Rat).SetFrac(&t.sums[decimals], scale))
			maxDecimals = decimals
		}
	}
	return sum, maxDecimals
}

// FormatSum returns the sum with the most decimal places that one of its rows has.
func (t *Total) FormatSum() string {
	sum, decimals := t.getSum()
	return sum.FloatString(decimals)
}
