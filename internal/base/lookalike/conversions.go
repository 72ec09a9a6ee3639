package lookalike

import (
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"
	"unicode"
)

var (
	groupedNumberPattern = regexp.MustCompile(`^(-?\d{1,3}(?:(?:,\d{2,3})*,\d{3}|(?:\.\d{3})+|(?:['’]\d{3})+|(?:\pZ\d{3})+))([.,]\d+)?$`)
	// zeroFractionPattern matches a number with a currency or percent sign, in which folding keeps the zeros.
	zeroFractionPattern = regexp.MustCompile(`^(\p{Sc}? ?\d+)[.,]0+( ?[%\p{Sc}]?)$`)
	clockPattern        = regexp.MustCompile(`^(?:(\d{4}-\d\d-\d\d)[ T])?(\d\d?):(\d\d)(?:(:\d\d)(?:[.,]0+)?)?(?: ?([AaPp])[Mm])?(?:Z| UTC| ?[+-]\d\d:?\d\d)?$`)
	// serialPattern matches a spreadsheet's number of days, which is less than 1 for a time without a date.
	serialPattern = regexp.MustCompile(`^(?:0|[345]\d{4})(?:[.,]\d+)?$`)
	// namedDatePattern matches a day and a word in either order, and an optional year.
	namedDatePattern = regexp.MustCompile(`^(?:(\d\d?)[-/. ]+(\pL+)\.?|(\pL+)[-/. ]+(\d\d?))(?:[-/., ]+(\d\d|\d{4}))?$`)
	// dayMonthPattern and monthYearPattern take any word for a month, because no list has the names of every locale.
	dayMonthPattern  = regexp.MustCompile(`^(\d\d?)(?:[-/]|\. ?)(\pL[\p{Ll}\p{Lo}\pM]{2,9}|[IVX]{1,4})\.?(?:[-/. ] ?(\d\d|\d{4}))?$`)
	monthYearPattern = regexp.MustCompile(`^(\pL[\p{Ll}\p{Lo}\pM]{2,9}\.[- ]?|\pL*[^\x00-\x7f]\pL*[-/ ])(\d\d)$`)
)

// splitMonthYear returns the word and the digits of a text that may be a month of any locale and a year or day.
func splitMonthYear(text string) (word, digits string) {
	// The pattern is slow, and most references start with a letter.
	if len(text) <= maxDateLength && strings.ContainsFunc(text, func(character rune) bool { return character == '.' || character > unicode.MaxASCII }) {
		if parts := monthYearPattern.FindStringSubmatch(text); parts != nil {
			return parts[1], parts[2]
		}
	}
	return "", ""
}

// appendUnconvertedTexts appends the texts that a spreadsheet reads as a number, a time or a date, and saves as text.
func (f *OriginalFinder) appendUnconvertedTexts(texts []string, text string) []string {
	if digits, isNegative := strings.CutPrefix(text, "-"); isNegative && isSpreadsheetInteger(digits) {
		texts = append(texts, "("+digits+")")
	} else if digits, isPercent := strings.CutSuffix(text, "00%"); isPercent {
		if digits = strings.TrimSuffix(strings.TrimSuffix(digits, "00."), "00,"); isSpreadsheetInteger(digits) {
			texts = append(texts, digits)
		}
	}
	texts = appendFractionSpellings(texts, text)
	// The patterns are slow, and these two values exclude most of them.
	letterRunCount, isClock := countLetterRuns(text), strings.Contains(text, ":")
	switch firstOther := strings.IndexFunc(text, isNotDigit); {
	case firstOther < 0:
		return appendSerialSpellings(appendExponentSpellings(appendGroupedNumbers(texts, text), text), text)
	case len(text) > maxDateLength || (!isClock && letterRunCount > 1):
		return texts
	case firstOther > len(firstSpreadsheetYear):
		return appendSerialSpellings(texts, text)
	case firstOther == 0 && unicode.IsLetter([]rune(text)[0]):
		if nameLength := strings.IndexAny(text, "-/. "); nameLength > 0 && findMonth(text[:nameLength]) != 0 {
			texts = appendNamedDateSpellings(texts, text)
		}
		if f.hasNames {
			return texts
		}
		if word, digits := splitMonthYear(text); word != "" {
			for month := 1; month <= 12; month++ {
				texts = appendMonthSpellings(appendDaySpellings(texts, parseDigits(digits), month, ""), month, "20"+digits)
			}
		}
		return texts
	}
	if isClock {
		if parts := clockPattern.FindStringSubmatch(text); parts != nil {
			texts = appendClockSpellings(texts, parts[1], parseDigits(parts[2]), parseDigits(parts[3]), parts[4], strings.ToUpper(parts[5]))
		}
		return texts
	}
	if letterRunCount > 0 {
		texts = appendNamedDateSpellings(texts, text)
		if parts := dayMonthPattern.FindStringSubmatch(text); parts != nil {
			for month := 1; month <= 12; month++ {
				texts = appendDaySpellings(texts, parseDigits(parts[1]), month, parts[3])
			}
		}
		return texts
	}
	return appendNumberSpellings(appendSerialSpellings(texts, text), text)
}

