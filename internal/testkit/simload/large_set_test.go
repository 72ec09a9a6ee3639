package simload

import (
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelchain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
)

const largeSetSize = transport.MaxDirectFanout + 4

var largeSetLoad = Load{TransfersPerSecond: 10, TransfersPerBatch: 1, WarmUp: time.Second, Duration: 6 * time.Second}

func newLargeCluster(t *testing.T) *Cluster {
	if testing.Short() {
		t.Skipf("simulates %d validators", largeSetSize)
	}
	t.Parallel()
	cluster := modelchain.Must(NewCluster(Options{
		Seed: 1, Topology: simnet.NewLocalTopology(), ValidatorCount: largeSetSize, ValidatorsPerMachine: 1, BlockInterval: time.Second,
	}))
	cluster.StartTunnels()
	return cluster
}

func TestLargeSetUsesFewLinks(t *testing.T) {
	const maxMeanLinkCount = 24
	report := modelchain.Must(newLargeCluster(t).Run(largeSetLoad))
	if report.LinkCount > maxMeanLinkCount*largeSetSize || report.LostRoundCount > 0 || report.GetLatency(1) > 1200*time.Millisecond {
		t.Errorf("expected at most %d links a validator, no lost round and 1.2 s:\n%v", maxMeanLinkCount, report)
	}
}
