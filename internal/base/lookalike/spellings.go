package lookalike

import (
	"regexp"
	"strings"
	"unicode"
)

// maxRecasedWordCount bounds the words whose letter case ListCaseSpellings varies independently.
const maxRecasedWordCount = 3

var (
	plainNumberPattern = regexp.MustCompile(`^\d*(\.\d+)?$`)
	letterRunPattern   = regexp.MustCompile(`\pL+`)
)

// ListNumberSpellings returns the common lookalikes of text, of up to maxLength bytes, if that is a number which the format General
// keeps: with leading or trailing zeros, a plus sign, or either separator. A reference that embeds a number does not fold those.
func ListNumberSpellings(text string, maxLength int) (spellings []string) {
	number := Fold(text)
	whole, fraction, _ := strings.Cut(number, ".")
	if (fraction != "" && len(number) > generalWidth) || !strings.ContainsFunc(text, unicode.IsDigit) || !plainNumberPattern.MatchString(number) {
		return nil
	}
	if whole == "" {
		whole = "0"
	}
	for _, zeros := range []string{"", "0", "00"} {
		if fraction+zeros != "" {
			spellings = append(spellings, whole+"."+fraction+zeros, whole+","+fraction+zeros)
		}
	}
	if fraction == "" {
		for spellings = append(spellings, "+"+whole); len(whole) <= maxLength; whole = "0" + whole {
			spellings = append(spellings, whole)
		}
	}
	return spellings
}

// ListCaseSpellings returns text with its first words each in lower, upper or title case, and the others all in lower or upper case.
func ListCaseSpellings(text string) []string {
	prefixes, end := []string{""}, 0
	for _, word := range letterRunPattern.FindAllStringIndex(text, maxRecasedWordCount) {
		lower := []rune(strings.ToLower(text[word[0]:word[1]]))
		var extended []string
		for _, prefix := range prefixes {
			prefix += text[end:word[0]]
			extended = append(extended, prefix+string(lower), prefix+strings.ToUpper(string(lower)), prefix+strings.ToUpper(string(lower[:1]))+string(lower[1:]))
		}
		prefixes, end = extended, word[1]
	}
	var spellings []string
	for _, prefix := range prefixes {
		spellings = append(spellings, prefix+strings.ToLower(text[end:]), prefix+strings.ToUpper(text[end:]))
	}
	return spellings
}
