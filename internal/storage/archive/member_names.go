package archive

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strings"
)

// checkMemberNames fails if a member name of the JSON text data is not in lower case. One flipped bit changes the case of
// a letter. encoding/json ignores that, so no checksum of the decoded values shows it, but other readers refuse the object.
func checkMemberNames(data []byte) error {
	pending := []any{nil}
	if err := json.Unmarshal(bytes.TrimPrefix(data, []byte("\uFEFF")), &pending[0]); err != nil {
		return err
	}
	for ; len(pending) > 0; pending = pending[1:] {
		switch value := pending[0].(type) {
		case []any:
			pending = append(pending, value...)
		case map[string]any:
			for name, member := range value {
				if expected := strings.ToLower(name); name != expected {
					return fmt.Errorf("a member name is %q, expected %q", name, expected)
				}
				pending = append(pending, member)
			}
		}
	}
	return nil
}
