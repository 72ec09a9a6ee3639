package ledger

import (
	"encoding/binary"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/referencelog"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestPreparedKeysEqualThoseOfSingleRows(t *testing.T) {
	references := []string{
		"a", "INV-0001", "B88B28E1-cf42-408e-a48b-28e1cf4208e4", `="0012,50"`, "0000000000000", " a b ", "Łódź", "a`b", "ﷺﷺﷺ", "\u200b",
		strings.Repeat("X", 62), strings.Repeat("X", 63), strings.Repeat("X", 64), strings.Repeat("ø", 32), strings.Repeat("ﷺ", 20) + "ł",
	}
	for seed := range uint64(40) {
		random, protocol := rand.New(rand.NewPCG(seed, 1)), types.ProtocolVersion(1+seed%4)
		results := newResults(saltKey{}, new(types.Context))
		for range 12 {
			appendRandomBatch(t, results, random)
		}
		for index, batch := range results.batches {
			for row := range batch.Transfers {
				if random.IntN(1<<(seed%10)) == 0 {
					batch.Transfers[row].Reference = references[random.IntN(len(references))]
				}
			}
			results.batches[index] = decodeUnsigned(t, batch.BatchBody)
		}
		prepared := prepareKeys(protocol, results.batches)
		remaining := prepared.rows
		for _, batch := range results.batches {
			rows := remaining.takeRows(len(batch.Transfers))
			for row := range batch.Transfers {
				firm, query := batch.GetRowFirm(row), batch.GetRowQuery(row)
				actual, expected := rows.findExtendedKey(row), findExtendedKey(protocol, firm, query)
				if rows.keys[row] != getRowKey(protocol, firm, query) || (actual == nil) != (expected == nil) || (actual != nil && *actual != *expected) {
					t.Fatalf("seed %d: the keys of %q in protocol %d differ", seed, query.Reference, protocol)
				}
			}
		}
		prepared.release()
	}
}

func TestJoinedPreparationsEqualThatOfTheSlice(t *testing.T) {
	for seed := range uint64(60) {
		random, results, slice := rand.New(rand.NewPCG(seed, 3)), newResults(saltKey{}, new(types.Context)), new(types.Slice)
		for range 24 {
			appendRandomBatch(t, results, random)
		}
		for _, batch := range results.batches {
			if len(batch.Transfers) > 0 && random.IntN(1<<(seed%6)) == 0 {
				batch.Transfers[random.IntN(len(batch.Transfers))].Reference = "Łódź"
			}
			slice.Batches = append(slice.Batches, decodeUnsigned(t, batch.BatchBody))
		}
		for batches := range slices.Chunk(slice.Batches, 2) {
			slice.Bundles = append(slice.Bundles, &types.Bundle{Batches: batches})
		}
		var prepared []PreparedBundle
		for bundles := range slices.Chunk(slice.Bundles, 3) {
			prepared = append(prepared, PrepareBundles([]types.ProtocolVersion{types.Protocol5, types.Protocol5, types.Protocol1}[random.IntN(3)], bundles)...)
			if random.IntN(3) == 0 {
				prepared[len(prepared)-2] = PreparedBundle{}
			}
		}
		joined, whole := JoinPreparations(types.Protocol5, slice, prepared), Prepare(types.Protocol5, slice.Batches)
		for batches := range slices.Chunk(slice.Batches, 1+random.IntN(5)) {
			rowCount := 0
			for _, batch := range batches {
				rowCount += len(batch.Transfers)
			}
			actual, expected := joined.takeRun(rowCount), whole.takeRun(rowCount)
			for row := range rowCount {
				if !reflect.DeepEqual(actual.findExtendedKey(row), expected.findExtendedKey(row)) {
					t.Fatalf("seed %d: the extended key of a joined row differs from that of Prepare", seed)
				}
			}
			if len(actual.keys) != rowCount || !slices.Equal(actual.keys, expected.keys) || !slices.Equal(actual.salts, expected.salts) || !slices.Equal(actual.leaves, expected.leaves) {
				t.Fatalf("seed %d: the joined rows differ from those of Prepare", seed)
			}
		}
		joined.release()
	}
}

// getDocumentedLeaf hashes one outcome of protocol 4 with the salt that docs/formats.md or its index defines.
func getDocumentedLeaf(results *Results, index int) types.Hash {
	outcome := results.GetOutcome(index)
	if results.effects[index] != nil {
		outcome.Salt = types.Salt(binary.BigEndian.AppendUint64(make([]byte, 8), uint64(index)))
		newSaltCipher(results.saltKey).Encrypt(outcome.Salt[:], outcome.Salt[:])
	} else {
		first, _ := results.GetRangeAt(results.findBatch(index))
		outcome.Salt = new(results.GetBatchAt(index).GetRowSaltSeed()).GetSalt(index - first)
	}
	return outcome.GetHash()
}

func TestPreparedAndDecodedLeavesEqualThoseOfSingleOutcomes(t *testing.T) {
	for seed := range uint64(40) {
		newRandomResults := func() *Results {
			random, results := rand.New(rand.NewPCG(seed, 2)), newResults(saltKey{1}, &types.Context{Version: types.ContextVersion4})
			for range seed % 3 * 150 {
				results.appendEffect(types.Outcome{Kind: types.TransferOutcome, Status: types.StatusExpired, Transfer: drawTransfer(random)})
			}
			for range seed {
				appendRandomBatch(t, results, random)
			}
			return results
		}
		executed, decoded := newRandomResults(), newRandomResults()
		prepared := Prepare(types.Protocol4, executed.batches)
		for batchIndex, remaining := 0, prepared.rows; batchIndex < len(executed.batches); {
			batchCount, rowCount := measureRun(executed.batches[batchIndex:])
			executed.addPreparedLeaves(int(executed.firstIndexes[batchIndex]), new(remaining.takeRows(rowCount)))
			batchIndex += batchCount
		}
		prepared.release()
		leaves := make([]types.Hash, decoded.GetOutcomeCount())
		for index := range leaves {
			leaves[index] = getDocumentedLeaf(decoded, index)
		}
		if expected := crypto.NewMerkleTree(leaves).GetRoot(); executed.GetRoot() != expected || decoded.GetRoot() != expected {
			t.Fatalf("seed %d: the roots are %s when prepared and %s when decoded, expected %s", seed, executed.GetRoot(), decoded.GetRoot(), expected)
		}
	}
}

func TestListedQueryEntriesEqualThoseOfSingleQueries(t *testing.T) {
	var queries []types.ReferenceQuery
	var expected []referencelog.Entry
	for index := range 5 * lookupRunLength / 2 {
		query := types.ReferenceQuery{Reference: strings.Repeat([]string{"A", "0", " x", "ø", "`"}[index%5], index/2), Terms: uint64(index % 3)}
		queries, expected = append(queries, query), AppendQueryEntries(expected, 7, query, index)
	}
	if !slices.Equal(ListQueryEntries(7, queries), expected) {
		t.Error("the entries differ")
	}
}
