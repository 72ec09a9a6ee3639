package client_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/keyfile"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/proofchain"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

func TestSavedConfigSettlesATransfer(t *testing.T) {
	f, directory := newFixture(t, longWindow), t.TempDir()
	path := filepath.Join(directory, "client.toml")
	file := client.ConfigFile{GenesisPath: "genesis.json", Endpoints: f.newConfig().Endpoints, Keys: []client.KeyFile{{Firm: "firm00", Path: "key.json"}}}
	if err := errors.Join(
		os.WriteFile(filepath.Join(directory, "genesis.json"), verify.EncodeFile(f.chain.Genesis), 0o600),
		keyfile.Write(filepath.Join(directory, "key.json"), keyfile.Ed25519, proofchain.GetFirmKey(0).GetSeed()), file.Save(path),
	); err != nil {
		t.Fatal(err)
	}
	config, err := client.LoadConfig(path)
	if err != nil || config.ForkDirectory != filepath.Join(directory, "forks") {
		t.Fatalf("fork directory is %q, error %v", config.ForkDirectory, err)
	}
	f.requireStatus(client.StatusSettled, f.settle(f.openClient(config, client.Options{}), newRow(0, "a", 1))...)
}

func TestConfigFileErrorsNameTheCause(t *testing.T) {
	for expected, text := range map[string]string{
		`line 3: unknown key ["endpoint"]`: "\uFEFFversion = 1\ngenesis = 'g'\nendpoint = 'x'",
		"table 1 of keys has no file":      "version = 1\ngenesis = 'g'\n[[keys]]\nfirm = 'a'",
		"line 2":                           "version = 1\ngenesis = ",
		"expected version 1":               "version = 2\ngenesis = 'g'",
		"missing.json":                     "version = 1\ngenesis = 'missing.json'",
	} {
		path := filepath.Join(t.TempDir(), "client.toml")
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := client.LoadConfig(path); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
}

func TestInconsistentConfigIsRefused(t *testing.T) {
	f := newFixture(t, longWindow)
	for expected, alter := range map[string]func(*client.Config, *client.Options){
		"at least one endpoint": func(c *client.Config, _ *client.Options) { c.Endpoints = nil },
		"must start with http":  func(c *client.Config, _ *client.Options) { c.Endpoints[0].URL = "node" },
		"listed twice":          func(c *client.Config, _ *client.Options) { c.Endpoints[0] = c.Endpoints[1] },
		"trusts no endpoint":    func(c *client.Config, _ *client.Options) { c.Endpoints = []client.Endpoint{{URL: c.Endpoints[1].URL}} },
		"two keys":              func(c *client.Config, _ *client.Options) { c.Keys = append(c.Keys, c.Keys[0]) },
		"needs a firm_id":       func(c *client.Config, _ *client.Options) { c.Keys[0].Firm = "newcomer" },
		"the genesis says 0":    func(c *client.Config, _ *client.Options) { c.Keys[0].FirmID = new(types.FirmID(3)) },
		"MaxBatch is 4097":      func(_ *client.Config, o *client.Options) { o.MaxBatch = 4097 },
		"is negative":           func(_ *client.Config, o *client.Options) { o.Timeout = -1 },
	} {
		config, options := f.newConfig(0), client.Options{}
		alter(&config, &options)
		if _, err := client.New(config, options); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
}
