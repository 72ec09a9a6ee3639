package broadcast

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// encodeSignedPart returns a message with the part that signer has signed.
func encodeSignedPart(signer *testNode, part signedPart) []byte {
	part.sign(types.Hash{}, signer.config.NodeKey)
	return (&message{tree: noTree, signedParts: [][]byte{part.encoded}}).encode()
}

func TestSetOfAnySizeGetsEachPartOnceWithoutPulls(t *testing.T) {
	for _, validatorCount := range []int{1, 2, 3, 4, 7, 60} {
		t.Run(fmt.Sprint(validatorCount), func(t *testing.T) {
			cluster := newCluster(t, validatorCount, simnet.NewLocalTopology())
			parts := cluster.streamBlock(3)
			for index, size := range []int{1, 33, maxRepeatedPartBytes, maxAnnouncedPartBytes} {
				data := cluster.newBundles(1, size)[0].Bytes
				parts = append(parts, Part{Index: types.MaxBlockSlices + uint32(index), Hash: crypto.HashBytes(data), Data: data})
				cluster.getProposer(0).Publish(1, 0, types.MaxBlockSlices+uint32(index), data)
			}
			if cluster.expectParts(time.Second, parts...); cluster.countRequests() > 0 {
				t.Errorf("%d requests were made", cluster.countRequests())
			}
			for distance := 1; distance < validatorCount; distance++ {
				if count := len(cluster.getReceiver(distance).parts); count != len(parts) {
					t.Errorf("%d parts were delivered, expected %d", count, len(parts))
				}
			}
		})
	}
}

func TestAlteredPartIsNotStoredRelayedOrMarkedAsReceived(t *testing.T) {
	for _, isSlice := range []bool{false, true} {
		cluster := newCluster(t, 5, simnet.NewLocalTopology())
		bundles := cluster.newBundles(2, 500)
		cluster.relayBundles(bundles)
		cluster.scheduler.RunFor(time.Second)
		part := cluster.newSlice(0, 0, bundles)
		content := body{data: part.Data}
		if isSlice {
			content = body{keys: []Key{bundles[0].Key, bundles[1].Key}}
		}
		payload := newSignedPart(cluster.getProposer(0), part.Hash, content)
		cluster.network.Intercept = func(message *simnet.Message) bool {
			if message.Channel == transport.Broadcast {
				t.Fatal("an altered part was relayed or pulled")
			}
			return true
		}
		for offset := 2; offset < len(payload); offset++ { // The proposer does not sign the version and the tree.
			altered := bytes.Clone(payload)
			altered[offset] ^= 1
			for _, node := range cluster.nodes { // Each copy has its own sender, because a sender is muted.
				node.HandleMessage(transport.PeerID{byte(offset), byte(offset >> 8)}, altered)
			}
		}
		cluster.scheduler.RunFor(time.Second)
		cluster.network.Intercept = nil
		for _, node := range cluster.nodes {
			if len(node.parts)+len(node.Service.parts) > 0 {
				t.Fatal("an altered part was stored or delivered")
			}
			node.HandleMessage(cluster.getProposer(0).self, payload)
		}
		cluster.expectParts(10*time.Millisecond, part)
	}
}

func TestSignedContentThatDoesNotGiveItsHashIsNotDelivered(t *testing.T) {
	cluster := newCluster(t, 2, simnet.NewLocalTopology())
	proposer, receiver, bundles := cluster.getProposer(0), cluster.getReceiver(1), cluster.newBundles(1, 500)
	cluster.relayBundles(bundles)
	cluster.scheduler.RunFor(time.Second)
	for index, content := range []body{{keys: []Key{bundles[0].Key}}, {data: []byte("other")}} {
		receiver.HandleMessage(proposer.self, encodeSignedPart(proposer, signedPart{streamKey: streamKey{height: 1}, index: uint32(index), hash: types.Hash{1}, body: content}))
	}
	if cluster.scheduler.RunFor(10 * time.Second); len(receiver.parts) > 0 {
		t.Errorf("%d parts were delivered", len(receiver.parts))
	}
}

