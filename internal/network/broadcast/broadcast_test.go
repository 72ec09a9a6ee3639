package broadcast

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestEveryModeDeliversEachPartOnceWithoutPulls(t *testing.T) {
	for _, mode := range allModes {
		for _, validatorCount := range []int{1, 2, 3, 4, 7, 60} {
			t.Run(fmt.Sprint(mode, validatorCount), func(t *testing.T) {
				cluster := newCluster(t, validatorCount, Config{Mode: mode})
				var parts []Part
				for index, size := range []int{1, 33, 100_000, 2*MaxStripeBytes + 1} {
					parts = append(parts, cluster.publishPart(0, uint32(index), size))
				}
				cluster.expectParts(append(parts, cluster.publishPart(0, 1<<31, 500))...)
				if count := cluster.countRequests(); count > 0 {
					t.Errorf("%d pull requests", count)
				}
			})
		}
	}
}

func TestTreeSendsOneMessageToEachValidatorAndSpreadsTheUpload(t *testing.T) {
	const validatorCount, partCount = 200, 40
	cluster := newCluster(t, validatorCount, Config{Mode: ModeTree})
	sentCounts, totalCount := make([]int, validatorCount), 0
	cluster.network.Intercept = func(message *simnet.Message) bool {
		sentCounts[message.From.Label]++
		totalCount++
		return true
	}
	var parts []Part
	for index := range uint32(partCount) {
		parts = append(parts, cluster.publishPart(0, index, 20_000))
		cluster.scheduler.RunFor(20 * time.Millisecond)
	}
	cluster.expectParts(parts...)
	if totalCount != partCount*(validatorCount-1) || sentCounts[cluster.view.GetProposer(0)] > 20*partCount {
		t.Errorf("sent %d messages, %d from the proposer", totalCount, sentCounts[cluster.view.GetProposer(0)])
	}
	if sentCounts[cluster.view.GetProposer(0)] = 0; slices.Max(sentCounts) > 4*partCount {
		t.Errorf("one relay sent %d messages for %d parts", slices.Max(sentCounts), partCount)
	}
	registry := prometheus.NewPedanticRegistry()
	registry.MustRegister(cluster.nodes[0])
	if _, err := registry.Gather(); err != nil {
		t.Error(err)
	}
}

func TestRelaysSkipAbsentAndDisconnectedValidators(t *testing.T) {
	for _, mode := range []Mode{ModeTree, ModeErasure} {
		cluster := newCluster(t, 90, Config{Mode: mode})
		absent := types.NewBitmap(len(cluster.nodes))
		for index := 0; index < len(cluster.nodes); index += 3 {
			absent.Add(index)
		}
		cluster.enterHeight(2, absent)
		for distance := 1; distance < len(cluster.nodes); distance += 3 {
			cluster.getReceiver(distance).process.Stop()
		}
		cluster.network.Intercept = func(message *simnet.Message) bool { return !absent.Contains(message.From.Label) }
		cluster.expectParts(cluster.publishPart(0, 0, 50_000), cluster.publishPart(0, 1, 1_000_000))
		if count := cluster.countRequests(); count > 0 {
			t.Errorf("%s: %d pull requests", mode, count)
		}
	}
}

func TestRouteReachesEveryConnectedValidatorOnce(t *testing.T) {
	random := simnet.NewScheduler(1).Random
	for range 2000 {
		validatorCount := 1 + random.IntN(70)
		proposer := random.IntN(validatorCount)
		h := &header{hash: types.Hash{byte(random.Uint32())}, skipped: types.NewBitmap(validatorCount)}
		h.plan = plan{dataShardCount: 5, rootFanout: 1 + random.IntN(9), relayFanout: 1 + random.IntN(9)}
		disconnected := types.NewBitmap(validatorCount)
		for range random.IntN(2 * validatorCount) {
			[]types.Bitmap{h.skipped, disconnected}[random.IntN(2)].Add(random.IntN(validatorCount))
		}
		isConnected := func(validator int) bool { return !disconnected.Contains(validator) }
		shardIndex, counts := random.IntN(h.dataShardCount), make([]int, validatorCount)
		pending := newRoute(h, validatorCount, proposer, proposer).getTargets(shardIndex, rootPosition, isConnected)
		for ; len(pending) > 0; pending = pending[1:] {
			counts[pending[0]]++
			own := newRoute(h, validatorCount, proposer, pending[0])
			if position, isRelay := own.findOwnPosition(shardIndex); isRelay {
				pending = append(pending, own.getTargets(shardIndex, position, isConnected)...)
			}
		}
		for validator, count := range counts {
			if isExpected := validator != proposer && isConnected(validator); count > 1 || isExpected != (count == 1) {
				t.Fatalf("validator %d of %d gets %d copies with plan %+v", validator, validatorCount, count, h.plan)
			}
		}
	}
}

