package ledger

import (
	"crypto/cipher"
	"encoding/binary"
	"math"
	"math/bits"
	"runtime"
	"slices"
	"sync"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// hashRunLength is the number of nodes that one call of the vectorized hash function computes.
	hashRunLength = 128
	// An update is divided among at most maxTreeWorkers goroutines of minWorkerChanges accounts or more.
	minWorkerChanges = 4096
	maxTreeWorkers   = 8
)

// accountTree is the crypto.MerkleTree of the salted accounts, updated incrementally. It does not
// store leaves: levels[0] holds their parents. journal/ledger-state.md compares other layouts.
type accountTree struct {
	table      *accountTable
	saltCipher cipher.Block
	levels     [][]types.Hash
	// reservations are those of the accounts in table.
	reservations orderedIndex
}

// getLevelWidth returns the number of nodes of levels[level] for accountCount >= 1 accounts.
func getLevelWidth(accountCount, level int) int { return (accountCount-1)>>(level+1) + 1 }

func getLevelCount(accountCount int) int { return max(bits.Len(uint(accountCount-1)), 1) }

// putPlainLeaf writes the leaf preimage of the record at index into the two hashes of preimage, with
// the salt's plaintext in place of the salt. That plaintext includes the balance and a hash of the reserved amount, so that the holder
// of an old proof of an account cannot test guesses of later ones.
func putPlainLeaf(preimage []types.Hash, record *accountRecord, index int, assets []Asset, reservations orderedIndex) {
	const multiplier, indexMask = 0x9e3779b97f4a7c15, 1<<27 - 1 // The mask covers MaxAccounts.
	account := types.Account{ID: record.id, Firm: record.firm, Asset: assets[record.assetIndex].Asset, Balance: record.balance, IsClosed: record.isClosed}
	account.Reserved = record.getReserved(reservations)
	account.PutLeaf(&preimage[0], &preimage[1], &types.Salt{})
	binary.BigEndian.PutUint64(preimage[0][:], uint64(account.Reserved)*multiplier&^indexMask|uint64(index))
	binary.BigEndian.PutUint64(preimage[0][8:], uint64(record.balance))
}

func (t *accountTree) encryptSalt(preimage *types.Hash) {
	t.saltCipher.Encrypt(preimage[:saltSize], preimage[:saltSize])
}

// getLeafPreimage returns the salted leaf preimage of the record at index, as two hashes.
func (t *accountTree) getLeafPreimage(record *accountRecord, index int, assets []Asset) []types.Hash {
	preimage := make([]types.Hash, 2)
	putPlainLeaf(preimage, record, index, assets, t.reservations)
	t.encryptSalt(&preimage[0])
	return preimage
}

// nodeRun holds count new nodes of one level, in ascending order of index.
type nodeRun struct {
	hashes       [hashRunLength]types.Hash
	indexes      [hashRunLength]uint32
	level, count int
}

// hashChildren computes the run's hashes. If the last node has no right child, as childWidth shows, its
// left child moves up unchanged.
func (r *nodeRun) hashChildren(children []types.Hash, childWidth int) {
	crypto.HashPairs(r.hashes[:r.count], children[:2*r.count])
	if last := r.count - 1; 2*int(r.indexes[last])+1 == childWidth {
		r.hashes[last] = children[2*last]
	}
}

// treeWorker computes changed nodes. The first usedCount of its runs hold them until the update is applied.
// Runs are allocated singly, so a block that is larger than the last touches fresh memory only for the difference.
type treeWorker struct {
	runs      []*nodeRun
	usedCount int
	scratch   *[4 * hashRunLength]types.Hash
	leaves    *[2 * hashRunLength]types.Hash
}

// startRun returns an empty run of level.
func (w *treeWorker) startRun(level int) *nodeRun {
	if w.usedCount == len(w.runs) {
		w.runs = append(w.runs, new(nodeRun))
	}
	run := w.runs[w.usedCount]
	run.level, run.count = level, 0
	w.usedCount++
	return run
}

// idleTreeWorkers keeps buffers between blocks. A sync.Pool would drop them at every second collection.
var idleTreeWorkers = make(chan *treeWorker, maxTreeWorkers)

func acquireTreeWorker() *treeWorker {
	select {
	case worker := <-idleTreeWorkers:
		return worker
	default:
		return &treeWorker{scratch: new([4 * hashRunLength]types.Hash), leaves: new([2 * hashRunLength]types.Hash)}
	}
}

func releaseTreeWorker(worker *treeWorker) {
	// An eighth of the unused runs is freed with each block, so one small block does not discard them all.
	keptCount := worker.usedCount + (len(worker.runs)-worker.usedCount)*7/8
	worker.runs, worker.usedCount = slices.Delete(worker.runs, keptCount, len(worker.runs)), 0
	select {
	case idleTreeWorkers <- worker:
	default:
	}
}

