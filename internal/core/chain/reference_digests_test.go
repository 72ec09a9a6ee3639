package chain_test

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"testing"

	"github.com/cespare/xxhash/v2"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/lookalike"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/referencelog"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// encodeLogEntry follows docs/formats.md. explicitIndex is absent if the index follows that of the previous entry.
func encodeLogEntry(firm types.FirmID, reference string, formIndex int, terms uint64, explicitIndex ...byte) []byte {
	var preimage [64]byte
	binary.BigEndian.PutUint16(preimage[:], uint16(firm))
	copy(preimage[2:], lookalike.ListFoldedForms(reference)[formIndex])
	hash := sha256.Sum256(preimage[:])
	spellingTag := (binary.BigEndian.Uint16(hash[8:]) ^ uint16(xxhash.Sum64String(reference)>>16)) >> 4
	termsTag := (binary.BigEndian.Uint16(hash[12:]) ^ uint16(terms>>16)) >> 4
	entry := append(slices.Clone(hash[2:8]), byte(spellingTag>>4), byte(spellingTag<<4|termsTag>>8), byte(termsTag))
	entry[5] = entry[5]&^1 | byte(len(explicitIndex))
	return append(entry, explicitIndex...)
}

func addFragment(digest referencelog.Digest, firm, height byte, entries ...[]byte) referencelog.Digest {
	fragment := slices.Concat([]byte{0, 0, height}, slices.Concat(entries...))
	binary.BigEndian.PutUint16(fragment, uint16(len(fragment)))
	offset, hash := max(digest.Length, crypto.HashSize), sha256.Sum256(fragment)
	preimage := slices.Concat(binary.BigEndian.AppendUint64([]byte{0, firm, 0}, uint64(offset)), digest.Hash[:], hash[:])
	return referencelog.Digest{Length: offset + int64(len(fragment)), Hash: crypto.HashTagged("zuvaro/reference-log/v1", preimage)}
}

func TestReferenceDigestsFollowTheDocumentedFormat(t *testing.T) {
	c := newConsortiumOfProtocol(t, types.Protocol4)
	paid, unfunded, post := chaintest.NewTransfer(2, 1, 1, "Łódź"), chaintest.NewTransfer(2, 1, 9999, "b"), newExchange(types.MaxExactInteger)
	results := []*chain.Result{
		c.commitAndReplay(c.SignTransfers(2, 0, paid, paid, unfunded), c.SignAction(getSigner(0), 0, "post", post)),
		c.commitAndReplay(c.SignAction(getSigner(0), 1, "undo", &action.WithdrawGroup{Group: post.GetID(0, "post")})),
	}
	postEntries := [][]byte{encodeLogEntry(0, "post", 0, types.ActionTerms, 2*3)}
	for _, row := range post.Rows {
		postEntries = append(postEntries, encodeLogEntry(0, "post", 0, new(chaintest.NewTransfer(row.Debit, row.Credit, row.Amount, "")).GetTerms(), 2*3))
	}
	expected := ledger.ReferenceDigests{FirstHeight: 1, Firms: []referencelog.Digest{
		0: addFragment(addFragment(referencelog.Digest{}, 0, 1, postEntries...), 0, 2,
			encodeLogEntry(0, "undo", 0, types.ActionTerms), encodeLogEntry(0, "post", 0, types.ActionTerms, 2*1+1)),
		2: addFragment(referencelog.Digest{}, 2, 1, encodeLogEntry(2, "Łódź", 0, paid.GetTerms()),
			encodeLogEntry(2, "Łódź", 1, paid.GetTerms(), 2*0), encodeLogEntry(2, "b", 0, unfunded.GetTerms(), 2*2)),
	}}
	for range 2 * c.Genesis.Parameters.ReferenceWindow {
		digests, _ := restoreSnapshot(t, c.Fixture, c.state).GetReferenceDigests()
		requireEqual(t, fmt.Sprint("digests after height ", len(results)), fmt.Sprint(digests), fmt.Sprint(expected))
		results = append(results, chaintest.CommitBatches(c.state))
	}
	// This replay omits the expired keys from the window, and must still add them to the digests.
	replay := c.NewState().BeginReplay(types.Height(len(results)))
	for _, result := range results {
		requireNoError(t, replayResult(replay, result))
	}
	requireNoError(t, replay.Finish())
}
