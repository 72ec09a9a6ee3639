package config

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"reflect"
	"sort"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
)

// Duration is a time.Duration that TOML spells as text, such as "250ms".
type Duration struct {
	time.Duration
}

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) {
	return []byte(d.String()), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) error {
	parsed, err := time.ParseDuration(string(text))
	if err != nil {
		return fmt.Errorf(`%q is not a duration; write a number and a unit, such as "250ms" or "2s"`, text)
	}
	d.Duration = parsed
	return nil
}

// KeyError reports an invalid configuration key and how to correct it.
type KeyError struct {
	Key     string
	Problem string
	Fix     string
}

// Error implements error.
func (e *KeyError) Error() string {
	return fmt.Sprintf("key %s: %s; %s", e.Key, e.Problem, e.Fix)
}

// decodeFile decodes the TOML file at path over the defaults in target.
func decodeFile(path string, target any) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := decodeText(text, target); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// decodeText decodes TOML over the defaults in target and refuses unknown keys.
func decodeText(text []byte, target any) error {
	text = bytes.TrimPrefix(text, []byte("\ufeff"))
	err := toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(target)
	if missing, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		var keyErrors []error
		for _, unknown := range missing.Errors {
			line, _ := unknown.Position()
			keyErrors = append(keyErrors, fmt.Errorf("line %d: %w", line, &KeyError{
				Key:     strings.Join(unknown.Key(), "."),
				Problem: "unknown key",
				Fix:     "remove it or use one of: " + strings.Join(listSiblingKeys(reflect.TypeOf(target), unknown.Key()), ", "),
			}))
		}
		return errors.Join(keyErrors...)
	}
	if invalid, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := invalid.Position()
		return fmt.Errorf("%s: %s; quote text and durations, and leave numbers, true and false unquoted",
			describeLine(text, line), strings.TrimPrefix(invalid.Error(), "toml: "))
	}
	if err != nil {
		return fmt.Errorf("%s: %w", describeLine(text, findRefusedLine(text, reflect.TypeOf(target).Elem(), err)), err)
	}
	return nil
}

// describeLine returns the number of a line with its content, which names the key.
func describeLine(text []byte, line int) string {
	content := ""
	if lines := strings.Split(string(text), "\n"); line >= 1 && line <= len(lines) {
		content = strings.TrimSpace(lines[line-1])
	}
	return fmt.Sprintf("line %d (%s)", line, content)
}

// findRefusedLine returns the first line up to which text fails with cause. The decoder gives no position
// for some errors of a TextUnmarshaler.
func findRefusedLine(text []byte, targetType reflect.Type, cause error) int {
	lines := bytes.SplitAfter(text, []byte("\n"))
	return 1 + sort.Search(len(lines)-1, func(index int) bool {
		err := toml.Unmarshal(bytes.Join(lines[:index+1], nil), reflect.New(targetType).Interface())
		return err != nil && err.Error() == cause.Error()
	})
}

// listSiblingKeys returns the valid keys of the deepest known table on the path of key.
func listSiblingKeys(table reflect.Type, key []string) []string {
	for table.Kind() == reflect.Pointer || table.Kind() == reflect.Slice {
		table = table.Elem()
	}
	if table.Kind() != reflect.Struct {
		return nil
	}
	var names []string
	for field := range table.Fields() {
		name, _, _ := strings.Cut(field.Tag.Get("toml"), ",")
		if len(key) > 1 && name == key[0] {
			return listSiblingKeys(field.Type, key[1:])
		}
		names = append(names, name)
	}
	return names
}

// writeFile writes value to path as TOML, with the comments of its struct tags.
func writeFile(path string, value any) error {
	text, err := toml.Marshal(value)
	if err != nil {
		return err
	}
	return vfs.WriteFileAtomically(vfs.OS{}, path, text)
}
