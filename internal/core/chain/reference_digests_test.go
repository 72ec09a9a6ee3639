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
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// encodeShardEntry follows docs/formats.md.
func encodeShardEntry(firm types.FirmID, reference string, formIndex int, terms uint64, outcomeIndex uint32) []byte {
	var preimage [64]byte
	binary.BigEndian.PutUint16(preimage[:], uint16(firm))
	copy(preimage[2:], lookalike.ListFoldedForms(reference)[formIndex])
	hash := sha256.Sum256(preimage[:])
	entry := binary.BigEndian.AppendUint16(slices.Clone(hash[2:8]), binary.BigEndian.Uint16(hash[8:])^uint16(xxhash.Sum64String(reference)>>16))
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(entry, binary.BigEndian.Uint16(hash[12:])^uint16(terms>>16)), outcomeIndex)
}

func addShardEntries(open types.Hash, height uint64, entries ...[]byte) types.Hash {
	hash := sha256.Sum256(slices.Concat(entries...))
	return crypto.HashTagged("zuvaro/reference-entries/v1", slices.Concat(open[:], binary.BigEndian.AppendUint64(nil, height), hash[:]))
}

func TestReferenceDigestsFollowTheDocumentedFormat(t *testing.T) {
	const shardLength, endBit = 128, 1 << 31
	c := newConsortiumOfProtocol(t, types.Protocol4)
	paid, unfunded, post := chaintest.NewTransfer(2, 1, 1, "Łódź"), chaintest.NewTransfer(2, 1, 9999, "b"), newExchange(types.MaxExactInteger)
	results := []*chain.Result{
		c.commitAndReplay(c.SignTransfers(2, 0, paid, paid, unfunded), c.SignAction(getSigner(0), 0, "post", post)),
		c.commitAndReplay(c.SignAction(getSigner(0), 1, "undo", &action.WithdrawGroup{Group: post.GetID(0, "post")})),
	}
	postEntries := [][]byte{encodeShardEntry(0, "post", 0, types.ActionTerms, 3)}
	for _, row := range post.Rows {
		postEntries = append(postEntries, encodeShardEntry(0, "post", 0, new(chaintest.NewTransfer(row.Debit, row.Credit, row.Amount, "")).GetTerms(), 3))
	}
	expected := ledger.ReferenceDigests{FirstHeight: 1, Firms: []ledger.FirmDigest{
		0: {Open: addShardEntries(addShardEntries(types.Hash{}, 1, postEntries...), 2,
			encodeShardEntry(0, "undo", 0, types.ActionTerms, 0), encodeShardEntry(0, "post", 0, types.ActionTerms, endBit|1))},
		2: {Open: addShardEntries(types.Hash{}, 1, encodeShardEntry(2, "Łódź", 0, paid.GetTerms(), 0),
			encodeShardEntry(2, "Łódź", 1, paid.GetTerms(), 0), encodeShardEntry(2, "b", 0, unfunded.GetTerms(), 2))},
	}}
	for height := len(results); height <= shardLength; height++ {
		if height == shardLength {
			for _, firm := range []int{0, 2} {
				preimage := append(binary.BigEndian.AppendUint64(make([]byte, crypto.HashSize), shardLength), expected.Firms[firm].Open[:]...)
				expected.Firms[firm] = ledger.FirmDigest{Sealed: crypto.HashTagged("zuvaro/reference-shards/v1", preimage)}
			}
		}
		digests, _ := restoreSnapshot(t, c.Fixture, c.state).GetReferenceDigests()
		requireEqual(t, fmt.Sprint("digests after height ", height), fmt.Sprint(digests), fmt.Sprint(expected))
		results = append(results, chaintest.CommitBatches(c.state))
	}
	// This replay omits the expired keys from the window, and must still add them to the digests.
	replay := c.NewState().BeginReplay(types.Height(len(results)))
	for _, result := range results {
		requireNoError(t, replayResult(replay, result))
	}
	requireNoError(t, replay.Finish())
}
