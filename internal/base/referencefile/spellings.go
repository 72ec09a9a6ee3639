package referencefile

import (
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/lookalike"
)

// The widest fields whose padding listSpellings tries.
const maxSpacePaddedWidth, maxZeroPaddedWidth = 40, 20

// listSpellings returns the common lookalikes of reference. A hash hides any other from a search.
func listSpellings(reference string) []string {
	folded := lookalike.Fold(reference)
	visible := strings.Trim(strings.Map(func(character rune) rune {
		if unicode.Is(unicode.Cf, character) {
			return -1
		}
		return character
	}, reference), " \u00a0'=\"")
	plainSpellings := []string{visible, folded, strings.ToUpper(visible), strings.ToLower(visible), norm.NFC.String(visible), norm.NFD.String(visible)}
	slices.Sort(plainSpellings)
	var spellings []string
	for _, plain := range slices.Compact(plainSpellings) {
		spellings = append(spellings, plain, " "+plain, "'"+plain, "\ufeff"+plain, plain+"\u00a0", plain+"\u200b")
	}
	for width := len(visible) + 1; width <= maxSpacePaddedWidth; width++ {
		spellings = append(spellings, visible+strings.Repeat(" ", width-len(visible)))
	}
	if strings.Trim(folded, "0123456789") == "" {
		spellings = append(spellings, folded+".0")
		for width := len(folded) + 1; width <= maxZeroPaddedWidth; width++ {
			spellings = append(spellings, strings.Repeat("0", width-len(folded))+folded)
		}
	}
	return spellings
}