// appendNumberSpellings appends the originals of a formatted number, or of a date in digits.
func appendNumberSpellings(texts []string, text string) []string {
	// A number has different separators for its groups and its fraction.
	if parts := groupedNumberPattern.FindStringSubmatch(text); parts != nil && (parts[2] == "" || !strings.Contains(parts[1], parts[2][:1])) {
		digits := strings.Join(strings.FieldsFunc(parts[1], func(character rune) bool { return character != '-' && isNotDigit(character) }), "")
		if texts = append(texts, digits+parts[2]); strings.Trim(parts[2], ".,0") == "" {
			texts = append(texts, parts[1])
		}
	}
	if parts := zeroFractionPattern.FindStringSubmatch(text); parts != nil {
		texts = append(texts, parts[1]+parts[2])
	}
	return appendDateSpellings(texts, text)
}

// appendFractionSpellings appends nothing unless text is a decimal fraction, which may have been a percentage or a mixed number.
func appendFractionSpellings(texts []string, text string) []string {
	const maxDenominator = 16
	index := strings.IndexFunc(text, isNotDigit)
	if index < 1 || (text[index] != '.' && text[index] != ',') || !isSpreadsheetInteger(strings.TrimLeft(text[:index]+text[index+1:], "0")) {
		return texts
	}
	whole, fraction := text[:index], text[index+1:]+"00"
	percentage := strings.TrimSuffix(strings.TrimRight(fraction[:2]+"."+fraction[2:], "0"), ".")
	if percentage = strings.TrimLeft(whole+percentage, "0"); percentage != "" && percentage[0] != '.' {
		texts = append(texts, strings.Replace(percentage, ".", text[index:index+1], 1)+"%")
	}
	value, _ := strconv.ParseFloat("0."+fraction, 64) // It has only digits.
	for denominator := 2.0; denominator <= maxDenominator && value > 0; denominator++ {
		if numerator := math.Round(value * denominator); math.Abs(numerator/denominator-value) < 1e-7 {
			return append(texts, fmt.Sprintf("%s %.0f/%.0f", whole, numerator, denominator))
		}
	}
	return texts
}

// countLetterRuns returns the number of maximal sequences of letters in text. A mark continues one.
func countLetterRuns(text string) (count int) {
	isInRun := false
	for _, character := range text {
		isLetter := unicode.IsLetter(character) || (isInRun && character > unicode.MaxLatin1 && unicode.IsMark(character))
		if isLetter && !isInRun {
			count++
		}
		isInRun = isLetter
	}
	return count
}

// appendNamedDateSpellings appends nothing unless text is a day and a known month, with an optional year.
func appendNamedDateSpellings(texts []string, text string) []string {
	parts := namedDatePattern.FindStringSubmatch(text)
	if parts == nil {
		return texts
	}
	day, month, year := parts[1]+parts[4], findMonth(parts[2]+parts[3]), parts[5]
	if month == 0 {
		return texts
	}
	// The spreadsheet adds the current year to an original without one.
	texts = appendDaySpellings(texts, parseDigits(day), month, "")
	if year != "" {
		year = "20" + year[len(year)-2:]
		return append(appendDaySpellings(texts, parseDigits(day), month, year), fmt.Sprintf("%s-%02d-%02d", year, month, parseDigits(day)))
	}
	if len(parts[4]) == 2 {
		texts = appendMonthSpellings(texts, month, "20"+parts[4])
	}
	return texts
}

// appendSerialSpellings appends nothing unless text is a time, or a date from 1982 to 2064, as a spreadsheet's number of days.
// A date that is over a year from now gets only its ISO 8601 form, so that a numbered series costs few lookups.
func appendSerialSpellings(texts []string, text string) []string {
	const day, year = 24 * time.Hour, 366 * 24 * time.Hour
	if (len(text) != len("46461") && !strings.ContainsAny(text, ".,")) || !serialPattern.MatchString(text) {
		return texts
	}
	dayCount, _ := strconv.ParseFloat(strings.Replace(text, ",", ".", 1), 64) // The pattern has matched a number.
	value := time.Date(1899, time.December, 30, 0, 0, 0, 0, time.UTC).Add(time.Duration(math.Round(dayCount*day.Seconds())) * time.Second)
	switch date, seconds := value.Format(time.DateOnly), value.Format(":05"); {
	case dayCount < 1:
		return appendClockSpellings(texts, "", value.Hour(), value.Minute(), seconds, "")
	case dayCount != math.Trunc(dayCount):
		return appendClockSpellings(texts, date, value.Hour(), value.Minute(), seconds, "")
	case time.Since(value).Abs() > year:
		return append(texts, date)
	default:
		return appendDateSpellings(append(texts, date), date)
	}
}

