package verify_test

import (
	"flag"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/proofchain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/slowtest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

var agedDirectory = flag.String("aged.out", "", "directory for the genesis and the receipt of BenchmarkAgedReceipt")

// agedEpochCount is ten years of the default epochs.
const agedEpochCount = 3650

// newAgedReceipt returns the receipt that a node builds after agedEpochCount epochs, of which changeCount replaced one
// validator. Only the certificates in the receipt are signed, and those only if isSigned is set.
func newAgedReceipt(t testing.TB, validatorCount, changeCount int, isSigned bool) (*types.Genesis, *verify.ProofFile) {
	chain := proofchain.NewWithProtocol(types.Protocol2, types.NewDefaultParameters(), slices.Repeat([]types.Power{1000}, validatorCount)...)
	block := chain.AppendBlock(slices.Repeat([]types.Outcome{proofchain.NewOutcome("INV-2037-0001", 125_000)}, 1<<14)...)
	length, header, validators := chain.Genesis.Parameters.EpochLength, block.Header, chain.Genesis.Validators
	header.Context.ResultsRoot, header.Context.HistoryRoot = block.NextContext.ResultsRoot, block.NextContext.HistoryRoot
	var proofs []*types.EpochProof
	var signing errgroup.Group
	for epoch := range types.Epoch(agedEpochCount) {
		proof, signers := &types.EpochProof{Header: header, Commit: block.Commit}, validators
		header.Context.ParentTime, header.Payload.Time = header.Context.ParentTime+86_400_000, header.Payload.Time+86_400_000
		if number := int(epoch) / 30; epoch%30 == 15 && number < changeCount {
			members := slices.Clone(validators.GetValidators())
			members[number%validatorCount] = proofchain.NewValidator(validatorCount+number, 1000)
			validators = chaintest.Must(types.NewValidatorSet(members))
			proof.NextValidators, header.Context.ValidatorsHash, header.Context.ValidatorsEpoch = validators, validators.GetHash(), epoch+1
		}
		proof.Header.Context.Height, proof.Header.Context.NextValidatorsHash = length.GetCutoffHeight(epoch), validators.GetHash()
		if proofs = append(proofs, proof); epoch == 0 || (isSigned && (proof.NextValidators != nil || epoch == agedEpochCount-1)) {
			signing.Go(func() error {
				proof.Commit = chain.SignCommit(&proof.Header, signers)
				return nil
			})
		}
	}
	_ = signing.Wait()
	client := chaintest.Must(verify.NewLightClient(chain.Genesis, types.BLSScheme{}))
	if err := client.RestoreEpochProofs(proofs); err != nil {
		t.Fatal(err)
	}
	header.Context.Height = length.GetFirstHeight(agedEpochCount)
	confirmation := verify.Confirmation{CommitProof: verify.CommitProof{Header: header, Commit: chain.SignCommit(&header, validators)}, NextContext: header.Context}
	next := &confirmation.NextContext
	next.Height, next.ParentHash, next.ParentTime = next.Height+1, header.GetHash(), header.Payload.Time
	confirmation.Confirm = chain.Sign(header.Context.GetConfirmStatement(next), validators)
	return chain.Genesis, client.NewReceiptFile(&confirmation, &block.Outcomes[0], verify.RangeProof{OutcomeCount: 1 << 14, Hashes: block.Tree.ProveRange(0, 1)})
}

func TestReceiptSizeFollowsChangesOfTheSetAndNotAge(t *testing.T) {
	slowtest.SkipIfShort(t)
	for changeCount, maxBytes := range map[int]int{0: 10_000, 120: 300_000} {
		_, receipt := newAgedReceipt(t, 200, changeCount, false)
		size := len(receipt.Encode())
		if t.Logf("%d changes: %d bytes", changeCount, size); size > maxBytes || len(receipt.EpochProofs) != changeCount+1 {
			t.Errorf("%d changes: %d bytes with %d epoch proofs, expected at most %d bytes", changeCount, size, len(receipt.EpochProofs), maxBytes)
		}
	}
}

func TestEveryHeightOfAnUpgradedChainHasAShortProofFromEveryAnchor(t *testing.T) {
	slowtest.SkipIfShort(t)
	parameters := types.NewDefaultParameters()
	parameters.EpochLength = 4
	chain := proofchain.New(parameters, 3, 2, 1)
	chain.UpgradeHeight = 7
	for number, height := range []types.Height{16, 20, 40} {
		chain.AppendEmptyBlocks(height)
		chain.NextValidators = proofchain.NewValidatorSet(number+1, 3, 2, 1)
	}
	chain.AppendEmptyBlocks(57)
	anchors := []*verify.Anchor{chaintest.Must(verify.NewGenesisAnchor(chain.Genesis, verify.NewCachingScheme(types.BLSScheme{})))}
	node := anchors[0].NewLightClient()
	for _, proof := range chain.EpochProofs {
		if err := node.AddEpochProof(proof); err != nil {
			t.Fatal(err)
		}
		anchors = append(anchors, chaintest.Must(verify.NewCheckpointAnchor(node.GetCheckpoint(), anchors[0].GetScheme())))
	}
	shortProofs := node.GetEpochProofsTo(chain.GetHeight())
	if len(shortProofs) != 6 {
		t.Errorf("got %d proofs, expected two of version 1, three handovers and the last", len(shortProofs))
	}
	if err := anchors[4].NewLightClient().AddEpochProof(shortProofs[2]); err == nil {
		t.Error("a node accepted the short form of a handover")
	}
	for _, client := range []*verify.LightClient{node, chaintest.Must(anchors[0].FollowEpochProofs(shortProofs))} {
		for _, block := range chain.Blocks {
			data := client.NewCommitFile(&block.CommitProof).Encode()
			for _, anchor := range anchors[:parameters.EpochLength.GetEpoch(block.GetHeight())+1] {
				if verdict := verify.CheckProofs(anchor, data); verdict.Result != verify.Valid {
					t.Fatalf("height %d from epoch %d: %s", block.GetHeight(), anchor.GetEpoch(), verdict.Reason)
				}
			}
			// A fork inside a skipped run of epochs is still a fork in its evidence file.
			other := verify.CommitProof{Header: block.Header}
			other.Header.Payload.Time++
			other.Commit = chain.SignCommit(&other.Header, block.Validators)
			file, verdict := verify.CompareProofs(anchors[0], client.NewCommitFile(&block.CommitProof), client.NewCommitFile(&other))
			if offline := verify.CheckProofs(anchors[0], file.Encode()); !verdict.IsFork || !reflect.DeepEqual(offline, verdict) {
				t.Fatalf("height %d: the pair has verdict %+v, and its evidence file %+v", block.GetHeight(), verdict, offline)
			}
		}
	}
}

// BenchmarkAgedReceipt starts from the files' text, with no cache.
func BenchmarkAgedReceipt(b *testing.B) {
	genesis, receipt := newAgedReceipt(b, 200, 120, true)
	genesisData, receiptData := verify.EncodeFile(genesis), receipt.Encode()
	if *agedDirectory != "" {
		for name, data := range map[string][]byte{"genesis.json": genesisData, "receipt.json": receiptData} {
			if err := os.WriteFile(filepath.Join(*agedDirectory, name), data, 0o644); err != nil {
				b.Fatal(err)
			}
		}
	}
	b.Run("verify", func(b *testing.B) {
		for b.Loop() {
			if verdict := verify.CheckProofs(chaintest.Must(verify.DecodeAnchor(genesisData, types.BLSScheme{})), receiptData); verdict.Result != verify.Valid {
				b.Fatal(verdict.Reason)
			}
		}
	})
	b.Run("restore", func(b *testing.B) {
		for b.Loop() {
			if err := chaintest.Must(verify.DecodeAnchor(genesisData, types.BLSScheme{})).NewLightClient().RestoreShortEpochProofs(receipt.EpochProofs); err != nil {
				b.Fatal(err)
			}
		}
	})
}
