package proofvectors

import (
	"bytes"
	"flag"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
)

var shouldUpdate = flag.Bool("update", false, "rewrite the files under vectors")

func TestPublishedVectorsAreCurrent(t *testing.T) {
	checkPublishedFiles(t, "../../../vectors/proofs", Generate())
	checkPublishedFiles(t, "../../../vectors/evidence", GenerateEvidence())
}

func checkPublishedFiles(t *testing.T, vectorDirectory string, files map[string][]byte) {
	if *shouldUpdate {
		writeFiles(t, vectorDirectory, files)
	}
	directory := os.DirFS(vectorDirectory)
	err := fs.WalkDir(directory, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		if data, err := fs.ReadFile(directory, name); err != nil || !bytes.Equal(data, files[name]) {
			t.Errorf("%s differs from the generator's output (read error: %v)", name, err)
		}
		delete(files, name)
		return nil
	})
	if err != nil || len(files) > 0 {
		t.Errorf("%d generated files are not published (walk error: %v)", len(files), err)
	}
}

func writeFiles(t *testing.T, vectorDirectory string, files map[string][]byte) {
	if err := os.RemoveAll(vectorDirectory); err != nil {
		t.Fatal(err)
	}
	for name, data := range files {
		path := filepath.Join(vectorDirectory, name)
		if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
			t.Fatal(err)
		}
		if err := os.WriteFile(path, data, 0o644); err != nil {
			t.Fatal(err)
		}
	}
}
