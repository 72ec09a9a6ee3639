package layers_test

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
)

var (
	repository = os.DirFS("../../..")

	codeBlockPattern   = regexp.MustCompile("(?ms)^```.*?^```")
	codeSpanPattern    = regexp.MustCompile("`[^`\n]*`")
	linkPattern        = regexp.MustCompile(`\]\(([^):\s]+)\)`)
	headingPattern     = regexp.MustCompile(`(?m)^#+ (.+)$`)
	punctuationPattern = regexp.MustCompile(`[^\pL\pN _-]`)
	citationPattern    = regexp.MustCompile(`\b(docs|journal)/[\w./-]+\.md`)
)

// readFiles returns the text of the repository's files that have one of the extensions, by path.
func readFiles(t *testing.T, extensions ...string) map[string]string {
	texts := map[string]string{}
	err := fs.WalkDir(repository, ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && (slices.Contains([]string{".git", "bin", "out"}, name) || entry.Name() == "node_modules"):
			return fs.SkipDir
		case !entry.IsDir() && slices.Contains(extensions, path.Ext(name)):
			texts[name] = string(chaintest.Must(fs.ReadFile(repository, name)))
		}
		return nil
	})
	if err != nil || len(texts) == 0 {
		t.Fatalf("found %d files with the extensions %v, error %v", len(texts), extensions, err)
	}
	return texts
}

// hasAnchor reports whether GitHub derives anchor from a heading of the Markdown text.
func hasAnchor(text, anchor string) bool {
	headings := headingPattern.FindAllStringSubmatch(codeBlockPattern.ReplaceAllString(text, ""), -1)
	return slices.ContainsFunc(headings, func(heading []string) bool {
		return strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(heading[1]), ""), " ", "-") == anchor
	})
}

func TestMarkdownLinksAndAnchorsResolve(t *testing.T) {
	pages := readFiles(t, ".md")
	for name, text := range pages {
		prose := codeSpanPattern.ReplaceAllString(codeBlockPattern.ReplaceAllString(text, ""), "")
		for _, link := range linkPattern.FindAllStringSubmatch(prose, -1) {
			relativePath, anchor, _ := strings.Cut(link[1], "#")
			target := name
			if relativePath != "" {
				target = path.Join(path.Dir(name), relativePath)
			}
			if _, err := fs.Stat(repository, target); err != nil {
				t.Errorf("%s links to %s, which does not exist", name, link[1])
			} else if anchor != "" && !hasAnchor(pages[target], anchor) {
				t.Errorf("%s links to %s, but that page has no such heading", name, link[1])
			}
		}
	}
}

func TestMarkdownFilesThatSourcesCiteExist(t *testing.T) {
	for name, text := range readFiles(t, ".go", ".proto", ".ts", ".mjs", ".sh", ".yml", ".yaml", ".conf", ".service") {
		for _, citation := range citationPattern.FindAllString(text, -1) {
			if _, err := fs.Stat(repository, citation); err != nil {
				t.Errorf("%s cites %s, which does not exist", name, citation)
			}
		}
	}
}

func TestMarkdownIndexOfTheJournalListsEveryDecision(t *testing.T) {
	index := string(chaintest.Must(fs.ReadFile(repository, "journal/README.md")))
	for _, name := range chaintest.Must(fs.Glob(repository, "journal/*.md")) {
		if entry := path.Base(name); entry != "README.md" && !strings.Contains(index, "]("+entry+")") {
			t.Errorf("journal/README.md has no link to %s", entry)
		}
	}
}
