package tablefile

import (
	"regexp"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/unicode/norm"
)

// unmarkedPattern has the error values, rounded numbers and dates that lose their apostrophe.
var unmarkedPattern = func() *regexp.Regexp {
	const month = `(Jan|Feb|Mar|Mrz|Mär|Apr|May|Mai|Jun|Jul|Aug|Sep|Oct|Okt|Nov|Dec|Dez)`
	return regexp.MustCompile(`^(#(#+|[^\d]+0?[!?]|N/?[AVDB]|Н/Д)|Err:\d{3}|NaN|nan|NULL|null|None|undefined|N/A|[1-9]\d{14}0+|` +
		`(\d\d?/\d\d?/(\d\d|\d{4})|\d\d\.\d\d\.(\d\d|\d{4})|\d\d?(-|\. )` + month + `(-\d\d)?)( \d\d?:\d\d)?|` + month + `[- ]\d\d)$`)
}()

// ParseReference returns the reference that a payment file pays under if its cell holds text. It is in NFC, and keeps a
// leading apostrophe except before a fixed set of forms. That set decides the identity of rows that are already paid,
// so it must never change, and does not follow lookalike.CheckDamage.
func ParseReference(text string) string {
	reference := norm.NFC.String(strings.TrimSpace(text))
	if marked, isMarked := strings.CutPrefix(reference, "'"); isMarked && (unmarkedPattern.MatchString(marked) || isWindows1252Misreading(marked)) {
		return marked
	}
	return reference
}

func isWindows1252Misreading(text string) bool {
	original, err := charmap.Windows1252.NewEncoder().String(text)
	return utf8.RuneCountInString(text) < len(text) && (strings.ContainsRune(text, utf8.RuneError) || (err == nil && utf8.ValidString(original)))
}
