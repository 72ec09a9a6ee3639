package lookalike

import (
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
)

const (
	// generalWidth is the number of characters to which a spreadsheet's format General rounds a decimal number.
	generalWidth = 11
	// maxLostDigitCount is what that removes from the digits which the spreadsheet has kept.
	maxLostDigitCount = spreadsheetDigitCount - (generalWidth - 1)
	// minWideLength allows for two zeros that a rounded fraction has ended in.
	minWideLength = generalWidth - 2
	// minNarrowWholeLength is the number of digits before the fraction from which a small sequence number, as in 123456.00001, rounds to zeros.
	minNarrowWholeLength = 6
	// maxWideOriginalCount and maxNarrowOriginalCount bound the originals of each kind of number in one file.
	maxWideOriginalCount, maxNarrowOriginalCount = 100_000, 1000
)

var numberedDatePattern = regexp.MustCompile(`^20\d\d(0[1-9]|1[0-2])[0-3]\d$`)

// splitGeneralNumber returns the digits before and after the separator, or an empty whole unless the format General can have written text.
func splitGeneralNumber(text string) (whole, fraction string) {
	if len(text) > generalWidth {
		return "", ""
	}
	whole = text
	if index := strings.IndexFunc(text, isNotDigit); index >= 0 {
		whole, fraction = text[:index], text[index+1:]
		if (text[index] != '.' && text[index] != ',') || fraction == "" || strings.HasSuffix(fraction, "0") || strings.ContainsFunc(fraction, isNotDigit) {
			return "", ""
		}
	}
	if (len(whole) > 1 && whole[0] == '0') || (len(whole) < minNarrowWholeLength && len(text) < minWideLength) {
		return "", ""
	}
	return whole, fraction
}

// roundingSearch divides a budget of originals among the numbers of a file, because each lost digit multiplies them by ten. A wide number
// has a fraction that nearly fills generalWidth, as most rounded ones do. Any other is narrow. The zero value suits a single reference.
type roundingSearch struct {
	wideCount, narrowCount int
	// firstWide and lastWide are searched in full. A spreadsheet rounds a whole column, and one original refuses the file.
	firstWide, lastWide string
}

func isWideNumber(text, fraction string) bool { return fraction != "" && len(text) >= minWideLength }

func (s *roundingSearch) addReference(reference string) {
	switch whole, fraction := splitGeneralNumber(reference); {
	case whole == "":
	case isWideNumber(reference, fraction):
		if s.wideCount, s.lastWide = s.wideCount+1, reference; s.wideCount == 1 {
			s.firstWide = reference
		}
	default:
		s.narrowCount++
	}
}

// getLostDigitCount returns the number of further decimal places with which the originals of reference are listed.
func (s *roundingSearch) getLostDigitCount(reference string) (digitCount int) {
	budget := maxNarrowOriginalCount / max(s.narrowCount, 1)
	switch _, fraction := splitGeneralNumber(reference); {
	case !isWideNumber(reference, fraction):
	case reference == s.firstWide: // Each counts once, because the returns of different payments can share an id.
		s.firstWide = ""
		return maxLostDigitCount
	case reference == s.lastWide:
		s.lastWide = ""
		return maxLostDigitCount
	default:
		budget = max(maxWideOriginalCount/max(s.wideCount, 1), 10)
	}
	for ; budget >= 10; budget /= 10 {
		digitCount++
	}
	return digitCount
}

// appendUnroundedNumbers appends the numbers with up to lostDigitCount more decimal places that the format General rounds to text.
// A date gets at least one, which finds a sequence number as in 20270110.001.
func appendUnroundedNumbers(texts []string, text string, lostDigitCount int) []string {
	whole, fraction := splitGeneralNumber(text)
	if lostDigitCount == 0 && len(whole) == len("20060102") && numberedDatePattern.MatchString(whole) {
		lostDigitCount = 1
	}
	if whole == "" || lostDigitCount == 0 {
		return texts
	}
	placeCount := max(generalWidth-1-len(whole), 0) + lostDigitCount
	rounded, _ := strconv.ParseInt(whole+fraction+strings.Repeat("0", placeCount-len(fraction)), 10, 64) // It has at most 16 digits.
	halfStep, _ := strconv.ParseInt("5"+strings.Repeat("0", lostDigitCount-1), 10, 64)
	for number := max(rounded-halfStep, 1); number < rounded+halfStep; number++ {
		if digits := strconv.FormatInt(number, 10); number != rounded {
			digits = strings.Repeat("0", max(placeCount+1-len(digits), 0)) + digits
			texts = append(texts, digits[:len(digits)-placeCount]+"."+strings.TrimRight(digits[len(digits)-placeCount:], "0"))
		}
	}
	return texts
}

// ListLongIntegers returns the integers of which a spreadsheet keeps text, in any number format, by zeros or by rounding after 15 digits,
// unless that has lost more than maxDigitCount of them.
func ListLongIntegers(text string, maxDigitCount int) (integers []string) {
	text = findLongDigits(strings.Trim(text, `='"`))
	lostCount := len(text) - spreadsheetDigitCount
	if lostCount > maxDigitCount || !hasSpreadsheetPrecision(text) {
		return nil
	}
	kept, _ := strconv.ParseInt(text[:spreadsheetDigitCount], 10, 64) // findLongDigits returns only digits.
	step := int(math.Pow10(lostCount))
	for rest := 1; rest < step; rest++ {
		if integers = append(integers, fmt.Sprintf("%d%0*d", kept, lostCount, rest)); rest >= step/2 {
			integers = append(integers, fmt.Sprintf("%d%0*d", kept-1, lostCount, rest))
		}
	}
	return integers
}
