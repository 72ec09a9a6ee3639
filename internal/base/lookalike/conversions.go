package lookalike

import (
	"fmt"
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
	clockPattern        = regexp.MustCompile(`^(?:(\d{4}-\d\d-\d\d)[ T])?(\d\d?):(\d\d)(:\d\d)?(?: ?([AaPp])[Mm])?$`)
	// dayMonthPattern and monthYearPattern take any word for a month, because no list has the names of every locale.
	dayMonthPattern  = regexp.MustCompile(`^(\d\d?)(?:[-/]|\. ?)(\pL[\p{Ll}\p{Lo}\pM]{2,9}|[IVX]{1,4})\.?(?:[-/. ] ?(\d\d|\d{4}))?$`)
	monthYearPattern = regexp.MustCompile(`^(?:\pL[\p{Ll}\p{Lo}\pM]{2,9}\.[- ]?|\pL*[^\x00-\x7f]\pL*[-/ ])(\d\d)$`)
)

// appendUnconvertedTexts appends the texts that a spreadsheet reads as a number, a time or a date, and saves as text.
func appendUnconvertedTexts(texts []string, text string) []string {
	switch firstOther := strings.IndexFunc(text, isNotDigit); {
	case firstOther < 0:
		return appendGroupedNumbers(texts, text)
	case len(text) > maxDateLength || firstOther > len(firstSpreadsheetYear):
		return texts
	case firstOther == 0 && unicode.IsLetter([]rune(text)[0]):
		// The pattern is slow, and most references start with a letter.
		if strings.ContainsFunc(text, func(character rune) bool { return character == '.' || character > unicode.MaxASCII }) {
			if parts := monthYearPattern.FindStringSubmatch(text); parts != nil {
				for month := 1; month <= 12; month++ {
					texts = appendMonthSpellings(appendDaySpellings(texts, parseDigits(parts[1]), month, ""), month, "20"+parts[1])
				}
			}
		}
		return texts
	}
	if parts := groupedNumberPattern.FindStringSubmatch(text); parts != nil {
		digits := strings.Join(strings.FieldsFunc(parts[1], func(character rune) bool { return character != '-' && isNotDigit(character) }), "")
		texts = append(texts, digits+parts[2], parts[1])
	}
	if parts := zeroFractionPattern.FindStringSubmatch(text); parts != nil {
		texts = append(texts, parts[1]+parts[2])
	}
	if parts := clockPattern.FindStringSubmatch(text); parts != nil {
		texts = appendClockSpellings(texts, parts[1], parseDigits(parts[2]), parseDigits(parts[3]), parts[4], strings.ToUpper(parts[5]))
	}
	if parts := dayMonthPattern.FindStringSubmatch(text); parts != nil {
		for month := 1; month <= 12; month++ {
			texts = appendDaySpellings(texts, parseDigits(parts[1]), month, parts[3])
		}
	}
	return appendDateSpellings(texts, text)
}

func parseDigits(digits string) int {
	number, _ := strconv.Atoi(digits) // A pattern has matched a few digits.
	return number
}

func appendGroupedNumbers(texts []string, digits string) []string {
	if len(digits) <= 3 || len(digits) > spreadsheetDigitCount || digits[0] == '0' {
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