func TestTreePlanCoversTheSetInThreeHopsWithinTheRootFanout(t *testing.T) {
	for _, receiverCount := range []int{1, 2, 3, 15, 199, 999, types.MaxValidators - 1} {
		for _, size := range []int{1, 100_000, types.MaxSliceBytes, MaxPartBytes} {
			for _, maxRootFanout := range []int{minRootFanout, 4, 100_000} {
				p := planTree(size, receiverCount, maxRootFanout, DefaultUplinkBytesPerSecond)
				capacity := p.rootFanout * (1 + p.relayFanout + p.relayFanout*p.relayFanout)
				if capacity < receiverCount || p.rootFanout > maxRootFanout || p.relayFanout < 1 || p.getShardCount() > MaxShardCount {
					t.Errorf("plan for %d bytes, %d receivers and root fan-out %d is %+v", size, receiverCount, maxRootFanout, p)
				}
			}
		}
	}
}

func TestLostPartIsPulledFromItsIndexGapWithoutTheProposer(t *testing.T) {
	for _, mode := range allModes {
		cluster := newCluster(t, 60, Config{Mode: mode})
		cluster.network.Intercept = func(message *simnet.Message) bool {
			shard := decodeShard(message.Payload)
			return shard == nil || shard.header.index != 1 || message.To.Label%10 != 0
		}
		cluster.expectParts(cluster.publishPart(0, 0, 90_000), cluster.publishPart(0, 1, 90_000), cluster.publishPart(0, 2, 90_000))
		if count := cluster.getProposer(0).counters.servedParts.Load(); cluster.countRequests() == 0 || count > 1 {
			t.Errorf("%s: the proposer served %d of %d requests", mode, count, cluster.countRequests())
		}
	}
}

func TestFetchCompletesDespiteLossAndSilentValidators(t *testing.T) {
	for _, mode := range allModes {
		cluster := newCluster(t, 45, Config{Mode: mode})
		cluster.network.LossRate, cluster.network.DuplicationRate = 0.1, 0.1
		proposer := cluster.getProposer(0)
		cluster.network.Intercept = func(message *simnet.Message) bool {
			return message.From == proposer.endpoint || message.From.Label%3 != 0
		}
		var hashes []types.Hash
		for index := range uint32(2 * maxActivePulls) {
			hashes = append(hashes, cluster.publishPart(0, index, 60_000).Hash)
		}
		for _, node := range cluster.nodes {
			node.Fetch(1, hashes, []transport.PeerID{proposer.self}, 40*time.Millisecond)
		}
		cluster.scheduler.RunFor(5 * time.Second)
		for index, node := range cluster.nodes {
			if index%3 != 0 && (len(node.arrivalTimes) != len(hashes) || len(node.puller.pulls) > 0 || node.puller.activeCount != 0) {
				t.Fatalf("%s: validator %d has %d parts and %d pulls", mode, index, len(node.arrivalTimes), len(node.puller.pulls))
			}
		}
	}
}

func TestProposerDoesNotServeAPartThatIsStillQueuedForTheRequester(t *testing.T) {
	cluster := newCluster(t, 2, Config{Mode: ModeDirect})
	var part Part
	cluster.captureShards(func() { part = cluster.publishPart(0, 0, 1000) })
	cluster.getReceiver(1).Fetch(1, []types.Hash{part.Hash}, nil, 0)
	if cluster.scheduler.RunFor(pushGracePeriod / 2); len(cluster.getReceiver(1).parts) > 0 {
		t.Error("the part was sent twice within pushGracePeriod")
	}
	cluster.expectParts(part)
}

func TestLateAnswerToAnEndedGapPullCompletesAFetch(t *testing.T) {
	cluster := newCluster(t, 2, Config{})
	var part Part
	h := decodeShard(cluster.captureShards(func() { part = cluster.publishPart(0, 0, 1000) })[0]).header
	cluster.getProposer(0).process.Stop()
	cluster.getReceiver(1).Fetch(1, []types.Hash{part.Hash}, nil, 0)
	response := responseMessage{key: pullKey{stream: h.streamKey}, header: h, data: part.Data}
	cluster.getReceiver(1).HandleMessage(cluster.getProposer(0).self, response.encode())
	cluster.expectParts(part)
}

