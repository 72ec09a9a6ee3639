package broadcast

import (
	"encoding/binary"
	"math"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/overlay"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// A message is the version, the tree that it travels down or noTree, and records to the end. A record starts with its kind.
const (
	messageVersion              = 3
	noTree         overlay.Tree = math.MaxUint8
)

// The kinds of record.
const (
	bundleRecord = iota + 1
	signedPartRecord
	bundleRequestRecord
	partRequestRecord
	partResponseRecord
	offerRecord
	// unverifiedBundleRecord differs from a bundleRecord, which the root of its tree has verified.
	unverifiedBundleRecord
	// slowRecord has no content, and passes on the root's claim that its uplink is slow.
	slowRecord
)

// Key identifies a bundle by its digest, which covers all its bytes. A slice is checked by its own hash, so no vote depends on a key.
type Key [18]byte

// GetTree returns the tree that carries the bundle.
func (k Key) GetTree() overlay.Tree {
	return overlay.Tree(binary.BigEndian.Uint16(k[:]) % overlay.TreeCount)
}

// Bundle is an encoded bundle that nobody may modify.
type Bundle struct {
	Key Key
	types.EncodedBundle
}

// NewBundle computes the key of encoded.
func NewBundle(encoded []byte) Bundle { return NewBundles([][]byte{encoded})[0] }

// NewBundles is NewBundle for each element of encoded, and faster.
func NewBundles(encoded [][]byte) []Bundle { return addKeys(types.HashBundles(encoded)) }

// NewHashedBundle is NewBundle for a bundle whose hashes are known.
func NewHashedBundle(encoded types.EncodedBundle) Bundle {
	digest := encoded.GetDigest()
	return Bundle{Key: Key(digest[:]), EncodedBundle: encoded}
}

func addKeys(encoded []types.EncodedBundle) []Bundle {
	bundles := make([]Bundle, len(encoded))
	for index := range encoded {
		bundles[index] = NewHashedBundle(encoded[index])
	}
	return bundles
}

func appendKeys(buffer []byte, keys []Key) []byte {
	return codec.AppendList(buffer, keys, func(key *Key, buffer []byte) []byte { return append(buffer, key[:]...) })
}

func readKeys(reader *codec.Reader) []Key {
	keys := make([]Key, reader.ReadCount(types.MaxSliceBytes/types.MinBatchBytes, len(Key{})))
	for index := range keys {
		reader.ReadInto(keys[index][:])
	}
	return keys
}

// body is a part as it travels: a slice as the keys of its bundles, and anything else as its data.
type body struct {
	keys []Key
	data []byte
}

func (b *body) appendTo(buffer []byte) []byte {
	if buffer = appendKeys(buffer, b.keys); len(b.keys) == 0 {
		buffer = codec.AppendBytes(buffer, b.data)
	}
	return buffer
}

func readBody(reader *codec.Reader) (decoded body) {
	if decoded.keys = readKeys(reader); len(decoded.keys) == 0 {
		decoded.data = reader.ReadBytes(MaxPartBytes)
	}
	return decoded
}

// signedPart is a proposer's word that the part with hash has index in its round.
type signedPart struct {
	streamKey
	index uint32
	hash  types.Hash
	body
	// encoded ends with the signature.
	encoded []byte
}

const signatureBytes = len(crypto.Ed25519Signature{})

func getPartSigningBytes(chainID types.Hash, content []byte) []byte {
	hash := crypto.HashBytes(content)
	return append(types.NewSigningBytes("zuvaro/part/v2", chainID), hash[:]...)
}

func (p *signedPart) sign(chainID types.Hash, nodeKey *crypto.Ed25519PrivateKey) {
	content := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, uint64(p.height)), uint32(p.round))
	content = p.appendTo(append(binary.BigEndian.AppendUint32(content, p.index), p.hash[:]...))
	signature := nodeKey.Sign(getPartSigningBytes(chainID, content))
	p.encoded = append(content, signature[:]...)
}

func (p *signedPart) isSignedBy(chainID types.Hash, proposer transport.PeerID) bool {
	contentBytes := len(p.encoded) - signatureBytes
	return proposer.Verify(getPartSigningBytes(chainID, p.encoded[:contentBytes]), crypto.Ed25519Signature(p.encoded[contentBytes:]))
}

