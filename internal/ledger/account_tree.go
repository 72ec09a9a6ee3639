package ledger

import (
	"crypto/cipher"
	"encoding/binary"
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
}

// getLevelWidth returns the number of nodes of levels[level] for accountCount >= 1 accounts.
func getLevelWidth(accountCount, level int) int { return (accountCount-1)>>(level+1) + 1 }

func getLevelCount(accountCount int) int { return max(bits.Len(uint(accountCount-1)), 1) }

// putPlainLeaf writes the leaf preimage of the record at index into the two hashes of preimage, with
// the salt's plaintext in place of the salt. That plaintext includes the balance, so that the holder
// of an old proof of an account cannot test guesses of a later balance.
func putPlainLeaf(preimage []types.Hash, record *accountRecord, index int, assets []Asset) {
	account := types.Account{ID: record.id, Firm: record.firm, Asset: assets[record.assetIndex].Asset, Balance: record.balance, IsClosed: record.isClosed}
	account.PutLeaf(&preimage[0], &preimage[1], &types.Salt{})
	binary.BigEndian.PutUint64(preimage[0][:], uint64(index))
	binary.BigEndian.PutUint64(preimage[0][8:], uint64(record.balance))
}

func (t *accountTree) encryptSalt(preimage *types.Hash) {
	t.saltCipher.Encrypt(preimage[:saltSize], preimage[:saltSize])
}

// getLeafPreimage returns the salted leaf preimage of the record at index, as two hashes.
func (t *accountTree) getLeafPreimage(record *accountRecord, index int, assets []Asset) []types.Hash {
	preimage := make([]types.Hash, 2)
	putPlainLeaf(preimage, record, index, assets)
	t.encryptSalt(&preimage[0])
	return preimage
}

// changedNodes are new nodes of one level, in ascending order of index.
type changedNodes struct {
	level   int
	indexes []uint32
	hashes  []types.Hash
}

// treeWorker computes changed nodes. Its buffers hold them until the update is applied.
type treeWorker struct {
	indexes []uint32
	hashes  []types.Hash
	levels  []changedNodes
	scratch [4 * hashRunLength]types.Hash
	leaves  [2 * hashRunLength]types.Hash
}

// idleTreeWorkers keeps buffers between blocks. A sync.Pool would drop them at every second collection.
var idleTreeWorkers = make(chan *treeWorker, maxTreeWorkers)

func acquireTreeWorker() *treeWorker {
	select {
	case worker := <-idleTreeWorkers:
		return worker
	default:
		return new(treeWorker)
	}
}

func releaseTreeWorker(worker *treeWorker) {
	worker.levels = slices.Delete(worker.levels, 0, len(worker.levels))
	select {
	case idleTreeWorkers <- worker:
	default:
	}
}

// treeUpdate is the difference between the tree and the tree after one execution.
type treeUpdate struct {
	tree         *accountTree
	assets       []Asset
	accountCount int
	workers      []*treeWorker
	root         types.Hash
}

