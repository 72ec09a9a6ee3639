package tablefile

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/lookalike"
)

// The patterns of names match the output of splitWords, in this order of precedence. The word "memo" overrides them.
var (
	groupNamePattern = regexp.MustCompile(`group|grupp|grupo|groep|atomic|bundle|allornone|all or none|\b(batch|link|linked|legs?|dvp|pvp|grp)\b`)
	// recordTimeNamePattern matches the time of a past event, which is no instruction.
	recordTimeNamePattern  = regexp.MustCompile(`^(last |date |time )?(of )?(invoice|created|creation|exported|export|modified|updated|issued?)( date| time| timestamp| datetime| at| on| utc| gmt| local)*$`)
	instructionNamePattern = regexp.MustCompile(`date\b|datum|fecha|valuta|fallig|faellig|echeance|schedul|execut|ausfuhr|effective|expir|deadline|cutoff|` +
		`cancel|approv|authori[sz]|recurr|frequen|install?ment|condition|revers|withhold|discount|currency|instruct|\b(time|day|when|due|pay|payon|payat|settle|settlement|` +
		`notbefore|before|after|until|delay|offset|release|hold|held|skip|ignore|exclude|void|status|state|paid|draft|test|dry|action|direction|sign|side|` +
		`priority|urgent|repeat|times|count|quantity|qty|multiplier|scale|unit|units|fx|rate|fees?|charges?|ccy|depends|requires|yes|si (\pL )?no)\b`)
	memoNamePattern = regexp.MustCompile(`\bnot(es?|iz|izen|as?)\b|comment|kommentar|descri|remark|bemerkung|narrative|purpose|zweck|libelle|` +
		`\b(details?|text|name)\b`)
	// recordNamePattern matches a whole name that describes the invoice or the record behind a row.
	recordNamePattern = regexp.MustCompile(`^((supplier|vendor|customer|client|our|your) )?invoice( (id|no|nr|number|ref|reference|num|code|amount|total))?$|` +
		`^(last )?(created|exported|modified|updated|issued?)( by)?$`)
	// identifierNamePattern matches a whole name that identifies a party or a row.
	identifierNamePattern = regexp.MustCompile(`^((account|bank|beneficiary|payee|payer|recipient|sender|debtor|creditor|counterparty|holder|corporate|` +
		`client|customer|supplier|vendor|company|cost|center|centre|department|project|order|iban|bic|address|email|id|no|nr|number|row|line|index) ?)+$| (id|no|nr|number)$`)

	dateCellPattern = regexp.MustCompile(`(?i)^(\d{4}[-/.]\d\d?[-/.]\d\d?|\d\d?[-/.]\d\d?[-/.](\d\d|\d{4})|\d\d?[- ]\pL{3,9}[- ]\d{2,4})([ T].*)?$`)
	flagCellPattern = regexp.MustCompile(`(?i)^(yes|no|true|false|ja|nein|oui|non|(on )?hold|cancell?ed|void|paid|do not pay)$`)

	wordBoundaryPattern = regexp.MustCompile(`(\p{Ll})(\p{Lu})`)
	wordPattern         = regexp.MustCompile(`[\pL\pM]+`)
)

// splitWords maps "valueDate", "VALUE_DATE" and "Value date 2" to "value date".
func splitWords(name string) string {
	words := wordPattern.FindAllString(wordBoundaryPattern.ReplaceAllString(name, "$1 $2"), -1)
	for index, word := range words {
		words[index] = lookalike.Fold(word)
	}
	return strings.Join(words, " ")
}

// extraColumn is a column of a payment file that is neither read nor a memo.
type extraColumn struct {
	cellIndex int
	isGroup   bool
	// isInformation reports whether a filled cell may be ignored.
	isInformation func(cell string) bool
}

// getInformationRule returns extraColumn.isInformation for the words of a column's name. An unknown name allows no cell.
func getInformationRule(words string) func(cell string) bool {
	isText := func(cell string) bool { return !flagCellPattern.MatchString(cell) }
	switch {
	case recordTimeNamePattern.MatchString(words):
		return isText
	case groupNamePattern.MatchString(words) || instructionNamePattern.MatchString(words):
	case memoNamePattern.MatchString(words) || recordNamePattern.MatchString(words):
		return isText
	case identifierNamePattern.MatchString(words):
		return func(cell string) bool { return isText(cell) && !dateCellPattern.MatchString(cell) }
	case words == "" || words == "unnamed": // The row numbers of an export.
		return isDigits
	}
	return func(string) bool { return false }
}

// extraColumnChecker refuses a cell that could change a payment if it were not ignored. It reports each column once.
type extraColumnChecker struct {
	columns       []extraColumn
	isInitialized bool
}

func (c *extraColumnChecker) classifyColumns(table *tableReader) {
	c.isInitialized = true
	for cellIndex, name := range table.header {
		words := splitWords(name)
		if !strings.Contains(words, "memo") && !slices.Contains(table.cellIndexes, cellIndex) {
			c.columns = append(c.columns, extraColumn{cellIndex, groupNamePattern.MatchString(words), getInformationRule(words)})
		}
	}
}

func (c *extraColumnChecker) checkRow(table *tableReader) error {
	if !c.isInitialized {
		c.classifyColumns(table)
	}
	for index, column := range c.columns {
		var cause string
		switch cell := table.current.getCell(column.cellIndex); {
		case cell == "" || strings.EqualFold(cell, table.getCell(assetColumn)):
			continue
		case column.isGroup:
			cause = "may mark rows that must settle all or none; rename it to group if it does"
		case !column.isInformation(cell):
			cause = "may say how or when to pay, but every row would be paid now and as it stands; remove the rows that must not be"
		default:
			continue
		}
		c.columns = slices.Delete(c.columns, index, index+1)
		return fmt.Errorf("column %d, %.80q, has %.80q, which %s. If it is only information, delete it or add \"memo\" to its name",
			column.cellIndex+1, table.header[column.cellIndex], table.current.getCell(column.cellIndex), cause)
	}
	return nil
}
