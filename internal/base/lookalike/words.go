package lookalike

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"
)

// minAttachedWordLength is the number of letters from which a part of a code, as in 1001paid, is a word of its own.
const minAttachedWordLength = 3

// hanCounters are the numerals, the ordinal letters and prefix, and the signs of a year, a month, a day and a term.
const hanCounters = "〇一二三四五六七八九十百甲乙丙丁第年月日期"

// counterSequences has the counters that are neither numbers, letters nor months, each in its order.
var counterSequences = [][]string{
	strings.Fields("I II III IV V VI VII VIII IX X XI XII XIII XIV XV XVI XVII XVIII XIX XX XXI XXII XXIII XXIV XXV XXVI XXVII XXVIII XXIX XXX"),
	strings.Fields("first second third fourth fifth sixth seventh eighth ninth tenth eleventh twelfth"),
}

// span is a word of a reference: a run of letters and digits.
type span struct{ start, end int }

func isWordCharacter(character rune) bool {
	return unicode.IsLetter(character) || unicode.IsDigit(character) || unicode.IsMark(character) && !unicode.Is(unicode.Variation_Selector, character)
}

// appendWords also ends a word where Chinese or Japanese script, which has no spaces, starts or ends, and between digits and a word.
func appendWords(words []span, text string) []span {
	wasUnspaced, wasDigit := false, false
	for index, character := range text {
		end, isDigit := index+utf8.RuneLen(character), unicode.IsDigit(character)
		isUnspaced := character > unicode.MaxLatin1 && unicode.In(character, unicode.Han, unicode.Hiragana, unicode.Katakana)
		switch last := len(words) - 1; {
		case !isWordCharacter(character):
		case last < 0 || words[last].end != index || isUnspaced != wasUnspaced,
			wasDigit && !isDigit && startsWithWord(text[index:]), isDigit && !wasDigit && startsWithWord(text[words[last].start:]):
			words = append(words, span{index, end})
		default:
			words[last].end = end
		}
		wasUnspaced, wasDigit = isUnspaced, isDigit
	}
	return words
}

// startsWithWord reports whether the first letters of text are too many for a code, and are no hexadecimal digits.
func startsWithWord(text string) bool {
	letters := text[:len(text)-len(strings.TrimLeftFunc(text, unicode.IsLetter))]
	return utf8.RuneCountInString(letters) >= minAttachedWordLength && strings.Trim(letters, "abcdefABCDEF") != ""
}

// isCounter reports whether word can by itself number a payment of a series. A later letter, such as x, is more often a marker.
func isCounter(word string) bool {
	if strings.ContainsFunc(word, unicode.IsDigit) || strings.Trim(word, hanCounters) == "" {
		return true
	}
	if character, size := utf8.DecodeRuneInString(word); size == len(word) {
		return character == 'I' || strings.ContainsRune("abабαβ", unicode.ToLower(character))
	}
	if strings.Trim(word, "X") == "" || strings.EqualFold(word, "out") { // These are markers too, so they count only after their predecessors.
		return false
	}
	return strings.Trim(word, "IVX") == "" || findMonth(word) != 0 ||
		slices.ContainsFunc(counterSequences[1], func(ordinal string) bool { return strings.EqualFold(word, ordinal) })
}

// listPreviousCounters returns the words that can precede word in a series.
func listPreviousCounters(word string) (previous []string) {
	prefix := strings.TrimRight(word, "0123456789")
	if number, _ := strconv.ParseUint(word[len(prefix):], 10, 63); number > 0 { // It is 0 without digits.
		return slices.Compact([]string{fmt.Sprint(prefix, number-1), fmt.Sprintf("%s%0*d", prefix, len(word)-len(prefix), number-1)})
	}
	if character, size := utf8.DecodeRuneInString(word); size == len(word) && unicode.IsLetter(character-1) {
		previous = append(previous, string(character-1))
	}
	for _, sequence := range counterSequences {
		if index := slices.IndexFunc(sequence, func(counter string) bool { return strings.EqualFold(word, counter) }); index > 0 {
			previous = append(previous, sequence[index-1])
		}
	}
	if month := findMonth(word); month != 0 {
		previous = append(previous, listMonthNames((month+10)%12+1)...)
	}
	return previous
}

// ListPredecessors returns the references that precede reference in a series that adds counters to original.
// If one of them is used, reference continues that series, and is no note on original.
func ListPredecessors(reference, original string) (predecessors []string) {
	originalCount := strings.Count(reference, original)
	if originalCount == 0 {
		return nil
	}
	for _, word := range appendWords(nil, reference) {
		for _, counter := range listPreviousCounters(reference[word.start:word.end]) {
			if text := reference[:word.start] + counter + reference[word.end:]; strings.Count(text, original) == originalCount {
				predecessors = append(predecessors, text)
			}
		}
	}
	return predecessors
}