// treeUpdate is the difference between the tree and the tree after one execution.
type treeUpdate struct {
	tree         *accountTree
	assets       []Asset
	reservations orderedIndex
	accountCount int
	workers      []*treeWorker
	root         types.Hash
}

// computeUpdate hashes the nodes above changes, which are in leaf order, without modifying the tree.
func (t *accountTree) computeUpdate(changes []changedAccount, accountCount int, assets []Asset, reservations orderedIndex) *treeUpdate {
	update := &treeUpdate{tree: t, assets: assets, reservations: reservations, accountCount: accountCount}
	if len(changes) == 0 {
		update.root = t.getRoot()
		return update
	}
	// Workers own disjoint subtrees up to splitLevel, where the changes span at most 128 nodes.
	splitLevel := max(bits.Len32(changes[0].index^changes[len(changes)-1].index)-8, 0)
	parts := splitChanges(changes, splitLevel)
	partRuns := make([][]*nodeRun, len(parts))
	var waitGroup sync.WaitGroup
	for partIndex, part := range parts {
		worker := acquireTreeWorker()
		update.workers = append(update.workers, worker)
		hashPart := func() { partRuns[partIndex] = update.hashLevels(worker, update.hashLeaves(worker, part), splitLevel) }
		if partIndex < len(parts)-1 {
			waitGroup.Go(hashPart)
		} else {
			hashPart()
		}
	}
	waitGroup.Wait()
	top := update.hashLevels(update.workers[0], slices.Concat(partRuns...), getLevelCount(accountCount)-1)
	update.root = crypto.HashMerkleRoot(accountCount, top[0].hashes[:1])
	return update
}

// getWorkerLimit leaves one thread free, because the votes are handled while the trees are hashed.
func getWorkerLimit() int { return runtime.GOMAXPROCS(0) - 1 }

// splitChanges divides changes into parts of similar size that share no node of splitLevel.
func splitChanges(changes []changedAccount, splitLevel int) (parts [][]changedAccount) {
	partCount := min(len(changes)/minWorkerChanges, maxTreeWorkers)
	if partCount > 1 {
		partCount = min(partCount, getWorkerLimit())
	}
	for ; len(changes) > 0; partCount-- {
		end := max(len(changes)/max(partCount, 1), 1)
		for end < len(changes) && (changes[end].index^changes[end-1].index)>>(splitLevel+1) == 0 {
			end++
		}
		parts, changes = append(parts, changes[:end]), changes[end:]
	}
	return parts
}

// hashLeaves computes the changed nodes of level 0.
func (u *treeUpdate) hashLeaves(worker *treeWorker, changes []changedAccount) []*nodeRun {
	records := u.tree.table.records
	for len(changes) > 0 {
		var loaded uint32
		for index := range min(hashRunLength, len(changes)) {
			if sibling := int(changes[index].index ^ 1); sibling < len(records) {
				loaded += uint32(records[sibling].id) + uint32(records[sibling].assetIndex)
			}
		}
		keepLoaded(loaded)
		var leafRecords [2 * hashRunLength]accountRecord
		run := worker.startRun(0)
		for ; run.count < hashRunLength && len(changes) > 0; run.count++ {
			parent := changes[0].index / 2
			run.indexes[run.count] = parent
			if sibling := int(changes[0].index ^ 1); sibling < len(records) {
				leafRecords[2*run.count+sibling%2] = records[sibling]
			}
			for ; len(changes) > 0 && changes[0].index/2 == parent; changes = changes[1:] {
				leafRecords[2*run.count+int(changes[0].index%2)] = changes[0].accountRecord
			}
		}
		leafCount := 2 * run.count
		for leaf := range leafCount {
			putPlainLeaf(worker.scratch[2*leaf:], &leafRecords[leaf], 2*int(run.indexes[leaf/2])+leaf%2, u.assets, u.reservations)
		}
		for leaf := range leafCount {
			u.tree.encryptSalt(&worker.scratch[2*leaf])
		}
		crypto.HashPairs(worker.leaves[:leafCount], worker.scratch[:2*leafCount])
		run.hashChildren(worker.leaves[:], u.accountCount)
	}
	return worker.runs[:worker.usedCount]
}

// hashLevels computes the ancestors of children up to lastLevel, and returns those of lastLevel.
func (u *treeUpdate) hashLevels(worker *treeWorker, children []*nodeRun, lastLevel int) []*nodeRun {
	for children[0].level < lastLevel {
		children = u.hashParents(worker, children)
	}
	return children
}

