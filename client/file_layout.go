package client

// FileLayout declares how one program exports payment files. It is a table [layouts.NAME] of the config file, which
// zuvaro transfer submit --layout NAME selects. A Client does not use it.
type FileLayout struct {
	// Columns maps a column of a payment file, such as amount, to its name in the export.
	Columns map[string]string `toml:"columns,omitempty"`
	// IgnoredColumns have no effect on a payment. A column without a name is called "column N", counted from 1.
	IgnoredColumns []string `toml:"ignored_columns,omitempty"`
	// DecimalSeparator is "point" or "comma". If it is empty, the file's amounts must determine it.
	DecimalSeparator string `toml:"decimal_separator,omitempty"`
	// CommentPrefixes start the lines that are skipped.
	CommentPrefixes []string `toml:"comment_prefixes,omitempty"`
	// LiteralMarkers are data, although they resemble a comment prefix or a placeholder for no group.
	LiteralMarkers []string `toml:"literal_markers,omitempty"`
	// EmptyGroups are the group labels that stand for no group.
	EmptyGroups []string `toml:"empty_groups,omitempty"`
	// HasNoFinalLineEnd accepts a last row without a line end that ends in end_to_end_id or message_hash, whose truncation is then not detected.
	HasNoFinalLineEnd bool `toml:"no_final_line_end,omitempty"`
	// HasFixedCellCount requires exactly the header's cells in every row, so an unquoted comma in an amount is a surplus cell.
	HasFixedCellCount bool `toml:"fixed_cell_count,omitempty"`
}
