// Package lookalike maps the spellings of a text that a person or a spreadsheet treats as one to the same bytes.
//
// The mapping is a consensus rule and part of stored formats. It reads only its own table, so it is the same with
// every version of Go and Unicode, and any change of it needs a new protocol version.
package lookalike

//go:generate go run generate.go

import (
	"bytes"
	"crypto/sha256"
	_ "embed"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"unicode/utf8"
)

// hashedFormPrefix starts exactly the folded forms that were replaced by a hash.
const hashedFormPrefix = 1

// MaxFoldedLength bounds a result. A longer one is replaced by the byte 1 and its SHA-256.
const MaxFoldedLength = 62

// tableText has one line for each non-ASCII code point that changes: its number, then those of its replacement.
//
//go:embed table.txt
var tableText string

// replacement is what one character becomes in a folded form, and in an extended spelling.
type replacement struct{ folded, extended string }

// replacementTable has a page for each 256 code points of which one changes. A firm can fill its share of a block with
// such characters, and each validator folds them before it prevotes, so a lookup hashes nothing.
type replacementTable [utf8.MaxRune>>8 + 1]*[256]*replacement

func (t *replacementTable) findReplacement(character rune) *replacement {
	if page := t[character>>8]; page != nil {
		return page[byte(character)]
	}
	return nil
}

func (t *replacementTable) setReplacement(character rune, folded string) {
	if t[character>>8] == nil {
		t[character>>8] = new([256]*replacement)
	}
	t[character>>8][byte(character)] = &replacement{folded, getExtendedReplacement(character, folded)}
}

var getReplacements = sync.OnceValue(func() *replacementTable {
	replacements := new(replacementTable)
	for _, characters := range extendedCharacters {
		for _, character := range characters {
			replacements.setReplacement(character, string(character))
		}
	}
	for line := range strings.Lines(tableText) {
		var characters []rune
		for field := range strings.FieldsSeq(line) {
			number, err := strconv.ParseInt(field, 16, 32)
			if err != nil {
				panic(fmt.Sprintf("table.txt has the invalid line %q", line))
			}
			characters = append(characters, rune(number))
		}
		replacements.setReplacement(characters[0], string(characters[1:]))
	}
	return replacements
})

// Fold returns the folded form of text; see AppendFolded.
func Fold(text string) string { return string(AppendFolded(nil, text)) }

// AppendFolded appends text without letter case, spaces, invisible characters, accents, compatibility forms and a
// spreadsheet's text marker. A text that is one decimal number also loses its plus sign and insignificant zeros.
func AppendFolded(buffer []byte, text string) []byte {
	start := len(buffer)
	buffer = slices.Grow(buffer, len(text))[:start+len(text)]
	switch isVisible, hasNonNumeric := lowerVisibleASCII(buffer[start:], text); {
	case !isVisible:
		return appendReplacedForm(buffer[:start], text)
	case !hasNonNumeric || text[0] <= '\'' || text[0] == '=' || text[len(text)-1] <= '\'':
		buffer = trimFolded(buffer, start)
	}
	return hashLongForm(buffer, start)
}

// appendReplacedForm is AppendFolded for any text. It grows buffer only by the result.
func appendReplacedForm(buffer []byte, text string) []byte {
	var replaced [replacementBufferBytes]byte
	return append(buffer, hashLongForm(trimFolded(appendReplacements(replaced[:0], text, false), 0), 0)...)
}

// trimFolded trims buffer from start, where it has the result of appendReplacements.
func trimFolded(buffer []byte, start int) []byte {
	folded := buffer[start:]
	if len(folded) > 0 && (folded[0] < 'a' || folded[len(folded)-1] < '0') {
		// Trimming builds a set of its characters, which costs as much as all the rest.
		if first := folded[0]; first < '0' || first == '=' || folded[len(folded)-1] < '0' {
			folded = bytes.TrimRight(bytes.TrimLeft(folded, `='"`), `'"`)
		}
		folded = trimNumber(folded)
		buffer = append(buffer[:start], folded...)
	}
	return buffer
}

