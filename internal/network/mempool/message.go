package mempool

import (
	"bytes"
	"math"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/broadcast"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/overlay"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// A forward message is: version (1 byte) | tree (1 byte) | length-prefixed bundles to the end.
const (
	messageVersion     = 3
	messageHeaderBytes = 2
	// noTree marks bundles for a proposer, which nobody relays.
	noTree overlay.Tree = math.MaxUint8
	// targetMessageBytes is the unit in which peers take turns at the receiver.
	// Only a message of a single bundle is larger.
	targetMessageBytes = 64 << 10
	// maxLengthPrefixBytes is the length of types.MaxBundleBytes as a variable-length integer.
	maxLengthPrefixBytes = 3
	maxMessageBytes      = messageHeaderBytes + maxLengthPrefixBytes + types.MaxBundleBytes
)

func getEncodedSize(bundle broadcast.Bundle) int { return maxLengthPrefixBytes + len(bundle.Bytes) }

// encodeForwardMessage encodes a non-empty prefix of bundles and returns the others.
func encodeForwardMessage(tree overlay.Tree, bundles []broadcast.Bundle) (payload []byte, remaining []broadcast.Bundle) {
	size, count := messageHeaderBytes+getEncodedSize(bundles[0]), 1
	for ; count < len(bundles) && size+getEncodedSize(bundles[count]) <= targetMessageBytes; count++ {
		size += getEncodedSize(bundles[count])
	}
	payload = append(make([]byte, 0, size), messageVersion, byte(tree))
	for _, bundle := range bundles[:count] {
		payload = codec.AppendBytes(payload, bundle.Bytes)
	}
	return payload, bundles[count:]
}

type forwardMessage struct {
	tree    overlay.Tree
	bundles []broadcast.Bundle
}

func decodeForwardMessage(payload []byte) (forwardMessage, error) {
	return codec.Decode(payload, func(reader *codec.Reader) forwardMessage {
		reader.ExpectVersion("forward message", messageVersion)
		message := forwardMessage{tree: overlay.Tree(reader.ReadUint8())}
		if len(payload) > maxMessageBytes || (message.tree >= overlay.TreeCount && message.tree != noTree) {
			reader.Fail("message of %d bytes for tree %d exceeds the limits %d and %d", len(payload), message.tree, maxMessageBytes, overlay.TreeCount-1)
		}
		var encoded [][]byte
		for reader.GetRemainingCount() > 0 && reader.GetError() == nil {
			bundle := reader.ReadBytes(types.MaxBundleBytes)
			if encoded = append(encoded, bytes.Clone(bundle)); len(bundle) < types.MinBatchBytes {
				reader.Fail("bundle has %d bytes, expected at least %d", len(bundle), types.MinBatchBytes)
			}
		}
		message.bundles = broadcast.NewBundles(encoded)
		return message
	})
}