func decodeSignedPart(encoded []byte) (*signedPart, error) {
	return codec.Decode(encoded, func(reader *codec.Reader) *signedPart {
		decoded := &signedPart{
			streamKey: streamKey{types.ReadHeight(reader), types.Round(reader.ReadUint32())},
			index:     reader.ReadUint32(), hash: types.ReadHash(reader), body: readBody(reader), encoded: encoded,
		}
		reader.ReadFixed(signatureBytes)
		return decoded
	})
}

// partRequest asks for the part with hash, as its data if needsData is set.
type partRequest struct {
	hash      types.Hash
	needsData bool
}

type partResponse struct {
	hash types.Hash
	body
}

// message is a decoded message. Its byte slices alias the payload.
type message struct {
	tree          overlay.Tree
	bundles       [][]byte
	signedParts   [][]byte
	requestedKeys []Key
	offeredKeys   []Key
	partRequests  []partRequest
	partResponses []partResponse
	// unverifiedBundles are relayed only because a slice names them.
	unverifiedBundles [][]byte
	isSlow            bool
}

func (m *message) encode() []byte {
	size := 3
	for _, records := range [][][]byte{m.bundles, m.unverifiedBundles, m.signedParts} {
		for _, record := range records {
			size += 1 + binary.MaxVarintLen32 + len(record)
		}
	}
	buffer := append(make([]byte, 0, size), messageVersion, byte(m.tree))
	if m.isSlow {
		buffer = append(buffer, slowRecord)
	}
	for _, bundle := range m.bundles {
		buffer = codec.AppendBytes(append(buffer, bundleRecord), bundle)
	}
	for _, bundle := range m.unverifiedBundles {
		buffer = codec.AppendBytes(append(buffer, unverifiedBundleRecord), bundle)
	}
	for _, part := range m.signedParts {
		buffer = codec.AppendBytes(append(buffer, signedPartRecord), part)
	}
	if len(m.requestedKeys) > 0 {
		buffer = appendKeys(append(buffer, bundleRequestRecord), m.requestedKeys)
	}
	if len(m.offeredKeys) > 0 {
		buffer = appendKeys(append(buffer, offerRecord), m.offeredKeys)
	}
	for _, request := range m.partRequests {
		buffer = codec.AppendBool(append(append(buffer, partRequestRecord), request.hash[:]...), request.needsData)
	}
	for _, response := range m.partResponses {
		buffer = response.appendTo(append(append(buffer, partResponseRecord), response.hash[:]...))
	}
	return buffer
}

func decodeMessage(payload []byte) (*message, error) {
	return codec.Decode(payload, func(reader *codec.Reader) *message {
		reader.ExpectVersion("broadcast message", messageVersion)
		decoded := &message{tree: overlay.Tree(reader.ReadUint8())}
		if decoded.tree >= overlay.TreeCount && decoded.tree != noTree {
			reader.Fail("tree is %d, expected less than %d", decoded.tree, overlay.TreeCount)
		}
		for reader.GetRemainingCount() > 0 && reader.GetError() == nil {
			decoded.readRecord(reader)
		}
		return decoded
	})
}

func readBundle(reader *codec.Reader) []byte {
	bundle := reader.ReadBytes(types.MaxBundleBytes)
	if len(bundle) < types.MinBatchBytes {
		reader.Fail("bundle has %d bytes, expected at least %d", len(bundle), types.MinBatchBytes)
	}
	return bundle
}

func (m *message) readRecord(reader *codec.Reader) {
	switch kind := reader.ReadUint8(); {
	case kind == bundleRecord:
		m.bundles = append(m.bundles, readBundle(reader))
	case kind == slowRecord && !m.isSlow:
		m.isSlow = true
	case kind == unverifiedBundleRecord:
		m.unverifiedBundles = append(m.unverifiedBundles, readBundle(reader))
	case kind == signedPartRecord && len(m.signedParts) < maxStreamParts:
		m.signedParts = append(m.signedParts, reader.ReadBytes(math.MaxInt32))
	case kind == bundleRequestRecord && m.requestedKeys == nil:
		m.requestedKeys = readKeys(reader)
	case kind == offerRecord && m.offeredKeys == nil:
		m.offeredKeys = readKeys(reader)
	case kind == partRequestRecord && len(m.partRequests) == 0:
		m.partRequests = append(m.partRequests, partRequest{hash: types.ReadHash(reader), needsData: reader.ReadBool()})
	case kind == partResponseRecord && len(m.partResponses) == 0:
		m.partResponses = append(m.partResponses, partResponse{hash: types.ReadHash(reader), body: readBody(reader)})
	default:
		reader.Fail("record of kind %d is unknown or repeated", kind)
	}
}
