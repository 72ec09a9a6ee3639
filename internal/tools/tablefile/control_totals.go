package tablefile

import (
	"errors"
	"fmt"
	"maps"
	"math/big"
	"regexp"
	"slices"
	"strings"
)

// allAssets is the key of the total that adds up the amounts of all assets, as the control sum of ISO 20022 does.
const allAssets = ""

var totalPattern = regexp.MustCompile(`^(?:([A-Za-z0-9]+)=)?(\d+(?:\.\d+)?)$`)

// ControlTotals are what the source of a payment file says about it.
type ControlTotals struct {
	// RowCount is the expected number of data rows, or 0.
	RowCount int
	// amounts has the expected sums by asset code, or under allAssets.
	amounts map[string]*big.Rat
}

// AddTotal adds an expected sum of the form ASSET=AMOUNT, or AMOUNT for all assets together.
func (c *ControlTotals) AddTotal(text string) error {
	parts := totalPattern.FindStringSubmatch(text)
	if parts == nil {
		return fmt.Errorf("--%s is %q, expected ASSET=AMOUNT or AMOUNT with a decimal point and no digit grouping, such as USD=1250.00", ExpectTotalFlag, text)
	}
	code := strings.ToUpper(parts[1])
	if c.amounts[code] != nil {
		return fmt.Errorf("--%s %s repeats an earlier total", ExpectTotalFlag, text)
	}
	if c.amounts == nil {
		c.amounts = map[string]*big.Rat{}
	}
	c.amounts[code], _ = new(big.Rat).SetString(parts[2]) // totalPattern admits only decimals.
	return nil
}

func (c *ControlTotals) isSet() bool { return c.RowCount != 0 || len(c.amounts) > 0 }

const incompleteFileAdvice = "the file is incomplete or another one, so export or copy it again"

func (c *ControlTotals) checkRowCount(rowCount int) error {
	if c.RowCount != 0 && c.RowCount != rowCount {
		return fmt.Errorf("the file has %d data rows, but --%s is %d; %s", rowCount, ExpectRowsFlag, c.RowCount, incompleteFileAdvice)
	}
	return nil
}

// checkRows refuses rows that differ from the control totals. If one asset has a total, every asset needs one.
func (c *ControlTotals) checkRows(rows []TransferRow) error {
	if err := c.checkRowCount(len(rows)); err != nil || len(c.amounts) == 0 {
		return err
	}
	totals := map[string]*Total{}
	if c.amounts[allAssets] == nil || len(c.amounts) > 1 {
		totals = SumRows(rows, func(index int) string { return rows[index].Asset.GetCode() })
	}
	if c.amounts[allAssets] != nil {
		maps.Copy(totals, SumRows(rows, func(int) string { return allAssets }))
	}
	for code := range c.amounts {
		if totals[code] == nil {
			totals[code] = new(Total)
		}
	}
	var errs []error
	for _, code := range slices.Sorted(maps.Keys(totals)) {
		sum, _ := totals[code].getSum()
		actual := strings.TrimSpace(totals[code].FormatSum() + " " + code)
		if expected := c.amounts[code]; expected == nil {
			errs = append(errs, fmt.Errorf("the file also pays %s; pass the total that its source reports as --%s %s=AMOUNT", actual, ExpectTotalFlag, code))
		} else if decimalPlaces, _ := expected.FloatPrec(); expected.Cmp(sum) != 0 {
			errs = append(errs, fmt.Errorf("the amounts add up to %s, but --%s is %s; %s", actual, ExpectTotalFlag, expected.FloatString(decimalPlaces), incompleteFileAdvice))
		}
	}
	return errors.Join(errs...)
}
