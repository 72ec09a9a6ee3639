package lookalike_test

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/lookalike"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/slowtest"
)

func TestStrokesLigaturesAndFurtherQuotesMakeLookalikes(t *testing.T) {
	for _, pair := range [][2]string{
		{"O'Brien", "O´Brien"}, {"O'Brien", "O`Brien"}, {"O´Brien", "O`Brien"}, {"OBrien", "O´Brien"}, {"Łódź", "Lodz"}, {"SØREN", "Soren"},
		{"Ǿ-1", "o-1"}, {"Đukić", "Dukic"}, {"«Alfa» 6", "“Alfa” 6"}, {"Ærø", "Aero"}, {"`000123", "123"},
	} {
		if !lookalike.AreLookalikes(pair[0], pair[1]) || !lookalike.AreLookalikes(pair[1], pair[0]) {
			t.Errorf("%q are no lookalikes", pair)
		}
	}
	for _, pair := range [][2]string{{"O'Brien", "OBrien"}, {"Łódź-1", "Lodz-01"}, {"«A»1", "A1"}} {
		if lookalike.AreLookalikes(pair[0], pair[1]) {
			t.Errorf("%q are lookalikes", pair)
		}
	}
}

// Both forms are consensus rules.
func TestFormsOfEveryCharacterAreFrozen(t *testing.T) {
	slowtest.SkipIfShort(t)
	const expected = "c5ceafacd7e9eb1c770343ef5141c203f83400f75c1dbf29b9806ce49120e234"
	hash := sha256.New()
	for character := range rune(utf8.MaxRune + 1) {
		for _, text := range []string{string(character), "0" + string(character) + "7"} {
			spelling, isDifferent := lookalike.FindExtendedSpelling(text)
			fmt.Fprintln(hash, lookalike.Fold(text), spelling, isDifferent)
			if form := lookalike.ListFoldedForms(text)[1]; form != lookalike.Fold(spelling) {
				t.Errorf("the extended form of %+q is %+q, expected the folded form of %+q", text, form, spelling)
			}
		}
	}
	if actual := fmt.Sprintf("%x", hash.Sum(nil)); actual != expected {
		t.Errorf("the digest is %s, expected %s", actual, expected)
	}
}

func TestExtendedSpellingIsItsOnlyAllocation(t *testing.T) {
	text := strings.Repeat("ł", 32)
	if count := testing.AllocsPerRun(100, func() { lookalike.FindExtendedSpelling(text) }); count > 1 {
		t.Errorf("got %v allocations, expected 1", count)
	}
}

func TestFormsOfTheLongestExpansionNeedNoAllocation(t *testing.T) {
	text, buffer := "`"+strings.Repeat("\ufdfa", 21), make([]byte, 0, 128)
	count := testing.AllocsPerRun(100, func() { buffer, _ = lookalike.AppendExtendedForm(lookalike.AppendFolded(buffer[:0], text), text) })
	spelling, _ := lookalike.FindExtendedSpelling(text)
	if expected := lookalike.Fold(text) + lookalike.Fold(spelling); count > 0 || string(buffer) != expected {
		t.Errorf("got forms %x with %v allocations, expected %x with none", buffer, count, expected)
	}
}

func BenchmarkListFoldedForms(b *testing.B) {
	for name, text := range map[string]string{"strokes": strings.Repeat("ł", 28), "syllables": "ł" + strings.Repeat("각", 20), "ligatures": "ł" + strings.Repeat("\ufdfa", 20)} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				lookalike.ListFoldedForms(text)
			}
		})
	}
}
