package mempool

import (
	"math"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/overlay"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// A forward message is: version (1 byte) | tree (1 byte) | length-prefixed batches to the end.
const (
	messageVersion     = 2
	messageHeaderBytes = 2
	// noTree marks batches for a proposer, which nobody relays.
	noTree overlay.Tree = math.MaxUint8
	// targetMessageBytes is the unit in which peers take turns at the receiver.
	// Only a message of a single batch is larger.
	targetMessageBytes = 64 << 10
	// maxLengthPrefixBytes is the length of types.MaxBundleBytes as a variable-length integer.
	maxLengthPrefixBytes = 3
	maxMessageBytes      = messageHeaderBytes + maxLengthPrefixBytes + types.MaxBundleBytes
)

func getEncodedSize(batch *types.Bundle) int { return maxLengthPrefixBytes + len(batch.Bytes) }

// encodeForwardMessage encodes a non-empty prefix of batches and returns the others.
func encodeForwardMessage(tree overlay.Tree, batches []*types.Bundle) (payload []byte, remaining []*types.Bundle) {
	size, count := messageHeaderBytes+getEncodedSize(batches[0]), 1
	for ; count < len(batches) && size+getEncodedSize(batches[count]) <= targetMessageBytes; count++ {
		size += getEncodedSize(batches[count])
	}
	payload = append(make([]byte, 0, size), messageVersion, byte(tree))
	for _, batch := range batches[:count] {
		payload = codec.AppendBytes(payload, batch.Bytes)
	}
	return payload, batches[count:]
}

// forwardMessage aliases its payload.
type forwardMessage struct {
	tree    overlay.Tree
	batches [][]byte
}

func decodeForwardMessage(payload []byte) (forwardMessage, error) {
	return codec.Decode(payload, func(reader *codec.Reader) forwardMessage {
		reader.ExpectVersion("forward message", messageVersion)
		message := forwardMessage{tree: overlay.Tree(reader.ReadUint8())}
		if len(payload) > maxMessageBytes || (message.tree >= overlay.TreeCount && message.tree != noTree) {
			reader.Fail("message of %d bytes for tree %d exceeds the limits %d and %d", len(payload), message.tree, maxMessageBytes, overlay.TreeCount-1)
		}
		for reader.GetRemainingCount() > 0 && reader.GetError() == nil {
			batch := reader.ReadBytes(types.MaxBundleBytes)
			if message.batches = append(message.batches, batch); len(batch) < types.MinBatchBytes {
				reader.Fail("batch has %d bytes, expected at least %d", len(batch), types.MinBatchBytes)
			}
		}
		return message
	})
}
