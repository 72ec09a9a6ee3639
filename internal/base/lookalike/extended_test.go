package lookalike_test

import (
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/lookalike"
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
