package blocksync

import (
	"encoding/binary"
	"math"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/referencelog"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	messageVersion = 1
	// chunkBytes is the size of every chunk of an object but the last. A chunk occupies a 1 Gbit/s
	// link for 2 ms, which bounds how long it can delay a vote.
	chunkBytes = 256 << 10
	// backgroundIDBit is set in the id of a download that needs only the spare capacity of its source.
	backgroundIDBit = 1 << 31
)

type messageType uint8

const (
	statusRequestType messageType = iota + 1
	statusResponseType
	chunkRequestType
	chunkResponseType
	barrierRequestType
	barrierResponseType
	confirmAnnouncementType
)

// message is encoded as its version, its type and its fields.
type message interface {
	appendTo(buffer []byte) []byte
}

// statusRequest asks for a statusResponse, and optionally for one after each commit of a lease.
type statusRequest struct{ isSubscription bool }

// statusResponse describes what the sender can serve.
type statusResponse struct {
	// tipCommit is the commit certificate of the sender's tip, or nil if it has none.
	tipCommit *types.SignedStatement
	// snapshotHeight is 0 if the sender offers no snapshot.
	snapshotHeight types.Height
	snapshotBytes  int64
}

// objectKind says how to interpret the index and the bytes of an object.
type objectKind uint8

const (
	// blockObject is a commitProof followed by the block; its index is the height.
	blockObject objectKind = iota + 1
	// commitObject is a commitProof without results; its index is the height.
	commitObject
	// snapshotObject is the state after the height that is its index.
	snapshotObject
	// epochProofsObject is a run of epoch proofs; its index is the epoch of the first.
	epochProofsObject
	// historyProofObject proves that the blocks up to lastHeight extend those up to its index.
	historyProofObject
	// inventoryObject lists the reference logs that the source holds.
	inventoryObject
	// shardObject is the bytes of a reference log from the offset that is its index up to end.
	shardObject
	// archiveReportObject has no bytes. Its request names a damaged object of the firm's archive, which its index encodes. A node
	// that does not know the kind answers that the object is unavailable.
	archiveReportObject
	// queueProbeObject has no bytes. Every node answers that it is unavailable, which measures a round trip.
	queueProbeObject
	// sharedBlockObject is a commitProof without results in chunk 0, and the block in the further chunks, which alone count as
	// its size. Unlike in a blockObject, those are the same at every node. Its index is the height.
	sharedBlockObject
	// The notices have no bytes and need no answer. Their index is the tip of a node that catches up, and the height of the
	// snapshot that it downloads.
	catchUpNoticeObject
	snapshotNoticeObject
)

type objectKey struct {
	kind  objectKind
	index uint64
	// lastHeight is encoded only for a historyProofObject.
	lastHeight types.Height
	// log and end are encoded only for a shardObject.
	log referencelog.ID
	end int64
}

// chunkRequest asks for one chunk of an object.
type chunkRequest struct {
	downloadID uint32
	key        objectKey
	chunkIndex uint32
}

func (m *chunkRequest) isBackground() bool { return m.downloadID&backgroundIDBit != 0 }

// isForProof reports whether the answer is usually small.
func (m *chunkRequest) isForProof() bool {
	kind := m.key.kind
	return kind == commitObject || kind == epochProofsObject || kind == historyProofObject || (kind == sharedBlockObject && m.chunkIndex == 0)
}

// chunkResponse answers a chunkRequest. An objectBytes of 0 means that the object is unavailable.
type chunkResponse struct {
	downloadID  uint32
	chunkIndex  uint32
	objectBytes int64
	data        []byte
}

type barrierRequest struct{ nonce uint64 }

type barrierResponse struct {
	nonce uint64
	tip   types.Height
}

// confirmAnnouncement gives a subscriber a confirm certificate.
type confirmAnnouncement struct {
	height  types.Height
	confirm types.Aggregate
}

func (m *statusRequest) appendTo(buffer []byte) []byte {
	return codec.AppendBool(append(buffer, byte(statusRequestType)), m.isSubscription)
}

func (m *statusResponse) appendTo(buffer []byte) []byte {
	buffer = codec.AppendOptional(append(buffer, byte(statusResponseType)), m.tipCommit)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer, uint64(m.snapshotHeight)), uint64(m.snapshotBytes))
}

