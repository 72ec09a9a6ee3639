package lookalike

import (
	"regexp"
	"strconv"
	"strings"
)

const (
	// spreadsheetDigitCount is the number of significant digits that a spreadsheet keeps.
	spreadsheetDigitCount = 15
	// minSparseFloat is where at most one integer in 256 is a float64, so that being one is a sign of rounding.
	minSparseFloat = 1 << 60
)

// formattedIntegerPattern matches an integer with a sign, a currency symbol, digit grouping or a fraction of zeros.
var formattedIntegerPattern = regexp.MustCompile(`^[-+\p{Sc}\pZ]*(\d+|\d{1,3}(?:[,.'’\pZ]\d{2,3})*[,.'’\pZ]\d{3})(?:[.,]0*)??[\p{Sc}\pZ]*$`)

func isNotDigit(character rune) bool { return character < '0' || character > '9' }

// findIntegerDigits returns the significant digits of text if that is an integer in a number format, and otherwise "".
func findIntegerDigits(text string) string {
	isPlain := true
	for index := range len(text) {
		if lowerCaseASCII[text[index]]-'a' < 26 || (text[index] == '-' && index > 1) {
			return ""
		}
		isPlain = isPlain && text[index]-'0' <= 9
	}
	if !isPlain {
		parts := formattedIntegerPattern.FindStringSubmatch(text)
		if parts == nil {
			return ""
		}
		text = strings.Join(strings.FieldsFunc(parts[1], isNotDigit), "")
	}
	return strings.TrimLeft(text, "0")
}

// findLongDigits is findIntegerDigits for an integer with more digits than a spreadsheet keeps.
func findLongDigits(text string) string {
	if len(text) > spreadsheetDigitCount {
		if digits := findIntegerDigits(text); len(digits) > spreadsheetDigitCount {
			return digits
		}
	}
	return ""
}

func hasSpreadsheetPrecision(digits string) bool {
	return digits != "" && strings.Trim(digits[spreadsheetDigitCount:], "0") == ""
}

// CheckPrecision reports whether text is an integer of over 15 digits, in any number format, and whether that is what
// a spreadsheet or a float64 leaves of another.
func CheckPrecision(text string) (isLong, mayBeRounded bool) {
	digits := findLongDigits(text)
	if digits == "" || hasSpreadsheetPrecision(digits) {
		return digits != "", digits != ""
	}
	value, _ := strconv.ParseFloat(digits, 64) // An overflow gives infinity, which prints as no digits.
	return true, value >= minSparseFloat && (strconv.FormatFloat(value, 'f', -1, 64) == digits || strconv.FormatFloat(value, 'f', 0, 64) == digits)
}
