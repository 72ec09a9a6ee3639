package types

import (
	"encoding/binary"
	"slices"
	"sync"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
)

// EncodedBundle is any byte string with its hashes. A relay needs only those, and Decode reuses them, so a node
// hashes each row once. See journal/hash-once.md.
type EncodedBundle struct {
	// Bytes may be replaced only by an equal copy.
	Bytes []byte

	id, digest Hash
	// batchIDs is empty if decoded is set, or if Bytes lacks the prefix or the lengths of a bundle.
	batchIDs []Hash
	// decoded is nil unless the value comes from Bundle.GetEncoded.
	decoded *Bundle
}

// GetDigest returns a hash that covers every byte. For a well-formed bundle it is Bundle.GetDigest.
func (e *EncodedBundle) GetDigest() Hash { return e.digest }

// GetEncoded returns the value that HashBundles returns for the bundle's Bytes, without hashing. Its Decode returns b.
func (b *Bundle) GetEncoded() EncodedBundle {
	return EncodedBundle{Bytes: b.Bytes, id: b.ID, digest: b.GetDigest(), decoded: b}
}

// DropDecoded makes e retain only its bytes and hashes.
func (e *EncodedBundle) DropDecoded() {
	if e.decoded != nil && !e.decoded.IsLegacy() {
		e.batchIDs = make([]Hash, len(e.decoded.Batches))
		for index, batch := range e.decoded.Batches {
			e.batchIDs[index] = batch.ID
		}
	}
	e.decoded = nil
}

// HashBundles hashes the batches of all elements of encoded together. The results alias those elements.
func HashBundles(encoded [][]byte) []EncodedBundle {
	bundles, batches := make([]EncodedBundle, len(encoded)), idleBatchParts.Get().(*batchParts)
	defer batches.release()
	for _, data := range encoded {
		count, suffix := batches.addBundle(data)
		batches.counts, batches.suffixes = append(batches.counts, count), append(batches.suffixes, suffix)
	}
	ids, signatureLists := make([]Hash, len(batches.bodies)), batches.signatures
	crypto.HashMessages(ids, batches.bodies)
	for index, data := range encoded {
		bundle, count := &bundles[index], batches.counts[index]
		if bundle.Bytes = data; count == 0 {
			bundle.digest = hashOpaqueBundle(data)
			continue
		}
		content := appendContentPrefix(batches.content[:0], crypto.Ed25519PublicKey(data[1:]), count)
		for offset, signatures := range signatureLists[:count] {
			content = appendContentBatch(content, &ids[offset], signatures)
		}
		bundle.id, bundle.batchIDs = crypto.HashBytes(content), ids[:count:count]
		bundle.digest = hashWithSuffix(bundle.id, batches.suffixes[index])
		ids, signatureLists, batches.content = ids[count:], signatureLists[count:], content
	}
	return bundles
}

// batchParts is the scratch space of HashBundles.
type batchParts struct {
	// bodies and signatures hold encoded batches, each divided before its signatures.
	bodies, signatures [][]byte
	// counts and suffixes hold the results of addBundle.
	counts   []int
	suffixes [][]byte
	content  []byte
}

var idleBatchParts = sync.Pool{New: func() any { return new(batchParts) }}

func (p *batchParts) release() {
	p.truncateBatches(0)
	p.counts, p.suffixes = p.counts[:0], slices.Delete(p.suffixes, 0, len(p.suffixes))
	idleBatchParts.Put(p)
}

// truncateBatches keeps the first count batches, and no reference to the others.
func (p *batchParts) truncateBatches(count int) {
	p.bodies, p.signatures = slices.Delete(p.bodies, count, len(p.bodies)), slices.Delete(p.signatures, count, len(p.signatures))
}

// addBundle adds the batches of data, and returns their number and the bytes after them. It adds none if a length is malformed.
func (p *batchParts) addBundle(data []byte) (batchCount int, suffix []byte) {
	reader, first := codec.NewReader(data), len(p.bodies)
	if !reader.SkipPrefix(bundlePrefix) {
		return 0, nil
	}
	reader.ReadFixed(len(crypto.Ed25519PublicKey{}))
	batchCount = reader.ReadCount(MaxBundleBatches, MinBatchBytes)
	for range batchCount {
		batch := reader.ReadBytes(MaxBatchBytes)
		_, signerCount, _, isValid := peekBatch(batch)
		bodySize := len(batch) - signerCount*signatureSize
		if !isValid || bodySize < 0 {
			p.truncateBatches(first)
			return 0, nil
		}
		p.bodies, p.signatures = append(p.bodies, batch[:bodySize]), append(p.signatures, batch[bodySize:])
	}
	return batchCount, data[reader.GetOffset():]
}

// HashBundle returns the id of the bundle in which entryNode gathers batches. It covers their ids and signatures.
func HashBundle(entryNode crypto.Ed25519PublicKey, batches []*Batch) Hash {
	content := appendContentPrefix(make([]byte, 0, 64+len(batches)*(crypto.HashSize+1+signatureSize)), entryNode, len(batches))
	for _, batch := range batches {
		content = appendContentBatch(content, &batch.ID, batch.getSuffix())
	}
	return crypto.HashBytes(content)
}

func appendContentPrefix(buffer []byte, entryNode crypto.Ed25519PublicKey, batchCount int) []byte {
	return binary.AppendUvarint(append(append(buffer, bundlePrefix), entryNode[:]...), uint64(batchCount))
}

func appendContentBatch(buffer []byte, id *Hash, signatures []byte) []byte {
	return codec.AppendBytes(append(buffer, id[:]...), signatures)
}

// hashOpaqueBundle returns the digest of a legacy or malformed bundle.
func hashOpaqueBundle(data []byte) Hash { return crypto.HashTagged("zuvaro/opaque-bundle/v1", data) }

func hashWithSuffix(id Hash, suffix []byte) Hash {
	var buffer [256]byte
	return crypto.HashBytes(append(append(buffer[:0], id[:]...), suffix...))
}
