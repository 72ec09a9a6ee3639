package verify

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"math/big"
	"slices"
	"strings"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// maxListedEntries bounds each list in the text of an AuditReport.
const maxListedEntries = 20

// WriteText writes the report for a human reader.
func (r *AuditReport) WriteText(writer io.Writer) error {
	var text strings.Builder
	fmt.Fprintf(&text, "Files: %d\n", r.FileCount)
	for _, result := range slices.Sorted(maps.Keys(r.VerdictCounts)) {
		fmt.Fprintf(&text, "Verdict %s: %d\n", result, r.VerdictCounts[result])
	}
	for _, status := range slices.Sorted(maps.Keys(r.StatusCounts)) {
		fmt.Fprintf(&text, "Status %s: %d\n", status, r.StatusCounts[status])
	}
	for _, status := range slices.Sorted(maps.Keys(r.DisputedCounts)) {
		fmt.Fprintf(&text, "Disputed, %s on its branch: %d\n", status, r.DisputedCounts[status])
	}
	writeEntries(&text, r.Failures, "files prove nothing", func(failure FailedFile) string {
		return fmt.Sprintf("%q is %s: %q", failure.File, failure.Verdict, failure.Reason)
	})
	writeEntries(&text, r.Copies, "copies", func(copied CopiedFile) string {
		return fmt.Sprintf("%q is a copy of %q; its outcome counts once", copied.File, copied.Original)
	})
	if len(r.EarlierStages) > 0 {
		fmt.Fprintf(&text, "Waiting or pending receipts that count only by their end: %d\n", len(r.EarlierStages))
	}
	for _, asset := range slices.SortedFunc(maps.Keys(r.SettledAmounts), func(left, right types.Asset) int { return cmp.Compare(left.String(), right.String()) }) {
		amount, _ := new(big.Rat).SetString(fmt.Sprintf("%se-%d", r.SettledAmounts[asset], asset.GetDecimals()))
		fmt.Fprintf(&text, "Settled: %s %s\n", amount.FloatString(int(asset.GetDecimals())), asset.GetCode())
	}
	if r.MissingLegCount > 0 {
		fmt.Fprintf(&text, "Not in the total, legs of settled groups or trades that no file has: %d\n", r.MissingLegCount)
	}
	if r.CyclePositionCount > 0 {
		fmt.Fprintf(&text, "Not in the total, settled positions of cycles: %d\n", r.CyclePositionCount)
	}
	fmt.Fprintf(&text, "Rests on: %s\n", r.Basis)
	if r.DisputedHeight > 0 {
		fmt.Fprintf(&text, "FORK: the chain forked at or below height %d; nothing from that height on is final, or counted as settled\n", r.DisputedHeight)
	}
	writeEntries(&text, r.Forks, "conflicts", func(fork Fork) string {
		if fork.Files[0] == fork.Files[1] {
			return fmt.Sprintf("  %q proves a conflict at height %d (%s, %d validators named)", fork.Files[0], fork.Height, fork.Evidence.Class, len(fork.Evidence.Culprits))
		}
		advice := "verify the two together for the evidence, after exporting any that is in a receipt set"
		if fork.hasEvidenceFile {
			advice = "--json lists the two certificates"
		}
		return fmt.Sprintf("  %q and %q conflict at height %d (%s, %d validators named); %s",
			fork.Files[0], fork.Files[1], fork.Height, fork.Evidence.Class, len(fork.Evidence.Culprits), advice)
	})
	writeEntries(&text, r.DoublePayments, "double payments", describeDoublePayment)
	_, err := io.WriteString(writer, text.String())
	return err
}

func writeEntries[Entry any](text *strings.Builder, entries []Entry, description string, describeEntry func(Entry) string) {
	for _, entry := range entries[:min(len(entries), maxListedEntries)] {
		fmt.Fprintln(text, describeEntry(entry))
	}
	if len(entries) > maxListedEntries {
		fmt.Fprintf(text, "(%d more %s; --json lists all)\n", len(entries)-maxListedEntries, description)
	}
}

func describeDoublePayment(doublePayment AuditedDoublePayment) string {
	lines := []string{"DOUBLE PAYMENT: " + doublePayment.describeReference()}
	for _, payment := range doublePayment.Payments {
		lines = append(lines, fmt.Sprintf("%q: %s", payment.File, payment.describe()))
	}
	if doublePayment.FurtherProof != nil {
		lines = append(lines, "Further proof: "+doublePayment.FurtherProof.String())
	}
	return strings.Join(lines, "\n  ")
}
