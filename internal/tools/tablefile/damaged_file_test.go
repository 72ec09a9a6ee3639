package tablefile

import (
	"encoding/csv"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/slowtest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// sampleTable is a valid file of one kind. readUnits returns one text for each payment, group, trade or cycle.
type sampleTable struct {
	rows      []string
	readUnits func(text string, options Options) ([]string, error)
}

func formatUnits(rows []TransferRow, _ Layout, err error) (units []string, _ error) {
	for _, row := range rows {
		if !row.ContinuesGroup {
			units = append(units, "")
		}
		units[len(units)-1] += fmt.Sprint(row.Transfer)
	}
	return units, err
}

var sampleTables = map[string]sampleTable{
	"payments": {[]string{
		"debit_account,credit_account,amount,asset,reference,group", "101,2015,10.55,USD,INV-1002,",
		"102,202,5,USD,L-10,G1", "103,203,6,USD,L-11,G1", "104,204,7,USDC,L-12,G1", "105,205,8,USD,L-13,G12", "106,206,9,USD,L-14,G12",
	}, func(text string, options Options) ([]string, error) {
		return formatUnits(ReadPayments(strings.NewReader(text), options))
	}},
	"trades": {[]string{
		strings.TrimSpace(tradeHeader), "S-1,T-1,a,11,22,33,USD", "S-1,T-1,a,44,55,66,USDC",
		"S-12,T-12,b,11,77,33,USD", "S-12,T-12,b,88,55,66,USDC", "S-12,T-12,b,88,99,10,USD",
	}, func(text string, options Options) ([]string, error) {
		return formatUnits(ReadTrades(strings.NewReader(text), options))
	}},
	"cycle": {[]string{
		"account,firm,direction,amount,asset", "401,a,pay,50,USD", "3015,b,receive,50,USD", "402,a,pay,70,USDC", "3025,b,receive,70,USDC",
	}, func(text string, options Options) ([]string, error) {
		rows, err := ReadPositions(strings.NewReader(text), options)
		unit := ""
		for _, row := range rows {
			unit += fmt.Sprint(row.Position, row.Firm)
		}
		return []string{unit}, err
	}},
}

func newSampleOptions() Options {
	options := newSettlementOptions(9)
	options.Assets = []types.Asset{mustAsset("USD", 2), mustAsset("USDC", 2)}
	return options
}

// generateFile returns table with a random order of columns, line end and empty rows.
func generateFile(random *rand.Rand, table sampleTable) string {
	order := random.Perm(strings.Count(table.rows[0], ",") + 1)
	lineEnd, quote := []string{"\n", "\r\n", "\r\r\n"}[random.IntN(3)], []string{"", `"`}[random.IntN(2)]
	text := ""
	for index, row := range table.rows {
		cells, ordered := strings.Split(row, ","), make([]string, len(order))
		for column := range order {
			ordered[column] = quote + cells[order[column]] + quote
		}
		if text += strings.Join(ordered, ",") + lineEnd; random.IntN(6) == 0 || index == len(table.rows)-1 {
			text += strings.Repeat(",", random.IntN(2)*(len(order)-1)) + lineEnd
		}
	}
	return text
}

func TestNoCutChangesAPaymentOrSplitsAGroupTradeOrCycle(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name, table := range sampleTables {
		random, acceptedCount := rand.New(rand.NewPCG(1, 2)), 0
		for range 24 {
			text, options := generateFile(random, table), newSampleOptions()
			options.Declared = client.FileLayout{HasNoFinalLineEnd: random.IntN(2) == 0}
			if random.IntN(3) == 0 {
				options.Expected.RowCount = len(table.rows) - 1
			}
			complete, err := table.readUnits(text, options)
			if err != nil {
				continue
			}
			acceptedCount++
			for size := range len(text) {
				if units, err := table.readUnits(text[:size], options); err == nil && !slices.Equal(units, complete[:len(units)]) {
					t.Fatalf("%s: %q is read as %q, expected a prefix of %q", name, text[:size], units, complete)
				}
			}
		}
		if acceptedCount < 12 {
			t.Errorf("%s: %d of 24 complete files are accepted, expected at least 12", name, acceptedCount)
		}
	}
}

func TestFileThatWasSavedWithAnotherListSeparatorIsRefused(t *testing.T) {
	for name, table := range sampleTables {
		for _, separators := range []string{",;", ";,", "\t,", "\t;", ",|"} {
			for _, padding := range [][2][]string{{nil, {""}}, {{""}, nil}, {nil, {"", ""}}} {
				var text strings.Builder
				writer := csv.NewWriter(&text)
				writer.Comma = rune(separators[1])
				for _, row := range table.rows {
					_ = writer.Write(slices.Concat(padding[0], []string{strings.ReplaceAll(row, ",", separators[:1])}, padding[1]))
				}
				writer.Flush()
				if _, err := table.readUnits(text.String()+"\n", newSampleOptions()); !strings.Contains(fmt.Sprint(err), "line 1: column") {
					t.Errorf("%s: %q: error = %v, expected a refusal of the header", name, &text, err)
				}
			}
		}
	}
}

func TestAccountTakesExactlyOneTextMarker(t *testing.T) {
	symbols := []string{"", "'", "=", `"`}
	for code := range 1 << 8 {
		cell := symbols[code&3] + symbols[code>>2&3] + symbols[code>>4&3] + "101" + symbols[code>>6]
		_, err := readTransfers(fmt.Sprintf("%s\"%s\",2,3,USD,a\n", paymentHeader, strings.ReplaceAll(cell, `"`, `""`)), Options{})
		if isValid := cell == "101" || cell == "'101" || cell == `="101"`; isValid != (err == nil) {
			t.Errorf("account %q: error = %v, expected acceptance: %t", cell, err, isValid)
		}
	}
}

func TestRoundedAccountOrReferenceIsRefused(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for range 40 {
		original := random.Uint64N(7e18) + 2e18 | 1
		roundedForms := []string{
			strconv.FormatUint(original/1e4*1e4, 10), strconv.FormatFloat(float64(original), 'f', -1, 64), strconv.FormatFloat(float64(original), 'f', 0, 64),
		}
		for _, format := range []string{"%v,2,3,USD,a\n", "1,%v,3,USD,a\n", "1,00%v,3,USD,a\n", "1,2,3,USD,%v\n", "1,2,3,USD,%v.00\n"} {
			for _, rounded := range roundedForms {
				_, err := readTransfers(paymentHeader+fmt.Sprintf(format, rounded), Options{})
				expectRefusal(t, err, 2, "rounded")
				if _, err := readTransfers(paymentHeader+fmt.Sprintf(format+format, rounded, original), Options{}); err != nil {
					t.Errorf("%s beside the exact number %d is refused: %v", rounded, original, err)
				}
			}
		}
	}
	_, err := ReadPositions(strings.NewReader(positionHeader+"1,pay,5,USD\n4000123400005670,receive,5,USD\n\n"), Options{})
	expectRefusal(t, err, 3, "rounded")
	expectTotals(t, map[string]types.Amount{paymentHeader + "1,'4000123400005670,3,USD,a\n": 300})
}
