package lookalike

import (
	"errors"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/charmap"
)

const (
	// firstSpreadsheetYear has day 0. Four digits below it, as in 27-01-0042, are a serial number.
	firstSpreadsheetYear = "1899"
	// maxDateLength is the length of the longest text that the date patterns are meant to match.
	maxDateLength = 32
	timePattern   = `(?: \d\d?[:.]\d\d(?:[:.]\d\d)?(?: ?[AaPp][Mm])?)?$`
	restoreAdvice = "restore the original, or start it with an apostrophe if this is the original. Never restore one that was already sent in this form"
)

// The refusals of CheckDamage. Each continues a sentence that starts with the reference.
var (
	ErrExponent   = errors.New("has an exponent, so a spreadsheet has probably dropped digits; " + restoreAdvice)
	ErrRounded    = errors.New("has only zeros after 15 digits, or the precision of a floating-point number, so a spreadsheet has probably rounded it; " + restoreAdvice)
	ErrErrorValue = errors.New("is the error value of a formula or an export; " + restoreAdvice)
	ErrDate       = errors.New("is a date as a spreadsheet writes it, probably in place of other text; " + restoreAdvice)
	ErrMisdecoded = errors.New("was probably opened with the wrong encoding; " + restoreAdvice)
	// ErrReplacedCharacter is for "?", which programs write for a character that the encoding of a file lacks.
	ErrReplacedCharacter = errors.New("has a question mark, so it was probably saved in an encoding that lacks a character; " + restoreAdvice)
)

var (
	// exponentPattern leaves out codes such as 12E3, which no program prints for a number.
	exponentPattern   = regexp.MustCompile(`^[+-]?(\d+([.,]\d*)?[eE]\+\d+|\d[.,]\d+[eE]-?\d+|\d[eE]-\d\d)$`)
	errorValuePattern = regexp.MustCompile(`^(#(#+|[^\d]+0?[!?]|N/?[AVDB]|Н/Д)|Err:\d{3}|NaN|nan|NULL|null|None|undefined|N/A)$`)

	numericDatePattern   = regexp.MustCompile(`^(\d{1,4})([-/]|\. ?)(\d\d?)([-/]|\. ?)(\d{1,4})\.?` + timePattern)
	namedMonthPattern    = regexp.MustCompile(`^(?:\d\d?(?:[-/.]|\. )(\pL+)\.?(?:[-/. ]\d\d(?:\d\d)?)?|(\pL+)(?:\.?[-/ ]|\.)\d\d)` + timePattern)
	longDatePattern      = regexp.MustCompile(`^(?:\pL+, )?(?:\d\d?\.? (\pL+)\.?,?|(\pL+)\.? \d\d?,) (?:19|2\d)\d\d` + timePattern)
	eastAsianDatePattern = regexp.MustCompile(`^(\d{4}[年년] ?\d\d?[月월]|(\d{4}[年년] ?)?\d\d?[月월] ?\d\d?[日일])$`)

	// accentedWordEndPattern matches a word's accented last letter before punctuation, as in NESTLÉ’S. In Windows-1252
	// the two are also the UTF-8 of one character, but of a script that does not continue a Latin word.
	accentedWordEndPattern = regexp.MustCompile(`([A-Z][Æ-Þ]|[A-Za-z]ß)[’‘“”«»–—…•·®™\x{a0}]`)

	monthNames = strings.Fields(monthAbbreviationTable)
	// fullMonthNames has those of English, German and French that monthNames lacks.
	fullMonthNames = strings.Fields(`january february march april june july august september october november december
		januar februar märz juni juli oktober dezember janvier février avril juillet septembre octobre novembre décembre`)
	// wordLikeMonthNames start ordinary series of references, such as out-28, so they count only after a day.
	wordLikeMonthNames = []string{"out", "set", "gen"}
)

// CheckDamage refuses what a spreadsheet leaves of a reference that cannot be derived from it any more. The ledger
// would take it for a new payment. It is no consensus rule. A reference that starts with an apostrophe always passes.
func CheckDamage(reference string) error {
	switch {
	case reference == "" || reference[0] == '\'':
		return nil
	case IsErrorValue(reference):
		return ErrErrorValue
	case HasExponent(reference):
		return ErrExponent
	case hasSpreadsheetPrecision(findLongDigits(reference)):
		return ErrRounded
	case isFormattedDate(reference) || isLongDate(reference):
		return ErrDate
	case IsMisdecoded(reference):
		return ErrMisdecoded
	case strings.IndexByte(reference, '?') >= 0:
		return ErrReplacedCharacter
	}
	return nil
}

// HasExponent reports whether reference is a number as a spreadsheet abbreviates it.
func HasExponent(reference string) bool {
	for index := range len(reference) {
		if character := reference[index]; character > '9' && character != 'e' && character != 'E' {
			return false
		}
	}
	return strings.ContainsAny(reference, "eE") && strings.ContainsAny(reference, "+-.,") && exponentPattern.MatchString(reference)
}

// IsErrorValue reports whether text is what a formula or an export writes in place of a value.
func IsErrorValue(text string) bool {
	return text != "" && strings.IndexByte("#ENnu", text[0]) >= 0 && errorValuePattern.MatchString(text)
}

