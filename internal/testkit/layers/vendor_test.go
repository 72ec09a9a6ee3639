package layers_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
)

func TestProgramThatImportsEveryPublicPackageRunsAfterGoModVendor(t *testing.T) {
	if testing.Short() {
		t.Skip("compiles the SDK and its dependencies")
	}
	root, directory := chaintest.Must(filepath.Abs("../../..")), t.TempDir()
	source := "package main\nimport \"" + module + "crypto\"\n"
	for _, path := range listPackages(t, "-f", `{{if and .GoFiles (ne .Name "main")}}{{.ImportPath}}{{end}}`, module+"...") {
		if !strings.Contains(path, "/internal/") && getLayer(path) >= getLayer(module+"client") {
			source += "import _ \"" + path + "\"\n"
		}
	}
	source += `func main() {
		key := crypto.NewBLSPrivateKey(crypto.Seed{})
		point, _ := key.GetPublicKey().Decompress()
		crypto.HashPairs(make([]crypto.Hash, 8), make([]crypto.Hash, 16))
		if !crypto.VerifyBLSPossession([]crypto.BLSVerificationKey{point}, []crypto.BLSSignature{key.ProvePossession()}) {
			panic("the proof of possession is refused")
		}
	}`
	_, requirements, _ := strings.Cut(string(chaintest.Must(os.ReadFile(filepath.Join(root, "go.mod")))), "\n")
	modulePath := strings.TrimSuffix(module, "/")
	for name, content := range map[string]string{
		"main.go": source,
		"go.sum":  string(chaintest.Must(os.ReadFile(filepath.Join(root, "go.sum")))),
		"go.mod":  "module example.com/payer\n" + requirements + "\nrequire " + modulePath + " v0.0.0\nreplace " + modulePath + " => \"" + root + "\"\n",
	} {
		chaintest.Must(0, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
	}
	for _, arguments := range [][]string{{"mod", "vendor"}, {"run", "-trimpath", "-mod=vendor", "."}} {
		command := exec.CommandContext(t.Context(), "go", arguments...)
		command.Dir, command.Env = directory, append(os.Environ(), "CGO_ENABLED=0", "GOWORK=off")
		if output, err := command.CombinedOutput(); err != nil {
			t.Fatalf("go %v: %v\n%s", arguments, err, output)
		}
	}
}

// Without this, the build above could differ from one with cgo.
func TestSDKHasNoCgoDependency(t *testing.T) {
	for _, line := range listPackages(t, "-deps", "-f", `{{if not .Standard}}{{.ImportPath}} {{len .CgoFiles}}{{end}}`, module+"client", module+"verify") {
		if !strings.HasSuffix(line, " 0") {
			t.Errorf("the SDK links a package with cgo files: %s", line)
		}
	}
}

// A module cannot set the C flags of a dependency, and with those of blst a program exits at start on a processor without ADX.
func TestPlainBuildNeedsNoADX(t *testing.T) {
	for _, line := range listPackages(t, "-deps", "-f", `{{.ImportPath}} {{join .CgoCFLAGS " "}}`, module+"cmd/...") {
		if strings.Contains(line, "__ADX__") || strings.Contains(line, " -march") {
			t.Errorf("a command links C code for a particular processor: %s", line)
		}
	}
}