func TestFetchFindsTheOnlyHolderAcrossRounds(t *testing.T) {
	cluster := newCluster(t, 10, Config{})
	part, holder, fetcher := cluster.newPart(0, 0, 1000), cluster.getReceiver(1), cluster.getReceiver(2)
	holder.Retain(1, part.Hash, part.Data)
	holder.SetRound(5)
	holder.SetView(cluster.newView(2, nil))
	fetcher.Fetch(1, []types.Hash{part.Hash}, []transport.PeerID{cluster.getReceiver(3).self}, 0)
	fetcher.SetRound(3)
	part.IsPulled = true
	if !cluster.scheduler.RunUntil(time.Minute, func() bool { return fetcher.hasPart(part) }) {
		t.Fatal("the retained part was not delivered")
	}
}

func TestFetchOfUnknownHashesIsThrottledAndEndsWithTheHeight(t *testing.T) {
	cluster := newCluster(t, 10, Config{})
	fetcher, hashes := cluster.getReceiver(1), make([]types.Hash, 100)
	for index := range hashes {
		hashes[index] = types.Hash{byte(index)}
	}
	fetcher.Fetch(1, hashes, nil, 0)
	cluster.scheduler.RunFor(10 * time.Second)
	if count := cluster.countRequests(); count > 2000 {
		t.Errorf("%d requests in 10 s", count)
	}
	cluster.enterHeight(2, nil)
	countAtCommit := cluster.countRequests()
	if cluster.scheduler.RunFor(10 * time.Second); cluster.countRequests() != countAtCommit {
		t.Error("pulls continue after their height")
	}
}

func TestPartsOfALaterRoundOrHeightAreDeliveredOnEntry(t *testing.T) {
	for _, round := range []types.Round{0, 1, 2} {
		cluster := newCluster(t, 30, Config{Mode: ModeTree})
		if round == 0 {
			cluster.view = cluster.newView(2, nil)
			cluster.getProposer(0).SetView(cluster.view)
		}
		cluster.getProposer(round).SetRound(round)
		part := cluster.publishPart(round, 0, 200_000)
		cluster.scheduler.RunFor(time.Second)
		for _, node := range cluster.nodes {
			if len(node.parts) > 0 {
				t.Fatalf("a part of round %d was delivered early", round)
			}
			node.SetView(cluster.view)
			node.SetRound(round)
		}
		cluster.expectParts(part)
	}
}

func TestAlteredShardIsNotStoredRelayedOrMarkedAsReceived(t *testing.T) {
	for _, mode := range allModes {
		cluster := newCluster(t, 5, Config{Mode: mode})
		var part Part
		payloads := cluster.captureShards(func() { part = cluster.publishPart(0, 0, 40) })
		cluster.network.Intercept = func(message *simnet.Message) bool {
			if decodeShard(message.Payload) != nil {
				t.Fatalf("%s: an altered shard was relayed", mode)
			}
			return false
		}
		for offset := range payloads[0] {
			altered := bytes.Clone(payloads[0])
			altered[offset] ^= 1
			for distance := 1; distance < len(cluster.nodes); distance++ {
				cluster.getReceiver(distance).HandleMessage(transport.PeerID{byte(offset), byte(offset >> 8)}, altered)
			}
		}
		cluster.scheduler.RunFor(time.Millisecond)
		cluster.network.Intercept = nil
		for distance := 1; distance < len(cluster.nodes); distance++ {
			if len(cluster.getReceiver(distance).parts) > 0 {
				t.Fatalf("%s: an altered shard was delivered", mode)
			}
			for _, payload := range payloads {
				cluster.getReceiver(distance).HandleMessage(cluster.getProposer(0).self, payload)
			}
		}
		cluster.expectParts(part)
	}
}

func TestPartOfAnotherSignerIsRefused(t *testing.T) {
	cluster := newCluster(t, 5, Config{})
	cluster.getReceiver(1).Publish(1, 0, 0, []byte("not from the proposer"))
	cluster.scheduler.RunFor(time.Second)
	if receiver := cluster.getReceiver(2); len(receiver.parts) > 0 || receiver.counters.invalidMessages.Load() != 1 {
		t.Fatal("the part was not refused")
	}
}

func TestInconsistentShardsDeliverNothing(t *testing.T) {
	cluster := newCluster(t, 2, Config{})
	proposer, receiver, part := cluster.getProposer(0), cluster.getReceiver(1), cluster.newPart(0, 0, 1000)
	h := &header{streamKey: streamKey{height: 1}, size: len(part.Data), hash: part.Hash, plan: plan{2, 2, 1, 1}, skipped: types.NewBitmap(2)}
	shards := proposer.coder.splitPart(h, part.Data)
	shards[2][0] ^= 1
	messages := newShardMessages(h, shards)
	h.sign(types.Hash{}, proposer.config.NodeKey)
	for _, message := range slices.Backward(messages) {
		receiver.HandleMessage(proposer.self, message.encode())
	}
	if cluster.scheduler.RunFor(time.Second); len(receiver.parts) > 0 {
		t.Fatal("a part was delivered")
	}
}

