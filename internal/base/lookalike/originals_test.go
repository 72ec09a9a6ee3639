package lookalike_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/lookalike"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/knownissue"
)

func expectOriginal(t *testing.T, changed, original string, isExpected bool) {
	t.Helper()
	isFound := slices.ContainsFunc(lookalike.OriginalFinder{}.ListOriginals(changed), func(text string) bool { return lookalike.AreLookalikes(text, original) })
	if isFound != isExpected && !lookalike.AreLookalikes(changed, original) {
		t.Errorf("%q is an original of %q: %t, expected %t", original, changed, isFound, isExpected)
	}
}

func TestMarkedReferenceHasItsOriginal(t *testing.T) {
	prefixes := []string{"", "#", "// ", "~~", "PAID ", "X ", "CHECKED-", "済", "paid-", "[überwiesen] ", "zaplaceno: ", "✓", "x ", "paid 10/01 ", "DO NOT PAY "}
	suffixes := []string{"", "*", ";", ";;", ",ok", ";see mail", " (paid)", "_DONE", " - оплачено", " ✔️", " paid 2027-01-10",
		"-checked", "_resend", " all set", " wired out", "済", " pago", " pago 10/01"}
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
		"12345": {"12,345", "12.345", "12'345", "12,345.00", "$12,345.00", "12.345,00 €", "PAID 12,345", "DO NOT PAY 12,345"}, "1234567": {"1,234,567", "12,34,567"},
		"12,345": {"12345", "12,345.00"}, "1.234.567": {"1234567"}, "1234.5": {"1,234.50"}, "12%": {"12.00%"},
		"12E3": {"12000"}, "70e01": {"700"}, "(123)": {"-123"}, "12348": {"1234800%", "1234800.00%"},
		"12:30": {"12:30:00", "12:30:00 PM"}, "1:2": {"01:02", "1:02:00 AM"}, "2027-01-10T09:30": {"2027-01-10 9:30:00"},
		"2027-02": {"2027-02-01", "úno.27", "Şub-27"}, "MAR15": {"2027-03-15"}, "2027-03-15": {"2027-03-15 00:00:00", "2027-03-15 00:00:00.000", "2027-03-15T00:00:00.000Z", "46461", "15-MAR-27"},
		"12:31": {"0.521527778", "0,5215278"}, "2027-03-15 12:00": {"46461.5"}, "6-15": {"15 June", "June 15", "15-JUN", "15-JUN-27", "15 junio"},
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
		{"LOAN-8", "LOAN-8-X", "LOAN-8-x", "LOAN-8-Б", "LOAN-8 Ж", "LOAN-8 febrero", "LOAN-8 februari", "LOAN-8 pago 2", "LOAN-8 paye mars", "LOAN-8 set", "LOAN-8 aluguel out", "LOAN-8 二月"},
		{"27.001", "27.001.1", "27.001,2"},
		{"15 May", "15 June", "15-JUL", "August 15"},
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

// TestUnknownWordAtANumberHidesIt shows a note that has the form of a code such as 1001-Miete.
func TestUnknownWordAtANumberHidesIt(t *testing.T) {
	var violation error
	if !slices.Contains(lookalike.OriginalFinder{}.ListOriginals("1001-geprüft"), "1001") {
		violation = errors.New(`"1001" is no original of "1001-geprüft"`)
	}
	knownissue.ExpectFailure(t, "noted-reference-pays-twice", violation)
}

func TestReferencesWithNamesHaveFewOriginals(t *testing.T) {
	for _, format := range []string{"Иванов%c-01", "Smith%c.01", "Lohn A%c Müller 01", "Salary A%c Smith 2027-02-01"} {
		var references []string
		for letter := 'а'; letter <= 'я'; letter++ {
			references = append(references, fmt.Sprintf(format, letter))
		}
		if originals := lookalike.NewOriginalFinder(slices.Values(references)).ListOriginals(references[0]); len(originals) > 10 {
			t.Errorf("%q has %d originals, expected at most 10", references[0], len(originals))
		}
	}
}

func TestTextThatIsLongerThanAnyReferenceIsNotSearched(t *testing.T) {
	if originals := (lookalike.OriginalFinder{}).ListOriginals(strings.Repeat("paid 1 ", 20)); len(originals) != 0 {
		t.Errorf("a text of 140 bytes has %d originals, expected none", len(originals))
	}
}

func FuzzListOriginals(f *testing.F) {
	f.Add("[paid] 2.led \xff")
	f.Fuzz(func(t *testing.T, reference string) {
		for _, original := range (lookalike.OriginalFinder{}).ListOriginals(reference) {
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
				lookalike.OriginalFinder{}.ListOriginals(reference)
			}
		})
	}
}