func parseDigits(digits string) int {
	number, _ := strconv.Atoi(digits) // A pattern has matched a few digits.
	return number
}

// isSpreadsheetInteger reports whether text is a positive integer as a spreadsheet saves it without rounding.
func isSpreadsheetInteger(text string) bool {
	return text != "" && len(text) <= spreadsheetDigitCount && text[0] != '0' && !strings.ContainsFunc(text, isNotDigit)
}

// appendExponentSpellings appends the codes, such as 12E3 for 12000, that a spreadsheet reads as digits.
func appendExponentSpellings(texts []string, digits string) []string {
	if !isSpreadsheetInteger(digits) {
		return texts
	}
	for exponent := 1; digits[len(digits)-exponent] == '0'; exponent++ {
		mantissa := digits[:len(digits)-exponent]
		texts = append(texts, fmt.Sprintf("%sE%d", mantissa, exponent), fmt.Sprintf("%sE%02d", mantissa, exponent))
	}
	return texts
}

func appendGroupedNumbers(texts []string, digits string) []string {
	if len(digits) <= 3 || !isSpreadsheetInteger(digits) {
		return texts
	}
	for end := len(digits) - 3; end > 0; end -= 3 {
		digits = digits[:end] + "," + digits[end:]
	}
	return append(texts, digits, strings.ReplaceAll(digits, ",", "."))
}

// appendClockSpellings takes an optional ISO 8601 date, optional seconds with their colon, and "A", "P" or "" as the half of the day.
func appendClockSpellings(texts []string, date string, hour, minute int, seconds, half string) []string {
	switch half {
	case "P":
		hour = hour%12 + 12
	case "A":
		hour %= 12
	}
	endings := []string{seconds}
	if seconds == "" || seconds == ":00" {
		if endings = []string{"", ":00"}; date != "" && hour+minute == 0 {
			texts = appendDateSpellings(append(texts, date), date)
		}
		if date == "" && minute == 0 {
			texts = append(texts, time.Date(0, 1, 1, hour, 0, 0, 0, time.UTC).Format("3 PM"))
		}
	}
	for _, ending := range endings {
		for _, format := range []string{"%d:%d", "%d:%02d", "%02d:%02d"} {
			clock := fmt.Sprintf(format, hour, minute) + ending
			if texts = append(texts, date+clock); date != "" {
				texts = append(texts, date+"T"+clock)
			}
		}
	}
	return texts
}

// appendDateSpellings appends nothing unless text is a date of ISO 8601.
func appendDateSpellings(texts []string, text string) []string {
	if len(text) != len(time.DateOnly) {
		return texts
	}
	date, err := time.Parse(time.DateOnly, text)
	if err != nil {
		return texts
	}
	day, month, year := date.Day(), int(date.Month()), date.Format("2006")
	texts = appendDaySpellings(appendDaySpellings(texts, day, month, ""), day, month, year)
	layouts := []string{"2006-1-2", "2006/1/2", "2006/01/02", "2006.01.02", "06-01-02", "2-Jan", "02-Jan", "2Jan", "Jan-2", "Jan2", "January2", "2January", "2-Jan-06", "2-Jan-2006", "2Jan2006"}
	if day == 1 {
		texts, layouts = appendMonthSpellings(texts, month, year), append(layouts, "Jan-06", "Jan06", "Jan-2006", "Jan2006", "January2006")
	}
	for _, layout := range layouts {
		texts = append(texts, date.Format(layout))
	}
	return texts
}

// appendDaySpellings appends day and month in both orders, and then year unless that is empty.
func appendDaySpellings(texts []string, day, month int, year string) []string {
	for _, separator := range []string{"-", "/", "."} {
		endings := []string{""}
		if year != "" {
			shortYear := year[len(year)-2:]
			endings = []string{separator + shortYear, separator + "20" + shortYear}
			if shortYear[0] == '0' {
				endings = append(endings, separator+shortYear[1:])
			}
		} else if separator == "." {
			endings = append(endings, ".")
		}
		for _, ending := range endings {
			for _, format := range []string{"%d%s%d%s", "%d%s%02d%s", "%02d%s%d%s", "%02d%s%02d%s"} {
				texts = append(texts, fmt.Sprintf(format, day, separator, month, ending), fmt.Sprintf(format, month, separator, day, ending))
			}
		}
	}
	return texts
}

// appendMonthSpellings appends what a spreadsheet reads as the first day of month. year has four digits.
func appendMonthSpellings(texts []string, month int, year string) []string {
	for _, separator := range []string{"-", "/", "."} {
		for _, digits := range []string{strconv.Itoa(month), fmt.Sprintf("%02d", month)} {
			texts = append(texts, digits+separator+year, digits+separator+year[2:], year+separator+digits)
		}
	}
	return texts
}
