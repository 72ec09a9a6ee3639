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

func TestReadmeListsExactlyTheExpectedFailures(t *testing.T) {
	repository := os.DirFS("../../..")
	readme, err := fs.ReadFile(repository, "README.md")
	if err != nil {
		t.Fatal(err)
	}
	_, section, isFound := strings.Cut(string(readme), "\n## Known issues\n")
	if !isFound {
		t.Fatal(`README.md has no section "Known issues"`)
	}
	section, _, _ = strings.Cut(section, "\n## ")

	pathByID := findExpectedFailures(t, repository)
	for _, row := range rowPattern.FindAllStringSubmatch(section, -1) {
		if pathByID[row[1]] == "" {
			t.Errorf("README.md lists the known issue %q twice, or no test passes it to ExpectFailure", row[1])
		}
		delete(pathByID, row[1])
	}
	for id, path := range pathByID {
		t.Errorf(`%s passes the id %q to ExpectFailure, expected a string literal that README.md lists under "Known issues"`, path, id)
	}
}
