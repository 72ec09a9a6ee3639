package lookalike_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/lookalike"
)

func expectOriginal(t *testing.T, changed, original string, isExpected bool) {
	t.Helper()
	isFound := slices.ContainsFunc(lookalike.ListOriginals(changed), func(text string) bool { return lookalike.AreLookalikes(text, original) })
	if isFound != isExpected && !lookalike.AreLookalikes(changed, original) {
		t.Errorf("%q is an original of %q: %t, expected %t", original, changed, isFound, isExpected)
	}
}

func TestMarkedReferenceHasItsOriginal(t *testing.T) {
	prefixes := []string{"", "#", "// ", "~~", "PAID ", "paid-", "[überwiesen] ", "zaplaceno: ", "✓", "x ", "paid 10/01 ", "DO NOT PAY "}
	suffixes := []string{"", "*", ";", ";;", ",ok", ";see mail", " (paid)", "_DONE", " - оплачено", " ✔️", " paid 2027-01-10"}
	for _, original := range []string{"INV-1", "12345", "#77", "FX/2027/001", "Müller 7", "550e8400-e29b-41d4"} {
		for _, prefix := range prefixes {
			for _, suffix := range suffixes {
				expectOriginal(t, prefix+original+suffix, original, true)
			}
		}
	}
	for _, changed := range []string{"xRENT", "RENTx", "PAIDRENT", "#RENT", "RENT (paid)"} {
		expectOriginal(t, changed, "RENT", true)
	}
}

func TestConvertedReferenceHasItsOriginal(t *testing.T) {
	for original, changedForms := range map[string][]string{
		"12345": {"12,345", "12.345", "12'345", "12,345.00", "$12,345.00", "12.345,00 €", "PAID 12,345"}, "1234567": {"1,234,567", "12,34,567"},
		"12,345": {"12345", "12,345.00"}, "1.234.567": {"1234567"}, "1234.5": {"1,234.50"}, "12%": {"12.00%"},
		"12:30": {"12:30:00", "12:30:00 PM"}, "1:2": {"01:02", "1:02:00 AM"}, "2027-01-10T09:30": {"2027-01-10 9:30:00"},
		"2027-02": {"2027-02-01", "úno.27", "Şub-27"}, "MAR15": {"2027-03-15"}, "2027-03-15": {"2027-03-15 00:00:00"},
	} {
		for _, changed := range changedForms {
			expectOriginal(t, changed, original, true)
		}
	}
	for date := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC); date.Year() == 2027; date = date.AddDate(0, 0, 37) {
		for _, original := range []string{"1-2", "2/1", "02.01.", "01-02"} {
			for _, changed := range []string{"2006-01-02", "2.led", "02.Nis", "2-tammi", "2.IV"} {
				expectOriginal(t, date.Format(changed), date.Format(original), true)
			}
		}
	}
}

func TestNextReferenceOfASeriesHasNoEarlierOneAsItsOriginal(t *testing.T) {
	series := [][]string{
		{"RENT", "RENT 2", "RENT-3", "RENT Feb", "RENT second", "RENT 2027-03"},
		{"INV-7", "INV-7/2", "INV-7 part 3", "INV-7-B", "INV-7C", "INV-7 II", "INV-7 March", "APR INV-7", "2027-05 INV-7"},
		{"1", "1-2", "INV-1", "PAY-1", "BILL-1 fee"},
	}
	for _, format := range []string{"INV-%d", "%d", "%06d", "rent %d", "2027-%02d", "2027-%02d-01", "2027-01-%02d", "7.%d1", "%d:30", "row-%d"} {
		var references []string
		for number := 1; number <= 12; number++ {
			references = append(references, fmt.Sprintf(format, number))
		}
		series = append(series, references)
	}
	for _, references := range series {
		for index, reference := range references {
			for _, earlier := range references[:index] {
				expectOriginal(t, reference, earlier, false)
			}
		}
	}
}

func FuzzListOriginals(f *testing.F) {
	f.Add("[paid] 2.led \xff")
	f.Fuzz(func(t *testing.T, reference string) {
		for _, original := range lookalike.ListOriginals(reference) {
			if lookalike.Fold(original) == lookalike.Fold(reference) {
				t.Errorf("%q has its own lookalike %q as an original", reference, original)
			}
		}
	})
}

func BenchmarkListOriginals(b *testing.B) {
	for _, reference := range []string{"INV-100234", "20270110", "run-abc-123", "550e8400-e29b-41d4-a716-446655440000"} {
		b.Run(reference, func(b *testing.B) {
			for b.Loop() {
				lookalike.ListOriginals(reference)
			}
		})
	}
}
