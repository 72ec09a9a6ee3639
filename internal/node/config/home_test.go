package config

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
)

func TestSignerMarkInsideTheDataDirectoryIsRefused(t *testing.T) {
	directory, settings := t.TempDir(), NewDefault()
	settings.ValidatorKeyFile = "validator.key"
	if err := settings.WriteFile(filepath.Join(directory, FileName)); err != nil {
		t.Fatal(err)
	}
	for override, expected := range map[string]string{
		"signer_mark_file=data/signer.mark": "is inside data_directory",
		"data_directory=" + directory:       "is inside data_directory",
		"signer_mark_file=data.mark":        "<nil>",
	} {
		if _, err := LoadConfig(directory, override); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("%s: the error is %v, expected %q", override, err, expected)
		}
	}
}
