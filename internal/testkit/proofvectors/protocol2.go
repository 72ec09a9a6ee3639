package proofvectors

import (
	"bytes"
	"encoding/hex"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/proofchain"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// Protocol2GenesisName is the genesis of a chain that starts at protocol 2.
const Protocol2GenesisName = "genesis-2.json"

// upgradeHeight is the last height with a version 1 context on a chain that moves to protocol 2. It follows the first cutoff.
const upgradeHeight = 5

// newPaymentChain returns chain, extended to epoch 2 with one settled outcome in each block.
func newPaymentChain(chain *proofchain.Chain) *proofchain.Chain {
	for chain.GetHeight() <= 2*epochLength {
		chain.AppendBlock(proofchain.NewOutcome("INV-1", 100))
	}
	return chain
}

func newUpgradedChain(powers []types.Power) *proofchain.Chain {
	chain := proofchain.New(newParameters(), powers...)
	chain.UpgradeHeight = upgradeHeight
	return newPaymentChain(chain)
}

// addProtocol2Cases adds the cases with version 2 contexts, and returns their encodings.
func (g *generator) addProtocol2Cases() []encoding {
	founded := newPaymentChain(proofchain.NewWithProtocol(types.Protocol2, newParameters(), genesisPowers...))
	g.files[Protocol2GenesisName] = verify.EncodeFile(founded.Genesis)
	g.addData(verify.Valid, Protocol2GenesisName, "version-2-commit", "Height 1 of a chain that starts at protocol 2.", founded.NewCommitFile(1).Encode())
	g.addData(verify.Valid, Protocol2GenesisName, "version-2-receipt", "A receipt of that chain after two epochs.", founded.NewReceiptFile(2*epochLength+1, 0).Encode())
	g.addFile(verify.Untrusted, "version-2-genesis-has-another-chain-id", "The two genesis files differ only in their version.", founded.NewCommitFile(1))

	upgraded := newUpgradedChain(genesisPowers)
	g.addFile(verify.Valid, "upgrade-commit", "The commit proof of the upgrade height has version 1.", upgraded.NewCommitFile(upgradeHeight))
	g.addFile(verify.Valid, "upgrade-receipt", "Its receipt has version 2, because next_context has.", upgraded.NewReceiptFile(upgradeHeight, 0))
	g.addFile(verify.Valid, "upgrade-later-receipt", "One epoch proof of each version.", upgraded.NewReceiptFile(2*epochLength+1, 0))

	newCommit := func() *verify.ProofFile { return upgraded.NewCommitFile(upgradeHeight + 1) }
	g.addAlterations(verify.Invalid, newCommit,
		alteration{"version-1-file-with-version-2-context", "A version 2 context needs a file of version 2.", func(f *verify.ProofFile) { f.Version = 1 }},
		alteration{"version-3-file", "Only a file with a successor has version 3.", func(f *verify.ProofFile) { f.Version = 3 }},
		alteration{"context-version-removed", "The context hash covers the version.", func(f *verify.ProofFile) {
			f.Version, f.Header.Context.Version = 1, types.ContextVersion1
		}},
		alteration{"context-version-3", "A quorum signed a context of an undefined version.", func(f *verify.ProofFile) {
			f.Header.Context.Version = 3
			f.Commit = upgraded.SignCommit(&f.Header, upgraded.Genesis.Validators)
		}},
	)
	g.addData(verify.Invalid, GenesisName, "context-version-1-spelled-out", "A version 1 context has no member version.",
		bytes.Replace(upgraded.NewCommitFile(1).Encode(), []byte(`"height":`), []byte(`"version": 1, "height":`), 1))

	context := upgraded.Blocks[upgradeHeight].Header.Context
	return []encoding{
		{Name: "chain id of " + Protocol2GenesisName, Hash: founded.ID.String()},
		{"version 2 context", context, hex.EncodeToString(context.AppendTo(nil)), context.GetHash().String()},
	}
}

// addProtocol2Cases adds pairs of a chain that moves to protocol 2.
func (g *evidenceGenerator) addProtocol2Cases() {
	upgraded, notUpgraded := newUpgradedChain(evidencePowers), newPaymentChain(proofchain.New(newParameters(), evidencePowers...))
	addProofs := func(expected Expectation, name, description string, first, second *verify.ProofFile) {
		g.addData(expected, GenesisName, name, description, first.Encode(), second.Encode())
	}
	addProofs(expectFailure(verify.NoConflict), "across-the-upgrade", "A version 2 header extends a version 1 header.",
		upgraded.NewCommitFile(upgradeHeight), upgraded.NewReceiptFile(upgradeHeight+1, 0))
	addProofs(expectCulprits(types.Lunatic, upgradeHeight+1, 60, allNames...), "contexts-of-two-versions", "The contexts differ only in their version.",
		upgraded.NewCommitFile(upgradeHeight+1), notUpgraded.NewCommitFile(upgradeHeight+1))
	addProofs(withFurtherProof(expectDoublePayment(1), 1, epochLength+1), "paid-before-and-after-the-upgrade", "Receipts of both versions settle one reference.",
		upgraded.NewReceiptFile(1, 0), upgraded.NewReceiptFile(epochLength+1, 0))
	orphan := upgraded.NewCommitFile(upgradeHeight + 1)
	orphan.Header.Context.ParentHash[0] ^= 1
	orphan.Commit = upgraded.SignCommit(&orphan.Header, upgraded.Genesis.Validators)
	addProofs(withFurtherProof(expectFork(types.BrokenParentLink, upgradeHeight), upgradeHeight, upgradeHeight+1), "version-2-commit-with-other-parent",
		"The evidence file has a version 2 second_context.",
		upgraded.NewCommitFile(upgradeHeight), orphan)

	prevote := upgraded.Blocks[2*epochLength].Header.GetStatement(types.Prevote, 0)
	file := g.newFile(signOn(upgraded, prevote.Height, prevote, 1), signOn(upgraded, prevote.Height, withOtherValue(prevote), 1))
	g.addData(expectFailure(verify.Invalid), GenesisName, "version-1-file-with-version-2-epoch-proof", "The second epoch proof needs a file of version 2.", file.Encode())
	file.Version = 2
	g.addData(expectCulprits(types.Equivocation, prevote.Height, 10, "v001"), GenesisName, "after-the-upgrade", "Epoch proofs of both versions.", file.Encode())
}
