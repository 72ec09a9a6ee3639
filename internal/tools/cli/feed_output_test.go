package cli

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
)

func TestFeedOutputContinuesAfterACrashAtAnyByte(t *testing.T) {
	for _, header := range []string{"", "height,index\n"} {
		text := header + "7,0\n7,1\n8,0\n"
		for size := range len(text) + 1 {
			path := filepath.Join(t.TempDir(), "entries")
			if err := os.WriteFile(path, []byte(text[:size]), 0o600); err != nil {
				t.Fatal(err)
			}
			file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
			if err != nil {
				t.Fatal(err)
			}
			writer := chaintest.Must(newResumingWriter(file, header != ""))
			for _, part := range []string{text[:5], text[5:], "9,0\n"} {
				if _, err := io.WriteString(writer, part); err != nil {
					t.Fatal(err)
				}
			}
			_ = file.Close()
			if data, _ := os.ReadFile(path); string(data) != text+"9,0\n" {
				t.Errorf("after a crash at byte %d of %q, the file is %q", size, text, data)
			}
		}
	}
}

func TestLargeFeedOutputGetsNoSecondHeader(t *testing.T) {
	const header = "height,index\n"
	file, err := os.Create(filepath.Join(t.TempDir(), "entries"))
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	for _, lines := range []string{strings.Repeat("7", maxPageOutputBytes) + ",0\n", "8,0\n"} {
		if _, err := io.WriteString(chaintest.Must(newResumingWriter(file, true)), header+lines); err != nil {
			t.Fatal(err)
		}
	}
	if data, _ := os.ReadFile(file.Name()); !strings.HasSuffix(string(data), "7,0\n8,0\n") {
		t.Errorf("the file ends with %q, expected the two entries", data[len(data)-30:])
	}
}
