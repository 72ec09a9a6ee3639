package mempool

import (
	"encoding/binary"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// A forward message is: version (1 byte) | height (8 bytes) | length-prefixed batches to the end.
const (
	messageVersion     = 1
	messageHeaderBytes = 9
	// targetMessageBytes is the unit in which peers take turns at a proposer.
	// Only a message of a single batch is larger.
	targetMessageBytes = 64 << 10
	// maxLengthPrefixBytes is the length of types.MaxBatchBytes as a variable-length integer.
	maxLengthPrefixBytes = 3
	maxMessageBytes      = messageHeaderBytes + maxLengthPrefixBytes + types.MaxBatchBytes
)

func getEncodedSize(batch *types.Batch) int { return maxLengthPrefixBytes + len(batch.Bytes) }

// encodeForwardMessage encodes a non-empty prefix of batches and returns the others.
func encodeForwardMessage(height types.Height, batches []*types.Batch) (payload []byte, remaining []*types.Batch) {
	size, count := messageHeaderBytes+getEncodedSize(batches[0]), 1
	for ; count < len(batches) && size+getEncodedSize(batches[count]) <= targetMessageBytes; count++ {
		size += getEncodedSize(batches[count])
	}
	payload = binary.BigEndian.AppendUint64(append(make([]byte, 0, size), messageVersion), uint64(height))
	for _, batch := range batches[:count] {
		payload = codec.AppendBytes(payload, batch.Bytes)
	}
	return payload, batches[count:]
}

// isForwardedForCommitted reports, without decoding a batch, whether payload names a height up to committedHeight.
func isForwardedForCommitted(payload []byte, committedHeight types.Height) bool {
	return len(payload) >= messageHeaderBytes && payload[0] == messageVersion && types.Height(binary.BigEndian.Uint64(payload[1:])) <= committedHeight
}

type forwardMessage struct {
	height  types.Height
	batches []*types.Batch
}

// decodeForwardMessage copies each batch, so that one stored batch does not retain all of payload.
func decodeForwardMessage(payload []byte) (forwardMessage, error) {
	return codec.Decode(payload, func(reader *codec.Reader) forwardMessage {
		reader.ExpectVersion("forward message", messageVersion)
		message := forwardMessage{height: types.ReadHeight(reader)}
		for reader.GetRemainingCount() > 0 {
			batch, err := types.DecodeBatch(reader.ReadBytes(types.MaxBatchBytes))
			if err != nil {
				reader.Fail("batch %d: %w", len(message.batches), err)
			}
			message.batches = append(message.batches, batch)
		}
		return message
	})
}
