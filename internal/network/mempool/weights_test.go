package mempool

import (
	"bytes"
	"strconv"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// buildContendedBlock returns the work of each firm in a block, when the first firms have records and a backlog.
func buildContendedBlock(t *testing.T, records ...firmRecord) map[types.FirmID]types.Work {
	cluster := newSlowCluster(t)
	for _, node := range cluster.nodes {
		node.weights = append(append(firmWeights{}, records...), make(firmWeights, testFirmCount-len(records))...)
	}
	for firm := range types.FirmID(len(records)) {
		cluster.submitBundles(cluster.nodes[firm], newBundles(firm, 0, 0, 300, 100)...)
	}
	cluster.commitBlock(cluster.buildBlock()...)
	return sumFirmWork(cluster.buildBlock())
}

func TestSharesUnderContentionFollowThePower(t *testing.T) {
	small := firmRecord{powerWeight: weightScale / 12}
	work := buildContendedBlock(t, firmRecord{powerWeight: weightScale / 2}, small, small, small)
	if work[0] < testBudget*55/100 || work[1] < testBudget/10 {
		t.Errorf("the firms have the work %v, expected about 63%% of %d for firm 0, and 12%% for each other", work, testBudget)
	}
}

func TestFirmsWhoseRowsFailYieldToTheOthers(t *testing.T) {
	healthy := firmRecord{powerWeight: weightScale / 4, acceptedRowCount: 9000, failedRowCount: 1000}
	failing := firmRecord{powerWeight: weightScale / 4, acceptedRowCount: 1000, failedRowCount: 9000}
	if work := buildContendedBlock(t, healthy, failing, failing); work[0] < testBudget*3/4 || work[1] == 0 {
		t.Errorf("the firms have the work %v, expected 80%% of %d for firm 0, and some for each other", work, testBudget)
	}
	if work := buildContendedBlock(t, failing); work[0] < testBudget/20 || work[0] > testBudget/12 {
		t.Errorf("a failing firm alone has the work %d, expected about a sixteenth of %d", work[0], testBudget)
	}
}

func TestFailingRowsDoNotLowerTheWeightOfAdminActions(t *testing.T) {
	weights := firmWeights{{powerWeight: weightScale / 4}}
	expected := weights.getShareWeight(shareKey{isAdmin: true})
	statuses := make([]byte, 1000)
	for index := range statuses {
		statuses[index] = byte(types.StatusDuplicateReference)
	}
	if weights[0].addStatuses(statuses); !weights.getShareWeight(shareKey{}).isFailing || weights.getShareWeight(shareKey{isAdmin: true}) != expected {
		t.Errorf("the weights are %+v and %+v, expected failing transfers, and %+v for admin actions",
			weights.getShareWeight(shareKey{}), weights.getShareWeight(shareKey{isAdmin: true}), expected)
	}
}

func TestBacklogOfFailingFirmsTakesNoSpaceFromTheOthers(t *testing.T) {
	failing := firmRecord{powerWeight: weightScale / 8, failedRowCount: 9000}
	weights := firmWeights{{powerWeight: weightScale / 8}, {powerWeight: weightScale / 2}, failing, failing}
	held := usage{costs: map[origin]types.Work{}}
	for firm, cost := range []types.Work{testBudget / 2, testBudget / 10, testBudget, testBudget} {
		held.addEntry(&entry{origin: origin{firm: types.FirmID(firm)}, cost: cost})
	}
	if hasSpace := held.newSpaceTest(testBudget, weights); !hasSpace(origin{firm: 0}) || hasSpace(origin{firm: 2}) {
		t.Errorf("firm 0 has space = %t and the failing firm 2 = %t, expected true and false", hasSpace(origin{firm: 0}), hasSpace(origin{firm: 2}))
	}
}

func TestOnlyAcceptedRowsEndTheFailingOfAFirm(t *testing.T) {
	node := newCluster(t, 3, 0).nodes[0]
	node.weights = firmWeights{{failedRowCount: types.MaxBatchTransfers}}
	for range 100 {
		node.HandleResults(new(ledger.Results), []ledger.Firm{{}})
	}
	if !node.weights.getWeight(0, false).isFailing {
		t.Error("the firm is not failing after 100 blocks without its rows")
	}
	if node.weights[0].addStatuses(bytes.Repeat([]byte{byte(types.StatusSettled)}, types.MaxBatchTransfers)); node.weights.getWeight(0, false).isFailing {
		t.Error("the firm is failing after as many settled rows as failed ones")
	}
}

func TestReplayedBatchesDoNotCountAgainstTheirFirm(t *testing.T) {
	fixture, node := chaintest.NewFixture(chaintest.Options{}), newCluster(t, 3, 0).nodes[0]
	state := fixture.NewState()
	transfers := make([]types.Transfer, 2*priorRowCount)
	for index := range transfers {
		transfers[index] = chaintest.NewTransfer(1<<40, 1<<41, 1, strconv.Itoa(index))
	}
	batch := fixture.SignTransfers(0, 0, transfers...)
	node.HandleResults(chaintest.CommitBatches(state, batch).Results, state.GetFirms())
	if !node.weights.getWeight(0, false).isFailing {
		t.Fatal("the firm is not failing after its own rows have failed")
	}
	node.weights = nil
	if node.HandleResults(chaintest.CommitBatches(state, batch).Results, state.GetFirms()); node.weights.getWeight(0, false).isFailing {
		t.Error("the firm is failing after a block has repeated its batch")
	}
}

func TestOneRecordForEachAcceptedRowIsNoFailure(t *testing.T) {
	for recordCount, isFailing := range map[int]bool{10_000: false, 20_000: true} {
		var record firmRecord
		for status, count := range map[types.Status]int{types.StatusSettled: 9000, types.StatusInsufficientFunds: 1000, types.StatusAssetMismatch: recordCount} {
			record.addStatuses(bytes.Repeat([]byte{byte(status)}, count))
		}
		if record.isFailing() != isFailing {
			t.Errorf("a firm with %d records for 10,000 payments is failing: %t, expected %t", recordCount, !isFailing, isFailing)
		}
	}
}
