package client

import (
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/proofchain"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

func TestOversizedEvidenceIsTrimmedOrRefused(t *testing.T) {
	const maxBytes = 8 << 10
	parameters := types.NewDefaultParameters()
	parameters.EpochLength = 4
	// A proof of protocol 1 skips no epoch.
	chain := proofchain.NewWithProtocol(types.Protocol1, parameters, 1)
	chain.AppendEmptyBlocks(42)
	anchor := chaintest.Must(verify.NewGenesisAnchor(chain.Genesis, types.BLSScheme{}))
	forgeBranch := func(round types.Round) *verify.Branch {
		file := chain.NewCommitFile(42)
		file.Header.Payload.Time++
		file.Commit = types.Certificate{Round: round, Aggregate: chain.Sign(file.Header.GetStatement(types.Precommit, round), chain.Genesis.Validators)}
		return chaintest.Must(file.VerifyBranch(anchor))
	}
	committed := chaintest.Must(chain.NewCommitFile(42).VerifyBranch(anchor))
	texts, err := encodeEvidenceForNodes(anchor, committed, forgeBranch(0), maxBytes)
	if err != nil || len(texts) != 1 || len(texts[0]) > maxBytes || verify.CheckProofs(anchor, []byte(texts[0])).Result != verify.CulpritsNamed {
		t.Errorf("equivocation: got %d files and error %v, expected one of at most %d bytes that names the signer", len(texts), err, maxBytes)
	}
	if texts, err := encodeEvidenceForNodes(anchor, committed, forgeBranch(1), maxBytes); err == nil {
		t.Errorf("amnesia, which needs every epoch proof: got %d files and no error", len(texts))
	}
}