// hashParents computes the parents of children, which are all changed nodes of one level in a subtree.
func (u *treeUpdate) hashParents(worker *treeWorker, children []*nodeRun) []*nodeRun {
	level, firstRun, pairs := children[0].level, worker.usedCount, worker.scratch
	var stored []types.Hash
	if level < len(u.tree.levels) {
		stored = u.tree.levels[level]
	}
	childWidth := getLevelWidth(u.accountCount, level)
	run, count, lastParent := worker.startRun(level+1), 0, uint32(math.MaxUint32)
	for _, childRun := range children {
		prefetchSiblings(stored, childRun.indexes[:childRun.count])
		for offset, child := range childRun.indexes[:childRun.count] {
			if child/2 != lastParent {
				if count == hashRunLength {
					run.count = count
					run.hashChildren(pairs[:], childWidth)
					run, count = worker.startRun(level+1), 0
				}
				if sibling := int(child ^ 1); sibling < len(stored) {
					pairs[2*count+sibling&1] = stored[sibling]
				}
				run.indexes[count], lastParent = child/2, child/2
				count++
			}
			pairs[2*count-2+int(child&1)] = childRun.hashes[offset]
		}
	}
	run.count = count
	run.hashChildren(pairs[:], childWidth)
	return worker.runs[firstRun:worker.usedCount]
}

func prefetchSiblings(stored []types.Hash, indexes []uint32) {
	var loaded uint32
	for _, index := range indexes {
		if int(index^1) < len(stored) {
			loaded += uint32(stored[index^1][0])
		}
	}
	keepLoaded(loaded)
}

// resizeLevels gives the levels their widths for accountCount >= 1 accounts.
func (t *accountTree) resizeLevels(accountCount int) {
	for level := range getLevelCount(accountCount) {
		if level == len(t.levels) {
			t.levels = append(t.levels, nil)
		}
		t.levels[level] = resizeArray(t.levels[level], getLevelWidth(accountCount, level))
	}
}

// applyUpdate stores the changed nodes, and recycles the update's buffers.
func (t *accountTree) applyUpdate(update *treeUpdate) {
	for _, worker := range update.workers {
		t.resizeLevels(update.accountCount)
		for _, run := range worker.runs[:worker.usedCount] {
			stored := t.levels[run.level]
			for offset, index := range run.indexes[:run.count] {
				stored[index] = run.hashes[offset]
			}
		}
		releaseTreeWorker(worker)
	}
	t.reservations, update.workers = update.reservations, nil
}

// buildLevels computes the tree from the table.
func (t *accountTree) buildLevels(assets []Asset) {
	t.rehashAccounts(slices.Repeat([]uint64{math.MaxUint64}, len(t.table.records)/64+1), assets)
}

// rehashAccounts hashes the nodes above the table's records whose bits are set in changedAccounts, as a series of
// updates of bounded size. Every record that the tree does not have yet must be among them.
func (t *accountTree) rehashAccounts(changedAccounts []uint64, assets []Asset) {
	const updateLength = maxTreeWorkers * minWorkerChanges
	records := t.table.records
	changes := make([]changedAccount, 0, min(len(records), updateLength+64))
	for wordIndex, word := range changedAccounts {
		for ; word != 0; word &= word - 1 {
			if index := 64*wordIndex + bits.TrailingZeros64(word); index < len(records) {
				changes = append(changes, changedAccount{records[index], uint32(index)})
			}
		}
		if len(changes) >= updateLength || (len(changes) > 0 && wordIndex == len(changedAccounts)-1) {
			t.resizeLevels(len(records))
			t.applyUpdate(t.computeUpdate(changes, len(records), assets, t.reservations))
			changes = changes[:0]
		}
	}
}

func (t *accountTree) getRoot() types.Hash {
	if len(t.levels) == 0 {
		return crypto.HashMerkleRoot(0, nil)
	}
	return crypto.HashMerkleRoot(len(t.table.records), t.levels[len(t.levels)-1])
}

// proveAccount returns the proof of the account at index, without its RemainderHash.
func (t *accountTree) proveAccount(index int, assets []Asset) *types.AccountProof {
	leaf := t.proveRange(index, 1, assets)
	return &types.AccountProof{Account: leaf.Accounts[0], Salt: leaf.Salts[0], Index: uint32(index), AccountCount: uint32(len(t.table.records)), Path: leaf.Path}
}

// proveRange returns count >= 1 accounts from index first, with their proof.
func (t *accountTree) proveRange(first, count int, assets []Asset) types.AccountRange {
	records := t.table.records
	proven := types.AccountRange{FirstIndex: uint32(first), Accounts: make([]types.Account, count), Salts: make([]types.Salt, count)}
	for offset := range count {
		record := &records[first+offset]
		proven.Accounts[offset], proven.Salts[offset] = record.toAccount(assets, t.reservations), types.Salt(t.getLeafPreimage(record, first+offset, assets)[0][:])
	}
	proven.Path = crypto.ProveMerkleRange(first, count, len(records), func(depth, index int) types.Hash {
		if depth > 0 {
			return t.levels[depth-1][index]
		}
		var leaf [1]types.Hash
		crypto.HashPairs(leaf[:], t.getLeafPreimage(&records[index], index, assets))
		return leaf[0]
	})
	return proven
}
