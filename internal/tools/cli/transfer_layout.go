package cli

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/tablefile"
)

// layoutFlags declare the layout and the control totals of a payment file.
type layoutFlags struct {
	command    *cobra.Command
	layoutName string
	// additions extend the layout of layoutName. Their columns are in columnNames, as COLUMN=NAME.
	additions        client.FileLayout
	columnNames      []string
	expectedRowCount int
	expectedTotals   []string
}

func addLayoutFlags(command *cobra.Command) *layoutFlags {
	f, flags := &layoutFlags{command: command}, command.Flags()
	flags.StringVar(&f.layoutName, "layout", "", "read the file by the table [layouts.`NAME`] of the client config; other flags add to it")
	flags.StringArrayVar(&f.columnNames, tablefile.ColumnFlag, nil, "`COLUMN=NAME` gives the export's name of a column, such as amount=Betrag; repeatable")
	flags.StringArrayVar(&f.additions.IgnoredColumns, tablefile.IgnoreColumnFlag, nil, "pay every row whatever the column `NAME` has; repeatable")
	flags.StringArrayVar(&f.additions.CommentPrefixes, tablefile.CommentPrefixFlag, nil, "skip the lines that start with `TEXT`; repeatable")
	flags.StringArrayVar(&f.additions.LiteralMarkers, tablefile.LiteralMarkerFlag, nil, "`TEXT` at the start of a row, or as a group label, is data; repeatable")
	flags.BoolVar(&f.additions.HasFixedCellCount, tablefile.FixedCellCountFlag, false, "every row has exactly the header's cells, so 4,75 in such a row is two cells")
	registerDecimalSeparatorFlag(flags, &f.additions.DecimalSeparator)
	flags.IntVar(&f.expectedRowCount, tablefile.ExpectRowsFlag, 0, "refuse the file unless it has `COUNT` data rows")
	return f
}

// addTransferFlags adds the flags that only a file of transfers has.
func (f *layoutFlags) addTransferFlags() {
	flags := f.command.Flags()
	flags.BoolVar(&f.additions.HasNoFinalLineEnd, tablefile.NoFinalLineEndFlag, false, "accept a last row that ends in end_to_end_id or message_hash without a line end")
	flags.StringArrayVar(&f.expectedTotals, tablefile.ExpectTotalFlag, nil, "refuse the file unless it adds up to `[ASSET=]AMOUNT`; once for each asset, or once for all together")
}

// buildOptions adds the flags to the selected one of layouts.
func (f *layoutFlags) buildOptions(layouts map[string]client.FileLayout) (options tablefile.Options, err error) {
	if options.Declared, err = f.mergeLayout(layouts); err != nil {
		return options, err
	}
	if options.Expected.RowCount = f.expectedRowCount; f.command.Flags().Changed(tablefile.ExpectRowsFlag) && f.expectedRowCount < 1 {
		return options, fmt.Errorf("--%s is %d, expected at least 1", tablefile.ExpectRowsFlag, f.expectedRowCount)
	}
	for _, total := range f.expectedTotals {
		if err := options.Expected.AddTotal(total); err != nil {
			return options, err
		}
	}
	options.DecimalSeparator, err = parseDecimalSeparator(options.Declared.DecimalSeparator)
	if err != nil && f.additions.DecimalSeparator == "" {
		err = fmt.Errorf("decimal_separator of layout %q is %q, expected point or comma", f.layoutName, options.Declared.DecimalSeparator)
	}
	return options, err
}

func (f *layoutFlags) mergeLayout(layouts map[string]client.FileLayout) (client.FileLayout, error) {
	base, isDeclared := layouts[f.layoutName]
	if !isDeclared && f.layoutName != "" {
		return base, fmt.Errorf("--layout is %q, but the client config has no table [layouts.%[1]s]; its layouts are %q", f.layoutName, slices.Sorted(maps.Keys(layouts)))
	}
	columns := map[string]string{}
	maps.Copy(columns, base.Columns)
	for _, text := range f.columnNames {
		column, name, hasName := strings.Cut(text, "=")
		if !hasName {
			return base, fmt.Errorf("--%s is %q, expected COLUMN=NAME, such as amount=Betrag", tablefile.ColumnFlag, text)
		}
		columns[column] = name
	}
	return client.FileLayout{
		Columns:           columns,
		IgnoredColumns:    slices.Concat(base.IgnoredColumns, f.additions.IgnoredColumns),
		DecimalSeparator:  cmp.Or(f.additions.DecimalSeparator, base.DecimalSeparator),
		CommentPrefixes:   slices.Concat(base.CommentPrefixes, f.additions.CommentPrefixes),
		LiteralMarkers:    slices.Concat(base.LiteralMarkers, f.additions.LiteralMarkers),
		EmptyGroups:       slices.Concat(base.EmptyGroups, f.additions.EmptyGroups),
		HasNoFinalLineEnd: base.HasNoFinalLineEnd || f.additions.HasNoFinalLineEnd,
		HasFixedCellCount: base.HasFixedCellCount || f.additions.HasFixedCellCount,
	}, nil
}

// addLayoutAdvice says where the config lines of a refusal belong, if it has any.
func (f *layoutFlags) addLayoutAdvice(refusal error) error {
	if !strings.Contains(refusal.Error(), "(in a layout: ") {
		return refusal
	}
	return fmt.Errorf("%w\nA layout's lines go below [layouts.%s] at the end of the client config, and --layout %[2]s selects it", refusal, cmp.Or(f.layoutName, "NAME"))
}
