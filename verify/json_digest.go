package verify

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
)

var (
	errNull         = errors.New("a value is null")
	errNotCanonical = errors.New("a member is missing, misspelled or not in canonical form")
)

// checkSameJSONValue fails unless two well-formed texts differ only in white space, member order and string escapes, and have
// no null and no repeated member. It ignores the members ignoredNames of the outermost object, which may be null. Its memory does not
// grow with the length of a list.
func checkSameJSONValue(actual, expected []byte, ignoredNames ...string) error {
	actualDigest, err := digestJSONText(actual, ignoredNames)
	if err != nil {
		return err
	}
	if expectedDigest, err := digestJSONText(expected, ignoredNames); err != nil || actualDigest != expectedDigest {
		return errNotCanonical
	}
	return nil
}

func digestJSONText(text []byte, ignoredNames []string) (string, error) {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	return digestJSONValue(decoder, ignoredNames)
}

// digestJSONValue reads one value. The result starts with a tag of its type, and a container's is a hash.
func digestJSONValue(decoder *json.Decoder, ignoredNames []string) (string, error) {
	token, err := decoder.Token()
	if err != nil {
		return "", err
	}
	switch token := token.(type) {
	case nil:
		return "", errNull
	case string:
		return "s" + token, nil
	case json.Delim:
		hasher := sha256.New()
		addText := func(text string) { _, _ = fmt.Fprintf(hasher, "%d:%s", len(text), text) } // A hash never fails.
		if token == '[' {
			err = digestJSONElements(decoder, addText)
		} else {
			err = digestJSONMembers(decoder, ignoredNames, addText)
		}
		if err == nil {
			_, err = decoder.Token()
		}
		return string(hasher.Sum([]byte{byte(token)})), err
	default:
		return fmt.Sprint("v", token), nil
	}
}

func digestJSONElements(decoder *json.Decoder, addText func(string)) error {
	for number := 1; decoder.More(); number++ {
		digest, err := digestJSONValue(decoder, nil)
		if err != nil {
			return fmt.Errorf("%d: %w", number, err)
		}
		addText(digest)
	}
	return nil
}

func digestJSONMembers(decoder *json.Decoder, ignoredNames []string, addText func(string)) error {
	digests := map[string]string{}
	for decoder.More() {
		token, err := decoder.Token()
		if err != nil {
			return err
		}
		name, _ := token.(string)
		if _, isRepeated := digests[name]; isRepeated {
			return fmt.Errorf("member %.40q is repeated", name)
		}
		if digests[name], err = digestJSONValue(decoder, nil); err != nil && (err != errNull || !slices.Contains(ignoredNames, name)) { //nolint:errorlint // A nested null is wrapped.
			return fmt.Errorf("%.40s: %w", name, err)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(digests)) {
		if !slices.Contains(ignoredNames, name) {
			addText(name)
			addText(digests[name])
		}
	}
	return nil
}
