package verify

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// ReceiptSetBuilder collects verified receipts of one chain, and keeps only what a ReceiptSet needs of them.
// The zero value is empty. It is safe for concurrent use.
type ReceiptSetBuilder struct {
	mutex  sync.Mutex
	blocks map[types.Height]*blockBuilder
	// commitFiles holds the commit proof of each epoch that AddReceipt has met.
	commitFiles map[types.Epoch]*ProofFile
	chainID     types.Hash
	// epochLength is 0 until a verified receipt or set is added.
	epochLength types.EpochLength
}

type blockBuilder struct {
	// commitFile is shared with other blocks of the epoch.
	commitFile   *ProofFile
	confirmation *Confirmation
	outcomeCount uint32
	// outcomes holds the encoded outcomes by index.
	outcomes map[int][]byte
	// siblings holds the nodes of the outcomes' proofs.
	siblings siblingMap
}

// AddReceipt adds the receipt of outcomes.Outcomes[offset], which lightClient has verified. A repeat changes nothing.
func (b *ReceiptSetBuilder) AddReceipt(lightClient *LightClient, outcomes *OutcomeRange, offset int) error {
	proof, confirmation := outcomes.GetProof(offset), outcomes.Confirmation
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.epochLength = lightClient.GetAnchor().GetEpochLength()
	epoch := b.epochLength.GetEpoch(confirmation.GetLastCommit().GetHeight())
	if b.commitFiles[epoch] == nil {
		if b.commitFiles == nil {
			b.commitFiles = map[types.Epoch]*ProofFile{}
		}
		b.commitFiles[epoch] = lightClient.NewCommitFile(confirmation.GetLastCommit())
	}
	return b.addOutcome(b.commitFiles[epoch], confirmation, &outcomes.Outcomes[offset], proof)
}

// AddEncodedSet adds the receipts of an earlier set of the same chain. It checks no certificate.
func (b *ReceiptSetBuilder) AddEncodedSet(data []byte) error {
	set, err := DecodeReceiptSet(data)
	if err != nil {
		return err
	}
	return b.addSet(set)
}

// VerifyAndAddSet is AddEncodedSet, but adds nothing unless every receipt of data verifies from anchor.
// Use it for a set that was stored: one damaged certificate would make the whole new set prove nothing.
func (b *ReceiptSetBuilder) VerifyAndAddSet(anchor *Anchor, data []byte) error {
	set, err := DecodeReceiptSet(data)
	if err != nil || len(set.epochs) == 0 {
		return err
	}
	if _, err := set.verifyBranches(anchor); err != nil {
		return err
	}
	b.mutex.Lock()
	b.epochLength = anchor.GetEpochLength()
	b.mutex.Unlock()
	return b.addSet(set)
}

