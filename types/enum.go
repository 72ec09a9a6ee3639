package types

import (
	"fmt"
	"slices"
)

func getEnumName[T ~uint8](names []string, value T) string {
	if value == 0 || int(value) >= len(names) {
		return fmt.Sprintf("invalid(%d)", uint8(value))
	}
	return names[value]
}

func parseEnumName[T ~uint8](names []string, description string, text []byte, value *T) error {
	index := slices.Index(names, string(text))
	if index < 1 {
		return fmt.Errorf("unknown %s %.80q", description, text)
	}
	*value = T(index)
	return nil
}
