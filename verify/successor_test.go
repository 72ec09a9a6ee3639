package verify_test

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

func TestSuccessorStandsInForTheConfirmInEncodingsSetsAndReceipts(t *testing.T) {
	f := newSetFixture(t)
	// Height 5 is the last of the first set, and height 10 the last of an epoch whose set stays.
	heights := []types.Height{4, 5, 10}
	for _, height := range heights {
		block, next := f.chain.Blocks[height-1], f.chain.Blocks[height]
		block.Confirm, block.Successor = types.Aggregate{}, &verify.Successor{Payload: next.Header.Payload, Commit: next.Commit}
		if decoded, err := verify.DecodeConfirmation(block.AppendTo(nil)); err != nil || !reflect.DeepEqual(decoded, &block.Confirmation) {
			t.Errorf("the confirmation of height %d decodes as %+v with error %v", height, decoded, err)
		}
	}
	content := f.encodeSet(f.encodeSet(nil, types.Position{Height: 5}, types.Position{Height: 3}), types.Position{Height: 4}, types.Position{Height: 6}, types.Position{Height: 10})
	if report := f.auditSets(content); report.GetExitCode() != 0 || report.StatusCounts["settled"] != 5 {
		t.Fatalf("the report is %+v, expected 5 settled rows", report)
	}
	for _, height := range heights {
		single := f.verifyRange(height, 0, 1)
		receipt := f.lightClient.NewReceiptFile(single.Confirmation, &single.Outcomes[0], single.GetProof(0)).Encode()
		if verdict := verify.CheckProofs(f.lightClient.GetAnchor(), receipt); verdict.Result != verify.Valid || verdict.Block.SuccessorHeight != height+1 {
			t.Errorf("the receipt of height %d has the verdict %+v", height, verdict)
		}
		if exported := requireSuccess(requireSuccess(verify.DecodeReceiptSet(content)).ExportReceipt(types.Position{Height: height})); !bytes.Equal(exported.Encode(), receipt) {
			t.Errorf("the exported receipt of height %d differs", height)
		}
	}
}
