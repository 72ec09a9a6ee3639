package processtest

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/devnettest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/devnet"
)

func (c *consortium) waitForNodeAboveHeight(index, height int) {
	c.t.Helper()
	waitUntil(c.t, fmt.Sprintf("node %d is above height %d", index, height), func() bool {
		statusCode, metrics := fetchOperatorPage(c.Nodes[index], "/metrics")
		if statusCode != http.StatusOK {
			return false
		}
		actual, _ := strconv.Atoi(findText(c.t, `\nzuvaro_height (\d+)\n`, metrics))
		return actual > height
	})
}

// replaceKeys gives the validator at index a new consensus key and a new node key, and runs it until stop or the end of the test.
func (c *consortium) replaceKeys(index int) (stop func()) {
	node, firm, newHome := c.Nodes[index], fmt.Sprintf("firm%02d", index), filepath.Join(c.t.TempDir(), "home")
	runCommand(c.t, 0,
		`validator init --home %s --name %s --firm %s --power 10 --address %s --set api.listen_address=%s --set metrics.listen_address=%s`,
		newHome, node.Name, firm, node.PeerAddress, node.APIAddress, node.MetricsAddress)
	for _, name := range []string{"genesis.json", "accounts.bin"} {
		requireNoError(c.t, os.Link(filepath.Join(c.Directory, name), filepath.Join(newHome, name)))
	}
	c.runOnline(0, "validator rotate %s --firm %s", filepath.Join(newHome, "validator.json"), firm)
	waitForStatus(c.t, c.Devnet, node.Name, "not in the current validator set")
	c.stopNodes(node.Name)
	stop = startProcess(c.t, newHome)
	c.waitForOperatorPage(index, "/metrics", http.StatusOK, "\nzuvaro_voting 1\n")
	return stop
}

func TestReturningValidatorCompletesAQuorumOfValidatorsThatItDoesNotKnow(t *testing.T) {
	c := startConsortium(t)
	c.stopNodes("v003")
	c.replaceKeys(0)
	c.replaceKeys(1)
	c.settlePayment("1.00")
	c.stopNodes("v002")
	c.startNodes("v003")
	c.settlePayment("1.00")
}

func TestBlocksOfAStalePeerDoNotEndTheUseOfBootstrapPeers(t *testing.T) {
	c := startConsortium(t)
	c.waitForNodeAboveHeight(2, 3)
	c.stopNodes("v002")
	waitForHeights(t, c.Devnet, 10)
	height := getAccount(t, c.Directory, "101").Height
	c.waitForNodeAboveHeight(0, height)
	c.stopNodes("v000", "v001", "v003")

	// Nobody can dial v003, and it has the address of v000 only as that of a bootstrap peer. Nor can v002 reach v000.
	requireNoError(t, c.Wipe("v003"))
	for _, name := range []string{"v002", "v003"} {
		editConfig(t, c.GetHomeDirectory(name), fmt.Sprintf(`peer.address_overrides={v000=%q}`, c.Nodes[3].PeerAddress))
	}
	editConfig(t, c.GetHomeDirectory("v000"), fmt.Sprintf(`peer.address_overrides={v002=%q}`, c.Nodes[3].PeerAddress))
	editConfig(t, c.GetHomeDirectory("v003"), "peer.listen_address=127.0.0.1:0",
		fmt.Sprintf(`peer.bootstrap_peers={%s=%q}`, c.Genesis.Validators.GetValidator(0).NodeKey, c.Nodes[0].PeerAddress))
	// No quorum runs, so none of these nodes becomes ready.
	startProcess(t, c.GetHomeDirectory("v002"))
	startProcess(t, c.GetHomeDirectory("v003"))
	c.waitForNodeAboveHeight(3, 3)
	startProcess(t, c.GetHomeDirectory("v000"))
	c.waitForNodeAboveHeight(3, height)
}

// The only later copy is on a validator that the stale set does not have, and that is switched off.
func TestStaleAgreedHeightDiscardsNoAcknowledgedBlock(t *testing.T) {
	c := startConsortium(t)
	c.waitForNodeAboveHeight(3, 1)
	c.stopNodes("v003")
	stopJoinedValidator := c.replaceKeys(0)
	c.settlePayment("1.00")
	paidHeight := getAccount(t, c.Directory, "201").Height
	c.waitForNodeAboveHeight(0, paidHeight)
	stopJoinedValidator()
	c.stopNodes("v001", "v002")
	requireNoError(t, c.Wipe("v000", "v001", "v002"))
	requireNoError(t, c.Start(t.Context(), c.ListNames("")...))
	waitForStatus(t, c.Devnet, "v003", "v001 (no signer record)")
	staleHeight := getReportedHeight(t, c.Nodes[3])
	c.waitForHeightOf(1, 3)
	c.stopNodes("v001")

	output := runCommand(t, 1, "node recreate-signer-record --accept-double-signing-risk --home %s --agreed-height %s", c.GetHomeDirectory("v001"), staleHeight)
	expectText(t, output, "the signer mark", "and this node is at "+staleHeight, "successor chain")
	c.waitForOperatorPage(2, "/readyz", http.StatusServiceUnavailable, "the signer mark shows")
}

func TestStatusListsARetiredValidatorWhileTheSetHasIt(t *testing.T) {
	options := devnettest.NewInitOptions(t, 4)
	options.Parameters.BlockIntervalMs = 100
	c := &consortium{Devnet: devnettest.Start(t, options), t: t}
	c.runOnline(0, "validator retire v003 --firm firm03")
	c.waitForConsortium(`^v003 .* leaving$`)
}

func TestUnreadableCertificateIsARefusedSetting(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "devnet")
	requireNoError(t, devnet.Init(directory, devnettest.NewInitOptions(t, 1)))
	expectText(t, runCommand(t, 2, "node --home %s --set api.tls_certificate_file=missing.pem --set api.tls_key_file=missing.pem",
		filepath.Join(directory, "nodes", "v000")), "api.tls_certificate_file")
}
