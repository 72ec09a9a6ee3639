package payment

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/tablefile"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// maxListedRows bounds the rows that a report lists one by one.
const maxListedRows = 20

// ResultsHeader is the first line that WriteResults writes.
const ResultsHeader = "row,status,height,index,latency_ms,line,reference,repeat,receipt,detail"

// MatchResults reports whether content is what WriteResults writes, without a cell that a user has added, and whether it is that for a
// version of f: one that has a reference in common with it. The last row may be incomplete.
func (f *File) MatchResults(content []byte) (isResults, isOwn bool) {
	const referenceColumn = 6
	earlierReferences := map[string]bool{}
	// The writer and a desk both mark a reference with apostrophes.
	isEarlierRow := func(row tablefile.TransferRow) bool { return earlierReferences[strings.Trim(row.Reference, "'")] }
	reader := csv.NewReader(bytes.NewReader(content))
	reader.ReuseRecord = true
	if header, _ := reader.Read(); strings.Join(header, ",") != ResultsHeader {
		return false, false
	}
	for {
		cells, err := reader.Read()
		if len(cells) > 0 && !isDigits(cells[0]) {
			return false, false
		}
		if err != nil {
			isResults = len(cells) <= reader.FieldsPerRecord && reader.InputOffset() == int64(len(content))
			return isResults, isResults && (len(earlierReferences) == 0 || slices.ContainsFunc(f.Rows, isEarlierRow))
		}
		earlierReferences[strings.Trim(cells[referenceColumn], "'")] = true
	}
}

func isDigits(text string) bool { return text != "" && strings.Trim(text, "0123456789") == "" }

// WritePreview shows how the file was read: its layout, its first rows and its totals by asset.
func (f *File) WritePreview(output io.Writer) error {
	groupCount := 0
	for index := range f.Rows {
		if f.Rows[index].Group != "" && !f.Rows[index].ContinuesGroup {
			groupCount++
		}
	}
	separator := map[rune]string{',': "commas", ';': "semicolons", '\t': "tabs"}[f.Layout.Separator]
	if separator == "" {
		separator = strconv.QuoteRune(f.Layout.Separator)
	}
	decimals := map[byte]string{0: "whole amounts", '.': "a decimal point", ',': "a decimal comma"}[f.Layout.DecimalSeparator]
	layout := fmt.Sprintf("with the header on line %d, %s between cells and %s", f.Layout.HeaderLine, separator, decimals)
	if f.message != nil {
		layout = "as " + f.message.Definition
	}
	groupName := "Atomic groups"
	if f.isTradeFile {
		groupName = "Trades"
	}
	fmt.Fprintf(output, "Read %s.\nRows: %d. %s: %d.\n\n", layout, len(f.Rows), groupName, groupCount)

	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "ROW\tDEBIT\tCREDIT\tAMOUNT\tASSET\tREFERENCE\tGROUP\tPAYEE\tOPTIONS")
	for index, row := range f.Rows[:min(len(f.Rows), maxListedRows)] {
		fmt.Fprintf(table, "%d\t%d\t%d\t%s\t%s\t%s\t%s\t%s\t%s\n", index+1, row.Debit, row.Credit, row.Asset.FormatAmount(row.Amount),
			row.Asset.GetCode(), row.Reference, strings.Trim(strconv.Quote(row.Group), `"`), f.accounts[row.Credit].Firm, f.describeOptions(row.Options))
	}
	if len(f.Rows) > maxListedRows {
		fmt.Fprintf(table, "(%d more rows)\n", len(f.Rows)-maxListedRows)
	}
	fmt.Fprintln(table, "\nASSET\tROWS\tTOTAL")
	f.writeTotals(table, func(index int) string { return f.Rows[index].Asset.GetCode() })
	return table.Flush()
}

func (f *File) describeOptions(options types.RowOptions) string {
	fields := options.GetFields()
	var parts []string
	addPart := func(isPresent bool, text string) {
		if isPresent {
			parts = append(parts, text)
		}
	}
	addPart(f.isTradeFile, fmt.Sprintf("trade %q", fields.TradeID))
	addPart(!f.isTradeFile && fields.CreditFirm != nil, "payee checked")
	addPart(!f.isTradeFile && fields.CanWait, "wait")
	addPart(fields.Reserves, "reserve")
	addPart(fields.IsNet, "net")
	addPart(fields.Deadline != 0, "until "+fields.Deadline.ToTime().UTC().Format(time.RFC3339))
	addPart(fields.EndToEndID != "", fmt.Sprintf("end-to-end id %q", fields.EndToEndID))
	addPart(!fields.MessageHash.IsZero(), fmt.Sprintf("message hash %.8s", fields.MessageHash))
	return strings.Join(parts, ", ")
}

// writeTotals writes one line with row count and sum for each label. Rows with one label have one asset code, but
// inferred decimal places can differ among them.
func (f *File) writeTotals(table io.Writer, getLabel func(index int) string) {
	totals := tablefile.SumRows(f.Rows, getLabel)
	for _, label := range slices.Sorted(maps.Keys(totals)) {
		fmt.Fprintf(table, "%s\t%d\t%s\n", label, totals[label].RowCount, totals[label].FormatSum())
	}
}

// WriteSummary writes the totals by status and asset, and the first rows that did not settle.
func (s *Settlement) WriteSummary(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "STATUS\tASSET\tROWS\tTOTAL")
	s.File.writeTotals(table, func(index int) string {
		return s.results[index].getStatus() + "\t" + s.File.Rows[index].Asset.GetCode()
	})
	repeatCount, unsettledCount := 0, 0
	for index := range s.results {
		result := &s.results[index]
		if result.isRepeat {
			repeatCount++
		}
		if result.getStatus() == client.StatusSettled || (s.File.isTradeFile && s.File.Rows[index].ContinuesGroup) {
			continue
		}
		if unsettledCount++; unsettledCount <= maxListedRows {
			row := &s.File.Rows[index]
			fmt.Fprintln(table, strings.TrimSuffix(fmt.Sprintf("line %d (%s): %s: %s", row.Line, row.Reference, result.getStatus(), result.getDetail()), ": "))
		}
	}
	if unsettledCount > maxListedRows {
		fmt.Fprintf(table, "(%d more %s did not settle; --out lists all)\n", unsettledCount-maxListedRows, s.File.GetUnitName())
	}
	if repeatCount > 0 {
		fmt.Fprintf(table, "%d of %d rows were executed by an earlier submission. They show that outcome, and nothing was paid again.\n",
			repeatCount, len(s.results))
	}
	return table.Flush()
}

// WriteResults writes one CSV row for each row of the file.
func (s *Settlement) WriteResults(output io.Writer) error {
	writer := tablefile.NewWriter(output, strings.Split(ResultsHeader, ",")...)
	for index := range s.results {
		result, row := &s.results[index], &s.File.Rows[index]
		var height, position, latency, receiptPath string
		if result.position.Height != 0 {
			height, position = strconv.FormatUint(uint64(result.position.Height), 10), strconv.FormatUint(uint64(result.position.Index), 10)
			latency = strconv.FormatUint(uint64(result.latencyMilliseconds), 10)
			if s.ReceiptsDirectory != "" {
				receiptPath = s.receipts.getWrittenPath(result.position)
			}
		}
		writer.WriteRow(strconv.Itoa(index+1), result.getStatus(), height, position, latency, strconv.Itoa(row.Line), row.Reference,
			strconv.FormatBool(result.isRepeat), receiptPath, result.getDetail())
	}
	return writer.Flush()
}
