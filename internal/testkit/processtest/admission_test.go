package processtest

import (
	"net/http"
	"testing"

	"connectrpc.com/connect"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/keyfile"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/config"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/devnettest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/devnet"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1/zuvarov1connect"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func (c *consortium) getNodeHeight(node devnet.Node) types.Height {
	response, err := zuvarov1connect.NewLedgerServiceClient(http.DefaultClient, node.GetAPIURL()).ListAssets(c.t.Context(), connect.NewRequest(&zuvarov1.ListAssetsRequest{}))
	requireNoError(c.t, err)
	return types.Height(response.Msg.Height)
}

// submitUnchecked pays 7.00 USD from account 101 to 301 through node as a client that checks no reference.
// Like any client, it retries while the node says that it is behind.
func (c *consortium) submitUnchecked(genesisPath string, node devnet.Node, reference string) (*zuvarov1.RowResult, error) {
	return c.submitWithRule(genesisPath, node, reference, 0)
}

// submitWithRule is submitUnchecked through a relay that sets checked_rule to checkedRule.
func (c *consortium) submitWithRule(genesisPath string, node devnet.Node, reference string, checkedRule uint32) (row *zuvarov1.RowResult, err error) {
	chainID, key := chaintest.Must(config.ReadGenesis(genesisPath)).GetChainID(), chaintest.Must(keyfile.ReadEd25519(c.getKeyPath("firm00")))
	waitUntil(c.t, "the node is not behind", func() bool {
		body := types.BatchBody{
			Kind: types.TransferBatch, CheckedHeight: c.getNodeHeight(node), Signers: []types.Signer{{Key: key.GetPublicKey()}},
			Transfers: []types.Transfer{chaintest.NewTransfer(101, 301, 700, reference)},
		}
		var response *connect.Response[zuvarov1.SubmitBatchResponse]
		response, err = zuvarov1connect.NewLedgerServiceClient(http.DefaultClient, node.GetAPIURL()).SubmitBatch(c.t.Context(),
			connect.NewRequest(&zuvarov1.SubmitBatchRequest{Batch: chaintest.Must(body.Sign(chainID, key)).Bytes, CheckedRule: checkedRule}))
		if err == nil {
			row = response.Msg.Rows[0]
		}
		return connect.CodeOf(err) != connect.CodeUnavailable
	})
	return row, err
}

func TestUncheckedReferencePaysOnceThroughNodesWithoutTheIndex(t *testing.T) {
	if testing.Short() {
		t.Skip("runs eight validators through a reference window")
	}
	const firmCount, referenceWindow = 7, 20
	options := devnettest.NewInitOptions(t, firmCount+1)
	for index := range options.Validators {
		options.Validators[index].Firm, options.Validators[index].Power = chaintest.GetFirmName(types.FirmID(min(index, firmCount-1))), 10
	}
	options.Parameters.BlockIntervalMs, options.Parameters.ReferenceWindow = 100, referenceWindow
	options.Overrides = []string{"index.all_firms=false", "index.firms=[]"} // A small devnet indexes more than is assigned.
	c := &consortium{Devnet: devnettest.Start(t, options), t: t}
	// One of the two validators of the last firm does not index firm00.
	entryNode, sibling := c.Nodes[firmCount-1], c.Nodes[firmCount]
	if (types.IndexNode{Firm: firmCount - 1, Name: entryNode.Name, SiblingNames: []string{sibling.Name}}).IsAssigned(0) {
		entryNode = sibling
	}
	expectSettled := func(reference string, isRepeat bool) types.Height {
		t.Helper()
		row, err := c.submitUnchecked(c.getGenesisPath(), entryNode, reference)
		if requireNoError(t, err); row.Status != "settled" || row.IsRepeat != isRepeat {
			t.Fatalf("row = %v, expected it to be settled with is_repeat = %t", row, isRepeat)
		}
		return types.Height(row.Position.Height)
	}
	height := expectSettled("invoice-1", false)
	waitUntil(t, "the reference window has passed", func() bool { return c.getNodeHeight(entryNode) > height+referenceWindow+1 })
	expectSettled("invoice-1", true)
	expectRefusedDespiteRule := func() {
		t.Helper()
		if row, err := c.submitWithRule(c.getGenesisPath(), entryNode, "invoice-1", types.ReferenceRule); connect.CodeOf(err) != connect.CodeAlreadyExists {
			t.Errorf("a false checked_rule gave the row %v and the error %v, expected REFERENCE_USED", row, err)
		}
	}
	expectRefusedDespiteRule()
	c.stopNodes(c.Nodes[0].Name) // The only node of firm00.
	expectRefusedDespiteRule()
	expectSettled("invoice-1", true)
	expectSettled("invoice-2", false)
	expectBalance(t, c.Directory, "101", "999986.00")
}
