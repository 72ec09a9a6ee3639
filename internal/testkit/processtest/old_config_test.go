package processtest

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/node/config"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
)

// deleteRefusedConfigLines follows the error for the four keys of releases 0.1.0 and 0.2.0 that no longer exist.
func deleteRefusedConfigLines(t *testing.T, home string) {
	t.Helper()
	path := filepath.Join(home, config.FileName)
	lines := strings.Split(string(chaintest.Must(os.ReadFile(path))), "\n")
	_, err := config.LoadConfig(home)
	pattern := regexp.MustCompile(`line (\d+): key peer\.(broadcast_mode|uplink_megabits|erasure_relay_count|erasure_expansion): unknown key; remove it`)
	for _, match := range pattern.FindAllStringSubmatch(fmt.Sprint(err), -1) {
		lines[chaintest.Must(strconv.Atoi(match[1]))-1] = ""
	}
	requireNoError(t, os.WriteFile(path, []byte(strings.Join(lines, "\n")), 0o600))
}
