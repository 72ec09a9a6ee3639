// Package layers_test enforces the import direction that docs/architecture.md describes.
package layers_test

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

const module = "github.com/zuvaro-exchange-union/zuvaro/"

// layers lists directories from the top. A package may import its own layer and lower ones.
// internal/base and the remaining public packages are below all of these.
var layers = []string{
	"cmd", "internal/testkit", "internal/tools", "internal/node", "web", "internal/network", "internal/storage", "internal/core", "client", "verify",
}

func getLayer(path string) int {
	if depth := slices.IndexFunc(layers, func(directory string) bool { return strings.HasPrefix(path+"/", module+directory+"/") }); depth >= 0 {
		return depth
	}
	return len(layers)
}

func listPackages(t *testing.T, arguments ...string) []string {
	output, err := exec.CommandContext(t.Context(), "go", append([]string{"list"}, arguments...)...).Output()
	if err != nil || len(output) == 0 {
		t.Fatalf("go list %v: %v", arguments, err)
	}
	return strings.Split(strings.TrimSpace(string(output)), "\n")
}

func TestImportsPointDown(t *testing.T) {
	for _, line := range listPackages(t, "-f", `{{.ImportPath}} {{join .Imports " "}}`, module+"...") {
		paths := strings.Fields(line)
		for _, imported := range paths[1:] {
			if getLayer(imported) < getLayer(paths[0]) {
				t.Errorf("%s imports %s, which is in a higher layer", paths[0], imported)
			}
		}
	}
}

func TestProductLinksNoTestKit(t *testing.T) {
	for _, path := range listPackages(t, "-deps", module+"cmd/zuvaro") {
		if strings.HasPrefix(path, module+"internal/testkit") {
			t.Errorf("zuvaro links %s", path)
		}
	}
}

func TestPublicPackagesLinkNoNodeCode(t *testing.T) {
	for _, path := range listPackages(t, "-deps", module+"client", module+"verify") {
		if getLayer(path) < getLayer(module+"client") || strings.Contains(path, "pebble") {
			t.Errorf("client or verify links %s", path)
		}
	}
}

func TestEveryInternalPackageIsInALayer(t *testing.T) {
	for _, path := range listPackages(t, module+"internal/...") {
		if getLayer(path) == len(layers) && !strings.HasPrefix(path, module+"internal/base/") {
			t.Errorf("%s is in no layer", path)
		}
	}
}

func TestCoreImportsNoInputOrOutput(t *testing.T) {
	for _, line := range listPackages(t, "-f", `{{.ImportPath}} {{join .Imports " "}}`, module+"internal/core/...") {
		paths := strings.Fields(line)
		for _, forbidden := range []string{"os", "net", "net/http", module + "internal/base/vfs"} {
			if slices.Contains(paths, forbidden) {
				t.Errorf("%s imports %s", paths[0], forbidden)
			}
		}
	}
}
