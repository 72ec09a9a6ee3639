package processtest

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httputil"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/config"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/node"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/apiproxy"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/devnettest"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
)

// bundleDroppingNetwork sends nothing on the channels that carry bundles while isDropping is set.
type bundleDroppingNetwork struct {
	transport.Network
	isDropping *atomic.Bool
}

func (n bundleDroppingNetwork) Send(peer transport.PeerID, channel transport.Channel, payload []byte) {
	if !n.isDropping.Load() || (channel != transport.Overlay && channel != transport.Broadcast && channel != transport.Mempool) {
		n.Network.Send(peer, channel, payload)
	}
}

func TestHealthChecksReportEmptyBlocksWhileABatchWaits(t *testing.T) {
	c := startConsortium(t)
	c.stopNodes("v000")
	var isDropping atomic.Bool
	isDropping.Store(true)
	ctx, cancel := context.WithCancel(t.Context())
	nodeResult := make(chan error)
	go func() {
		nodeResult <- node.Run(ctx, chaintest.Must(config.LoadHome(c.GetHomeDirectory("v000"))), node.Options{
			Logger:      slog.New(slog.DiscardHandler),
			WrapNetwork: func(network transport.Network) transport.Network { return bundleDroppingNetwork{network, &isDropping} },
		})
	}()
	defer func() {
		cancel()
		requireNoError(t, <-nodeResult)
	}()
	c.waitForOperatorPage(0, "/readyz", http.StatusOK, "ok")
	configPath := c.writeFirmConfig("firm00", filepath.Join(c.Directory, "genesis.json"), c.Nodes[:1])
	payment := devnettest.NewCommand(t, "transfer", "submit", writeTemporaryFile(t, "payments.csv", paymentHeader+"101,201,1.00,USD,waiting,\n"), "--config", configPath)
	payment.Stderr = os.Stderr
	requireNoError(t, payment.Start())
	c.waitForOperatorPage(0, "/readyz", http.StatusServiceUnavailable, "blocks have omitted a batch")
	c.waitForOperatorPage(0, "/metrics", http.StatusOK, "\nzuvaro_batches_overdue 1\n")
	waitForStatus(t, c.Devnet, "v000", "ALARM", "without the batches that this node has admitted")
	isDropping.Store(false)
	requireNoError(t, payment.Wait())
	c.waitForOperatorPage(0, "/readyz", http.StatusOK, "ok")
}

func TestNodeWithAClosedIndexIsNotServing(t *testing.T) {
	c := startConsortium(t)
	c.stopNodes("v000")
	indexPath := filepath.Join(c.getDataDirectory("v000"), "index")
	requireNoError(t, os.RemoveAll(indexPath))
	requireNoError(t, os.WriteFile(indexPath, nil, 0o600))
	startProcess(t, c.GetHomeDirectory("v000"))
	c.waitForOperatorPage(0, "/metrics", http.StatusOK, "\nzuvaro_voting 1\n")
	c.waitForOperatorPage(0, "/servingz", http.StatusServiceUnavailable, "the index is closed")
	requireNoError(t, os.Remove(indexPath))
	c.waitForOperatorPage(0, "/servingz", http.StatusOK, "ok")
}

// closedPeriod is a running chain with the statement of a closed period. Proxies stand in for a stop of the chain,
// because a real one leaves the last block with or without its confirm certificate at random.
type closedPeriod struct {
	*consortium
	end      time.Time
	expected string
}

func startClosedPeriod(t *testing.T) closedPeriod {
	options := devnettest.NewInitOptions(t, 4)
	options.Overrides = append(options.Overrides, "index.statements=true")
	c := &consortium{Devnet: devnettest.Start(t, options), t: t}
	c.settlePayment("1.25")
	end := time.Now().UTC()
	expected := c.runOnline(0, "account statement 101 --end %s", end.Format(time.RFC3339Nano))
	waitForHeights(t, c.Devnet, 2)
	return closedPeriod{c, end, expected}
}

// writeConfig returns the path of a config with every firm's key, in which only the first answeringCount nodes answer.
// Unless hasProofs is set, they answer GetAccounts as a node does whose last block has no confirm certificate.
func (p closedPeriod) writeConfig(answeringCount int, hasProofs bool) string {
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	proxies := apiproxy.NewGroup(transport)
	p.t.Cleanup(func() { _ = proxies.Close(); transport.CloseIdleConnections() })
	detail, err := connect.NewErrorDetail(&zuvarov1.Error{Code: zuvarov1.ErrorCode_ERROR_CODE_NODE_BEHIND, Message: "no confirm certificate"})
	requireNoError(p.t, err)
	behindErr := connect.NewError(connect.CodeUnavailable, errors.New("no confirm certificate"))
	behindErr.AddDetail(detail)

	file := client.ConfigFile{GenesisPath: p.getGenesisPath()}
	for index, node := range p.Nodes {
		url, err := proxies.StartProxy(node.GetAPIURL(), func(proxy *httputil.ReverseProxy) http.Handler {
			return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				switch {
				case index >= answeringCount:
					writer.WriteHeader(http.StatusServiceUnavailable)
				case !hasProofs && strings.HasSuffix(request.URL.Path, "/GetAccounts"):
					_ = connect.NewErrorWriter().Write(writer, request, behindErr)
				default:
					proxy.ServeHTTP(writer, request)
				}
			})
		})
		requireNoError(p.t, err)
		file.Keys = append(file.Keys, client.KeyFile{Firm: node.Firm, Path: p.getKeyPath(node.Firm)})
		file.Endpoints = append(file.Endpoints, client.Endpoint{URL: url, Firm: node.Firm, TrustedBy: []string{client.AnyFirm}})
	}
	path := filepath.Join(p.t.TempDir(), "client.toml")
	requireNoError(p.t, file.Save(path))
	config, err := client.LoadConfig(path)
	requireNoError(p.t, err)
	for _, key := range config.Keys {
		proxies.AddKey(key.PrivateKey)
	}
	return path
}

func (p closedPeriod) expectStatement(configPath string) {
	p.t.Helper()
	actual := runCommand(p.t, 0, "account statement 101 --end %s --config %s --timeout 20s", p.end.Format(time.RFC3339Nano), configPath)
	if actual != p.expected {
		p.t.Errorf("the statement is\n%s\nexpected\n%s", actual, p.expected)
	}
}

func TestClientWithSeveralKeysGetsAClosedPeriodFromTheOwnNodeAlone(t *testing.T) {
	period := startClosedPeriod(t)
	period.expectStatement(period.writeConfig(1, true))
}

func TestClientWithSeveralKeysGetsAClosedPeriodFromAQuorumWithoutProofs(t *testing.T) {
	period := startClosedPeriod(t)
	period.expectStatement(period.writeConfig(2, false))
}

func TestClientWithSeveralKeysGetsAClosedPeriodFromTheOwnNodeWithoutProofs(t *testing.T) {
	period := startClosedPeriod(t)
	config, err := client.LoadConfig(period.writeConfig(1, false))
	requireNoError(t, err)
	c, err := client.New(config, client.Options{Timeout: 3 * time.Second})
	requireNoError(t, err)
	defer c.Close()
	_, err = c.GetStatement(t.Context(), 101, client.StatementRange{EndTime: period.end}, 0)
	requireNoError(t, err)
	period.expectStatement(period.writeConfig(1, false))
	// The one node that answers is of firm00, and cannot vouch for an account of firm01.
	if _, err = c.GetStatement(t.Context(), 201, client.StatementRange{EndTime: period.end}, 0); err == nil {
		t.Error("the node of firm00 alone gave the statement of account 201")
	}
}