// computeUpdate hashes the nodes above changes, which are in leaf order, without modifying the tree.
func (t *accountTree) computeUpdate(changes []changedAccount, accountCount int, assets []Asset) *treeUpdate {
	update := &treeUpdate{tree: t, assets: assets, accountCount: accountCount}
	if len(changes) == 0 {
		update.root = t.getRoot()
		return update
	}
	// Workers own disjoint subtrees up to splitLevel, where the changes span at most 128 nodes.
	splitLevel := max(bits.Len32(changes[0].index^changes[len(changes)-1].index)-8, 0)
	parts := splitChanges(changes, splitLevel)
	var waitGroup sync.WaitGroup
	for partIndex, part := range parts {
		worker := acquireTreeWorker()
		worker.reserveNodes(part, splitLevel)
		update.workers = append(update.workers, worker)
		hashPart := func() { update.hashLevels(worker, update.hashLeaves(worker, part), splitLevel) }
		if partIndex < len(parts)-1 {
			waitGroup.Go(hashPart)
		} else {
			hashPart()
		}
	}
	waitGroup.Wait()
	merged := changedNodes{level: splitLevel}
	for _, worker := range update.workers {
		nodes := worker.levels[len(worker.levels)-1]
		merged.indexes, merged.hashes = append(merged.indexes, nodes.indexes...), append(merged.hashes, nodes.hashes...)
	}
	top := update.hashLevels(update.workers[0], merged, getLevelCount(accountCount)-1)
	update.root = crypto.HashMerkleRoot(accountCount, top.hashes)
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

// reserveNodes empties the buffers, with room for the ancestors of changes up to splitLevel and for all
// changed nodes above it, of which there are at most 127 and one more for each level.
func (w *treeWorker) reserveNodes(changes []changedAccount, splitLevel int) {
	count := 127 + 32
	for level := range splitLevel + 1 {
		count += min(len(changes), int(changes[len(changes)-1].index>>(level+1)-changes[0].index>>(level+1))+1)
	}
	w.indexes, w.hashes = resetBuffer(w.indexes, count), resetBuffer(w.hashes, count)
}

// startNodes returns empty nodes in the unused part of the buffers.
func (w *treeWorker) startNodes(level int) changedNodes {
	return changedNodes{level: level, indexes: w.indexes[len(w.indexes):], hashes: w.hashes[len(w.hashes):]}
}

func (w *treeWorker) keepNodes(nodes changedNodes) {
	w.indexes, w.hashes = w.indexes[:len(w.indexes)+len(nodes.indexes)], w.hashes[:len(w.hashes)+len(nodes.hashes)]
	w.levels = append(w.levels, nodes)
}

// hashRun hashes children into the nodes whose indexes were appended since the last run. If the last
// of them has no right child, as childWidth shows, its left child moves up unchanged.
func (n *changedNodes) hashRun(children []types.Hash, childWidth int) {
	first, end := len(n.hashes), len(n.indexes)
	n.hashes = n.hashes[:end]
	crypto.HashPairs(n.hashes[first:], children[:2*(end-first)])
	if 2*int(n.indexes[end-1])+1 == childWidth {
		n.hashes[end-1] = children[2*(end-1-first)]
	}
}

// hashLeaves computes the changed nodes of level 0.
func (u *treeUpdate) hashLeaves(worker *treeWorker, changes []changedAccount) changedNodes {
	nodes := worker.startNodes(0)
	records := u.tree.table.records
	for len(changes) > 0 {
		var loaded uint32
		for index := range min(hashRunLength, len(changes)) {
			if sibling := int(changes[index].index ^ 1); sibling < len(records) {
				loaded += uint32(records[sibling].id) + uint32(records[sibling].assetIndex)
			}
		}
		keepLoaded(loaded)
		var run [2 * hashRunLength]accountRecord
		leafCount := 0
		for ; leafCount < len(run) && len(changes) > 0; leafCount += 2 {
			parent := changes[0].index / 2
			nodes.indexes = append(nodes.indexes, parent)
			if sibling := int(changes[0].index ^ 1); sibling < len(records) {
				run[leafCount+sibling%2] = records[sibling]
			}
			for ; len(changes) > 0 && changes[0].index/2 == parent; changes = changes[1:] {
				run[leafCount+int(changes[0].index%2)] = changes[0].accountRecord
			}
		}
		for leaf := range leafCount {
			putPlainLeaf(worker.scratch[2*leaf:], &run[leaf], 2*int(nodes.indexes[len(nodes.hashes)+leaf/2])+leaf%2, u.assets)
		}
		for leaf := range leafCount {
			u.tree.encryptSalt(&worker.scratch[2*leaf])
		}
		crypto.HashPairs(worker.leaves[:leafCount], worker.scratch[:2*leafCount])
		nodes.hashRun(worker.leaves[:], u.accountCount)
	}
	worker.keepNodes(nodes)
	return nodes
}

// hashLevels computes the ancestors of children up to lastLevel, and returns those of lastLevel.
func (u *treeUpdate) hashLevels(worker *treeWorker, children changedNodes, lastLevel int) changedNodes {
	for children.level < lastLevel {
		var stored []types.Hash
		if children.level < len(u.tree.levels) {
			stored = u.tree.levels[children.level]
		}
		parents := worker.startNodes(children.level + 1)
		for next := 0; next < len(children.indexes); {
			prefetchSiblings(stored, children.indexes[next:min(next+hashRunLength, len(children.indexes))])
			for count := 0; count < 2*hashRunLength && next < len(children.indexes); count += 2 {
				child := int(children.indexes[next])
				parents.indexes = append(parents.indexes, uint32(child/2))
				worker.scratch[count+child&1] = children.hashes[next]
				next++
				if next < len(children.indexes) && int(children.indexes[next]) == child^1 {
					worker.scratch[count+1] = children.hashes[next]
					next++
				} else if child^1 < len(stored) {
					worker.scratch[count+(child^1)&1] = stored[child^1]
				}
			}
			parents.hashRun(worker.scratch[:], getLevelWidth(u.accountCount, children.level))
		}
		worker.keepNodes(parents)
		children = parents
	}
	return children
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
		for _, nodes := range worker.levels {
			stored := t.levels[nodes.level]
			for offset, index := range nodes.indexes {
				stored[index] = nodes.hashes[offset]
			}
		}
		releaseTreeWorker(worker)
	}
	update.workers = nil
}

// buildLevels computes the tree from the table, as a series of updates of bounded size.
func (t *accountTree) buildLevels(assets []Asset) {
	records := t.table.records
	if len(records) == 0 {
		return
	}
	t.resizeLevels(len(records))
	changes := make([]changedAccount, 0, min(len(records), maxTreeWorkers*minWorkerChanges))
	for index := range records {
		changes = append(changes, changedAccount{records[index], uint32(index)})
		if len(changes) == cap(changes) || index == len(records)-1 {
			t.applyUpdate(t.computeUpdate(changes, len(records), assets))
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
	records := t.table.records
	proof := &types.AccountProof{Account: records[index].toAccount(assets), Index: uint32(index), AccountCount: uint32(len(records))}
	proof.Salt = types.Salt(t.getLeafPreimage(&records[index], index, assets)[0][:])
	if sibling := index ^ 1; sibling < len(records) {
		proof.Path = make([]types.Hash, 1, len(t.levels))
		crypto.HashPairs(proof.Path, t.getLeafPreimage(&records[sibling], sibling, assets))
	}
	for _, nodes := range t.levels {
		if index /= 2; index^1 < len(nodes) {
			proof.Path = append(proof.Path, nodes[index^1])
		}
	}
	return proof
}
