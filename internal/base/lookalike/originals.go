package lookalike

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// maxKeptSymbols is the number of symbols at each end of an original, as in #1234, that ListOriginals finds beside a note.
const maxKeptSymbols = 2

// statusWords make any text around them a note, even without a space or with a date.
var statusWords = strings.Fields(`paid done ok sent settled booked hold held skip void cancelled canceled old dup
	bezahlt erledigt payé paye pagado pagato pago betaald x`)

// span is a run of letters and digits in a reference.
type span struct{ start, end int }

func isWordCharacter(character rune) bool {
	return unicode.IsLetter(character) || unicode.IsDigit(character) || unicode.IsMark(character) && !unicode.Is(unicode.Variation_Selector, character)
}

func appendWords(words []span, text string) []span {
	for index, character := range text {
		end := index + utf8.RuneLen(character)
		switch {
		case !isWordCharacter(character):
		case len(words) > 0 && words[len(words)-1].end == index:
			words[len(words)-1].end = end
		default:
			words = append(words, span{index, end})
		}
	}
	return words
}

// ListOriginals returns the texts from which a marker, a note or a spreadsheet's conversion makes reference, up to
// their lookalikes. It leaves out what continues a series: RENT-7 is no original of RENT-70, RENT-7/2 or RENT-7 Feb.
// It is no consensus rule.
func ListOriginals(reference string) []string {
	originals := appendUnmarkedTexts(nil, reference)
	for _, text := range originals {
		originals = appendUnconvertedTexts(originals, text)
	}
	if originals = appendUnconvertedTexts(originals, reference); len(originals) == 0 {
		return nil
	}
	isListed := map[string]bool{Fold(reference): true}
	return slices.DeleteFunc(originals, func(original string) bool {
		folded := Fold(original)
		isRepeated := isListed[folded]
		isListed[folded] = true
		return isRepeated
	})
}

// appendUnmarkedTexts appends each part of text that has only symbols and notes before and after it.
func appendUnmarkedTexts(texts []string, text string) []string {
	var buffer [16]span
	words := appendWords(buffer[:0], text)
	for first := range words {
		for last := first; last < len(words); last++ {
			start, end := words[first].start, words[last].end
			if end-start == len(text) || !isNote(text, words[:first], words[first], text[start:end]) || !isNote(text, words[last+1:], words[last], text[start:end]) {
				continue
			}
			for _, prefix := range listTrimmedTexts(text[:start], trimLastSymbol) {
				for _, suffix := range listTrimmedTexts(text[end:], trimFirstSymbol) {
					texts = append(texts, text[len(prefix):len(text)-len(suffix)])
				}
			}
		}
	}
	for _, word := range statusWords {
		if restLength := len(text) - len(word); restLength > 0 && isStatusWord(text[:len(word)], word) {
			texts = append(texts, text[len(word):])
		} else if restLength > 0 && isStatusWord(text[restLength:], word) {
			texts = append(texts, text[:restLength])
		}
	}
	return texts
}

// isStatusWord takes a capital letter for a part of a code.
func isStatusWord(text, word string) bool {
	return text == word || (len(word) > 1 && strings.EqualFold(text, word))
}

// listTrimmedTexts returns text, and what remains of it after each of up to maxKeptSymbols effective calls of trimSymbol.
func listTrimmedTexts(text string, trimSymbol func(string) string) []string {
	texts := []string{text}
	for trimmed := trimSymbol(text); trimmed != text && len(texts) <= maxKeptSymbols; text, trimmed = trimmed, trimSymbol(trimmed) {
		texts = append(texts, trimmed)
	}
	return texts
}

func trimLastSymbol(text string) string {
	if character, size := utf8.DecodeLastRuneInString(text); !isWordCharacter(character) {
		return text[:len(text)-size]
	}
	return text
}

func trimFirstSymbol(text string) string {
	if character, size := utf8.DecodeRuneInString(text); !isWordCharacter(character) {
		return text[size:]
	}
	return text
}

// isNote reports whether the words of text on one side of original, whose nearest word is neighbor, can be a note on it.
func isNote(text string, words []span, neighbor span, original string) bool {
	if len(words) == 0 {
		return true
	}
	isSerial := false
	for _, bounds := range words {
		word := text[bounds.start:bounds.end]
		if slices.ContainsFunc(statusWords, func(status string) bool { return len(status) == len(word) && strings.EqualFold(word, status) }) {
			return true
		}
		isSerial = isSerial || strings.ContainsFunc(word, unicode.IsDigit) || (len(word) == 1 && len(words) == 1) || strings.Trim(word, "IVX") == ""
	}
	if isSerial || !strings.ContainsFunc(original, unicode.IsDigit) {
		return false
	}
	gap := text[min(neighbor.end, words[len(words)-1].end):max(neighbor.start, words[0].start)]
	// In INV-1001 and 1001-INV, the word belongs to the number.
	isCode := strings.Trim(gap, "-_/.") == "" && !strings.ContainsFunc(text[neighbor.start:neighbor.end], isNotDigit)
	isCode = isCode && (words[0].start < neighbor.start || !strings.ContainsFunc(original, unicode.IsLetter))
	return !isCode && !slices.ContainsFunc(words, func(bounds span) bool {
		word := strings.ToLower(text[bounds.start:bounds.end])
		return slices.Contains(monthNames, word) || slices.Contains(fullMonthNames, word)
	})
}
