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
	{"internal/tools/cli", "internal/tools/bench", "internal/tools/devnet", "internal/tools/payment", "internal/tools/founding"},
	{"internal/node/node", "internal/node/config", "internal/node/api", "web/status"},
	{"internal/node/replica", "internal/node/assembly", "internal/node/references"},
	{
		"internal/network/p2p", "internal/network/health", "internal/network/overlay",
		"internal/network/broadcast", "internal/network/mempool", "internal/network/blocksync", "internal/network/evidencenet",
		"internal/storage/history", "internal/storage/index", "internal/storage/archive", "internal/storage/store", "internal/core/signer",
	},
	{"internal/core/consensus", "internal/core/chain", "internal/core/ledger", "internal/core/evidence", "internal/core/schedule"},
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
