package layers_test

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
)

func TestAssemblyIsTheOutputOfItsGenerator(t *testing.T) {
	paths := chaintest.Must(filepath.Glob("../../base/*/*.s"))
	if len(paths) == 0 {
		t.Fatal("internal/base has no assembly file")
	}
	for _, path := range paths {
		command := exec.CommandContext(t.Context(), "go", "run", "generate.go")
		command.Dir = filepath.Dir(path)
		if output, err := command.Output(); err != nil || !bytes.Equal(output, chaintest.Must(os.ReadFile(path))) {
			t.Errorf("%s differs from the output of generate.go (error %v); run go generate there", path, err)
		}
	}
}