// TrimText returns text without the text markers at its ends, in any spelling, and folds the rest if that shortens a number.
// Folding does both only to a whole text, so a caller that embeds text in a longer one calls TrimText first.
func TrimText(text string) string {
	isOneOf := func(markers string) func(rune) bool {
		return func(character rune) bool {
			return len(bytes.Trim(appendReplacements(nil, string(character), true), markers)) == 0
		}
	}
	text = strings.TrimRightFunc(strings.TrimLeftFunc(text, isOneOf(`='"`)), isOneOf(`'"`))
	replaced := appendReplacements(nil, text, false)
	if trimmed := trimFolded(slices.Clone(replaced), 0); !bytes.Equal(trimmed, replaced) {
		return string(trimmed)
	}
	return text
}

// hashLongForm replaces buffer from start by its hash if that part exceeds MaxFoldedLength.
func hashLongForm(buffer []byte, start int) []byte {
	if len(buffer)-start > MaxFoldedLength {
		hash := sha256.Sum256(buffer[start:])
		return append(append(buffer[:start], hashedFormPrefix), hash[:]...)
	}
	return buffer
}

// lowerCaseASCII avoids a branch that references with letters and digits would mispredict.
var lowerCaseASCII = func() (table [256]byte) {
	for index := range table {
		if table[index] = byte(index); 'A' <= index && index <= 'Z' {
			table[index] += 'a' - 'A'
		}
	}
	return table
}()

func appendReplacements(buffer []byte, text string, isExtended bool) []byte {
	replacements := getReplacements()
	for _, character := range text {
		switch listed := replacements.findReplacement(character); {
		case listed != nil && isExtended:
			buffer = append(buffer, listed.extended...)
		case listed != nil:
			buffer = append(buffer, listed.folded...)
		case character <= ' ':
		case character < utf8.RuneSelf:
			buffer = append(buffer, lowerCaseASCII[character])
		case firstSyllable <= character && character <= lastSyllable:
			buffer = appendJamo(buffer, character)
		default:
			buffer = utf8.AppendRune(buffer, character)
		}
	}
	return buffer
}

// The Hangul syllables decompose arithmetically, which keeps 11,172 lines out of the table.
const firstSyllable, lastSyllable = 0xAC00, 0xD7A3

func appendJamo(buffer []byte, syllable rune) []byte {
	const leadingBase, vowelBase, trailingBase, vowelCount, trailingCount = 0x1100, 0x1161, 0x11A7, 21, 28
	index := syllable - firstSyllable
	buffer = utf8.AppendRune(buffer, leadingBase+index/(vowelCount*trailingCount))
	buffer = utf8.AppendRune(buffer, vowelBase+index/trailingCount%vowelCount)
	if trailing := index % trailingCount; trailing > 0 {
		buffer = utf8.AppendRune(buffer, trailingBase+trailing)
	}
	return buffer
}

// trimNumber rewrites a decimal number in place: "+007,50" becomes "7.5". It returns any other text unchanged.
func trimNumber(text []byte) []byte {
	signLength := 0
	if len(text) > 0 && (text[0] == '+' || text[0] == '-') {
		signLength = 1
	}
	digits, separatorIndex := text[signLength:], -1
	for index, character := range digits {
		if (character == '.' || character == ',') && separatorIndex < 0 {
			separatorIndex = index
		} else if character-'0' > 9 {
			return text
		}
	}
	if separatorIndex >= 0 {
		digits[separatorIndex] = '.'
		digits = bytes.TrimSuffix(bytes.TrimRight(digits, "0"), []byte{'.'})
	}
	digits = bytes.TrimLeft(digits, "0")
	if signLength == 1 && text[0] == '-' {
		return append(text[:1], digits...)
	}
	return digits
}
