package admission

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const modelStep = 10 * time.Millisecond

var (
	testParameters = types.NewDefaultParameters()
	testTransfers  = make([]types.Transfer, types.MaxBatchTransfers)
)

// newTestBatch returns a batch with only what the gate reads.
func newTestBatch(number int, firm types.FirmID, rowCount int) *types.Batch {
	batch := &types.Batch{BatchBody: types.BatchBody{Kind: types.TransferBatch, Signers: []types.Signer{{Firm: firm}}, Transfers: testTransfers[:rowCount]}}
	binary.BigEndian.PutUint64(batch.ID[:], uint64(number))
	return batch
}

func getNodeKey(node int) crypto.Ed25519PublicKey { return crypto.Ed25519PublicKey{byte(node + 1)} }

// modelClient offers batches of 50 rows to one node in an open loop, and resends refused ones in each step.
type modelClient struct {
	firm       types.FirmID
	node       int
	getRowRate func(now time.Duration) float64

	dueRowCount float64
	backlog     []*modelBatch
	// latencies and commitTimes have an element for each committed batch.
	latencies, commitTimes []time.Duration
}

func newSteadyClient(firm types.FirmID, node int, rowRate float64) *modelClient {
	return &modelClient{firm: firm, node: node, getRowRate: func(time.Duration) float64 { return rowRate }}
}

func (c *modelClient) getPercentile(percent int) time.Duration {
	return slices.Sorted(slices.Values(c.latencies))[(len(c.latencies)-1)*percent/100]
}

// getGoodput returns the rows a second that committed between startTime and endTime.
func (c *modelClient) getGoodput(startTime, endTime time.Duration) float64 {
	first, _ := slices.BinarySearch(c.commitTimes, startTime)
	end, _ := slices.BinarySearch(c.commitTimes, endTime)
	return 50 * float64(end-first) / (endTime - startTime).Seconds()
}

type modelBatch struct {
	*types.Batch
	client                 *modelClient
	dueTime, admissionTime time.Duration
}

// modelNetwork checks rowCapacity rows a second, with the firms taking turns. It cuts a block each second, and commits it
// after decisionTime.
type modelNetwork struct {
	clients               []*modelClient
	rowCapacity           float64
	hopTime, decisionTime time.Duration
	// isEmptyHeight, if set, selects the heights of faulty proposers.
	isEmptyHeight func(height int) bool
	// getProposerDelay, if set, is added to decisionTime.
	getProposerDelay func() time.Duration
	// cutDelays has the time that lost rounds take before the block of a height is cut.
	cutDelays map[int]time.Duration
	// isUngated bypasses the gates, for a comparison.
	isUngated bool

	gates            []*Gate
	batches          map[types.Hash]*modelBatch
	pools            [64][]*modelBatch
	nextFirm         int
	rowCredit        float64
	checked, decided []*modelBatch
	// maxNetworkTime is the longest time from an admission after warmUpTime to its commit, or from any admission to the end.
	maxNetworkTime time.Duration
}

const warmUpTime = 30 * time.Second

func (n *modelNetwork) runFor(duration time.Duration) {
	n.batches = map[types.Hash]*modelBatch{}
	for node := range slices.MaxFunc(n.clients, func(left, right *modelClient) int { return cmp.Compare(left.node, right.node) }).node + 1 {
		n.gates = append(n.gates, NewGate(0, getNodeKey(node), &testParameters))
	}
	cutTime, commitTime, height := time.Second, time.Duration(-1), 1
	for now := time.Duration(0); now < duration; now += modelStep {
		n.offerBatches(now)
		n.checkBatches(now)
		if now == cutTime {
			if commitTime = now + max(n.decisionTime, modelStep); n.isEmptyHeight == nil || !n.isEmptyHeight(height) {
				n.decided, n.checked = n.checked, nil
			}
			if n.getProposerDelay != nil {
				commitTime += n.getProposerDelay()
			}
		}
		if now == commitTime {
			n.commitBlock(now)
			cutTime, height = max(cutTime+time.Second, now+modelStep)+n.cutDelays[height+1], height+1
		}
	}
	for _, batch := range slices.Concat(n.pools[:]...) {
		n.maxNetworkTime = max(n.maxNetworkTime, duration-batch.admissionTime)
	}
}

func (n *modelNetwork) offerBatches(now time.Duration) {
	for index, client := range n.clients {
		for client.dueRowCount += client.getRowRate(now) * modelStep.Seconds(); client.dueRowCount >= 50; client.dueRowCount -= 50 {
			batch := &modelBatch{Batch: newTestBatch(len(n.batches), client.firm, 50), client: client, dueTime: now}
			n.batches[batch.ID], client.backlog = batch, append(client.backlog, batch)
		}
		for connection := fmt.Sprint(index); len(client.backlog) > 0; client.backlog = client.backlog[1:] {
			if n.isUngated {
				n.addToPool(now, client.backlog[0])
			} else if !n.gates[client.node].EnqueueBatch(now, client.backlog[0].Batch, connection) {
				break
			}
		}
		for _, admitted := range n.gates[client.node].TakeAdmittedBatches() {
			n.addToPool(now, n.batches[admitted.ID])
		}
	}
}

func (n *modelNetwork) addToPool(now time.Duration, batch *modelBatch) {
	batch.admissionTime, n.pools[batch.client.firm] = now, append(n.pools[batch.client.firm], batch)
}

func (n *modelNetwork) checkBatches(now time.Duration) {
	n.rowCredit = min(n.rowCredit, 0) + n.rowCapacity*modelStep.Seconds()
	for idleCount := 0; n.rowCredit > 0 && idleCount < len(n.pools); n.nextFirm = (n.nextFirm + 1) % len(n.pools) {
		if pool := n.pools[n.nextFirm]; len(pool) > 0 && pool[0].admissionTime+n.hopTime <= now {
			n.checked, n.pools[n.nextFirm], n.rowCredit, idleCount = append(n.checked, pool[0]), pool[1:], n.rowCredit-50, 0
		} else {
			idleCount++
		}
	}
}

func (n *modelNetwork) commitBlock(now time.Duration) {
	slice := new(types.Slice)
	for _, batch := range n.decided {
		client := batch.client
		slice.Bundles = append(slice.Bundles, &types.Bundle{Batches: []*types.Batch{batch.Batch}, EntryNode: getNodeKey(client.node)})
		slice.Batches = append(slice.Batches, batch.Batch)
		client.latencies, client.commitTimes = append(client.latencies, now-batch.dueTime), append(client.commitTimes, now)
		if batch.admissionTime >= warmUpTime {
			n.maxNetworkTime = max(n.maxNetworkTime, now-batch.admissionTime)
		}
	}
	n.decided = nil
	for _, gate := range n.gates {
		_, refused := gate.HandleCommit(now, Commit{Block: &types.Block{Slices: []*types.Slice{slice}}, Executed: slice.Batches, Parameters: &testParameters})
		for _, batch := range refused {
			client := n.batches[batch.ID].client
			client.backlog = append(client.backlog, n.batches[batch.ID])
		}
	}
}
