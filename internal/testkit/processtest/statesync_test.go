package processtest

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/network/blocksync"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/devnettest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/devnet"
)

// The wiped validator can reach none of the registered addresses and listens on a new one, so its
// bootstrap peer is the only way into the network.
func TestWipedValidatorSyncsStateFromABootstrapPeer(t *testing.T) {
	if testing.Short() {
		t.Skip("waits for a chain that is long enough for state sync")
	}
	options := devnettest.NewInitOptions(t, 4)
	options.Parameters.BlockIntervalMs, options.Parameters.EpochLength = 20, 16
	options.Overrides = append(options.Overrides, "consensus.snapshot_interval=20")
	cluster := devnettest.Start(t, options)
	requireNoError(t, cluster.Kill(t.Context(), "v003"))
	requireNoError(t, cluster.Wipe("v003"))
	waitForHeights(t, cluster, blocksync.DefaultStateSyncLag+250)

	freePort, err := devnet.ReservePorts(2)
	requireNoError(t, err)
	source := cluster.Genesis.Validators.GetValidator(0)
	arguments := []string{
		"node", "--home", cluster.GetHomeDirectory("v003"), "--set", fmt.Sprintf("peer.listen_address=127.0.0.1:%d", freePort),
		"--set", fmt.Sprintf("peer.bootstrap_peers.%q=%q", source.NodeKey, source.Address),
	}
	for _, name := range cluster.ListNames("") {
		arguments = append(arguments, "--set", fmt.Sprintf("peer.address_overrides.%s='127.0.0.1:%d'", name, freePort+1))
	}
	logFile, err := os.Create(writeTemporaryFile(t, "node.log", ""))
	requireNoError(t, err)
	defer logFile.Close()
	command := devnettest.NewCommand(t, arguments...)
	command.Stdout, command.Stderr = logFile, logFile
	requireNoError(t, command.Start())
	defer func() {
		_ = command.Process.Kill()
		_ = command.Wait()
	}()
	waitUntil(t, "the wiped validator has installed a snapshot", func() bool {
		log, err := os.ReadFile(logFile.Name())
		return err == nil && strings.Contains(string(log), "installed a snapshot")
	})
}
