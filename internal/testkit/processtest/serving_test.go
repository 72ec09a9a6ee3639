package processtest

import (
	"context"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/config"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/node"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/devnettest"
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
