// Package proofvectors generates the language-neutral vectors of receipts, commit proofs and encodings
// under vectors/proofs, and of evidence under vectors/evidence.
// Each case states its verdict by construction, never by running the verifier.
package proofvectors

//go:generate go test . -run TestPublishedVectorsAreCurrent -update

import (
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/proofchain"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// The names of the files that are not proofs.
const (
	ManifestName   = "cases.json"
	GenesisName    = "genesis.json"
	CheckpointName = "checkpoint.json"
	EncodingsName  = "encodings.json"
)

// The heights of the vector chain, whose epochs have 6 heights. The set changes for epoch 1, stays for
// epoch 2, and changes again for epoch 3.
const (
	epochLength = 6
	// firstHeight and lastHeight hold all of newOutcomes; singleHeight holds one outcome.
	firstHeight  = 2
	singleHeight = 3
	middleHeight = 8
	lastHeight   = 19
	// checkpointEpoch is the epoch that CheckpointName pins.
	checkpointEpoch = 2
)

// Case is one entry of the manifest.
type Case struct {
	File        string        `json:"file"`
	Anchor      string        `json:"anchor"`
	Verdict     verify.Result `json:"verdict"`
	Description string        `json:"description"`
}

// Manifest lists the cases.
type Manifest struct {
	Version int    `json:"version"`
	Cases   []Case `json:"cases"`
}

type generator struct {
	chain    *proofchain.Chain
	files    map[string][]byte
	manifest Manifest
}

func encodeCheckpoint(chain *proofchain.Chain, epoch types.Epoch) []byte {
	height := chain.Genesis.Parameters.EpochLength.GetFirstHeight(epoch)
	return verify.NewCheckpoint(chain.Genesis, chain.NewCommitFile(height).EpochProofs, epoch, chain.Blocks[height-1].Validators).Encode()
}

// Generate returns the content of every file by its slash-separated name.
func Generate() map[string][]byte {
	g := &generator{chain: newChain(), files: map[string][]byte{}, manifest: Manifest{Version: 1}}
	g.files[GenesisName] = verify.EncodeFile(g.chain.Genesis)
	g.files[CheckpointName] = encodeCheckpoint(g.chain, checkpointEpoch)
	g.addValidCases()
	g.addCertificateCases()
	g.addReceiptCases()
	g.addSuccessorCases()
	g.addEpochCases()
	g.addSyntaxCases()
	g.addSkippedEpochCases()
	g.addHistoryCases()
	protocol2Encodings := g.addProtocol2Cases()
	g.addProtocol3Cases()
	protocol4Encodings := g.addProtocol4Cases()
	g.addProtocol5Cases()
	g.files[ManifestName] = verify.EncodeFile(g.manifest)
	g.files[EncodingsName] = verify.EncodeFile(slices.Concat(newEncodings(g.chain), protocol2Encodings, protocol4Encodings))
	return g.files
}

func newParameters() types.Parameters {
	parameters := newPinnedParameters()
	parameters.EpochLength = epochLength
	return parameters
}

// genesisPowers total 30: validators 0 and 1 hold exactly two thirds, and validator 3 tips the balance.
var genesisPowers = []types.Power{12, 8, 9, 1}

func newChain() *proofchain.Chain {
	chain := proofchain.New(newParameters(), genesisPowers...)
	chain.NextValidators = proofchain.NewValidatorSet(2, 5, 6, 7)
	chain.AppendBlock()
	chain.AppendBlock(newOutcomes()...)
	chain.AppendBlock(proofchain.NewOutcome("only", 1))
	chain.AppendEmptyBlocks(checkpointEpoch * epochLength)
	chain.NextValidators = proofchain.NewValidatorSet(4, 3, 3, 4)
	chain.AppendEmptyBlocks(lastHeight - 1)
	chain.AppendBlock(newOutcomes()...)
	return chain
}

// The indexes into newOutcomes.
const (
	settledIndex = iota
	failedIndex
	groupIndex
	_
	extremeIndex
	actionIndex
	creditIndex
)

func newOutcomes() []types.Outcome {
	outcomes := []types.Outcome{
		proofchain.NewOutcome("INV-2027-0001", 125_000), proofchain.NewOutcome("INV-2027-0002", 999_999_999),
		proofchain.NewOutcome("leg-1", 10), proofchain.NewOutcome("leg-2", 20), proofchain.NewOutcome("Zürich <&> \"€\" 𝄞", types.MaxAmount),
		{Kind: types.ActionOutcome, Status: types.StatusSettled, Action: &types.ActionSummary{Reference: "mint-1", Hash: crypto.HashBytes([]byte("action"))}},
		proofchain.NewOutcome("mint-1", 500),
	}
	outcomes[failedIndex].Status = types.StatusInsufficientFunds
	outcomes[groupIndex].GroupSize = 2
	outcomes[groupIndex+1].GroupSize, outcomes[groupIndex+1].GroupIndex, outcomes[groupIndex+1].Firm = 2, 1, 3
	outcomes[extremeIndex].Transfer.Debit = 1<<64 - 1
	outcomes[creditIndex].Kind, outcomes[creditIndex].Transfer.Debit = types.CreditOutcome, 0
	return outcomes
}

func (g *generator) addData(verdict verify.Result, anchor, name, description string, data []byte) {
	path := string(verdict) + "/" + name + ".json"
	g.files[path] = data
	g.manifest.Cases = append(g.manifest.Cases, Case{File: path, Anchor: anchor, Verdict: verdict, Description: description})
}

func (g *generator) addFile(verdict verify.Result, name, description string, file *verify.ProofFile) {
	g.addData(verdict, GenesisName, name, description, file.Encode())
}

// alteration is a change to a valid file.
type alteration struct {
	name, description string
	apply             func(*verify.ProofFile)
}

// addAlterations adds one case for each change to a fresh file from newFile.
func (g *generator) addAlterations(verdict verify.Result, newFile func() *verify.ProofFile, alterations ...alteration) {
	for _, change := range alterations {
		file := newFile()
		change.apply(file)
		g.addFile(verdict, change.name, change.description, file)
	}
}

// newPinnedParameters keeps the published chain ids when a default changes.
func newPinnedParameters() types.Parameters {
	parameters := types.NewDefaultParameters()
	parameters.MaxBlockBytes = 16 << 20
	return parameters
}
