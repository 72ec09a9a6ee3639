package verify_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/fuzzbounds"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/proofchain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/slowtest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// setFixture is a chain with blocks of 1 to 13 outcomes in three epochs, whose set changes once.
type setFixture struct {
	t           *testing.T
	chain       *proofchain.Chain
	lightClient *verify.LightClient
}

func requireSuccess[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newSetFixture(t *testing.T) setFixture {
	parameters := types.NewDefaultParameters()
	parameters.EpochLength = 5
	chain := proofchain.NewWithProtocol(types.Protocol2, parameters, 1, 1, 1, 1)
	chain.NextValidators = proofchain.NewValidatorSet(1, 1, 1, 1, 2)
	for height := 1; height <= 13; height++ {
		var outcomes []types.Outcome
		for index := range height {
			outcomes = append(outcomes, proofchain.NewOutcome(fmt.Sprint("ref-", height, "-", index), 1))
		}
		chain.AppendBlock(outcomes...)
	}
	lightClient := requireSuccess(verify.NewLightClient(chain.Genesis, verify.NewCachingScheme(types.BLSScheme{})))
	for _, proof := range chain.EpochProofs {
		if err := lightClient.AddEpochProof(proof); err != nil {
			t.Fatal(err)
		}
	}
	return setFixture{t: t, chain: chain, lightClient: lightClient}
}

func (f setFixture) verifyRange(height types.Height, first, count int) *verify.OutcomeRange {
	block := f.chain.Blocks[height-1]
	proof := verify.RangeProof{FirstIndex: uint32(first), OutcomeCount: uint32(len(block.Outcomes)), Hashes: block.Tree.ProveRange(first, count)}
	return requireSuccess(block.VerifyOutcomes(block.Outcomes[first:first+count], proof))
}

// encodeSet adds positions to the set earlier, which may be nil.
func (f setFixture) encodeSet(earlier []byte, positions ...types.Position) []byte {
	var builder verify.ReceiptSetBuilder
	var errs []error
	for _, position := range positions {
		errs = append(errs, builder.AddReceipt(f.lightClient, f.verifyRange(position.Height, 0, int(position.Height)), int(position.Index)))
	}
	if earlier != nil {
		errs = append(errs, builder.AddEncodedSet(earlier))
	}
	var content bytes.Buffer
	if _, err := builder.WriteTo(&content); errors.Join(append(errs, err)...) != nil {
		f.t.Fatal(errs, err)
	}
	return content.Bytes()
}

func (f setFixture) auditSets(contents ...[]byte) *verify.AuditReport {
	audit := verify.NewAudit(f.lightClient.GetAnchor(), make([]string, len(contents)))
	for index, content := range contents {
		audit.CheckReceiptSet(index, content)
	}
	return audit.BuildReport()
}

func TestEveryReceiptOfASetIsExportedAsItWouldHaveBeenWritten(t *testing.T) {
	f, random := newSetFixture(t), rand.New(rand.NewPCG(1, 1))
	for _, share := range []float64{0.1, 0.5, 0.9, 1} {
		var included, omitted []types.Position
		for _, block := range f.chain.Blocks {
			for index := range block.Outcomes {
				if position := (types.Position{Height: block.GetHeight(), Index: uint32(index)}); random.Float64() < share {
					included = append(included, position)
				} else {
					omitted = append(omitted, position)
				}
			}
		}
		random.Shuffle(len(included), func(left, right int) { included[left], included[right] = included[right], included[left] })
		// Two overlapping runs write the set.
		content := f.encodeSet(f.encodeSet(nil, included[:len(included)*2/3]...), included[len(included)/3:]...)
		if report := f.auditSets(content); report.GetExitCode() != 0 || report.StatusCounts["settled"] != len(included) || len(report.Copies) > 0 {
			t.Fatalf("share %v: the report is %+v, expected %d settled rows", share, report, len(included))
		}
		set := requireSuccess(verify.DecodeReceiptSet(content))
		for _, position := range included {
			single := f.verifyRange(position.Height, int(position.Index), 1)
			expected := f.lightClient.NewReceiptFile(single.Confirmation, &single.Outcomes[0], single.GetProof(0)).Encode()
			if !bytes.Equal(requireSuccess(set.ExportReceipt(position)).Encode(), expected) {
				t.Fatalf("share %v: the receipt of %v differs", share, position)
			}
		}
		for _, position := range omitted {
			salt := f.chain.Blocks[position.Height-1].Outcomes[position.Index].Salt
			if _, err := set.ExportReceipt(position); !errors.Is(err, verify.ErrReceiptNotFound) || bytes.Contains(content, salt[:]) {
				t.Fatalf("share %v: the set reveals %v, or its export has the error %v", share, position, err)
			}
		}
	}
}

func TestManyRunsStoreTheEpochProofsOfAnEpochOnce(t *testing.T) {
	f := newSetFixture(t)
	var content []byte
	var positions []types.Position
	for _, block := range f.chain.Blocks {
		position := types.Position{Height: block.GetHeight()}
		content, positions = f.encodeSet(content, position), append(positions, position)
	}
	if expected := f.encodeSet(nil, positions...); !bytes.Equal(content, expected) {
		t.Errorf("%d runs wrote %d bytes, expected the %d bytes of one run", len(positions), len(content), len(expected))
	}
}

func TestAlteredOrTruncatedSetProvesNothing(t *testing.T) {
	slowtest.SkipIfShort(t)
	f := newSetFixture(t)
	content := f.encodeSet(nil, types.Position{Height: 5, Index: 1}, types.Position{Height: 5, Index: 4})
	for offset := range content {
		altered := bytes.Clone(content)
		altered[offset] ^= 1
		for _, damaged := range [][]byte{altered, content[:offset]} {
			if report := f.auditSets(damaged); report.GetExitCode() == 0 || len(report.StatusCounts) > 0 {
				t.Fatalf("damage at byte %d of %d is accepted", offset, len(content))
			}
		}
	}
}

func TestEmptySetProvesNothing(t *testing.T) {
	f := newSetFixture(t)
	if report := f.auditSets(f.encodeSet(nil)); report.GetExitCode() == 0 {
		t.Errorf("the report is %+v, expected a failure", report)
	}
}

func TestSetsAreComparedLikeSingleReceipts(t *testing.T) {
	f := newSetFixture(t)
	other := f
	other.chain = f.chain.Clone()
	f.chain.AppendBlock(slices.Repeat([]types.Outcome{proofchain.NewOutcome("ref-3-0", 1)}, 14)...)
	other.chain.AppendBlock(slices.Repeat([]types.Outcome{proofchain.NewOutcome("other", 1)}, 14)...)
	early, late := types.Position{Height: 3}, types.Position{Height: 14}
	report := f.auditSets(f.encodeSet(nil, early, late), other.encodeSet(nil, early, late))
	if len(report.Forks) != 1 || len(report.DoublePayments) != 1 || len(report.Copies) != 1 {
		t.Errorf("got %d forks, %d double payments and %d copies, expected one of each", len(report.Forks), len(report.DoublePayments), len(report.Copies))
	}
	if report.StatusCounts["settled"] != 1 || report.StatusCounts["disputed"] != 2 || report.SettledAmounts[proofchain.NewOutcome("other", 1).Transfer.Asset] != "1" {
		t.Errorf("got the statuses %v and the sums %v, expected only the outcome below the fork as settled", report.StatusCounts, report.SettledAmounts)
	}
	var builder verify.ReceiptSetBuilder
	if err := errors.Join(builder.AddEncodedSet(f.encodeSet(nil, late)), builder.AddEncodedSet(other.encodeSet(nil, late))); err == nil {
		t.Error("one set took two blocks of one height")
	}
}

func FuzzDecodeReceiptSet(f *testing.F) {
	fixture := newSetFixture(nil)
	f.Add(fixture.encodeSet(nil, types.Position{Height: 3, Index: 1}))
	f.Fuzz(func(t *testing.T, content []byte) {
		fuzzbounds.Enforce(t, len(content))
		set, err := verify.DecodeReceiptSet(content)
		if err != nil {
			return
		}
		isValid := fixture.auditSets(content).GetExitCode() == 0
		for position := range set.GetOutcomes() {
			if file, err := set.ExportReceipt(position); isValid && (err != nil || verify.CheckProofs(fixture.lightClient.GetAnchor(), file.Encode()).Result != verify.Valid) {
				t.Errorf("the set is valid, but not its receipt of %v", position)
			}
		}
	})
}

// BenchmarkAgedReceiptSet has 500,000 UETRs in batches of 50, which are a quarter of 100 blocks, after ten years and 120 changes of the set.
func BenchmarkAgedReceiptSet(b *testing.B) {
	const blockCount, outcomeCount, batchSize = 100, 20_000, 50
	genesis, receipt := newAgedReceipt(b, 200, 120, true)
	lightClient := requireSuccess(receipt.Verify(requireSuccess(verify.NewGenesisAnchor(genesis, types.BLSScheme{}))))
	signer, validators := &proofchain.Chain{ID: genesis.GetChainID()}, requireSuccess(lightClient.GetValidators(receipt.GetHeight()))
	var batches []*verify.OutcomeRange
	for context := receipt.Header.Context; len(batches) < blockCount*outcomeCount/4/batchSize; {
		outcomes, leaves := make([]types.Outcome, outcomeCount), make([]types.Hash, outcomeCount)
		for index := range outcomes {
			outcomes[index] = proofchain.NewOutcome(fmt.Sprintf("%018d%018d", context.Height, index), 125_000)
			leaves[index] = outcomes[index].GetHash()
		}
		tree, header := crypto.NewMerkleTree(leaves), types.Header{Context: context, Payload: types.Payload{Time: context.ParentTime + 1000}}
		context.Height, context.ParentHash, context.ParentTime, context.ResultsRoot = context.Height+1, header.GetHash(), header.Payload.Time, tree.GetRoot()
		confirmation := &verify.Confirmation{
			CommitProof: verify.CommitProof{Header: header, Commit: signer.SignCommit(&header, validators)},
			NextContext: context, Confirm: signer.Sign(header.Context.GetConfirmStatement(&context), validators),
		}
		for first := 0; first < outcomeCount; first += 4 * batchSize {
			proof := verify.RangeProof{FirstIndex: uint32(first), OutcomeCount: outcomeCount, Hashes: tree.ProveRange(first, batchSize)}
			batches = append(batches, requireSuccess(confirmation.VerifyOutcomes(outcomes[first:first+batchSize], proof)))
		}
	}
	var content bytes.Buffer
	b.Run("write", func(b *testing.B) {
		for b.Loop() {
			var builder verify.ReceiptSetBuilder
			for row := range len(batches) * batchSize {
				if err := builder.AddReceipt(lightClient, batches[row/batchSize], row%batchSize); err != nil {
					b.Fatal(err)
				}
			}
			content.Reset()
			b.ReportMetric(float64(requireSuccess(builder.WriteTo(&content)))/1e6, "MB")
		}
	})
	b.Run("verify", func(b *testing.B) {
		for b.Loop() {
			audit := verify.NewAudit(requireSuccess(verify.NewGenesisAnchor(genesis, types.BLSScheme{})), []string{"set"})
			audit.CheckReceiptSet(0, content.Bytes())
			// The cutoffs of newAgedReceipt share one parent time, which the report lists as forks.
			if report := audit.BuildReport(); len(report.Failures)+len(report.DoublePayments) > 0 || report.StatusCounts["settled"] != 500_000 {
				b.Fatalf("the report has failures %v and counts %v", report.Failures, report.StatusCounts)
			}
		}
	})
}