func (m *chunkRequest) appendTo(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint32(append(buffer, byte(chunkRequestType)), m.downloadID)
	if buffer = binary.BigEndian.AppendUint64(append(buffer, byte(m.key.kind)), m.key.index); m.key.kind == historyProofObject {
		buffer = binary.BigEndian.AppendUint64(buffer, uint64(m.key.lastHeight))
	} else if m.key.kind == shardObject {
		buffer = binary.BigEndian.AppendUint64(m.key.log.AppendTo(buffer), uint64(m.key.end))
	}
	return binary.BigEndian.AppendUint32(buffer, m.chunkIndex)
}

func (m *chunkResponse) appendTo(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint32(append(buffer, byte(chunkResponseType)), m.downloadID)
	buffer = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(buffer, m.chunkIndex), uint64(m.objectBytes))
	return codec.AppendBytes(buffer, m.data)
}

func (m *barrierRequest) appendTo(buffer []byte) []byte {
	return binary.BigEndian.AppendUint64(append(buffer, byte(barrierRequestType)), m.nonce)
}

func (m *barrierResponse) appendTo(buffer []byte) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(append(buffer, byte(barrierResponseType)), m.nonce), uint64(m.tip))
}

func (m *confirmAnnouncement) appendTo(buffer []byte) []byte {
	return m.confirm.AppendTo(binary.BigEndian.AppendUint64(append(buffer, byte(confirmAnnouncementType)), uint64(m.height)))
}

func encodeMessage(outgoing message) []byte {
	return outgoing.appendTo(append(make([]byte, 0, 32), messageVersion))
}

func decodeMessage(payload []byte) (message, error) { return codec.Decode(payload, readMessage) }

func readMessage(reader *codec.Reader) message {
	reader.ExpectVersion("sync message", messageVersion)
	switch kind := messageType(reader.ReadUint8()); kind {
	case statusRequestType:
		return &statusRequest{isSubscription: reader.ReadBool()}
	case statusResponseType:
		status := &statusResponse{codec.ReadOptional(reader, types.ReadSignedStatement), types.ReadHeight(reader), readByteCount(reader)}
		if status.tipCommit != nil && status.tipCommit.Type != types.Precommit {
			reader.Fail("tip certificate has type %s, expected precommit", status.tipCommit.Type)
		}
		return status
	case chunkRequestType:
		return &chunkRequest{reader.ReadUint32(), readObjectKey(reader), reader.ReadUint32()}
	case chunkResponseType:
		return &chunkResponse{reader.ReadUint32(), reader.ReadUint32(), readByteCount(reader), reader.ReadBytes(chunkBytes)}
	case barrierRequestType:
		return &barrierRequest{nonce: reader.ReadUint64()}
	case barrierResponseType:
		return &barrierResponse{nonce: reader.ReadUint64(), tip: types.ReadHeight(reader)}
	case confirmAnnouncementType:
		return &confirmAnnouncement{height: types.ReadHeight(reader), confirm: types.ReadAggregate(reader)}
	default:
		reader.Fail("unknown sync message type %d", kind)
		return nil
	}
}

func readObjectKey(reader *codec.Reader) objectKey {
	key := objectKey{kind: objectKind(reader.ReadUint8())}
	if key.kind == shardObject {
		key.index, key.log, key.end = uint64(readByteCount(reader)), referencelog.ReadID(reader), readByteCount(reader)
		return key
	}
	if key.index = uint64(types.ReadHeight(reader)); key.kind == historyProofObject {
		key.lastHeight = types.ReadHeight(reader)
	}
	return key
}

func readByteCount(reader *codec.Reader) int64 {
	const maxByteCount = math.MaxUint32 * chunkBytes
	count := reader.ReadUint64()
	if count > maxByteCount {
		reader.Fail("byte count %d exceeds %d", count, uint64(maxByteCount))
		return 0
	}
	return int64(count)
}

// IsBackfillMessage reports whether a message only serves this node's download of blocks. A link that carries no
// other message gives the peer nothing of the chain. The peer's status request makes it known as a source.
func IsBackfillMessage(channel transport.Channel, payload []byte, isInbound bool) bool {
	if channel != transport.Sync {
		return false
	}
	decoded, err := decodeMessage(payload)
	if err != nil {
		return false
	}
	switch typed := decoded.(type) {
	case *chunkRequest:
		return !isInbound && typed.key.kind == blockObject
	case *chunkResponse:
		return isInbound
	case *statusRequest:
		return isInbound && !typed.isSubscription
	default:
		return false
	}
}
