package cli

import (
	"bytes"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/founding"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/tablefile"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// lastEntriesSuffix follows the name of a firm in the name of the file that ends its feed.
const lastEntriesSuffix = ".last-entries.csv"

// writeLastEntries writes each firm's part of StoppedNode.VisitLastEntries as feed --details does, and returns a note for each file.
func writeLastEntries(node *founding.StoppedNode, snapshot *chain.Snapshot, outputDirectory string) (notes []string, err error) {
	type entryFile struct {
		content bytes.Buffer
		writer  *tablefile.Writer
	}
	firms, formatter := snapshot.GetDirectory().Firms, entryFormatter{hasDetails: true}
	files := make([]entryFile, len(firms))
	err = node.VisitLastEntries(snapshot, func(last *founding.LastEntry) {
		fields, file := last.Options.GetFields(), &files[last.Owner]
		entry := client.Entry{
			Position: last.Position, Time: last.Time.ToTime(), Account: last.Account, IsDebit: last.IsDebit, Amount: last.Amount, Asset: last.Asset,
			Firm: firms[last.Firm].Name, Reference: last.Reference, Status: types.StatusSettled.String(),
			EndToEndID: fields.EndToEndID, MessageHash: fields.MessageHash, TradeID: fields.TradeID,
		}
		if last.HasCounterparty {
			entry.Counterparty = &last.Counterparty
		}
		if file.writer == nil {
			file.writer = tablefile.NewWriter(&file.content, formatter.listColumns()...)
		}
		file.writer.WriteRow(formatter.formatCells(&entry)...)
	})
	for id := 0; id < len(files) && err == nil; id++ {
		if file, name := &files[id], firms[id].Name+lastEntriesSuffix; file.writer != nil {
			err = errors.Join(file.writer.Flush(), replaceFile(filepath.Join(outputDirectory, name), file.content.Bytes()))
			notes = append(notes, fmt.Sprintf("the old feed of firm %s may stop before the entries in %s; book those at or after its last cursor", firms[id].Name, name))
		}
	}
	return notes, err
}
