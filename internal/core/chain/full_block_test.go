package chain_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/signatures"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// blockShape is one way in which a faulty proposer can fill a block. Its rows debit and credit uniformly drawn accounts.
type blockShape struct {
	name                            string
	batchRowCount, bundleBatchCount int
	referenceSuffix                 string
	amount                          types.Amount
	// hasUnknownKeys gives each bundle an entry node of its own.
	hasUnknownKeys bool
	fields         types.OptionalFields
	// furtherFirmCount more firms sign batches. One firm alone fills its queue, and its further rows cost less.
	furtherFirmCount int
	// newAction replaces the rows of a batch, if it is set.
	newAction func(rows []action.GroupRow) action.Action
}

func (s *blockShape) newBundle(fixture *chaintest.Fixture, random *rand.Rand) *types.Bundle {
	firm := random.IntN(1 + s.furtherFirmCount)
	batches, options := make([]*types.Batch, s.bundleBatchCount), chaintest.Must(types.NewRowOptions(s.fields))
	for index := range batches {
		key := chaintest.GetKey(uint64(firm))
		body := types.BatchBody{Kind: types.TransferBatch, Signers: []types.Signer{{Firm: types.FirmID(firm), Key: key.GetPublicKey()}}}
		for range s.batchRowCount {
			debit, credit := &fixture.Accounts[random.IntN(len(fixture.Accounts)/benchmarkFirmCount)*benchmarkFirmCount+firm], &fixture.Accounts[random.IntN(len(fixture.Accounts))]
			body.Transfers = append(body.Transfers, chaintest.NewTransfer(debit.ID, credit.ID, s.amount, fmt.Sprintf("%010x%s", random.Uint64()>>24, s.referenceSuffix)))
			body.Transfers[len(body.Transfers)-1].Options = options
		}
		if !options.IsZero() {
			body.CheckedHash = fixture.ChainID
		}
		if s.newAction != nil {
			var rows []action.GroupRow
			for _, row := range body.Transfers {
				rows = append(rows, action.GroupRow{Debit: row.Debit, Credit: row.Credit, Amount: row.Amount, Asset: row.Asset})
			}
			reference := body.Transfers[0].Reference
			body = types.BatchBody{Kind: types.ActionBatch, Signers: body.Signers, ActionReference: reference, Action: chaintest.Must(action.Encode(s.newAction(rows)))}
		}
		batches[index] = chaintest.Must(body.Sign(fixture.ChainID, key))
	}
	if !s.hasUnknownKeys {
		return fixture.SignBundle(0, batches)
	}
	entryKey := crypto.NewEd25519PrivateKey(crypto.GenerateSeed())
	attestation := types.NewAttestation(fixture.ChainID, types.HashBundle(entryKey.GetPublicKey(), batches), types.FirmID(firm), chaintest.GetNodeKey(0))
	return chaintest.Must(types.NewBundle(fixture.ChainID, entryKey, batches, attestation))
}

// newCycleOfRows returns a cycle with those of rows that repeat no account.
func newCycleOfRows(rows []action.GroupRow) action.Action {
	cycle, isListed := &action.PostCycle{Deadline: farDeadline}, map[types.AccountID]bool{}
	for _, row := range rows {
		if row.Debit != row.Credit && !isListed[row.Debit] && !isListed[row.Credit] {
			isListed[row.Debit], isListed[row.Credit] = true, true
			cycle.Positions = append(cycle.Positions,
				action.Position{Account: row.Debit, Amount: row.Amount, Asset: row.Asset, IsDebit: true}, action.Position{Account: row.Credit, Amount: row.Amount, Asset: row.Asset})
		}
	}
	return cycle
}

