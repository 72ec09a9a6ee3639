package lookalike_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/lookalike"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/fuzzbounds"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/knownissue"
)

func expectOriginal(t *testing.T, changed, original string, isExpected bool) {
	t.Helper()
	isFound := slices.ContainsFunc(new(lookalike.OriginalFinder).ListOriginals(changed), func(text string) bool { return lookalike.AreLookalikes(text, original) })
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
		"1-2-3": {"2003-01-02"}, "1 1/2": {"1.5", "1,50"}, "2 1/3": {"2.333333333"}, "77%": {"0.77"}, "112,5%": {"1,125"}, "5 PM": {"5:00 PM", "17:00:00"},
		"20270110.001": {"20270110"}, "20270110.015": {"20270110.02", "20270110,02"}, "20270110.104": {"20270110.1"},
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

// isRefused models the rule of a payment file for generated references, if each of earlier has paid the same accounts and amount.
// TestNextReferenceOfASeriesIsNotRefused in processtest has the command itself.
func isRefused(reference string, earlier []string) bool {
	isUsed := func(text string) bool {
		return slices.ContainsFunc(earlier, func(used string) bool { return lookalike.AreLookalikes(text, used) })
	}
	return slices.ContainsFunc(new(lookalike.OriginalFinder).ListOriginals(reference), func(original string) bool {
		return isUsed(original) && !slices.ContainsFunc(lookalike.ListPredecessors(reference, original), isUsed)
	})
}

// generateWord returns 3 to 9 letters of one script, which need not be a word of any language.
func generateWord(random *rand.Rand) string {
	alphabets := []string{"hkqwzüé", "HKQWZÖ", "бджлфыя", "γδθλξψ", "بتحصقم", "あかさたなは", "済確認払処理"}
	alphabet, word := []rune(alphabets[random.IntN(len(alphabets))]), make([]rune, 3+random.IntN(7))
	for index := range word {
		word[index] = alphabet[random.IntN(len(alphabet))]
	}
	return string(word)
}

func selectText(random *rand.Rand, texts ...string) string { return texts[random.IntN(len(texts))] }

func generateReference(random *rand.Rand) string {
	number := random.IntN(100_000)
	return selectText(random, fmt.Sprint(number), fmt.Sprint("INV-", number), fmt.Sprint("INV", number), fmt.Sprint("FX/2027/", number),
		fmt.Sprintf("%s %d", generateWord(random), number), generateWord(random), fmt.Sprintf("%x-%x", random.Uint32(), number))
}

func TestAnyWordsAroundAReferenceAreANote(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	generateNote := func() string {
		word := generateWord(random)
		return selectText(random, word, word, word+" "+generateWord(random), word+" 10/01 "+word, word+" out", "x", "P")
	}
	separators := []string{" ", "-", "_", "/", ".", ";", ": ", " - ", " (", "#"}
	for range 20_000 {
		original := generateReference(random)
		prefix, suffix := generateNote()+selectText(random, separators...), selectText(random, separators...)+generateNote()
		changed := selectText(random, prefix+original, original+suffix, prefix+original+suffix)
		if isPlainNumber := strings.Trim(original, "0123456789") == ""; isPlainNumber && random.IntN(4) == 0 {
			changed = selectText(random, original+generateWord(random), generateWord(random)+original)
		}
		if len(changed) <= 64 && !isRefused(changed, []string{original}) {
			t.Errorf("%q is not refused after %q", changed, original)
		}
	}
	for changed, original := range map[string]string{
		"1001-geprüft": "1001", "LOAN-9-secured": "LOAN-9", "INV-1-x": "INV-1", "INV-4 went out": "INV-4", "INV-1 paid 2": "INV-1", "INV-1 checked by desk 2": "INV-1", "geprüft von Anna 2027-03-15": "3-15",
		"INV-8 XXX": "INV-8", "INV-8 out": "INV-8", "INV-8 retry 2": "INV-8", "INV-8 Versuch 2": "INV-8",
	} {
		if !isRefused(changed, []string{original}) {
			t.Errorf("%q is not refused after %q", changed, original)
		}
	}
	if !isRefused("geprüft INV-2", []string{"INV-2", "geprüft INV-1"}) {
		t.Error("a counter in the original makes a note a series")
	}
}

func TestRoundedDecimalNumberHasItsOriginal(t *testing.T) {
	for original, rounded := range map[string]string{
		"1234567.1234567": "1234567.123", "1234567.1235": "1234567,124", "999999.999996": "1000000", "1234567.0001": "1234567", "2027011012.1": "2027011012", "0.1234567891": "0.123456789",
	} {
		expectOriginal(t, rounded, original, true)
	}
	random := rand.New(rand.NewPCG(5, 6))
	for range 10 {
		wholeCount := 1 + random.IntN(9)
		value := (1 + 8*random.Float64()) * math.Pow10(wholeCount-1)
		expectOriginal(t, strings.TrimRight(fmt.Sprintf("%.*f", 10-wholeCount, value), "0"), fmt.Sprintf("%.*f", 11-wholeCount+random.IntN(5), value), true)
	}
	for _, unrelated := range []string{"1234567.122", "1234567.124", "1234567.1235"} {
		expectOriginal(t, "1234567.123", unrelated, false)
	}
}

func TestLargeFileSearchesItsFirstAndLastRoundedNumbersInFull(t *testing.T) {
	const rowCount, maxOriginalCount = 1000, 310_000
	var references []string
	for index := range rowCount {
		references = append(references, fmt.Sprint(1234000+index, ".123"))
	}
	finder, count, missedCount := lookalike.NewOriginalFinder(slices.Values(references)), 0, 0
	for index, reference := range references {
		originals := finder.ListOriginals(reference)
		isFound := slices.Contains(originals, reference+"4567")
		if count += len(originals); !slices.Contains(originals, reference+"45") || (!isFound && (index == 0 || index == rowCount-1)) {
			t.Fatalf("%q lacks an original", reference)
		} else if !isFound {
			missedCount++
		}
	}
	if count > maxOriginalCount {
		t.Errorf("%d references have %d originals, expected at most %d", rowCount, count, maxOriginalCount)
	}
	var violation error
	if missedCount > 0 {
		violation = fmt.Errorf("%d rows that have lost four digits pay again between two new rows", missedCount)
	}
	knownissue.ExpectFailure(t, "rounded-decimal-reference-pays-twice", violation)
}

func TestGeneratedSeriesIsNeverRefused(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	start := time.Date(2026, time.October, 1, 0, 0, 0, 0, time.UTC)
	formatDate := func(layout string) func(int) string {
		return func(index int) string { return start.AddDate(0, index, 0).Format(layout) }
	}
	for range 1000 {
		name, label, separator := generateReference(random), generateWord(random), selectText(random, " ", "-", "/", "_")
		counters := []func(int) string{
			strconv.Itoa, formatDate("2006-01"), formatDate("20060102"), formatDate("Jan 2006"), formatDate("January"),
			func(index int) string { return fmt.Sprintf("Q%d", index) }, func(index int) string { return string(rune('A' + index - 1)) },
			func(index int) string { return fmt.Sprintf("%s %02d", label, index) },
		}
		// The first payment may lack the counter.
		formatCounter, earlier := counters[random.IntN(len(counters))], []string{name}
		for index := 2; index <= 12; index++ {
			reference := name + separator + formatCounter(index)
			if isRefused(reference, earlier) {
				t.Errorf("%q is refused after %q", reference, earlier)
			}
			earlier = append(earlier, reference)
		}
	}
}

func TestReferencesWithNamesHaveFewOriginals(t *testing.T) {
	const rowCount, maxMeanCount = 10_000, 20
	for _, format := range []string{"Иванов%c-01", "Smith%c.01", "Lohn A%c Müller 01", "Salary A%c Smith 2027-02-01", "INV-12-Smith%c"} {
		var references []string
		for index := range rowCount {
			references = append(references, fmt.Sprintf(format, 'а'+rune(index%32)))
		}
		finder, count := lookalike.NewOriginalFinder(slices.Values(references)), 0
		for _, reference := range references {
			count += len(finder.ListOriginals(reference))
		}
		// Once the budget for conversions is spent, only the runs of its words remain.
		wordCount := len(strings.FieldsFunc(references[0], func(character rune) bool { return strings.ContainsRune(" -.", character) }))
		if originals, maxCount := finder.ListOriginals(references[0]), wordCount*(wordCount+1)/2; len(originals) > maxCount {
			t.Errorf("%q has %d originals, expected at most %d", references[0], len(originals), maxCount)
		}
		if count > maxMeanCount*rowCount {
			t.Errorf("%d references such as %q have %d originals, expected at most %d each", rowCount, references[0], count, maxMeanCount)
		}
	}
}

func TestTextThatIsLongerThanAnyReferenceIsNotSearched(t *testing.T) {
	if originals := new(lookalike.OriginalFinder).ListOriginals(strings.Repeat("paid 1 ", 20)); len(originals) != 0 {
		t.Errorf("a text of 140 bytes has %d originals, expected none", len(originals))
	}
}

func FuzzListOriginals(f *testing.F) {
	f.Add("[paid] 2.led \xff")
	f.Fuzz(func(t *testing.T, reference string) {
		fuzzbounds.Enforce(t, len(reference))
		for _, original := range new(lookalike.OriginalFinder).ListOriginals(reference) {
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
				new(lookalike.OriginalFinder).ListOriginals(reference)
			}
		})
	}
}

func TestRepeatedNumberIsSearchedInFullOnlyTwice(t *testing.T) {
	references := slices.Repeat([]string{"2027.100001"}, 100)
	finder, count := lookalike.NewOriginalFinder(slices.Values(references)), 0
	for _, reference := range references {
		count += len(finder.ListOriginals(reference))
	}
	if count > 310_000 {
		t.Errorf("%d equal numbers have %d originals, expected at most 310,000", len(references), count)
	}
}