// isLongDate reports whether text is a date in words, such as "9 Jan 2027" or "January 9, 2027".
func isLongDate(text string) bool {
	if strings.Count(text, " ") < 2 || (!strings.Contains(text, " 2") && !strings.Contains(text, " 19")) {
		return false
	}
	parts := longDatePattern.FindStringSubmatch(text)
	return parts != nil && (isMonthName(parts[1]+parts[2]) || slices.Contains(fullMonthNames, strings.ToLower(parts[1]+parts[2])))
}

// isFormattedDate reports whether text is a date in the format of a locale. ISO 8601 is the form of originals.
func isFormattedDate(text string) bool {
	const maxMonthFirstLength = len("févr.-27 12:00:00")
	// The patterns are slow, so texts whose first characters fit none of them are excluded first.
	digitCount := strings.IndexFunc(text, isNotDigit)
	if len(text) > maxDateLength || digitCount < 0 || digitCount == 3 || digitCount > 4 {
		return false
	}
	if digitCount == 0 {
		nameLength := strings.IndexAny(text, "-/. ")
		return len(text) <= maxMonthFirstLength && nameLength > 0 && isMonthName(text[:nameLength]) &&
			!slices.Contains(wordLikeMonthNames, strings.ToLower(text[:nameLength])) && namedMonthPattern.MatchString(text)
	}
	return (strings.IndexByte("-/.", text[digitCount]) >= 0 || text[digitCount] >= utf8.RuneSelf) && !hasLongDigitRun(text) && matchesDatePattern(text)
}

// hasLongDigitRun reports whether text has more digits in a row than a year.
func hasLongDigitRun(text string) bool {
	for index, runLength := 0, 0; index < len(text); index++ {
		if runLength++; isNotDigit(rune(text[index])) {
			runLength = 0
		} else if runLength > len(firstSpreadsheetYear) {
			return true
		}
	}
	return false
}

// matchesDatePattern is isFormattedDate for a text that starts with a digit.
func matchesDatePattern(text string) bool {
	if parts := numericDatePattern.FindStringSubmatch(text); parts != nil {
		return parts[2] == parts[4] && isNumericDate(parts[1], parts[3], parts[5], parts[2])
	}
	if parts := namedMonthPattern.FindStringSubmatch(text); parts != nil {
		return isMonthName(parts[1])
	}
	return eastAsianDatePattern.MatchString(text)
}

// isMonthName accepts lower case after the first letter only. No spreadsheet writes a code such as MAR-27.
func isMonthName(name string) bool {
	_, firstLength := utf8.DecodeRuneInString(name)
	return name[firstLength:] == strings.ToLower(name[firstLength:]) && slices.Contains(monthNames, strings.ToLower(name))
}

func isNumericDate(first, second, third, separator string) bool {
	isAtMost := func(digits string, limit int) bool {
		number, _ := strconv.Atoi(digits)
		return len(digits) <= 2 && number >= 1 && number <= limit
	}
	if len(first) == 4 {
		isISO := separator == "-" && len(second) == 2 && len(third) == 2
		return !isISO && (first[:2] == "19" || first[:2] == "20") && isAtMost(second, 12) && isAtMost(third, 31)
	}
	// A spreadsheet also writes impossible dates in its commonest formats, such as 1/0/1900 for the number 0.
	isCommonFormat := (separator == "/" && len(first) <= 2) || (separator == "." && len(first) == 2 && len(second) == 2)
	isPossible := isAtMost(first, 31) && isAtMost(second, 31) && (isAtMost(first, 12) || isAtMost(second, 12))
	return (len(third) == 2 || (len(third) == 4 && third >= firstSpreadsheetYear)) && (isCommonFormat || isPossible)
}

// IsMisdecoded reports whether text has a replacement character, or is UTF-8 that was read as Windows-1252, -1250,
// -1251 or Mac Roman.
func IsMisdecoded(text string) bool {
	if utf8.RuneCountInString(text) == len(text) {
		return false
	}
	for _, encoding := range []*charmap.Charmap{charmap.Windows1252, charmap.Windows1250, charmap.Windows1251, charmap.Macintosh} {
		original, err := encoding.NewEncoder().String(text)
		if err == nil && !utf8.ValidString(original) && utf8.RuneCountInString(original) < len(original) {
			original += "\xa0" // The last byte reads as a no-break space, which programs trim.
		}
		// Genuine text in the other encodings' scripts can be valid UTF-8 by chance, but then of rare characters.
		if err == nil && utf8.ValidString(original) && (isCommonText(original) || (encoding == charmap.Windows1252 && !hasOnlyAccentedWordEnds(text))) {
			return true
		}
	}
	return strings.ContainsRune(text, utf8.RuneError)
}

// hasOnlyAccentedWordEnds reports whether matches of accentedWordEndPattern are all that makes text resemble UTF-8.
func hasOnlyAccentedWordEnds(text string) bool {
	rest := accentedWordEndPattern.ReplaceAllString(text, " ")
	return rest != text && !IsMisdecoded(rest)
}

// isCommonText reports whether text has only the Latin letters of European languages, dashes, quotes and the euro sign,
// and either no Cyrillic letter or several.
func isCommonText(text string) bool {
	cyrillicCount := 0
	for _, character := range text {
		if character >= 'Ѐ' && character <= 'џ' {
			cyrillicCount++
		} else if character > 'ž' && (character < '‐' || character > '€') {
			return false
		}
	}
	return cyrillicCount != 1
}
