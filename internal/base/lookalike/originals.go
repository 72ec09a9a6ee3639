package lookalike

import (
	"hash/maphash"
	"iter"
	"slices"
	"strings"
	"unicode/utf8"
)

// maxKeptSymbols is the number of symbols at each end of an original, as in #1234, that ListOriginals finds beside a note.
const maxKeptSymbols = 2

// maxSearchedBytes exceeds the length of a valid reference. It bounds a search whose time is cubic in the number of words.
const maxSearchedBytes = 128

// statusWords are notes even where nothing else separates them from a code or a counter, as in PAIDRENT or "RENT paid 2".
var statusWords = strings.Fields(`paid done ok sent settled booked hold held skip void cancelled canceled old dup
	retry resend resent rerun attempt try copy versuch wiederholung kopie essai tentative copie intento reintento tentativo tentativa copia poging
	bezahlt erledigt payé pagado pagato betaald x`)

var hashSeed = maphash.MakeSeed()

// codeSeparators join the parts of a code.
const codeSeparators = "-_/."

// maxDescribedConversionCount bounds the originals that one finder derives from numbers and dates beside a description.
// That suffices for two years of dates. More are the way in which the file names its rows.
const maxDescribedConversionCount = 50_000

// maxMonthWordCount is the number of month names in two locales.
const maxMonthWordCount = 24

// OriginalFinder derives the originals of the references of one file. The zero value suits a single reference.
// Each goroutine needs its own copy.
type OriginalFinder struct {
	// hasNames says that the words before two digits, as in Müller-01, are too many to be months of an unknown locale.
	hasNames bool
	// describedConversionCount is the used part of maxDescribedConversionCount.
	describedConversionCount int
	rounding                 roundingSearch
}

// NewOriginalFinder returns the finder for a file with references.
func NewOriginalFinder(references iter.Seq[string]) (finder OriginalFinder) {
	words := map[string]bool{}
	for reference := range references {
		if finder.rounding.addReference(reference); finder.hasNames {
			continue
		}
		if word, _ := splitMonthYear(reference); word != "" {
			words[word] = true
			finder.hasNames = len(words) > maxMonthWordCount
		}
	}
	return finder
}

// ListOriginals returns the texts from which a marker, a note or a spreadsheet's conversion makes reference, up to their
// lookalikes. Whatever is added around whole words is a note, unless it only counts: RENT-7 is no original of RENT-7/2,
// RENT-7 Feb or RENT-7 part 2. It is no consensus rule.
func (f *OriginalFinder) ListOriginals(reference string) []string {
	if len(reference) > maxSearchedBytes {
		return nil
	}
	var originals []string
	for text, isMarker := range iterateUnmarkedTexts(reference) {
		if originals = append(originals, text); isMarker {
			originals = appendUnroundedNumbers(f.appendUnconvertedTexts(originals, text), text, 0)
		} else if count := len(originals); f.describedConversionCount < maxDescribedConversionCount {
			originals = appendUnroundedNumbers(f.appendUnconvertedTexts(originals, text), text, 0)
			f.describedConversionCount += len(originals) - count
		}
	}
	// The unrounded numbers are distinct, and too many for the search of removeLookalikes.
	return appendUnroundedNumbers(removeLookalikes(f.appendUnconvertedTexts(originals, reference), reference), reference, f.rounding.getLostDigitCount(reference))
}

// removeLookalikes removes from originals each lookalike of reference or of an earlier element.
func removeLookalikes(originals []string, reference string) []string {
	if len(originals) == 0 {
		return nil
	}
	// Hashes of the folded forms save an allocation for each original. The seed is random, so no input makes them collide.
	var buffer [maxSearchedBytes]byte
	hashes := append(make([]uint64, 0, maxSearchedBytes), maphash.Bytes(hashSeed, AppendFolded(buffer[:0], reference)))
	return slices.DeleteFunc(originals, func(original string) bool {
		hash := maphash.Bytes(hashSeed, AppendFolded(buffer[:0], original))
		if slices.Contains(hashes, hash) {
			return true
		}
		hashes = append(hashes, hash)
		return false
	})
}

// wordTally describes consecutive words.
type wordTally struct {
	// labelCount counts the words that are no counters, and secondCount those that are the number 2.
	wordCount, labelCount, statusCount, secondCount int
}

