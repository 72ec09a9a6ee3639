package lookalike

import "strings"

// HashedFormPrefix starts exactly the folded forms that were replaced by a hash.
const HashedFormPrefix = "\x01"

// ListUnextendedForms searches a sorted set of folded forms, of which seek returns the first at or above start. The result has
// that of every text whose extended spelling folds to form, unless either is hashed. It can have other forms too.
func ListUnextendedForms(form string, seek func(start string) (next string, isFound bool)) (forms []string) {
	targets := []string{form}
	if strings.Contains(form, "'") {
		// Without its spacingAccents, the text may be a number that has lost zeros.
		targets = append(targets, Fold(strings.ReplaceAll(form, "'", "")))
	}
	for _, target := range targets {
		search := formSearch{target: target, seek: seek, trimmedCharacters: `='"` + extendedCharacters["'"] + extendedCharacters[`"`], isVisited: map[searchStep]bool{}}
		if strings.Trim(target, "-.0123456789") == "" {
			search.trimmedCharacters += "+0.,"
		}
		forms = search.appendForms(forms, "", target)
	}
	return forms
}

type formSearch struct {
	target string
	seek   func(string) (string, bool)
	// trimmedCharacters are those that folding may have removed from an end of target.
	trimmedCharacters string
	isVisited         map[searchStep]bool
}

type searchStep struct{ prefix, rest string }

// appendForms appends the forms of the set that consist of prefix and a spelling of rest, which is a suffix of the target.
func (s *formSearch) appendForms(forms []string, prefix, rest string) []string {
	next, isFound := s.seek(prefix)
	if !isFound || !strings.HasPrefix(next, prefix) || s.isVisited[searchStep{prefix, rest}] {
		return forms
	}
	s.isVisited[searchStep{prefix, rest}] = true
	replaceStart := func(length int, characters string) {
		for _, character := range characters {
			forms = s.appendForms(forms, prefix+string(character), rest[length:])
		}
	}
	if rest == "" || len(rest) >= len(strings.TrimPrefix(s.target, "-")) {
		replaceStart(0, s.trimmedCharacters)
	}
	if rest == "" {
		if next == prefix {
			forms = append(forms, prefix)
		}
		return forms
	}
	for length := 1; length <= min(len(rest), 2); length++ {
		replaceStart(length, extendedCharacters[rest[:length]])
	}
	switch rest[0] {
	case '.':
		replaceStart(1, ",")
	case '\'':
		forms = s.appendForms(forms, prefix, rest[1:])
	}
	return s.appendForms(forms, prefix+rest[:1], rest[1:])
}
