package tablefile

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"github.com/zuvaro-exchange-union/zuvaro/client"
)

// The flags that refusals name.
const (
	ColumnFlag         = "column"
	IgnoreColumnFlag   = "ignore-column"
	CommentPrefixFlag  = "comment-prefix"
	LiteralMarkerFlag  = "literal-marker"
	EmptyGroupFlag     = "empty-group"
	NoFinalLineEndFlag = "no-final-line-end"
	FixedCellCountFlag = "fixed-cell-count"
	ExpectRowsFlag     = "expect-rows"
	ExpectTotalFlag    = "expect-total"
)

var shellWordPattern = regexp.MustCompile(`^\w[\w=.-]*$`)

// quoteArgument returns text as one word of a shell, with control characters escaped.
func quoteArgument(text string) string {
	switch quoted := fmt.Sprintf("%q", text); {
	case shellWordPattern.MatchString(text):
		return text
	case strings.ContainsFunc(text, isUnprintable):
		return "$'" + strings.ReplaceAll(quoted[1:len(quoted)-1], "'", `\'`) + "'"
	default:
		return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'"
	}
}

// formatListDeclaration returns the flags, and the config line, that add values to a list that has declaredValues.
func formatListDeclaration(flag, key string, declaredValues []string, values ...string) string {
	var flags strings.Builder
	for _, value := range values {
		fmt.Fprintf(&flags, "--%s %s ", flag, quoteArgument(value))
	}
	return fmt.Sprintf("%s(in a layout: %s)", &flags, formatConfigLine(key, slices.Concat(declaredValues, values)))
}

func formatSwitchDeclaration(flag string) string {
	return fmt.Sprintf("--%s (in a layout: %s = true)", flag, strings.ReplaceAll(flag, "-", "_"))
}

func formatConfigLine(key string, value any) string {
	line, _ := toml.Marshal(map[string]any{key: value}) // Strings and their lists always encode.
	return strings.TrimSpace(string(line))
}

// formatColumnDeclaration returns the flags, and the config lines, that name missingColumns.
func formatColumnDeclaration(missingColumns []string) string {
	var flags, lines []string
	for _, name := range missingColumns {
		flags, lines = append(flags, fmt.Sprintf("--%s %s=NAME", ColumnFlag, name)), append(lines, "columns."+formatConfigLine(name, "NAME"))
	}
	return fmt.Sprintf("%s (in a layout: %s)", strings.Join(flags, " "), strings.Join(lines, " and "))
}

// formatDecimalDeclaration names both separators, because the file does not show which one is right.
func (t *tableReader) formatDecimalDeclaration() string {
	const flags = "--decimal-separator point or --decimal-separator comma"
	if !t.isDeclarable {
		return flags
	}
	return flags + " (in a layout: decimal_separator = 'point' or 'comma')"
}

// declareColumns returns formatColumns under their declared names. It refuses a contradictory layout.
func declareColumns(formatColumns []column, layout client.FileLayout) ([]column, error) {
	columns := slices.Clone(formatColumns)
	for _, name := range slices.Sorted(maps.Keys(layout.Columns)) {
		index := slices.IndexFunc(columns, func(c column) bool { return c.name == name && !c.isUnused })
		if index < 0 || strings.TrimSpace(layout.Columns[name]) == "" {
			return nil, fmt.Errorf("the layout maps column %q to %q; expected one of %s, and a name", name, layout.Columns[name], formatColumnNames(columns))
		}
		columns[index].declaredName = layout.Columns[name]
	}
	for index, current := range columns {
		name := current.getHeaderName()
		if other := slices.IndexFunc(columns[:index], func(c column) bool { return c.isRequiredInHeader() && isSameColumnName(c.getHeaderName(), name) }); other >= 0 && current.isRequiredInHeader() {
			return nil, fmt.Errorf("the layout reads both %s and %s from column %q", columns[other].name, current.name, name)
		}
		if current.isRequiredInHeader() && slices.Contains(layout.IgnoredColumns, name) {
			return nil, fmt.Errorf("the layout ignores column %q, but reads %s from it", name, current.name)
		}
	}
	for _, prefix := range layout.CommentPrefixes {
		if strings.TrimSpace(prefix) == "" || slices.Contains(layout.LiteralMarkers, prefix) {
			return nil, fmt.Errorf("the layout's comment prefix %q is blank, or also a literal marker", prefix)
		}
	}
	return columns, nil
}

func formatColumnNames(columns []column) string {
	var names []string
	for _, column := range columns {
		if !column.isUnused {
			names = append(names, column.name)
		}
	}
	return strings.Join(names, ", ")
}

// freeTextColumns belong to the format of a payment file, and are never interpreted.
var freeTextColumns = []string{"memo", "description"}

// undeclaredColumn is a column that is neither read nor ignored. It may say how or whether to pay, so it must be empty.
type undeclaredColumn struct {
	cellIndex int
	// firstCell is its first filled cell, and line is that cell's line or 0.
	firstCell string
	line      int
}

func (t *tableReader) listUndeclaredColumns() (columns []undeclaredColumn) {
	ignoredColumns := slices.Concat(freeTextColumns, t.declared.IgnoredColumns)
	for cellIndex := range t.header {
		if !slices.Contains(t.cellIndexes, cellIndex) && !containsColumnName(ignoredColumns, getColumnName(t.header, cellIndex)) {
			columns = append(columns, undeclaredColumn{cellIndex: cellIndex})
		}
	}
	return columns
}

func recordUndeclaredCells(columns []undeclaredColumn, row *record) {
	for index := 0; index < len(columns) && columns[index].cellIndex < len(row.cells); index++ {
		if column := &columns[index]; column.line == 0 && row.cells[column.cellIndex] != "" {
			column.firstCell, column.line = row.cells[column.cellIndex], row.line
		}
	}
}

// checkUndeclaredColumns refuses all filled columns in one error, so that one declaration covers them.
func (t *tableReader) checkUndeclaredColumns(columns []undeclaredColumn) error {
	var names, examples []string
	var lines []int
	for _, column := range columns {
		if name := getColumnName(t.header, column.cellIndex); column.line != 0 {
			names, lines = append(names, name), append(lines, column.line)
			examples = append(examples, fmt.Sprintf("%.80q has %.40q", name, column.firstCell))
		}
	}
	if len(names) == 0 {
		return nil
	}
	return &LineError{slices.Min(lines), fmt.Errorf("a column that is not declared may say how, when or whether to pay: %s. "+
		"If every row is to be paid now, whatever such a column has, pass %s", strings.Join(examples, ", "),
		formatListDeclaration(IgnoreColumnFlag, "ignored_columns", t.declared.IgnoredColumns, names...)+t.describeGroupColumn())}
}

func (t *tableReader) describeGroupColumn() string {
	if len(t.columns) <= groupColumn || t.columns[groupColumn].isUnused || t.cellIndexes[groupColumn] >= 0 {
		return ""
	}
	return ". For one that marks rows that settle all or none, pass " + formatColumnDeclaration([]string{"group"}) + " instead"
}
