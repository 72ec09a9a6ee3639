package ledger

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/fuzzbounds"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func newTestAsset(t testing.TB) types.Asset {
	t.Helper()
	asset, err := types.NewAsset("USD", 2)
	if err != nil {
		t.Fatal(err)
	}
	return asset
}

func TestGrowingTreeEqualsTreeBuiltFromScratch(t *testing.T) {
	random, assets := rand.New(rand.NewPCG(1, 1)), []Asset{{Asset: newTestAsset(t)}}
	tree := &accountTree{table: new(accountTable), saltCipher: newSaltCipher(saltKey{1})}
	for len(tree.table.records) < 700 {
		records := slices.Clone(tree.table.records)
		for range random.IntN(2 + len(records)/20) {
			records = append(records, accountRecord{id: types.AccountID(len(records))})
		}
		var changes []changedAccount
		leaves, changePeriod := make([]types.Hash, len(records)), 1<<random.IntN(10)
		for index := range records {
			if index >= len(tree.table.records) || random.IntN(changePeriod) == 0 {
				records[index].balance++
				changes = append(changes, changedAccount{records[index], uint32(index)})
			}
			preimage := tree.getLeafPreimage(&records[index], index, assets)
			leaves[index] = crypto.HashBytes(slices.Concat(preimage[0][:], preimage[1][:]))
		}
		update, expected := tree.computeUpdate(changes, len(records), assets, orderedIndex{}), crypto.NewMerkleTree(leaves)
		tree.table.records = records
		tree.applyUpdate(update)
		if update.root != expected.GetRoot() || tree.getRoot() != update.root {
			t.Fatalf("root of %d accounts after %d changes differs from a full computation", len(records), len(changes))
		}
		for index := range records {
			if !slices.Equal(tree.proveAccount(index, assets).Path, expected.ProveRange(index, 1)) {
				t.Fatalf("path of account %d of %d differs from a full computation", index, len(records))
			}
		}
	}
}

// The sizes need several runs, workers and updates, and add several levels at once.
func TestRehashedTreeEqualsTreeBuiltFromScratch(t *testing.T) {
	random, assets := rand.New(rand.NewPCG(1, 1)), []Asset{{Asset: newTestAsset(t)}}
	tree := &accountTree{table: new(accountTable), saltCipher: newSaltCipher(saltKey{1})}
	for _, step := range []struct{ accountCount, changePeriod int }{
		{0, 1}, {1, 1}, {1024, 1 << 30}, {65_536, 1 << 30}, {65_537, 1 << 30}, {100_001, 2}, {100_001, 3}, {100_001, 300}, {140_000, 7},
	} {
		oldCount := len(tree.table.records)
		tree.table.records = resizeArray(tree.table.records, step.accountCount)
		leaves, changedAccounts := make([]types.Hash, step.accountCount), make([]uint64, step.accountCount/64+1)
		for index := range leaves {
			if index >= oldCount || random.IntN(step.changePeriod) == 0 {
				tree.table.records[index].balance++
				changedAccounts[index/64] |= 1 << (index % 64)
			}
			crypto.HashPairs(leaves[index:index+1], tree.getLeafPreimage(&tree.table.records[index], index, assets))
		}
		tree.rehashAccounts(changedAccounts, assets)
		if tree.getRoot() != crypto.NewMerkleTree(leaves).GetRoot() {
			t.Fatalf("root after step %+v differs from a full computation", step)
		}
	}
}

func TestAccountsFileIsIndependentOfOrder(t *testing.T) {
	asset := newTestAsset(t)
	accounts := []types.Account{{ID: 3, Asset: asset, Balance: 7}, {ID: math.MaxUint64, Firm: 2, Asset: asset, IsClosed: true}}
	var file, reversedFile bytes.Buffer
	hash, err := WriteAccountsFile(&file, accounts, crypto.Seed{9})
	reversedHash, _ := WriteAccountsFile(&reversedFile, []types.Account{accounts[1], accounts[0]}, crypto.Seed{9})
	if err != nil || hash != reversedHash || hash != crypto.HashBytes(file.Bytes()) {
		t.Fatalf("hashes are %s and %s, error is %v", hash, reversedHash, err)
	}
	if decoded, seed, err := ReadAccountsFile(&file); err != nil || seed != (crypto.Seed{9}) || !slices.Equal(decoded, accounts) {
		t.Fatalf("decoded %v with error %v", decoded, err)
	}
	if _, err := WriteAccountsFile(&file, append(accounts, accounts[0]), crypto.Seed{}); err == nil {
		t.Error("a repeated account is accepted")
	}
}

func FuzzReadAccountsFile(f *testing.F) {
	var file bytes.Buffer
	if _, err := WriteAccountsFile(&file, []types.Account{{ID: 3, Asset: newTestAsset(f), Balance: 7}}, crypto.Seed{9}); err != nil {
		f.Fatal(err)
	}
	f.Add(file.Bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		fuzzbounds.Enforce(t, len(data))
		if accounts, _, err := ReadAccountsFile(bytes.NewReader(data)); err == nil && len(accounts)*accountRecordSize > len(data) {
			t.Fatalf("%d bytes give %d accounts", len(data), len(accounts))
		}
	})
}
