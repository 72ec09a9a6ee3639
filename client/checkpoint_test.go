package client_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/proofchain"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

func (n *fakeNode) GetHistoryProofs(_ context.Context, request *connect.Request[zuvarov1.GetHistoryProofsRequest],
) (*connect.Response[zuvarov1.GetHistoryProofsResponse], error) {
	view, contextHeight, response := n.getView(), types.Height(request.Msg.GetContextHeight()), new(zuvarov1.GetHistoryProofsResponse)
	if contextHeight > view.GetHeight()+1 || n.faults.Load().hidesHistory {
		return nil, newCallError(zuvarov1.ErrorCode_ERROR_CODE_NODE_BEHIND)
	}
	for _, height := range request.Msg.GetHeights() {
		response.HistoryProofs = append(response.HistoryProofs, view.ProveHistory(types.Height(height), contextHeight).Encode())
	}
	return connect.NewResponse(response), nil
}

func TestCheckpointIsExtendedByOneHonestNodeAmongFaultyOnes(t *testing.T) {
	t.Parallel()
	f := newFixture(t, longWindow)
	honest := f.nodes[0].getView()
	otherBranch := honest.Clone()
	height := honest.AppendBlock(proofchain.NewOutcome("INV-1", 1)).GetHeight()
	honest.AppendEmptyBlocks(height + 12)
	otherBranch.AppendEmptyBlocks(height + 12)
	// This branch gives real history proofs, and a header that they do not cover.
	otherHeader := honest.Clone()
	otherHeader.Blocks[height] = new(*honest.Blocks[height])
	otherHeader.Blocks[height].Header.Context.ResultsRoot[0] ^= 1
	for index, branch := range []*proofchain.Chain{otherHeader, otherBranch, otherHeader, honest} {
		f.nodes[index].faults.Store(&nodeFaults{branch: branch})
	}
	checkpoint := honest.NewCheckpoint(honest.GetHeight())
	err := f.openClient(f.newConfig(), client.Options{Timeout: time.Minute}).ExtendCheckpoint(t.Context(), checkpoint, []types.Height{height + 1})
	anchor, decodeErr := verify.DecodeAnchor(checkpoint.Encode(), types.BLSScheme{})
	if err := errors.Join(err, decodeErr); err != nil {
		t.Fatal(err)
	}
	if verdict := verify.CheckProofs(anchor, honest.NewReceiptFile(height, 0).Encode()); verdict.Result != verify.Valid {
		t.Errorf("got the verdict %s, expected valid", verdict.EncodeJSON())
	}
}
