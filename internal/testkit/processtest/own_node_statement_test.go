package processtest

import (
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/devnettest"
)

func TestClientWithSeveralKeysGetsAClosedPeriodFromTheOwnNodeAlone(t *testing.T) {
	options := devnettest.NewInitOptions(t, 4)
	options.Overrides = append(options.Overrides, "index.statements=true")
	c := &consortium{Devnet: devnettest.Start(t, options), t: t}
	c.settlePayment("1.25")
	end := time.Now().UTC().Format(time.RFC3339Nano)
	expected := c.runOnline(0, "account statement 101 --end %s", end)
	waitForHeights(t, c.Devnet, 2)

	// The other nodes keep running, because a stop at an arbitrary moment can leave the last block without a confirm certificate.
	file := client.ConfigFile{GenesisPath: c.getGenesisPath()}
	for _, node := range c.Nodes {
		url := node.GetAPIURL()
		if node.Firm != "firm00" {
			server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
				writer.WriteHeader(http.StatusServiceUnavailable)
			}))
			t.Cleanup(server.Close)
			url = server.URL
		}
		file.Keys = append(file.Keys, client.KeyFile{Firm: node.Firm, Path: c.getKeyPath(node.Firm)})
		file.Endpoints = append(file.Endpoints, client.Endpoint{URL: url, Firm: node.Firm, TrustedBy: []string{client.AnyFirm}})
	}
	configPath := filepath.Join(t.TempDir(), "client.toml")
	requireNoError(t, file.Save(configPath))
	if actual := runCommand(t, 0, "account statement 101 --end %s --config %s --timeout 20s", end, configPath); actual != expected {
		t.Errorf("the own node alone gives\n%s\nexpected\n%s", actual, expected)
	}
}