func TestWrongResponseIsRefusedAndThePullContinues(t *testing.T) {
	cluster := newCluster(t, 4, Config{})
	part, holder, fetcher, faulty := cluster.newPart(0, 0, 1000), cluster.getProposer(0), cluster.getReceiver(1), cluster.getReceiver(2)
	holder.Retain(1, part.Hash, part.Data)
	fetcher.Fetch(1, []types.Hash{part.Hash}, []transport.PeerID{holder.self}, 0)
	fetcher.HandleMessage(faulty.self, (&responseMessage{key: pullKey{isByHash: true, hash: part.Hash}, data: []byte("wrong")}).encode())
	cluster.scheduler.RunFor(time.Second)
	if part.IsPulled = true; len(fetcher.parts) != 1 || !fetcher.hasPart(part) || !fetcher.mutedPeers[faulty.self] {
		t.Fatalf("delivered %d parts", len(fetcher.parts))
	}
}

func TestMemoryAndServingAreBounded(t *testing.T) {
	cluster := newCluster(t, 3, Config{})
	proposer, receiver := cluster.getProposer(0), cluster.getReceiver(1)
	cluster.view.Parameters.MaxBlockBytes = types.MaxSliceBytes
	for index := range uint32(20) {
		cluster.publishPart(0, index, 1<<20)
	}
	cluster.scheduler.RunFor(time.Second)
	if len(receiver.parts) != 17 {
		t.Errorf("accepted %d MiB for a block limit of 1 MiB and one part of 16 MiB", len(receiver.parts))
	}
	receiver.counters.servedParts.Store(0)
	for range 10 {
		receiver.HandleMessage(transport.PeerID{1}, (&requestMessage{key: pullKey{isByHash: true, hash: receiver.parts[0].Hash}}).encode())
	}
	proposer.SetView(cluster.newView(2, nil))
	payloads := cluster.captureShards(func() { proposer.Publish(2, 0, 0, make([]byte, MaxStripeBytes)) })
	for range 200 {
		receiver.HandleMessage(proposer.self, payloads[0])
	}
	cluster.scheduler.RunFor(time.Second)
	if count, size := receiver.counters.servedParts.Load(), receiver.future.totalBytes; count != maxServeCount || size == 0 || size > maxFutureBytes/2+MaxStripeBytes {
		t.Errorf("served %d copies to one peer and buffered %d bytes of one peer", count, size)
	}
	cluster.enterHeight(3, nil)
	if len(receiver.contents)+len(receiver.streams)+receiver.future.totalBytes > 0 {
		t.Error("state of height 1 survives at height 3")
	}
}

func TestParseMode(t *testing.T) {
	for name, expected := range map[string]Mode{"": DefaultMode, "direct": ModeDirect, "tree": ModeTree, "erasure": ModeErasure, "gossip": ""} {
		if mode, err := ParseMode(name); mode != expected || (err != nil) != (expected == "") {
			t.Errorf("ParseMode(%q) returned %q, %v", name, mode, err)
		}
	}
}

func FuzzHandleMessage(f *testing.F) {
	const data = "the only part that the proposer signs"
	key := pullKey{isByHash: true, hash: crypto.HashBytes([]byte(data))}
	for _, mode := range []Mode{ModeDirect, ModeErasure} {
		cluster := newCluster(f, 4, Config{Mode: mode})
		payload := cluster.captureShards(func() { cluster.getProposer(0).Publish(1, 0, 0, []byte(data)) })[0]
		f.Add(payload)
		f.Add((&responseMessage{key: key, header: decodeShard(payload).header, data: []byte(data)}).encode())
	}
	f.Add((&requestMessage{key: pullKey{stream: streamKey{height: 1}}}).encode())
	f.Fuzz(func(t *testing.T, payload []byte) {
		if decoded, err := decodeMessage(payload); err == nil && !bytes.Equal(decoded.encode(), payload) {
			t.Fatal("the encoding is not canonical")
		}
		cluster := newCluster(t, 4, Config{})
		receiver := cluster.getReceiver(1)
		receiver.Fetch(1, []types.Hash{key.hash}, nil, time.Second)
		receiver.HandleMessage(cluster.getReceiver(2).self, payload)
		cluster.scheduler.RunFor(100 * time.Millisecond)
		for _, part := range receiver.parts {
			if string(part.Data) != data {
				t.Fatalf("delivered %q", part.Data)
			}
		}
	})
}