func TestPeerThatAnswersWithFalseDataIsMuted(t *testing.T) {
	cluster := newCluster(t, 4, simnet.NewLocalTopology())
	part, holder, fetcher, faulty := cluster.newSlice(0, 0, cluster.newBundles(1, 500)), cluster.getProposer(0), cluster.getReceiver(1), cluster.getReceiver(2)
	holder.Retain(1, part.Hash, part.Data)
	fetcher.Fetch(1, []types.Hash{part.Hash}, []transport.PeerID{holder.self, faulty.self}, 0)
	cluster.scheduler.RunFor(time.Millisecond)
	fetcher.HandleMessage(faulty.self, (&message{tree: noTree, partResponses: []partResponse{{hash: part.Hash, body: body{data: []byte("false")}}}}).encode())
	if cluster.scheduler.RunFor(time.Second); len(fetcher.parts) != 1 || !bytes.Equal(fetcher.parts[0].Data, part.Data) || fetcher.mutedUntil[faulty.self] == 0 {
		t.Errorf("%d parts were delivered, and the muted peers are %v", len(fetcher.parts), fetcher.mutedUntil)
	}
}

func TestFetchOfManyUnknownHashesIsThrottled(t *testing.T) {
	cluster := newCluster(t, 10, simnet.NewLocalTopology())
	hashes := make([]types.Hash, 100)
	for index := range hashes {
		hashes[index] = types.Hash{byte(index)}
	}
	cluster.getReceiver(1).Fetch(1, hashes, nil, 0)
	if cluster.scheduler.RunFor(10 * time.Second); cluster.countRequests() > 2000 {
		t.Errorf("%d requests were made in 10 s", cluster.countRequests())
	}
}

func TestStreamOfAProposerIsBoundedAndEndsWithTheNextHeight(t *testing.T) {
	const maxKeyCount = 1000
	for name, testCase := range map[string]struct {
		content       body
		expectedCount int
	}{
		"bytes": {body{data: make([]byte, 1<<20)}, MaxPartBytes >> 20},
		"parts": {body{data: []byte{1}}, maxStreamParts},
		"keys":  {body{keys: make([]Key, maxKeyCount/10)}, 10},
	} {
		cluster := newCluster(t, 2, simnet.NewLocalTopology())
		proposer, receiver := cluster.getProposer(0), cluster.getReceiver(1)
		cluster.view.Parameters.MaxBlockSignatures = maxKeyCount
		part := signedPart{streamKey: streamKey{height: 1}, hash: crypto.HashBytes(testCase.content.data), body: testCase.content}
		for ; int(part.index) < testCase.expectedCount+4; part.index++ {
			receiver.HandleMessage(proposer.self, encodeSignedPart(proposer, part))
			cluster.scheduler.RunFor(time.Millisecond)
		}
		if count := len(receiver.streams[part.streamKey].parts); count != testCase.expectedCount {
			t.Errorf("%s: %d parts were accepted, expected %d", name, count, testCase.expectedCount)
		}
		if cluster.enterHeight(3); len(receiver.Service.parts)+len(receiver.streams)+len(receiver.puller.missingBundles) > 0 {
			t.Errorf("%s: state of height 1 survives at height 3", name)
		}
	}
}

func TestPartsOfALaterHeightFillAtMostThePeersShare(t *testing.T) {
	cluster := newCluster(t, 2, simnet.NewLocalTopology())
	sender, receiver := cluster.getProposer(0), cluster.getReceiver(1)
	payload := encodeSignedPart(sender, signedPart{streamKey: streamKey{height: 2}, body: body{data: make([]byte, 100_000)}})
	for range 200 {
		receiver.HandleMessage(sender.self, payload)
		cluster.scheduler.RunFor(time.Millisecond)
	}
	if byteCount := receiver.future.totalBytes; byteCount == 0 || byteCount > maxFutureBytes/2+len(payload) {
		t.Errorf("%d bytes of one peer are buffered", byteCount)
	}
	if cluster.enterHeight(3); receiver.future.totalBytes > 0 {
		t.Errorf("%d bytes of height 2 are buffered at height 3", receiver.future.totalBytes)
	}
}

func TestStoppedRelaysCostNoPulls(t *testing.T) {
	cluster := newCluster(t, 90, simnet.NewLocalTopology())
	for distance := 1; distance < len(cluster.nodes); distance += 3 {
		cluster.getReceiver(distance).process.Stop()
	}
	cluster.scheduler.RunFor(time.Second)
	if cluster.expectParts(time.Second, cluster.streamBlock(5)...); cluster.countRequests() > 0 {
		t.Errorf("%d requests were made", cluster.countRequests())
	}
}
