package bench

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strconv"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/tablefile"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// maxWaitShare leaves room for the fundings and for ordinary rows.
	maxWaitShare = 0.45
	// A waiting row is funded maxFundingDelay after its scheduled time, or a quarter of a shorter workload, and
	// expires generatedWaitTimeout after that time.
	maxFundingDelay      = 2 * time.Second
	generatedWaitTimeout = time.Minute
)

var waitColumns = []string{"row", "timeout_ms"}

type funding struct {
	types.Transfer
	offset time.Duration
}

// drawWaitOrFunding returns a funding that is due at offset, or else at random a row that debits a nearly empty account
// by more than it has. remainingCount rows are left to write, which must include every funding.
func (g *rowGenerator) drawWaitOrFunding(offset time.Duration, remainingCount int) (row types.Transfer, isDrawn bool) {
	if len(g.fundings) > 0 && (g.fundings[0].offset <= offset || len(g.fundings) == remainingCount) {
		row, g.fundings = g.fundings[0].Transfer, g.fundings[1:]
		return row, true
	}
	p, share, fundingOffset := g.population, g.options.WaitShare, offset+min(maxFundingDelay, g.options.Duration/4)
	if len(p.isReserved) == 0 || fundingOffset >= g.options.Duration || len(g.fundings)+2 > remainingCount || g.random.Float64() >= share/(1-share) {
		return row, false
	}
	var asset int
	var ids []types.AccountID
	for len(ids) == 0 {
		asset = p.drawAsset(g.random)
		ids = p.pools[p.drawFirm(g.random)*len(p.assets)+asset].reservedIDs
	}
	row = types.Transfer{
		Debit: ids[g.random.IntN(len(ids))], Credit: p.drawAccount(p.drawFirm(g.random), asset), Amount: lowBalanceBound + g.drawAmount(), Asset: p.assets[asset],
	}
	payers := &p.pools[p.drawFirm(g.random)*len(p.assets)+asset]
	payer := getAccountID(payers.firstIndex + g.random.IntN(min(payers.count, busyAccountCount)))
	g.fundings = append(g.fundings, funding{types.Transfer{Debit: payer, Credit: row.Debit, Amount: row.Amount, Asset: row.Asset}, fundingOffset})
	g.waitingRows = append(g.waitingRows, g.rowCount)
	return row, true
}

// writeWaits removes the file of an earlier workload if no row waits.
func (g *rowGenerator) writeWaits(path string) error {
	if len(g.waitingRows) > 0 {
		return tablefile.WriteFile(path, waitColumns, func(writer *tablefile.Writer) {
			for _, index := range g.waitingRows {
				writer.WriteRow(strconv.Itoa(index+1), strconv.FormatInt(generatedWaitTimeout.Milliseconds(), 10))
			}
		})
	}
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if g.options.WaitShare > 0 {
		return fmt.Errorf("no row waits for funds with %d accounts and %d rows; raise one of them", g.options.AccountCount, g.rowCount)
	}
	return nil
}
