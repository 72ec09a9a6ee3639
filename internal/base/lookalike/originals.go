package lookalike

import (
	"iter"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// maxKeptSymbols is the number of symbols at each end of an original, as in #1234, that ListOriginals finds beside a note.
const maxKeptSymbols = 2

// maxSearchedBytes exceeds the length of a valid reference. It bounds a search whose time is cubic in the number of words.
const maxSearchedBytes = 128

// statusWords make any text around them a note, even without a space or with a date.
var statusWords = strings.Fields(`paid done ok sent settled booked hold held skip void cancelled canceled old dup
	bezahlt erledigt payé paye pagado pagato pago betaald x`)

// nounStatusWords also mean "payment" or "payroll", so with one number or month they continue a series.
var nounStatusWords = []string{"pago", "paye"}

// noteWordPattern matches a participle or another word that is no part of a code, and precedes no month.
var noteWordPattern = regexp.MustCompile(`(?i)^([a-z]{3,}ed|re(send|sent|try|run)|copy|duplicate|all)$`)

// hanSerials are the numerals, the ordinal letters and the sign of a month.
const hanSerials = "〇一二三四五六七八九十甲乙丙丁月"

// codeSeparators join the parts of a code.
const codeSeparators = "-_/."

// span is a run of letters and digits in a reference.
type span struct{ start, end int }

func isWordCharacter(character rune) bool {
	return unicode.IsLetter(character) || unicode.IsDigit(character) || unicode.IsMark(character) && !unicode.Is(unicode.Variation_Selector, character)
}

// appendWords also ends a word where Chinese or Japanese script, which has no spaces, starts or ends.
func appendWords(words []span, text string) []span {
	wasUnspaced := false
	for index, character := range text {
		end := index + utf8.RuneLen(character)
		isUnspaced := character > unicode.MaxLatin1 && unicode.In(character, unicode.Han, unicode.Hiragana, unicode.Katakana)
		switch {
		case !isWordCharacter(character):
		case len(words) > 0 && words[len(words)-1].end == index && isUnspaced == wasUnspaced:
			words[len(words)-1].end = end
		default:
			words = append(words, span{index, end})
		}
		wasUnspaced = isUnspaced
	}
	return words
}

// maxMonthWordCount is the number of month names in two locales.
const maxMonthWordCount = 24

// OriginalFinder derives the originals of the references of one file. The zero value suits a single reference.
type OriginalFinder struct {
	// hasNames says that the words before two digits, as in Müller-01, are too many to be months of an unknown locale.
	hasNames bool
}

// NewOriginalFinder returns the finder for a file with references.
func NewOriginalFinder(references iter.Seq[string]) OriginalFinder {
	words := map[string]bool{}
	for reference := range references {
		if word, _ := splitMonthYear(reference); word != "" {
			if words[word] = true; len(words) > maxMonthWordCount {
				return OriginalFinder{hasNames: true}
			}
		}
	}
	return OriginalFinder{}
}

// ListOriginals returns the texts from which a marker, a note or a spreadsheet's conversion makes reference, up to
// their lookalikes. It leaves out what continues a series: RENT-7 is no original of RENT-70, RENT-7/2 or RENT-7 Feb.
// It is no consensus rule.
func (f OriginalFinder) ListOriginals(reference string) []string {
	if len(reference) > maxSearchedBytes {
		return nil
	}
	originals := appendUnmarkedTexts(nil, reference)
	for _, text := range originals {
		// A spreadsheet converts only a whole cell, so a date after a description, as in "Salary Smith 2027-02-01", is as typed.
		mayBeDate := strings.ContainsFunc(text, func(character rune) bool { return character == '-' || unicode.IsLetter(character) })
		if before, after, _ := strings.Cut(reference, text); !mayBeDate || isMarker(before+" "+after) {
			originals = f.appendUnconvertedTexts(originals, text)
		}
	}
	if originals = f.appendUnconvertedTexts(originals, reference); len(originals) == 0 {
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

func isStatus(word string) bool {
	return slices.ContainsFunc(statusWords, func(status string) bool { return len(status) == len(word) && strings.EqualFold(word, status) })
}

// isMarker reports whether text has at most one word, or a word that only notes have.
func isMarker(text string) bool {
	words := strings.FieldsFunc(text, func(character rune) bool { return !isWordCharacter(character) })
	return len(words) <= 1 || slices.ContainsFunc(words, isStatus) || slices.ContainsFunc(words, isNoteWord)
}

func isNoteWord(word string) bool {
	// The pattern is slow, so the last letter excludes most words first.
	return len(word) > 2 && strings.IndexByte("deltynDELTYN", word[len(word)-1]) >= 0 && noteWordPattern.MatchString(word)
}

// isLetter reports whether word is one letter of an alphabet. A Han character is a whole word.
func isLetter(word string) bool {
	character, size := utf8.DecodeRuneInString(word)
	return size == len(word) && !unicode.Is(unicode.Han, character)
}

// isNote reports whether the words of text on one side of original, whose nearest word is neighbor, can be a note on it.
func isNote(text string, words []span, neighbor span, original string) bool {
	if len(words) == 0 {
		return true
	}
	gap := text[min(neighbor.end, words[len(words)-1].end):max(neighbor.start, words[0].start)]
	isJoined := gap != "" && strings.Trim(gap, codeSeparators) == ""
	serialCount, hasNounStatus, hasNoteWord := 0, false, false
	for _, bounds := range words {
		word := text[bounds.start:bounds.end]
		isOnlyLetter := len(words) == 1 && isLetter(word)
		switch {
		case isOnlyLetter && isJoined: // Also X, which is otherwise a status.
			return false
		case isStatus(word):
			if !slices.Contains(nounStatusWords, strings.ToLower(word)) {
				return true
			}
			hasNounStatus = true
		case isOnlyLetter || strings.ContainsFunc(word, unicode.IsDigit) || strings.Trim(word, "IVX") == "" || strings.ContainsAny(word, hanSerials):
			serialCount++
		case findMonth(word) != 0:
			if !hasNoteWord || !slices.Contains(wordLikeMonthNames, strings.ToLower(word)) {
				serialCount++
			}
		default:
			hasNoteWord = hasNoteWord || isNoteWord(word)
		}
	}
	if hasNounStatus {
		return serialCount != 1 // More are a date.
	}
	if serialCount > 0 || !strings.ContainsFunc(original, unicode.IsDigit) {
		return false
	}
	// In INV-1001 and 1001-INV, the word belongs to the number.
	isCode := isJoined && !strings.ContainsFunc(text[neighbor.start:neighbor.end], isNotDigit)
	isCode = isCode && (words[0].start < neighbor.start || !strings.ContainsFunc(original, unicode.IsLetter))
	return hasNoteWord || !isCode
}
