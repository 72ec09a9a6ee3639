package api

import (
	"strings"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/referencefile"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/references"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestLookupDoesNotDenyAReferenceOfThePredecessor(t *testing.T) {
	files, builder := references.PredecessorFiles{0: {}}, new(referencefile.Builder)
	node := startTestNode(t, func(_ *testNode, d *Dependencies) { d.PredecessorFiles = files })
	node.commitBatches()
	_, err := node.getTransfer("INV-1")
	expectErrorCode(t, err, codeHistoryUnavailable)

	builder.Add(types.ReferenceQuery{Reference: "INV-1"}, referencefile.Use{Position: types.Position{Height: 99}, Status: types.StatusSettled})
	data := builder.Encode()
	files[0].Store(new(chaintest.Must(referencefile.Decode(data, &types.GenesisFirm{UsedReferencesHash: crypto.HashBytes(data)}))))
	_, err = node.getTransfer("INV-1")
	if message := expectErrorCode(t, err, codeReferenceUsed).Message; !strings.Contains(message, "status settled") {
		t.Errorf("the message is %q, expected the status on the predecessor", message)
	}
	_, err = node.getTransfer("INV-2")
	expectErrorCode(t, err, codeNotFound)
}
