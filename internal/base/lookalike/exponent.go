package lookalike

import (
	"errors"
	"regexp"
	"strings"
)

// exponentPattern leaves out codes such as 12E3, which no program prints for a number.
var exponentPattern = regexp.MustCompile(`^[+-]?(\d+([.,]\d*)?[eE]\+\d+|\d[.,]\d+[eE]-?\d+|\d[eE]-\d\d)$`)

// ErrExponent is the refusal of a reference for which HasExponent holds.
var ErrExponent = errors.New("has an exponent, so a spreadsheet has probably dropped digits; " +
	"restore the original, or start the reference with an apostrophe if this is the original")

// HasExponent reports whether reference is a number as a spreadsheet abbreviates it. The digits that identify the
// original are lost, so no folding can match the two.
func HasExponent(reference string) bool {
	return reference != "" && reference[0] <= '9' && strings.ContainsAny(reference, "eE") && strings.ContainsAny(reference, "+-.,") &&
		strings.Trim(reference, "0123456789+-.,eE") == "" && exponentPattern.MatchString(reference)
}
