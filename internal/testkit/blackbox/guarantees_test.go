package blackbox

import (
	"io/fs"
	"os"
	"regexp"
	"strings"
	"testing"
)

func TestGuaranteesCiteExistingTests(t *testing.T) {
	module, isDeclared := os.DirFS("../../.."), map[string]bool{}
	declarationPattern := regexp.MustCompile(`(?m)^func (Test\w+)\(`)
	requireNoError(t, fs.WalkDir(module, ".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, "_test.go") {
			return err
		}
		source, err := fs.ReadFile(module, path)
		for _, match := range declarationPattern.FindAllSubmatch(source, -1) {
			isDeclared[string(match[1])] = true
		}
		return err
	}))
	page, err := fs.ReadFile(module, "docs/guarantees.md")
	requireNoError(t, err)
	for _, name := range regexp.MustCompile(`Test[A-Z]\w+`).FindAllString(string(page), -1) {
		if !isDeclared[name] {
			t.Errorf("docs/guarantees.md cites %s, which no test file declares", name)
		}
	}
}
