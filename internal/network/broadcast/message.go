package broadcast

import (
	"encoding/binary"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const messageVersion = 1

const (
	shardKind byte = iota + 1
	requestKind
	responseKind
)

const (
	// MaxShardCount bounds the shards of one part.
	MaxShardCount = 128
	// MaxExpansion bounds the ratio of all shards to data shards.
	MaxExpansion = 4

	maxProofLength = 7 // log2(MaxShardCount)
)

// header describes a part and its route. The proposer signs it with its node key.
type header struct {
	streamKey
	index uint32
	size  int
	hash  types.Hash
	plan
	// shardRoot is the Merkle root of the shards' hashes. With one shard it is absent.
	shardRoot types.Hash
	// skipped holds the validators that relay nothing.
	skipped types.Bitmap
	// encoded is the encoding of the fields above, followed by the signature.
	encoded []byte
}

// sign sets encoded.
func (h *header) sign(chainID types.Hash, key *crypto.Ed25519PrivateKey) {
	buffer := binary.BigEndian.AppendUint64(nil, uint64(h.height))
	for _, value := range []uint32{uint32(h.round), h.index, uint32(h.size)} {
		buffer = binary.BigEndian.AppendUint32(buffer, value)
	}
	buffer = append(buffer, h.hash[:]...)
	for _, value := range []int{h.dataShardCount, h.parityShardCount, h.rootFanout, h.relayFanout} {
		buffer = binary.BigEndian.AppendUint16(buffer, uint16(value))
	}
	if h.getShardCount() > 1 {
		buffer = append(buffer, h.shardRoot[:]...)
	}
	buffer = codec.AppendBytes(buffer, h.skipped)
	signature := key.Sign(getSigningBytes(chainID, buffer))
	h.encoded = append(buffer, signature[:]...)
}

func (h *header) isSignedBy(chainID types.Hash, key crypto.Ed25519PublicKey) bool {
	bodySize := len(h.encoded) - len(crypto.Ed25519Signature{})
	return key.Verify(getSigningBytes(chainID, h.encoded[:bodySize]), crypto.Ed25519Signature(h.encoded[bodySize:]))
}

func getSigningBytes(chainID types.Hash, body []byte) []byte {
	return append(types.NewSigningBytes("zuvaro/part/v1", chainID), body...)
}

func (h *header) getShardSize() int { return divideRoundingUp(h.size, h.dataShardCount) }

// readHeader reads from reader, whose input is payload.
func readHeader(reader *codec.Reader, payload []byte) *header {
	start := reader.GetOffset()
	h := &header{streamKey: streamKey{types.ReadHeight(reader), types.Round(reader.ReadUint32())}}
	h.index, h.size, h.hash = reader.ReadUint32(), int(reader.ReadUint32()), types.ReadHash(reader)
	for _, field := range []*int{&h.dataShardCount, &h.parityShardCount, &h.rootFanout, &h.relayFanout} {
		*field = int(reader.ReadUint16())
	}
	if h.getShardCount() > 1 {
		h.shardRoot = types.ReadHash(reader)
	}
	h.skipped = reader.ReadBytes(types.MaxBitmapBytes)
	reader.ReadFixed(len(crypto.Ed25519Signature{}))
	h.encoded = payload[start:reader.GetOffset()]
	switch {
	case h.size < 1 || h.size > MaxPartBytes:
		reader.Fail("part has %d bytes, expected 1 to %d", h.size, MaxPartBytes)
	case h.dataShardCount < 1 || h.getShardCount() > min(MaxShardCount, MaxExpansion*h.dataShardCount):
		reader.Fail("part has %d data shards and %d parity shards", h.dataShardCount, h.parityShardCount)
	case h.rootFanout < 1 || h.relayFanout < 1:
		reader.Fail("part has root fan-out %d and relay fan-out %d", h.rootFanout, h.relayFanout)
	}
	return h
}

// shardMessage pushes one shard of a part. Relays forward it unchanged.
type shardMessage struct {
	header     *header
	shardIndex int
	proof      []types.Hash
	data       []byte
}

func (m *shardMessage) encode() []byte {
	buffer := make([]byte, 0, 4+len(m.header.encoded)+len(m.proof)*crypto.HashSize+len(m.data))
	buffer = append(append(buffer, messageVersion, shardKind), m.header.encoded...)
	buffer = append(buffer, byte(m.shardIndex), byte(len(m.proof)))
	for _, hash := range m.proof {
		buffer = append(buffer, hash[:]...)
	}
	return append(buffer, m.data...)
}

func readShardMessage(reader *codec.Reader, payload []byte) *shardMessage {
	message := &shardMessage{header: readHeader(reader, payload), shardIndex: int(reader.ReadUint8())}
	message.proof = make([]types.Hash, reader.ReadCount(maxProofLength, crypto.HashSize))
	for index := range message.proof {
		message.proof[index] = types.ReadHash(reader)
	}
	if shardCount := message.header.getShardCount(); message.shardIndex >= shardCount {
		reader.Fail("shard index is %d of %d", message.shardIndex, shardCount)
	}
	if reader.GetError() == nil {
		message.data = reader.ReadFixed(message.header.getShardSize())
	}
	return message
}

// pullKey names a part by its hash or, after an index gap, by its position.
type pullKey struct {
	isByHash bool
	hash     types.Hash
	stream   streamKey
	index    uint32
}

func (k pullKey) appendTo(buffer []byte) []byte {
	buffer = codec.AppendBool(buffer, k.isByHash)
	if k.isByHash {
		return append(buffer, k.hash[:]...)
	}
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(k.stream.height))
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(buffer, uint32(k.stream.round)), k.index)
}

func readPullKey(reader *codec.Reader) pullKey {
	if reader.ReadBool() {
		return pullKey{isByHash: true, hash: types.ReadHash(reader)}
	}
	return pullKey{stream: streamKey{types.ReadHeight(reader), types.Round(reader.ReadUint32())}, index: reader.ReadUint32()}
}

type requestMessage struct {
	key pullKey
}

func (m *requestMessage) encode() []byte {
	return m.key.appendTo([]byte{messageVersion, requestKind})
}

// responseMessage answers a request with the whole part, or with empty data if the sender lacks it.
type responseMessage struct {
	key pullKey
	// header is nil if the sender has the part only by hash.
	header *header
	data   []byte
}

func (m *responseMessage) encode() []byte {
	buffer := codec.AppendBool(m.key.appendTo([]byte{messageVersion, responseKind}), m.header != nil)
	if m.header != nil {
		buffer = append(buffer, m.header.encoded...)
	}
	return codec.AppendBytes(buffer, m.data)
}

func readResponseMessage(reader *codec.Reader, payload []byte) *responseMessage {
	message := &responseMessage{key: readPullKey(reader)}
	if reader.ReadBool() {
		message.header = readHeader(reader, payload)
	}
	message.data = reader.ReadBytes(MaxPartBytes)
	return message
}

type message interface {
	encode() []byte
}

// decodeMessage checks structure only. The result references payload.
func decodeMessage(payload []byte) (message, error) {
	return codec.Decode(payload, func(reader *codec.Reader) message {
		reader.ExpectVersion("broadcast message", messageVersion)
		switch kind := reader.ReadUint8(); kind {
		case shardKind:
			return readShardMessage(reader, payload)
		case requestKind:
			return &requestMessage{key: readPullKey(reader)}
		case responseKind:
			return readResponseMessage(reader, payload)
		default:
			reader.Fail("unknown message kind %d", kind)
			return nil
		}
	})
}
