package mutation

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var shouldRun = flag.Bool("mutation.run", false, "build and test every mutant, which takes minutes")

const moduleRoot = "../../.."

var failedTestPattern = regexp.MustCompile(`(?m)^--- FAIL: (\w+)`)

// patch replaces the only occurrence of original in the file at path.
type patch struct{ path, original, replacement string }

type mutant struct {
	name string
	// testPackage must have a test that fails.
	testPackage string
	patches     []patch
}

// writeOverlay applies the patches to copies of the files and returns the path of the overlay.
func (m mutant) writeOverlay(t *testing.T) string {
	t.Helper()
	directory, replacements := t.TempDir(), map[string]string{}
	for _, change := range m.patches {
		path, err := filepath.Abs(filepath.Join(moduleRoot, change.path))
		requireNoError(t, err)
		if replacements[path] == "" {
			source, err := os.ReadFile(path)
			requireNoError(t, err)
			replacements[path] = filepath.Join(directory, strings.ReplaceAll(change.path, "/", "_"))
			requireNoError(t, os.WriteFile(replacements[path], source, 0o600))
		}
		source, err := os.ReadFile(replacements[path])
		requireNoError(t, err)
		if count := strings.Count(string(source), change.original); count != 1 {
			t.Fatalf("%s has %d occurrences of %q, expected 1: update the patch", change.path, count, change.original)
		}
		requireNoError(t, os.WriteFile(replacements[path], []byte(strings.Replace(string(source), change.original, change.replacement, 1)), 0o600))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	requireNoError(t, err)
	overlayPath := filepath.Join(directory, "overlay.json")
	requireNoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	return overlayPath
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// runTests passes overlayPath in the environment, so that it also applies to binaries that the tests build.
func runTests(t *testing.T, overlayPath string, arguments ...string) ([]byte, error) {
	t.Helper()
	command := exec.CommandContext(t.Context(), "go", append([]string{"test"}, arguments...)...)
	command.Dir, command.Env = moduleRoot, append(os.Environ(), "GOFLAGS="+os.Getenv("GOFLAGS")+" -overlay="+overlayPath)
	return command.CombinedOutput()
}

func TestEveryPatchApplies(t *testing.T) {
	for _, candidate := range slices.Concat(mutants, scheduleMutants, settlementMutants) {
		t.Run(candidate.name, func(t *testing.T) { candidate.writeOverlay(t) })
	}
}

func TestEveryMutantIsCaught(t *testing.T) {
	if !*shouldRun {
		t.Skip("needs -mutation.run")
	}
	if output, err := runTests(t, "", blackBox, simulator, blockSync); err != nil {
		t.Fatalf("tests fail without a mutation (error %v):\n%s", err, output)
	}
	for _, candidate := range slices.Concat(mutants, scheduleMutants, settlementMutants) {
		t.Run(candidate.name, func(t *testing.T) {
			t.Parallel()
			var output []byte
			var err error
			var failedTests []string
			// The short tests catch most mutants in a fraction of the time.
			for _, length := range []string{"-short=true", "-short=false"} {
				if len(failedTests) > 0 {
					break
				}
				output, err = runTests(t, candidate.writeOverlay(t), "-vet=off", "-count=1", "-failfast", "-timeout=1h", length, candidate.testPackage)
				for _, match := range failedTestPattern.FindAllSubmatch(output, -1) {
					failedTests = append(failedTests, string(match[1]))
				}
			}
			if len(failedTests) == 0 {
				t.Fatalf("no test failed (error %v):\n%s", err, output)
			}
			t.Logf("caught by %s", strings.Join(failedTests, ", "))
		})
	}
}
