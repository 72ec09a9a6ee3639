package action

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// roleNames is indexed by the bit of each role.
var roleNames = []string{"admin", "submit", "approve", "read", "follow"}

// FormatRoles returns the names of roles, separated by commas, or "none".
func FormatRoles(roles types.Roles) string {
	var names []string
	for bit, name := range roleNames {
		if roles&(1<<bit) != 0 {
			names = append(names, name)
		}
	}
	return cmp.Or(strings.Join(names, ","), "none")
}

// ParseRoles reads what FormatRoles returns, in any order and letter case.
func ParseRoles(text string) (roles types.Roles, err error) {
	if strings.EqualFold(text, "none") {
		return 0, nil
	}
	for name := range strings.SplitSeq(text, ",") {
		bit := slices.Index(roleNames, strings.ToLower(strings.TrimSpace(name)))
		if bit < 0 {
			return 0, fmt.Errorf("role %q is not one of %s, or none", name, strings.Join(roleNames, ", "))
		}
		roles |= 1 << bit
	}
	return roles, nil
}
