package crypto

import (
	"os"
	"os/exec"
	"runtime"
	"strings"
	"testing"
)

// musl gives each thread a stack of 128 KiB. glibc does the same under that stack limit.
func TestBLSAggregationFitsAThreadStackOf128KiB(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("sets the size of thread stacks through the stack limit of Linux")
	}
	const testName = "TestBLSAggregationOfManyEqualPointsVerifies"
	command := exec.CommandContext(t.Context(), "sh", "-c", `ulimit -s 128 && exec "$0" -test.v -test.run "^$1\$"`, os.Args[0], testName)
	command.Env = []string{} // The environment counts against the main thread's stack.
	if output, err := command.CombinedOutput(); err != nil || !strings.Contains(string(output), "--- PASS: "+testName) {
		t.Errorf("%s did not pass: %v\n%.500s", testName, err, output)
	}
}