func (b *ReceiptSetBuilder) addSet(set *ReceiptSet) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, epoch := range set.epochs {
		for _, block := range epoch.blocks {
			nodes, err := block.verifyOutcomes()
			for offset := 0; offset < len(block.indexes) && err == nil; offset++ {
				index := block.indexes[offset]
				proof := RangeProof{FirstIndex: uint32(index), OutcomeCount: block.outcomeCount, Hashes: nodes.ProveLeaf(index)}
				err = b.addOutcome(epoch.commitFile, block.confirmation, &block.outcomes[offset], proof)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// GetChainID returns the chain of the receipts, or zero if there are none.
func (b *ReceiptSetBuilder) GetChainID() types.Hash {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.chainID
}

// addOutcome requires the mutex.
func (b *ReceiptSetBuilder) addOutcome(commitFile *ProofFile, confirmation *Confirmation, outcome *types.Outcome, proof RangeProof) error {
	if b.blocks == nil {
		b.blocks, b.chainID = map[types.Height]*blockBuilder{}, commitFile.ChainID
	}
	block := b.blocks[confirmation.GetHeight()]
	if commitFile.ChainID != b.chainID || (block != nil && block.confirmation.NextContext != confirmation.NextContext) {
		return fmt.Errorf("the receipts of height %d belong to different chains or blocks", confirmation.GetHeight())
	}
	if block == nil {
		block = &blockBuilder{
			commitFile: commitFile, confirmation: confirmation, outcomeCount: proof.OutcomeCount,
			outcomes: map[int][]byte{}, siblings: siblingMap{},
		}
		b.blocks[confirmation.GetHeight()] = block
	}
	block.outcomes[int(proof.FirstIndex)] = outcome.AppendTo(nil)
	block.siblings.addPath(int(proof.FirstIndex), int(proof.OutcomeCount), proof.Hashes)
	return nil
}

// epochKey is equal for commit proofs that can replace each other in a set.
type epochKey struct {
	epoch types.Epoch
	// height is set instead of epoch while the epoch length is unknown.
	height          types.Height
	epochProofsHash types.Hash
}

func (b *ReceiptSetBuilder) getEpochKey(commitFile *ProofFile) epochKey {
	var encoded []byte
	for _, proof := range commitFile.EpochProofs {
		encoded = proof.AppendTo(encoded)
	}
	if b.epochLength == 0 {
		return epochKey{height: commitFile.GetHeight(), epochProofsHash: sha256.Sum256(encoded)}
	}
	return epochKey{epoch: b.epochLength.GetEpoch(commitFile.GetHeight()), epochProofsHash: sha256.Sum256(encoded)}
}

// groupByEpoch returns the blocks in ascending order, grouped by the epochKey of their commit proof.
func (b *ReceiptSetBuilder) groupByEpoch() (epochs [][]*blockBuilder) {
	keys, groupIndexes := map[*ProofFile]epochKey{}, map[epochKey]int{}
	for _, height := range slices.Sorted(maps.Keys(b.blocks)) {
		block := b.blocks[height]
		key, hasKey := keys[block.commitFile]
		if !hasKey {
			key = b.getEpochKey(block.commitFile)
			keys[block.commitFile] = key
		}
		if _, hasGroup := groupIndexes[key]; !hasGroup {
			groupIndexes[key], epochs = len(epochs), append(epochs, nil)
		}
		index := groupIndexes[key]
		epochs[index] = append(epochs[index], block)
	}
	return epochs
}

// WriteTo writes the set. It fails if that would exceed MaxReceiptSetBytes.
func (b *ReceiptSetBuilder) WriteTo(writer io.Writer) (byteCount int64, err error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	write := func(data []byte) {
		if byteCount += int64(len(data)); err == nil && byteCount > MaxReceiptSetBytes {
			err = fmt.Errorf("the receipt set has more than %d bytes", MaxReceiptSetBytes)
		} else if err == nil {
			_, err = writer.Write(data)
		}
	}
	epochs := b.groupByEpoch()
	write(binary.AppendUvarint(append([]byte(ReceiptSetPrefix), receiptSetVersion), uint64(len(epochs))))
	for _, blocks := range epochs {
		write(binary.AppendUvarint(codec.AppendBytes(nil, blocks[0].commitFile.Encode()), uint64(len(blocks))))
		for _, block := range blocks {
			write(block.encode())
		}
	}
	return byteCount, err
}

func (b *blockBuilder) encode() []byte {
	indexes := slices.Sorted(maps.Keys(b.outcomes))
	buffer := binary.BigEndian.AppendUint32(codec.AppendBytes(nil, b.confirmation.AppendTo(nil)), b.outcomeCount)
	buffer = binary.AppendUvarint(buffer, uint64(len(indexes)))
	for _, index := range indexes {
		buffer = codec.AppendBytes(binary.BigEndian.AppendUint32(buffer, uint32(index)), b.outcomes[index])
	}
	return appendHashList(buffer, b.siblings.buildJointProof(indexes, int(b.outcomeCount)))
}
