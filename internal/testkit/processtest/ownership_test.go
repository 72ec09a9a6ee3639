package processtest

import (
	"encoding/json"
	"fmt"
	"io/fs"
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
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/devnet"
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

// startProtocol2Consortium starts four firms on a genesis of protocol 2.
func startProtocol2Consortium(t *testing.T, overrides ...string) *consortium {
	options, directory := devnettest.NewInitOptions(t, 4), t.TempDir()
	options.Parameters.BlockIntervalMs, options.Parameters.EpochLength, options.Parameters.BondPerPower = 100, 100_000, 0
	options.Overrides = append(options.Overrides, overrides...)
	requireNoError(t, devnet.Init(directory, options))
	requireNoError(t, filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
		if filepath.Base(path) == "genesis.json" {
			editJSONFile(t, path, func(members map[string]json.RawMessage) { members["version"] = []byte("2") })
		}
		return err
	}))
	c := &consortium{Devnet: devnettest.Open(t, directory), t: t}
	devnettest.Restart(t, c.Devnet, c.ListNames("")...)
	return c
}

func TestCommandsRegisterKeysOnBothSidesOfTheUpgrade(t *testing.T) {
	if testing.Short() {
		t.Skip("runs a cluster through an upgrade")
	}
	c, voters := startProtocol2Consortium(t), []string{"firm00", "firm01", "firm02", "firm03"}
	rotateKey := func(name, firm string) {
		runCommand(t, 0, "validator new-key --home %s", c.GetHomeDirectory(name))
		c.runOnline(0, "validator rotate %s --firm %s --reference %s", filepath.Join(c.GetHomeDirectory(name), "validator.json"), firm, name)
	}
	createValidator := func(name string) (path string) {
		path = filepath.Join(t.TempDir(), name, "validator.json")
		runCommand(t, 0, "validator init --home %s --name %s --firm firm00 --power 1 --address 127.0.0.1:1", filepath.Dir(path), name)
		runCommand(t, 0, "validator sign %s --key %s", path, c.getKeyPath("firm00"))
		return path
	}
	rotateKey("v001", "firm01")
	addition := c.signProposal("--add-validator "+createValidator("early"), voters...)
	c.runOnline(0, "governance submit %s --firm firm00 --reference early", addition)
	c.runOnline(0, "firm set-threshold 500.00 USD --firm firm03 --reference threshold --per-row") // As the command of 0.3.0.
	expectRepeats := func() {
		expectText(t, c.runOnline(0, "firm set-threshold 500.00 USD --firm firm03 --reference threshold"), "by an earlier run", "per-row threshold")
		expectText(t, c.runOnline(0, "governance submit %s --firm firm00 --reference early", addition), "by an earlier run")
		expectText(t, c.runOnline(0, "validator rotate %s --firm firm01 --reference v001", filepath.Join(c.GetHomeDirectory("v001"), "validator.json")), "by an earlier run")
	}
	expectRepeats()

	oldFile, signed, unsigned := createValidator("late"), filepath.Join(c.Directory, "signed.json"), filepath.Join(c.Directory, "unsigned.json")
	editJSONFile(t, oldFile, func(members map[string]json.RawMessage) { delete(members, "ownership_proof") })
	const propose = "governance propose --genesis %s --title late --deadline 2100-01-01T00:00:00Z --add-validator %s --out %s"
	runCommand(t, 0, propose, c.getGenesisPath(), oldFile, signed)
	for _, firm := range voters {
		runCommand(t, 0, "governance sign %s --firm %s --key %s", signed, firm, c.getKeyPath(firm))
	}
	stopHeight := int(c.getNodeHeight(c.Nodes[0])) + 200
	c.submitProposal(0, fmt.Sprint("--stop-for-upgrade protocol-3=", stopHeight), voters...)
	for index := range c.Nodes {
		c.waitForNodeAboveHeight(index, stopHeight)
	}

	expectRepeats()
	rotateKey("v002", "firm02")
	expectText(t, c.runOnline(1, "governance submit %s --firm firm00", signed), "0 ownership proofs")
	requireNoError(t, os.Link(c.getGenesisPath(), filepath.Join(filepath.Dir(oldFile), "genesis.json")))
	runCommand(t, 0, "validator set-address --home %s --address 127.0.0.1:1", filepath.Dir(oldFile))
	runCommand(t, 0, propose, c.getGenesisPath(), oldFile, unsigned)
	c.runOnline(0, "governance submit %s %s --firm firm00", signed, unsigned)
}

func TestKeyRotationWhoseSubmissionSpansTheUpgradeSettles(t *testing.T) {
	if testing.Short() {
		t.Skip("runs a cluster through an upgrade")
	}
	proxy := httptest.NewUnstartedServer(nil)
	defer proxy.Close()
	c := startProtocol2Consortium(t, fmt.Sprintf("api.public_addresses=[%q]", proxy.Listener.Addr()))
	forward, isSigned, isUpgraded := httputil.NewSingleHostReverseProxy(chaintest.Must(url.Parse(c.Nodes[1].GetAPIURL()))), make(chan struct{}), make(chan struct{})
	reportSigning, releaseSubmissions := sync.OnceFunc(func() { close(isSigned) }), sync.OnceFunc(func() { close(isUpgraded) })
	defer releaseSubmissions()
	proxy.Config.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == zuvarov1connect.LedgerServiceSubmitBatchesProcedure {
			reportSigning()
			<-isUpgraded
		}
		forward.ServeHTTP(writer, request)
	})
	proxy.Start()
	configPath, home := c.writeProxyConfig(proxy.URL), c.GetHomeDirectory("v001")
	runCommand(t, 0, "validator new-key --home %s", home)

	// The blocks between the signing and the stop are empty, so the window's rule does not expire the batch.
	stopHeight := int(c.getNodeHeight(c.Nodes[0])) + 200
	c.submitProposal(0, fmt.Sprint("--stop-for-upgrade protocol-3=", stopHeight), "firm00", "firm01", "firm02", "firm03")
	c.waitForNodeAboveHeight(1, stopHeight-60)
	arguments := []string{"validator", "rotate", filepath.Join(home, "validator.json"), "--reference", "rotation", "--config", configPath, "--timeout", "5m"}
	isDone := make(chan struct{})
	go func() {
		defer close(isDone)
		devnettest.Run(t, 0, arguments...)
	}()
	select {
	case <-isSigned:
	case <-isDone:
	}
	c.waitForNodeAboveHeight(1, stopHeight)
	releaseSubmissions()
	<-isDone
	expectText(t, devnettest.Run(t, 0, arguments...).Stdout, "by an earlier run")
}

func TestKeyRotationWhosePreviewTimesOutSubmitsNothing(t *testing.T) {
	if testing.Short() {
		t.Skip("runs a cluster")
	}
	const timeout = 3 * time.Second
	proxy := httptest.NewUnstartedServer(nil)
	defer proxy.Close()
	c := startProtocol2Consortium(t, fmt.Sprintf("api.public_addresses=[%q]", proxy.Listener.Addr()))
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
