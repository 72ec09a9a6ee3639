package simload

import (
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelchain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestFaultsTakeEffectAndEveryBatchIsStillConfirmed(t *testing.T) {
	for _, fault := range []Fault{DroppingRelays, CensoringProposers} {
		cluster := modelchain.Must(NewCluster(Options{
			Seed: 1, Topology: simnet.NewLocalTopology(), ValidatorCount: 16, ValidatorsPerMachine: 2, BlockInterval: time.Second, Fault: fault,
		}))
		cluster.RunFor(time.Second)
		initialCount, demotionHeights := len(cluster.listFaultyParents()), cluster.recordDemotions()
		report := modelchain.Must(cluster.Run(Load{TransfersPerSecond: 200, TransfersPerBatch: 10, Duration: 20 * time.Second}))
		if fault == CensoringProposers {
			checkCensorsLoseTheirTurns(t, cluster, report, demotionHeights)
		} else if count := len(cluster.listFaultyParents()); count >= initialCount/2 {
			t.Errorf("%d of %d faulty parents remain, expected under half", count, initialCount)
		}
		for index, height := range demotionHeights {
			if cluster.Nodes[index].Fault == NoFault {
				t.Errorf("with the fault %q, honest validator %d is demoted at height %d", fault, index, height)
			}
		}
		if report.GetLatency(1) == Unconfirmed {
			t.Errorf("with the fault %q, a batch is unconfirmed:\n%v", fault, report)
		}
	}
}

// recordDemotions returns a map that gets the first height at which each validator is demoted.
func (c *Cluster) recordDemotions() map[int]types.Height {
	heights := map[int]types.Height{}
	c.Filter = func(message *simnet.Message) bool {
		view := c.Nodes[message.From.Label].State.GetView()
		for index := range c.Nodes {
			if heights[index] == 0 && view.Demoted.Contains(index) {
				heights[index] = view.GetHeight()
			}
		}
		return true
	}
	return heights
}

// checkCensorsLoseTheirTurns requires that the block after each censored one records the demotion, and that each censor
// in a row delays a batch by one block interval.
func checkCensorsLoseTheirTurns(t *testing.T, cluster *Cluster, report *Report, demotionHeights map[int]types.Height) {
	t.Helper()
	censoredCount, runLength, maxRunLength := 0, 0, 0
	for height := types.Height(startHeight + 1); height <= types.Height(startHeight+report.HeightCount); height++ {
		proposer := int(modelchain.Must(cluster.Nodes[0].Store.ReadCommit(height)).Header.Payload.Proposer)
		if cluster.Nodes[proposer].Fault == NoFault {
			runLength = 0
			continue
		}
		censoredCount, runLength, maxRunLength = censoredCount+1, runLength+1, max(maxRunLength, runLength+1)
		if demotionHeights[proposer] != height+2 {
			t.Errorf("validator %d censored height %d, and is demoted from height %d, expected %d", proposer, height, demotionHeights[proposer], height+2)
		}
	}
	if censoredCount < 2 {
		t.Errorf("%d blocks were censored, expected at least 2", censoredCount)
	}
	if maxLatency := time.Duration(1+maxRunLength)*time.Second + 250*time.Millisecond; report.GetLatency(1) > maxLatency {
		t.Errorf("a batch took %v with at most %d censors in a row, expected at most %v", report.GetLatency(1), maxRunLength, maxLatency)
	}
}

// listFaultyParents has one element for each honest validator and tree whose parent is faulty.
func (c *Cluster) listFaultyParents() (parents []*Node) {
	for _, child := range c.Nodes {
		for _, id := range child.Overlay.GetTopology().Parents {
			for _, parent := range c.Nodes {
				if child.Fault == NoFault && parent.Fault != NoFault && parent.Endpoint.ID == id {
					parents = append(parents, parent)
				}
			}
		}
	}
	return parents
}
