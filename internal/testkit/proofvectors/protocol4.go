package proofvectors

import (
	"bytes"
	"encoding/hex"
	"slices"
	"strings"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/proofchain"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// protocol4Height is the first height with a version 4 context on a chain that moves to protocol 4.
const protocol4Height = epochLength + 3

func newProtocol4Chain(powers []types.Power) *proofchain.Chain {
	chain := proofchain.New(newParameters(), powers...)
	chain.UpgradeHeight, chain.Protocol4Height = upgradeHeight, protocol4Height
	return newPaymentChain(chain)
}

// newCommitWithParent returns the commit proof of height as a node serves it.
func newCommitWithParent(chain *proofchain.Chain, height types.Height) *verify.ProofFile {
	file := chain.NewCommitFile(height)
	file.Parent = new(chain.Blocks[height-2].CommitProof)
	return file
}

func (g *generator) addParentCases(upgraded *proofchain.Chain) {
	g.addFile(verify.Valid, "commit-with-parent", "The parent has version 2.", newCommitWithParent(upgraded, protocol4Height))
	g.addFile(verify.Invalid, "parent-before-protocol-4", "The header has version 2.", newCommitWithParent(upgraded, protocol4Height-1))
	g.addFile(verify.Invalid, "parent-of-another-epoch", "The header starts an epoch.", newCommitWithParent(upgraded, 2*epochLength+1))
	g.addAlterations(verify.Invalid, func() *verify.ProofFile { return newCommitWithParent(upgraded, protocol4Height+1) },
		alteration{"parent-is-grandparent", "Both commits are valid.", func(f *verify.ProofFile) { f.Parent = &upgraded.Blocks[protocol4Height-2].CommitProof }},
		alteration{"parent-without-signatures", "The parent's round is not the signed one.", func(f *verify.ProofFile) { f.Parent.Commit.Round++ }},
		alteration{"receipt-with-parent", "Only a commit proof has a parent.", func(f *verify.ProofFile) {
			f.Kind, f.Receipt = verify.ReceiptKind, upgraded.NewReceiptFile(protocol4Height+1, 0).Receipt
		}})
}

// addProtocol4Cases adds the cases with version 4 contexts, and returns their encodings.
func (g *generator) addProtocol4Cases() []encoding {
	const genesisName, defaultWorkName = "genesis-4.json", "genesis-4-default-work.json"
	parameters := newParameters()
	g.files[defaultWorkName] = verify.EncodeFile(proofchain.NewWithProtocol(types.Protocol4, parameters, genesisPowers...).Genesis)
	parameters.MaxBlockWork = 300_000
	founded := newPaymentChain(proofchain.NewWithProtocol(types.Protocol4, parameters, genesisPowers...))
	g.files[genesisName] = verify.EncodeFile(founded.Genesis)
	commit := founded.NewCommitFile(1).Encode()
	g.addData(verify.Valid, genesisName, "protocol-4-commit", "Height 1 of a chain that starts at protocol 4.", commit)
	g.addData(verify.Valid, genesisName, "protocol-4-receipt", "A version 4 cutoff skips an epoch.",
		selectEpochProofs(founded.NewReceiptFile(2*epochLength+1, 0), 1).Encode())
	g.addData(verify.Valid, genesisName, "protocol-4-successor", "A file with a successor and a version 4 context has version 4.", newSuccessorReceipt(founded, 1).Encode())
	g.addData(verify.Untrusted, defaultWorkName, "block-work-changes-the-chain-id", "The two genesis files differ only in max_block_work.", commit)

	upgraded := newProtocol4Chain(genesisPowers)
	g.addParentCases(upgraded)
	g.addFile(verify.Valid, "protocol-4-upgrade-commit", "The commit proof of the upgrade height has version 2.", upgraded.NewCommitFile(protocol4Height-1))
	g.addFile(verify.Valid, "protocol-4-upgrade-receipt", "Its receipt has version 4, because next_context has.", upgraded.NewReceiptFile(protocol4Height-1, 0))
	g.addAlterations(verify.Invalid, func() *verify.ProofFile { return upgraded.NewCommitFile(protocol4Height) },
		alteration{"version-2-file-with-version-4-context", "A version 4 context needs a file of version 4.", func(f *verify.ProofFile) { f.Version = 2 }},
		alteration{"context-version-lowered", "The context hash covers the version.", func(f *verify.ProofFile) {
			f.Version, f.Header.Context.Version = 2, types.ContextVersion2
		}},
	)

	context := upgraded.Blocks[protocol4Height-1].Header.Context
	g.addAccountCases(founded, genesisName)
	return append(g.addExtendedOutcomeCases(founded, genesisName), g.addInstructionCases(founded, genesisName),
		encoding{Name: "chain id of " + genesisName, Hash: founded.ID.String()},
		encoding{"version 4 context", context, hex.EncodeToString(context.AppendTo(nil)), context.GetHash().String()},
	)
}

// addExtendedOutcomeCases adds receipts with optional fields and with large groups to chain, and returns their outcomes' encodings.
func (g *generator) addExtendedOutcomeCases(chain *proofchain.Chain, genesisName string) (encodings []encoding) {
	outcomes := slices.Repeat([]types.Outcome{proofchain.NewOutcome("INV-2", 100)}, 3)
	outcomes[0].Transfer.Options, _ = types.NewRowOptions(types.OptionalFields{
		CreditFirm: new(types.FirmID(0)), Deadline: 1_900_000_000_000, CanWait: true, Reserves: true,
		EndToEndID: strings.Repeat("é", types.MaxEndToEndIDLength/2), MessageHash: chain.ID, IsNet: true, TradeID: "T-1",
	})
	outcomes[1].GroupSize, outcomes[1].GroupIndex, outcomes[2].GroupSize = types.MaxLegs, types.MaxLegs-1, types.MaxLegs+1
	block := chain.AppendBlock(outcomes...)
	encodeReceipt := func(index int) []byte { return chain.NewReceiptFile(block.GetHeight(), index).Encode() }
	g.addData(verify.Valid, genesisName, "receipt-with-options", "A transfer with every optional field.", encodeReceipt(0))
	g.addData(verify.Valid, genesisName, "receipt-of-largest-group", "The last of 4,096 legs.", encodeReceipt(1))
	g.addData(verify.Invalid, genesisName, "receipt-of-oversized-group", "A quorum signed a group of 4,097 legs.", encodeReceipt(2))
	g.addData(verify.Invalid, genesisName, "receipt-altered-option", "The leaf covers the optional fields.",
		bytes.Replace(encodeReceipt(0), []byte("T-1"), []byte("T-2"), 1))
	g.addData(verify.Invalid, genesisName, "receipt-empty-options", "A transfer without optional fields has no member options.",
		bytes.Replace(encodeReceipt(1), []byte(`"reference":`), []byte(`"options": {}, "reference":`), 1))
	for index, name := range []string{"outcome with options", "outcome of a large group"} {
		outcome := block.Outcomes[index]
		encodings = append(encodings, encoding{name, outcome, hex.EncodeToString(outcome.AppendTo(nil)), outcome.GetHash().String()})
	}
	return encodings
}

// addProtocol4Cases adds pairs of a chain that moves to protocol 4.
func (g *evidenceGenerator) addProtocol4Cases() {
	upgraded, notUpgraded := newProtocol4Chain(evidencePowers), newUpgradedChain(evidencePowers)
	g.addData(expectFailure(verify.NoConflict), GenesisName, "across-the-upgrade-to-protocol-4", "A version 4 header extends a version 2 header.",
		upgraded.NewReceiptFile(protocol4Height-1, 0).Encode(), upgraded.NewCommitFile(protocol4Height).Encode())
	g.addData(expectCulprits(types.Lunatic, protocol4Height, 60, allNames...), GenesisName, "contexts-of-versions-2-and-4", "The contexts differ only in their version.",
		upgraded.NewCommitFile(protocol4Height).Encode(), notUpgraded.NewCommitFile(protocol4Height).Encode())
	forged := upgraded.NewCommitFile(protocol4Height)
	forged.Header.Payload.TransactionRoot[0] ^= 1
	forged.Commit = upgraded.SignCommit(&forged.Header, upgraded.Genesis.Validators)
	g.addData(expectCulprits(types.Equivocation, protocol4Height, 60, allNames...), GenesisName, "commit-against-a-parent", "The higher proof has its parent's commit.",
		forged.Encode(), newCommitWithParent(upgraded, protocol4Height+1).Encode())
	g.addData(withFurtherProof(expectFork(types.BrokenParentLink, protocol4Height), protocol4Height, protocol4Height+2), GenesisName, "commit-below-a-parent",
		"The parent of the higher proof has another parent.", forged.Encode(), newCommitWithParent(upgraded, protocol4Height+2).Encode())
	for index, name := range []string{"version-4-denies-version-4-handover", "version-4-denies-version-2-handover"} {
		chain, retired := newHandoverChains(evidencePowers, proofchain.NewValidatorSet(20, 1, 1, 1), handoverHeight+types.Height(index))
		g.addData(expectCulprits(types.Lunatic, handoverHeight, 60, allNames...), GenesisName, name, "The retired set signed the handover and its denial.",
			selectEpochProofs(chain.NewCommitFile(finalHeight), 0, handoverEpoch, finalEpoch-1).Encode(),
			selectEpochProofs(retired.NewCommitFile(finalHeight), 0, finalEpoch-1).Encode())
	}
}
