package processtest

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/devnettest"
	"github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1/zuvarov1connect"
)

func editJSONFile(t *testing.T, path string, edit func(members map[string]json.RawMessage)) {
	data, err := os.ReadFile(path)
	requireNoError(t, err)
	var members map[string]json.RawMessage
	requireNoError(t, json.Unmarshal(data, &members))
	edit(members)
	data, err = json.Marshal(members)
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(path, data, 0o600))
}

// startBondlessConsortium starts four firms that need no bond for further power.
func startBondlessConsortium(t *testing.T, overrides ...string) *consortium {
	options := devnettest.NewInitOptions(t, 4)
	options.Parameters.BlockIntervalMs, options.Parameters.EpochLength, options.Parameters.BondPerPower = 100, 100_000, 0
	options.Overrides = append(options.Overrides, overrides...)
	return &consortium{Devnet: devnettest.Start(t, options), t: t}
}

func TestCommandsRegisterKeysOnlyWithOwnershipProofs(t *testing.T) {
	if testing.Short() {
		t.Skip("runs a cluster")
	}
	c, voters := startBondlessConsortium(t), []string{"firm00", "firm01", "firm02", "firm03"}
	const rotate = "validator rotate %s --firm firm01 --reference rotation"
	runCommand(t, 0, "validator new-key --home %s", c.GetHomeDirectory("v001"))
	c.runOnline(0, rotate, filepath.Join(c.GetHomeDirectory("v001"), "validator.json"))
	expectText(t, c.runOnline(0, rotate, filepath.Join(c.GetHomeDirectory("v001"), "validator.json")), "by an earlier run")

	oldFile, signed := filepath.Join(t.TempDir(), "late", "validator.json"), filepath.Join(c.Directory, "signed.json")
	runCommand(t, 0, "validator init --home %s --name late --firm firm00 --power 1 --address 127.0.0.1:1", filepath.Dir(oldFile))
	runCommand(t, 0, "validator sign %s --key %s", oldFile, c.getKeyPath("firm00"))
	editJSONFile(t, oldFile, func(members map[string]json.RawMessage) { delete(members, "ownership_proof") })
	const propose = "governance propose --genesis %s --title late --deadline 2100-01-01T00:00:00Z --add-validator %s --out %s"
	runCommand(t, 2, propose, c.getGenesisPath(), oldFile, signed)

	requireNoError(t, os.Link(c.getGenesisPath(), filepath.Join(filepath.Dir(oldFile), "genesis.json")))
	runCommand(t, 0, "validator set-address --home %s --address 127.0.0.1:1", filepath.Dir(oldFile))
	addition := c.signProposal("--add-validator "+oldFile, voters...)
	c.runOnline(0, "governance submit %s --firm firm00 --reference addition", addition)
	expectText(t, c.runOnline(0, "governance submit %s --firm firm00 --reference addition", addition), "by an earlier run")
}

func TestKeyRotationWhosePreviewTimesOutSubmitsNothing(t *testing.T) {
	if testing.Short() {
		t.Skip("runs a cluster")
	}
	const timeout = 3 * time.Second
	proxy := httptest.NewUnstartedServer(nil)
	defer proxy.Close()
	c := startBondlessConsortium(t, fmt.Sprintf("api.public_addresses=[%q]", proxy.Listener.Addr()))
	forward := httputil.NewSingleHostReverseProxy(chaintest.Must(url.Parse(c.Nodes[1].GetAPIURL())))
	// The outage starts with the first preview and outlasts its timeout, but not that of a second one.
	getOutageEnd := sync.OnceValue(func() time.Time { return time.Now().Add(timeout * 11 / 6) })
	proxy.Config.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == zuvarov1connect.GovernanceServicePreviewActionProcedure {
			time.Sleep(time.Until(getOutageEnd()))
		}
		forward.ServeHTTP(writer, request)
	})
	proxy.Start()
	configPath, home := c.writeProxyConfig(proxy.URL), c.GetHomeDirectory("v001")
	runCommand(t, 0, "validator new-key --home %s", home)
	c.waitForNodeAboveHeight(1, 2)

	const rotate = "validator rotate %s --reference rotation --config %s --timeout %s"
	runCommand(t, 1, rotate, filepath.Join(home, "validator.json"), configPath, timeout.String())
	if output := runCommand(t, 0, rotate, filepath.Join(home, "validator.json"), configPath, "5m"); strings.Contains(output, "by an earlier run") {
		t.Errorf("the rerun printed %q, expected a first execution", output)
	}
}

// writeProxyConfig returns the path of a client config of firm01 whose only endpoint is proxyURL.
func (c *consortium) writeProxyConfig(proxyURL string) string {
	const config = "version = 1\ngenesis = %q\n[[endpoints]]\nurl = %q\nfirm = 'firm01'\n[[keys]]\nfirm = 'firm01'\nfile = %q\n"
	path := filepath.Join(c.Directory, "proxy.toml")
	requireNoError(c.t, os.WriteFile(path, fmt.Appendf(nil, config, c.getGenesisPath(), proxyURL, c.getKeyPath("firm01")), 0o600))
	return path
}
