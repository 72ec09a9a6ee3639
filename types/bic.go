package types

import (
	"fmt"
	"regexp"
	"strings"
)

var bicPattern = regexp.MustCompile(`^[A-Za-z0-9]{4}[A-Za-z]{2}[A-Za-z0-9]{2}([A-Za-z0-9]{3})?$`)

// ParseBIC returns the 11 upper-case characters of a business identifier code (ISO 9362). A code of 8 gets the branch XXX, with
// which it is equivalent.
func ParseBIC(text string) (string, error) {
	const bicLength = 11
	if !bicPattern.MatchString(text) {
		return "", fmt.Errorf("BIC %.40q must be 8 or 11 letters and digits, of which the fifth and sixth are a country code", text)
	}
	return (strings.ToUpper(text) + "XXX")[:bicLength], nil
}
