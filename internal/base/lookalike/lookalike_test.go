package lookalike

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"
	"unicode"

	"golang.org/x/text/unicode/norm"
)

// spellingsByFoldedForm pins the folded forms, which are part of the protocol.
var spellingsByFoldedForm = map[string][]string{
	"pad-1": {
		"PAD-1", "pad-1", "PAD-1   ", " PAD - 1", "PAD-1\u00a0", "PAD-1\u200b", "\ufeffPAD\u00ad-1", "\u202aPAD-1\u202c", "PAD\u20131",
		"ＰＡＤ－１", "\u0420\u0410D-1", "PAD-1\ufe0f", "PAD-1\u3164", "'PAD-1", `="PAD-1"`,
	},
	"muller-1":           {"M\u00fcller-1", "Mu\u0308ller-1", "MÜLLER-1", "Muller-1"},
	"strasse":            {"Straße", "STRASSE"},
	"\u1112\u1161\u11ab": {"\ud55c", "\u1112\u1161\u11ab"},
	"123":                {"123", "000123", "+123", "123.0", "123,00", "'000123", "0123 ", "1 23"},
	"1230":               {"1230", "01230.0"},
	"-1.5":               {"-01.50", "\u22121,5"},
	"":                   {"0", "000", "0.0", " ", "\u200b"},
	"inv-001":            {"INV-001"},
	"inv-1":              {"INV-1"},
	"1-23":               {"1-23"},
	"1.2.30":             {"1.2.30"},
	"0e10":               {"0E10"},
}

func TestSpellingsHaveTheirFoldedForm(t *testing.T) {
	for expected, spellings := range spellingsByFoldedForm {
		for _, spelling := range spellings {
			if actual := string(AppendFolded([]byte("Prefix "), spelling)); actual != "Prefix "+expected {
				t.Errorf("%+q is folded to %+q, expected %+q after the prefix", spelling, actual, expected)
			}
		}
	}
}

func TestLongTextsStayDistinctAndBounded(t *testing.T) {
	for _, prefix := range []string{strings.Repeat("a", 63), strings.Repeat("\ufdfa", 21)} {
		if first := Fold(prefix + "x"); len(first) > MaxFoldedLength || first != Fold(prefix+"X") || first == Fold(prefix+"y") {
			t.Errorf("%q is folded to %q, expected at most %d bytes that depend on the last letter but not its case", prefix+"x", first, MaxFoldedLength)
		}
	}
}

func TestTableIsFrozen(t *testing.T) {
	const expected = "8acf9198b807d761e44cc06bf55dd944f91010eee4451e9edd70c7a937322812"
	if actual := fmt.Sprintf("%x", sha256.Sum256([]byte(tableText))); actual != expected {
		t.Errorf("table.txt has SHA-256 %s, expected %s; a change needs a new protocol version", actual, expected)
	}
}

// Later versions of Unicode add case pairs, so the case is compared only with the version of the table.
func TestNormalizationAndCaseDoNotChangeTheFoldedForm(t *testing.T) {
	for character := '!'; character <= 0xFFFF; character++ {
		text := "x" + string(character) + "x"
		spellings := []string{norm.NFC.String(text), norm.NFD.String(text)}
		if unicode.Version == "15.0.0" {
			spellings = append(spellings, strings.ToUpper(text), strings.ToLower(text))
		}
		for _, spelling := range spellings {
			if Fold(spelling) != Fold(text) {
				t.Errorf("%+q is folded to %+q, but %+q to %+q", text, Fold(text), spelling, Fold(spelling))
			}
		}
	}
}

func BenchmarkAppendFolded(b *testing.B) {
	buffer := make([]byte, 0, 64)
	for b.Loop() {
		AppendFolded(buffer, "INV-2027-000123")
	}
}
