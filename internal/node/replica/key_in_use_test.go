package replica_test

import (
	"errors"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/replica"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestHaltForASecondCopyOfTheKeyOutlastsARestart(t *testing.T) {
	cluster := newTestCluster(t, 4)
	node := cluster.nodes[0]
	node.expectedHalt = consensus.ErrKeyInUse
	cluster.waitUntil(time.Minute, "no height 4", func() bool { return node.replica.GetStatus().Position.Height >= 4 })
	view := node.replica.State.GetView()
	polka := chaintest.SignStatement(view, (&types.Header{Context: view.Context}).GetStatement(types.Prevote, 9), 0, 1, 2)
	node.replica.HandleMessage(view.Validators.GetValidator(1).NodeKey, transport.Consensus, (&consensus.CertificateMessage{Certificate: polka}).Encode())
	cluster.waitUntil(time.Second, "the validator does not halt", func() bool { return node.replica.GetStatus().HaltCause != nil })

	cluster.cutPower(0)
	_, err := replica.Open(replica.Config{ValidatorKey: modelscheme.Key(0), FS: node.disk, DataDirectory: "data"})
	if !errors.Is(err, consensus.ErrKeyInUse) {
		t.Fatalf("the start after the halt returns %v, expected ErrKeyInUse", err)
	}
	chaintest.Must(0, vfs.RemoveIfExists(node.disk, "data/"+replica.KeyInUseFileName))
	cluster.start(0)
	cluster.waitUntil(time.Minute, "the validator does not vote again", func() bool { return node.replica.GetStatus().IsVoting })
}
