package lookalike

import (
	"bytes"
	"slices"
	"strings"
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
	var buffer [replacementBufferBytes]byte
	if _, isDifferent = findTrimmedSpelling(buffer[:0], text); !isDifferent {
		return text, false
	}
	return string(appendReplacements(buffer[:0], text, true)), true
}

// replacementBufferBytes holds the replacements of any reference: U+FDFA grows tenfold.
const replacementBufferBytes = 640

// AppendExtendedForm appends the folded form of the extended spelling of text, or nothing if it has none. Unlike
// AppendFolded of that spelling, it looks up only the characters of text, of which the spelling can have 15 times as many.
func AppendExtendedForm(buffer []byte, text string) (result []byte, isDifferent bool) {
	if !MayHaveExtendedSpelling(text) {
		return buffer, false
	}
	var spellingBuffer [replacementBufferBytes]byte
	spelling, isDifferent := findTrimmedSpelling(spellingBuffer[:0], text)
	if !isDifferent {
		return buffer, false
	}
	return append(buffer, hashLongForm(spelling, 0)...), true
}

// findTrimmedSpelling writes the extended form of text, before hashing, to emptyBuffer, and compares it with the folded form.
func findTrimmedSpelling(emptyBuffer []byte, text string) (spelling []byte, isDifferent bool) {
	var foldedBuffer [replacementBufferBytes]byte
	folded, spelling := appendReplacements(foldedBuffer[:0], text, false), appendReplacements(emptyBuffer, text, true)
	if bytes.Equal(folded, spelling) {
		return nil, false
	}
	spelling = trimFolded(spelling, 0)
	return spelling, !bytes.Equal(trimFolded(folded, 0), spelling)
}

// ListFoldedForms returns the folded forms of text and of its extended spelling, which are equal if it has none.
func ListFoldedForms(text string) [2]string {
	var buffer [replacementBufferBytes]byte
	folded := string(AppendFolded(buffer[:0], text))
	if extended, isDifferent := AppendExtendedForm(buffer[:0], text); isDifferent {
		return [2]string{folded, string(extended)}
	}
	return [2]string{folded, folded}
}

// AreLookalikes reports whether left and right, or their extended spellings, have a folded form in common.
func AreLookalikes(left, right string) bool {
	leftForms, rightForms := ListFoldedForms(left), ListFoldedForms(right)
	return slices.Contains(leftForms[:], rightForms[0]) || slices.Contains(leftForms[:], rightForms[1])
}
