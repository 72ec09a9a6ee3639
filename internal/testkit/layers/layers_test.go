// Package layers_test enforces the import direction that docs/architecture.md describes.
package layers_test

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

const module = "github.com/zuvaro-exchange-union/zuvaro/"

// layers lists package path prefixes from the top. A package may import its own layer and lower ones.
// Unlisted packages are leaves below all of these.
var layers = [][]string{
	{"cmd"},
	{"internal/testkit"},
	{"internal/cli", "internal/bench", "internal/devnet", "internal/payment", "internal/founding"},
	{"internal/node", "internal/config", "internal/api"},
	{"internal/replica", "internal/assembly"},
	{
		"internal/p2p", "internal/broadcast", "internal/mempool", "internal/blocksync", "internal/evidencenet",
		"internal/history", "internal/index", "internal/archive", "internal/store", "internal/signer",
	},
	{"internal/consensus", "internal/chain", "internal/ledger", "internal/evidence", "internal/schedule"},
	{"client"},
	{"verify"},
}

func getLayer(path string) int {
	for depth, prefixes := range layers {
		if slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(path+"/", module+prefix+"/") }) {
			return depth
		}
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