// newFullBlock adds slices until the next would exceed a default limit.
func (s *blockShape) newFullBlock(fixture *chaintest.Fixture, context types.Context) *types.Block {
	random, limits := rand.New(rand.NewPCG(4, 4)), types.NewDefaultParameters()
	var blockSlices []*types.Slice
	for work, byteCount, signatureCount := types.Work(0), 0, 0; ; {
		var bundles []*types.Bundle
		for sliceBytes := 0; sliceBytes < 256<<10; sliceBytes += len(bundles[len(bundles)-1].Bytes) {
			bundles = append(bundles, s.newBundle(fixture, random))
		}
		slice := types.NewBundleSlice(bundles)
		work, byteCount, signatureCount = work+slice.GetWork(), byteCount+len(slice.Bytes), signatureCount+slice.GetSignatureCount()
		if work > types.DefaultMaxBlockWork || byteCount > int(limits.MaxBlockBytes) || signatureCount > int(limits.MaxBlockSignatures) {
			return types.NewBlock(context, context.ParentTime+1000, 0, blockSlices, nil, nil)
		}
		blockSlices = append(blockSlices, slice)
	}
}

// BenchmarkFullBlock times the most expensive blocks that the default limits allow, from their bytes to their commit.
// The limits derive from it; see journal/block-limits.md. Run it with -cpu 1 -benchtime 3x.
func BenchmarkFullBlock(b *testing.B) {
	fixture := newLargeFixture(1_000_000)
	for _, shape := range []blockShape{
		{name: "uuid", batchRowCount: 50, bundleBatchCount: 8, referenceSuffix: strings.Repeat("u", 26), amount: 1},
		{name: "short", batchRowCount: 1024, bundleBatchCount: 1, amount: 1},
		{name: "failing", batchRowCount: 1024, bundleBatchCount: 1, referenceSuffix: strings.Repeat("u", 26), amount: types.MaxAmount},
		{name: "spaces", batchRowCount: 1024, bundleBatchCount: 1, referenceSuffix: strings.Repeat(" u", 13), amount: 1},
		{name: "extended", batchRowCount: 1024, bundleBatchCount: 1, referenceSuffix: "ø", amount: 1},
		{name: "expanding", batchRowCount: 1024, bundleBatchCount: 1, referenceSuffix: "ø" + strings.Repeat("\ufdfa", 9), amount: 1},
		{name: "longest", batchRowCount: 1024, bundleBatchCount: 1, referenceSuffix: "ø" + strings.Repeat("\ufdfa", 17), amount: 1},
		{name: "one-row", batchRowCount: 1, bundleBatchCount: 100, referenceSuffix: strings.Repeat("u", 26), amount: 1},
		{name: "unknown-keys", batchRowCount: 1, bundleBatchCount: 1, amount: 1, hasUnknownKeys: true},
		{name: "waiting", batchRowCount: 1024, bundleBatchCount: 1, amount: types.MaxAmount, fields: waitFields},
		{name: "waiting-firms", batchRowCount: 1024, bundleBatchCount: 1, amount: types.MaxAmount, fields: waitFields, furtherFirmCount: 12},
		{name: "posts", batchRowCount: types.MaxGroupTransfers, bundleBatchCount: 1, amount: 1, newAction: func(rows []action.GroupRow) action.Action {
			return &action.PostInstruction{Rows: rows, Deadline: farDeadline, Reserves: true}
		}},
		{name: "cycles", batchRowCount: types.MaxLegs / 2, bundleBatchCount: 1, amount: 1, newAction: newCycleOfRows},
		{name: "cycles-firms", batchRowCount: types.MaxLegs / 2, bundleBatchCount: 1, amount: 1, newAction: newCycleOfRows, furtherFirmCount: 12},
	} {
		b.Run(shape.name, func(b *testing.B) {
			block := shape.newFullBlock(fixture, fixture.NewState().GetView().Context)
			encoded := block.AppendTo(nil)
			for b.Loop() {
				b.StopTimer()
				state, verifier := fixture.NewState(), signatures.NewVerifier(fixture.ChainID)
				b.StartTimer()
				decoded := chaintest.Must(types.DecodeBlock(encoded))
				if slices.ContainsFunc(decoded.Slices, func(slice *types.Slice) bool { return verifier.VerifyBundles(slice.Bundles) != nil }) {
					b.Fatal("a signature is invalid")
				}
				state.Commit(chaintest.Must(state.ExecuteBlock(decoded)))
			}
			var work types.Work
			for _, slice := range block.Slices {
				work += slice.GetWork()
			}
			b.ReportMetric(float64(work), "work/op")
			b.ReportMetric(float64(b.Elapsed())/float64(b.N)/float64(work), "ns/work")
		})
	}
}