func (t wordTally) addTally(other wordTally, sign int) wordTally {
	return wordTally{t.wordCount + sign*other.wordCount, t.labelCount + sign*other.labelCount, t.statusCount + sign*other.statusCount, t.secondCount + sign*other.secondCount}
}

func tallyWord(word string) wordTally {
	switch {
	case strings.TrimLeft(word, "0") == "2":
		return wordTally{wordCount: 1, secondCount: 1}
	case isCounter(word):
		return wordTally{wordCount: 1}
	case isStatus(word):
		return wordTally{wordCount: 1, labelCount: 1, statusCount: 1}
	}
	return wordTally{wordCount: 1, labelCount: 1}
}

// isNote reports whether the words of t, which were added to a text, can be a note on it. That text was the first
// of its series, so "part 2" continues it. ListPredecessors covers the later parts.
func (t wordTally) isNote() bool {
	return t.wordCount == 0 || t.statusCount > 0 || (t.labelCount > 0 && (t.secondCount != 1 || t.wordCount != 2))
}

func isCodeSeparator(gap string) bool { return len(gap) == 1 && strings.Contains(codeSeparators, gap) }

// iterateUnmarkedTexts yields each part of text that has only symbols and a note around it, and whether that note is a
// status or at most one separate word.
func iterateUnmarkedTexts(text string) iter.Seq2[string, bool] {
	var wordBuffer [16]span
	words, sums := appendWords(wordBuffer[:0], text), make([]wordTally, 1, len(wordBuffer)+1)
	for index, word := range words {
		sums = append(sums, sums[index].addTally(tallyWord(text[word.start:word.end]), 1))
	}
	isJoined := func(index int) bool { // It is true if a separator joins the word at index to the previous one.
		return index > 0 && index < len(words) && (words[index-1].end == words[index].start || isCodeSeparator(text[words[index-1].end:words[index].start]))
	}
	return func(yield func(string, bool) bool) {
		var prefixBuffer, suffixBuffer [maxKeptSymbols + 1]string
		for first := range words {
			prefixes := appendTrimmedTexts(prefixBuffer[:0], text[:words[first].start], trimLastSymbol, isJoined(first))
			continuesNumber := isJoined(first) && sums[first].labelCount == sums[first-1].labelCount
			for last := first; last < len(words); last++ {
				start, end := words[first].start, words[last].end
				added := sums[len(words)].addTally(sums[last+1], -1).addTally(sums[first], 1)
				// The 01 of 2027-01 is no reference.
				if end-start == len(text) || !added.isNote() || (continuesNumber && end-start <= len("01") && added.statusCount == 0) {
					continue
				}
				isMarker := added.statusCount > 0 || (added.wordCount <= 1 && !isJoined(first) && !isJoined(last+1))
				for _, prefix := range prefixes {
					for _, suffix := range appendTrimmedTexts(suffixBuffer[:0], text[end:], trimFirstSymbol, isJoined(last+1)) {
						if !yield(text[len(prefix):len(text)-len(suffix)], isMarker) {
							return
						}
					}
				}
			}
		}
		for _, word := range statusWords {
			restLength := len(text) - len(word)
			if restLength > 0 && (isStatusWord(text[:len(word)], word) && !yield(text[len(word):], true) || isStatusWord(text[restLength:], word) && !yield(text[:restLength], true)) {
				return
			}
		}
	}
}

// isStatusWord takes a capital letter for a part of a code.
func isStatusWord(text, word string) bool {
	return text == word || (len(word) > 1 && strings.EqualFold(text, word))
}

// appendTrimmedTexts appends to the empty texts text and, unless its only symbol is a separator, what remains of it after
// each of up to maxKeptSymbols effective calls of trimSymbol. It keeps a space only with the symbol behind it, because folding drops spaces.
func appendTrimmedTexts(texts []string, text string, trimSymbol func(string) string, isJoined bool) []string {
	texts = append(texts, text)
	for count := 0; count < maxKeptSymbols && !isJoined; count++ {
		trimmed := trimSymbol(text)
		if isSpace := strings.Count(trimmed, " ") < strings.Count(text, " "); trimmed != text && !isSpace {
			texts = append(texts, trimmed)
		}
		text = trimmed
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
