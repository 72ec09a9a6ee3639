package lookalike

import (
	"bytes"
	"slices"
	"strings"
	"unicode/utf8"
)

// spacingAccents stand for an apostrophe on many keyboards. The table drops them, because they decompose into a space and a mark.
const spacingAccents = "\u00b4\u0384\u1ffd"

// extendedCharacters has, by replacement, what the table leaves: letters with a stroke or a hook, ligatures, and further kinds of quote.
var extendedCharacters = map[string]string{
	"a": "ⱥ", "b": "ƀɓ", "c": "ȼƈ", "d": "đðɖɗ", "e": "ɇ", "f": "ƒ", "g": "ǥɠ", "h": "ħ", "i": "ɨ", "j": "ɉ", "k": "ƙ", "l": "łƚ", "n": "ɲ",
	"o": "ø", "p": "ƥ", "r": "ɍ", "t": "ŧⱦƭ", "u": "ʉ", "y": "ɏƴ", "z": "ƶ", "ae": "æ", "oe": "œ", "'": "`‹›ʹʻʽˊˋ‵", `"`: "«»ʺ〝〞〟「」『』",
}

var extendedReplacer = func() *strings.Replacer {
	var pairs []string
	for replacement, characters := range extendedCharacters {
		for _, character := range characters {
			pairs = append(pairs, string(character), replacement)
		}
	}
	return strings.NewReplacer(pairs...)
}()

func getExtendedReplacement(character rune, folded string) string {
	if strings.ContainsRune(spacingAccents, character) {
		return "'"
	}
	return extendedReplacer.Replace(folded)
}

// FindExtendedSpelling returns a spelling of text without strokes, ligatures and the kinds of quote that AppendFolded
// keeps apart, if its folded form is another than that of text. It is a consensus rule from protocol 3 on.
func FindExtendedSpelling(text string) (spelling string, isDifferent bool) {
	if !MayHaveExtendedSpelling(text) {
		return text, false
	}
	var foldedBuffer, extendedBuffer [256]byte
	folded, extended := appendReplacements(foldedBuffer[:0], text, false), appendReplacements(extendedBuffer[:0], text, true)
	if bytes.Equal(folded, extended) {
		return text, false
	}
	if spelling = string(extended); bytes.Equal(finishFolded(folded, 0), finishFolded(extended, 0)) {
		return text, false
	}
	return spelling, true
}

// MayHaveExtendedSpelling reports false only if text has no extended spelling. It reads bytes instead of runes,
// because each validator calls it for each row.
func MayHaveExtendedSpelling(text string) bool {
	for index := range len(text) {
		if text[index] >= utf8.RuneSelf || text[index] == '`' {
			return true
		}
	}
	return false
}

// ListFoldedForms returns the folded forms of text and of its extended spelling, which are equal if it has none.
func ListFoldedForms(text string) [2]string {
	spelling, _ := FindExtendedSpelling(text)
	return [2]string{Fold(text), Fold(spelling)}
}

// AreLookalikes reports whether left and right, or their extended spellings, have a folded form in common.
func AreLookalikes(left, right string) bool {
	leftForms, rightForms := ListFoldedForms(left), ListFoldedForms(right)
	return slices.Contains(leftForms[:], rightForms[0]) || slices.Contains(leftForms[:], rightForms[1])
}
