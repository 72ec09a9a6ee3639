package chain_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/fuzzbounds"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/slowtest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// newPopulatedChain returns a state in which every part of a snapshot is present, and its results.
func newPopulatedChain() (*chaintest.Fixture, *chain.State, *chain.Result) {
	fixture, state := newShortChain()
	first := commitEvidence(state, chaintest.NewEquivocation(state.GetView(), 1))
	chaintest.CommitBlock(state, newBlockWithParticipation(first, 0, 1, 2).WithReport(newReport(3)))
	transfers := fixture.SignTransfers(0, 2, chaintest.NewTransfer(0, 1, 5, "a"), chaintest.NewTransfer(0, 99, 5, "b"))
	batches := []*types.Batch{transfers}
	for index, tradeID := range []string{"T", "T", "U"} { // A matched trade that lacks funds, and a cancelled one.
		firm := types.FirmID(index % 2)
		side := &action.PostInstruction{Rows: newExchange(1).Rows, Deadline: farDeadline, TradeID: tradeID, Counterparty: 1 - firm, Reserves: firm == 0}
		side.Rows[1].Amount = 5000
		batches = append(batches, fixture.SignAction(getSigner(firm), 2, "side "+tradeID, side))
	}
	batches = append(batches, fixture.SignAction(getSigner(0), 2, "cancel", &action.CancelInstruction{Reference: "side U"}))
	return fixture, state, chaintest.CommitBatches(state, batches...)
}

func TestEverySnapshotByteIsAuthenticated(t *testing.T) {
	slowtest.SkipIfShort(t)
	fixture, state, _ := newPopulatedChain()
	snapshot := encodeSnapshot(t, state)
	checkRefused := func(description string, index int, data []byte) {
		restored, err := chain.ReadSnapshot(fixture.Genesis, bytes.NewReader(data), modelscheme.Scheme{})
		if err == nil && restored.GetView().Context == state.GetView().Context {
			t.Fatalf("snapshot %s at byte %d of %d gives the true context", description, index, len(snapshot))
		}
	}
	for index := range snapshot {
		altered := slices.Clone(snapshot)
		altered[index] ^= 1 << (index % 8)
		checkRefused("altered", index, altered)
		checkRefused("truncated", index, snapshot[:index])
	}
	checkRefused("extended", len(snapshot), append(snapshot, 0))
}

func TestRestoredStateContinuesIdentically(t *testing.T) {
	fixture, state, last := newPopulatedChain()
	restored := restoreSnapshot(t, fixture, state)
	requireEqual(t, "equality of the snapshots", bytes.Equal(encodeSnapshot(t, restored), encodeSnapshot(t, state)), true)
	requireError(t, restored.CheckBatch(last.Block.Slices[0].Batches[0]), chain.ErrBatchCommitted)
	_, err := restored.ExecuteBlock(chaintest.NewBlock(state.GetView(), nil, chaintest.NewEquivocation(fixture.NewState().GetView(), 1)))
	requireError(t, err, chain.ErrInvalidBlock)
	for block := newBlockWithParticipation(last, 0, 2, 3); block.GetHeight() < 10_000; block = chaintest.NewBlock(state.GetView(), nil) {
		requireEqual(t, "proposer", restored.GetView().GetProposer(0), state.GetView().GetProposer(0))
		requireEqual(t, "context", chaintest.CommitBlock(restored, block).NextView.Context, chaintest.CommitBlock(state, block).NextView.Context)
	}
}

func FuzzReadSnapshot(f *testing.F) {
	fixture, state, _ := newPopulatedChain()
	f.Add(encodeSnapshot(f, state))
	f.Add(encodeSnapshot(f, fixture.NewState()))
	f.Fuzz(func(t *testing.T, data []byte) {
		fuzzbounds.Enforce(t, len(data))
		if restored, err := chain.ReadSnapshot(fixture.Genesis, bytes.NewReader(data), modelscheme.Scheme{}); err == nil {
			requireEqual(t, "equality of the snapshots", bytes.Equal(encodeSnapshot(t, restored), data), true)
		}
	})
}

func formatOutcomesWithoutSalts(results *ledger.Results) string {
	var text []byte
	for _, outcome := range results.GetOutcomes() {
		text = fmt.Appendln(text, outcome.Kind, outcome.Status, outcome.Firm, outcome.GroupSize, outcome.GroupIndex, outcome.GetReference(),
			outcome.Transfer.Debit, outcome.Transfer.Credit, outcome.Transfer.Amount)
	}
	return string(text)
}

