package knownissue_test

import (
	"io/fs"
	"os"
	"regexp"
	"strings"
	"testing"
)

var (
	// callPattern captures the id of a call of ExpectFailure, and captures nothing if the id is no string literal.
	callPattern = regexp.MustCompile(`knownissue\.ExpectFailure\([^,]*,\s*(?:"([^"]*)")?`)
	rowPattern  = regexp.MustCompile("(?m)^\\| `([^`]+)` \\|")
)

// findExpectedFailures returns, for each id that a Go file of repository passes to ExpectFailure, the path of one such file.
func findExpectedFailures(t *testing.T, repository fs.FS) map[string]string {
	t.Helper()
	pathByID := map[string]string{}
	err := fs.WalkDir(repository, ".", func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && path != "." && (strings.HasPrefix(entry.Name(), ".") || entry.Name() == "node_modules" || path == "out"):
			return fs.SkipDir
		case entry.IsDir() || !strings.HasSuffix(path, ".go"):
			return nil
		}
		source, err := fs.ReadFile(repository, path)
		for _, match := range callPattern.FindAllSubmatch(source, -1) {
			pathByID[string(match[1])] = path
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return pathByID
}

// readKnownIssues returns the README's section "Known issues", followed by docs/known-issues.md.
func readKnownIssues(t *testing.T, repository fs.FS) string {
	t.Helper()
	readme, err := fs.ReadFile(repository, "README.md")
	if err != nil {
		t.Fatal(err)
	}
	_, section, isFound := strings.Cut(string(readme), "\n## Known issues\n")
	if !isFound {
		t.Fatal(`README.md has no section "Known issues"`)
	}
	section, _, _ = strings.Cut(section, "\n## ")
	page, err := fs.ReadFile(repository, "docs/known-issues.md")
	if err != nil {
		t.Fatal(err)
	}
	return section + "\n" + string(page)
}

func TestKnownIssuesAreExactlyTheExpectedFailures(t *testing.T) {
	repository := os.DirFS("../../..")
	pathByID := findExpectedFailures(t, repository)
	for _, row := range rowPattern.FindAllStringSubmatch(readKnownIssues(t, repository), -1) {
		if pathByID[row[1]] == "" {
			t.Errorf("README.md and docs/known-issues.md list the id %q twice, or no test passes it to ExpectFailure", row[1])
		}
		delete(pathByID, row[1])
	}
	for id, path := range pathByID {
		t.Errorf("%s passes the id %q to ExpectFailure, expected a string literal that docs/known-issues.md or README.md lists", path, id)
	}
}
