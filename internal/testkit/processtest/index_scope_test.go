package processtest

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"connectrpc.com/connect"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/devnettest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/devnet"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1/zuvarov1connect"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// waitForIndex waits until node reports its validator's name, and an index of firms from height 1.
func (c *consortium) waitForIndex(node devnet.Node, firms ...string) {
	c.t.Helper()
	waitUntil(c.t, node.Name+" has a complete index", func() bool {
		response, err := zuvarov1connect.NewChainServiceClient(http.DefaultClient, node.GetAPIURL()).GetStatus(c.t.Context(), connect.NewRequest(new(zuvarov1.GetStatusRequest)))
		return err == nil && response.Msg.Validator == node.Name && response.Msg.GetIndexedRange().GetFirstHeight() == 1 && slices.Equal(response.Msg.IndexedFirms, firms)
	})
}

func TestIndexFollowsTheValidatorSetWithoutARestart(t *testing.T) {
	if testing.Short() {
		t.Skip("runs five validators through several epochs")
	}
	const firmCount = 4
	options := devnettest.NewInitOptions(t, firmCount+1)
	for index := range options.Validators {
		options.Validators[index].Firm, options.Validators[index].Power = chaintest.GetFirmName(types.FirmID(min(index, firmCount-1))), 10
	}
	options.Parameters.BlockIntervalMs, options.Parameters.EpochLength = 100, 10
	options.Overrides = []string{"index.all_firms=false", "index.statements=true"}
	c := &consortium{Devnet: devnettest.Start(t, options), t: t}
	allFirms := []string{"firm00", "firm01", "firm02", "firm03"}
	c.settlePayment("5.00")

	// Of the two validators of firm03, the one that indexes firm00 leaves.
	remaining, leaving := c.Nodes[firmCount-1], c.Nodes[firmCount]
	if (types.IndexNode{Firm: firmCount - 1, Name: remaining.Name, SiblingNames: []string{leaving.Name}}).IsAssigned(0) {
		remaining, leaving = leaving, remaining
	}
	c.submitProposal(0, "--set-power "+leaving.Name+"=0", allFirms...)
	c.waitForIndex(remaining, allFirms...)

	// The new node starts at the genesis, which has neither its node key nor the firm in its index.firms.
	c.stopNodes("v000")
	node, newHome := c.Nodes[0], filepath.Join(t.TempDir(), "home")
	runCommand(t, 0, `validator init --home %s --name v000 --firm firm00 --power 10 --address %s --set api.listen_address=%s --set metrics.listen_address="" `+
		`--set index.firms=["later"]`, newHome, node.PeerAddress, node.APIAddress)
	for _, name := range []string{"genesis.json", "accounts.bin"} {
		requireNoError(t, os.Link(filepath.Join(c.Directory, name), filepath.Join(newHome, name)))
	}
	c.runOnline(0, "validator rotate %s --firm firm00", filepath.Join(newHome, "validator.json"))
	startProcess(t, newHome)
	c.waitForIndex(node, allFirms...)
	ownConfig := c.writeFirmConfig("firm00", c.getGenesisPath(), c.Nodes[:1])
	runCommand(t, 0, "transfer submit %s --config %s", writeTemporaryFile(t, "payment.csv", paymentHeader+"101,201,7.00,USD,INV-1,\n"), ownConfig)
	expectText(t, runCommand(t, 0, "account statement 101 --config %s", ownConfig), ",5.00,", ",7.00,")
}