func FuzzDecodeResults(f *testing.F) {
	// Only the outcomes of an action depend on the salt key.
	c := newConsortium(f)
	result := chaintest.CommitBatches(c.state, c.signAction(getSigner(0), &action.Mint{Movement: moveUSD(0, 1)}),
		c.SignTransfers(0, 0, chaintest.NewTransfer(0, 1, 5, "a"), chaintest.NewTransfer(0, 99, 5, "b")),
		c.signAction(getSigner(0), &action.PostInstruction{Rows: newExchange(1).Rows, Deadline: c.Genesis.Time + 1, TradeID: "T", Counterparty: 1}))
	f.Add(result.Results.Encode())
	f.Add(result.Results.Encode()[1:])
	f.Fuzz(func(t *testing.T, data []byte) {
		fuzzbounds.Enforce(t, len(data))
		if decoded, err := ledger.DecodeResults(result.Block, data); err == nil {
			// Decoding corrects the division of results without the prefix of protocol 5, and a node stores their new encoding.
			stored := decoded.Encode()
			if !bytes.Equal(stored, data) {
				prefixed := append([]byte{result.Results.Encode()[0]}, data...)
				stated := chaintest.Must(ledger.DecodeResults(result.Block, prefixed))
				requireEqual(t, "equality of the prefixed encodings", bytes.Equal(stated.Encode(), prefixed), true)
				requireEqual(t, "outcomes after the correction", formatOutcomesWithoutSalts(decoded), formatOutcomesWithoutSalts(stated))
			}
			again := chaintest.Must(ledger.DecodeResults(result.Block, stored))
			requireEqual(t, "stability of the stored results", bytes.Equal(again.Encode(), stored) && again.GetRoot() == decoded.GetRoot(), true)
			requireEqual(t, "equality of the roots", decoded.GetRoot() == result.Results.GetRoot(), bytes.Equal(result.Results.Encode(), stored))
		} else {
			requireError(t, err, types.ErrMalformed)
		}
	})
}

func TestSnapshotIgnoresCommitsWhileItIsWritten(t *testing.T) {
	c := newConsortium(t)
	c.expectAction(types.StatusSettled, 1, &action.OpenAccounts{Accounts: []action.NewAccount{{ID: 100, Asset: chaintest.USD}, {ID: 101, Asset: chaintest.USD}}})
	c.expectAction(types.StatusSettled, 1, &action.CloseAccount{Account: 100})
	expected, captured := encodeSnapshot(t, c.state), c.state.CaptureSnapshot()
	checkUnchanged := func() {
		var buffer bytes.Buffer
		if _, err := captured.WriteTo(&buffer); err != nil || !bytes.Equal(buffer.Bytes(), expected) {
			t.Errorf("the captured snapshot has changed, or has the error %v", err)
		}
	}
	var waitGroup sync.WaitGroup
	waitGroup.Go(checkUnchanged)
	c.expectAction(types.StatusSettled, 1, &action.CloseAccount{Account: 101})
	c.expectAction(types.StatusSettled, 1, &action.OpenAccounts{Accounts: []action.NewAccount{{ID: 102, Asset: chaintest.USD}}})
	c.expectBatch(types.StatusSettled, c.SignTransfers(0, c.state.GetView().GetHeight()-1, chaintest.NewTransfer(0, 1, 5, "a")))
	waitGroup.Wait()
	checkUnchanged()
	restoreSnapshot(t, c.Fixture, c.state)
}

// The equal keys exceed one segment of the window's table, so an insertion before the refusal never ends.
func TestSnapshotWithEqualWindowKeysIsRefusedBeforeTheyAreIndexed(t *testing.T) {
	const entrySize, forgedEntryCount = 20, 2_000_000
	fixture, state := newShortChain()
	chaintest.CommitBatches(state, fixture.SignTransfers(0, 0, chaintest.NewTransfer(0, 1, 5, "a")))
	snapshot := encodeSnapshot(t, state)
	lastSectionSize := entrySize
	for binary.BigEndian.Uint32(snapshot[len(snapshot)-lastSectionSize-4:]) != uint32(lastSectionSize) {
		lastSectionSize += entrySize
	}
	forged := binary.BigEndian.AppendUint32(slices.Clone(snapshot[:len(snapshot)-lastSectionSize-4]), entrySize*forgedEntryCount)
	forged = append(forged, make([]byte, entrySize*forgedEntryCount)...)
	if _, err := chain.RestoreState(fixture.Genesis, bytes.NewReader(forged), modelscheme.Scheme{}, state.GetView().Context); err == nil {
		t.Fatal("RestoreState accepted the forged snapshot")
	}
}
