package lookalike_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/lookalike"
)

func TestExtendedSpellingLeadsToTheFoldedFormOfItsText(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, alphabet := range []string{"aeolłØæœǾÐ中́ '\"=`´΄«»‹-1", "0001+-.,´´`«'= "} {
		characters, texts, forms := []rune(alphabet), make([]string, 1500), make([]string, 1500)
		for index := range texts {
			for range 1 + random.IntN(9) {
				texts[index] += string(characters[random.IntN(len(characters))])
			}
			forms[index] = lookalike.Fold(texts[index])
		}
		slices.Sort(forms)
		seek := func(start string) (string, bool) {
			index, _ := slices.BinarySearch(forms, start)
			return forms[index%len(forms)], index < len(forms)
		}
		formsByExtendedForm := map[string][]string{}
		for _, text := range texts {
			pair := lookalike.ListFoldedForms(text)
			if formsByExtendedForm[pair[1]] == nil {
				formsByExtendedForm[pair[1]] = lookalike.ListUnextendedForms(pair[1], seek)
			}
			if !slices.Contains(formsByExtendedForm[pair[1]], pair[0]) {
				t.Errorf("the search for %q lacks %q, the form of %q", pair[1], pair[0], text)
			}
		}
	}
}
