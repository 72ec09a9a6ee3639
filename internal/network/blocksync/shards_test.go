package blocksync

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/referencelog"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/referencetable"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelchain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/slowtest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// memoryLog holds data from gapEnd.Length on.
type memoryLog struct {
	id             referencelog.ID
	data           []byte
	digest, gapEnd referencelog.Digest
	isUnanchored   bool
}

// generateLog returns a complete log of a little more than byteCount bytes, whose content depends on seed.
func generateLog(id referencelog.ID, byteCount int64, seed uint64) *memoryLog {
	log, random, entries := &memoryLog{id: id}, rand.New(rand.NewPCG(seed, 0)), make([]referencelog.Entry, 5000)
	for height := types.Height(1); log.digest.Length <= byteCount; height++ {
		for index := range entries {
			entries[index] = referencelog.Entry{Fingerprint: random.Uint64N(1 << referencelog.FingerprintBits), Index: uint32(index)}
		}
		log.data, log.digest = log.digest.AppendEntries(log.data, id, height, entries)
	}
	return log
}

// newWipedCopy returns the log as a node has it after a state sync.
func (l *memoryLog) newWipedCopy() *memoryLog {
	return &memoryLog{id: l.id, data: make([]byte, len(l.data)), digest: l.digest, gapEnd: l.digest}
}

// memoryLogs implements ReferenceLogs.
type memoryLogs []*memoryLog

func (m memoryLogs) findLog(id referencelog.ID) *memoryLog {
	if index := slices.IndexFunc(m, func(log *memoryLog) bool { return log.id == id }); index >= 0 {
		return m[index]
	}
	return &memoryLog{isUnanchored: true}
}

func (m memoryLogs) ListGaps() (gaps []referencetable.Gap) {
	for _, log := range m {
		if log.gapEnd.Length > 0 {
			gaps = append(gaps, referencetable.Gap{Log: log.id, End: log.gapEnd.Length})
		}
	}
	return gaps
}

func (m memoryLogs) ListLogs() (logs []referencetable.LogStatus) {
	for _, log := range m {
		if log.gapEnd.Length == 0 {
			logs = append(logs, referencetable.LogStatus{Log: log.id, Length: log.digest.Length})
		}
	}
	return logs
}

func (m memoryLogs) ReadShard(id referencelog.ID, start, end int64) ([]byte, error) {
	if log := m.findLog(id); start >= log.gapEnd.Length && end <= log.digest.Length {
		return log.data[start:end], nil
	}
	return nil, referencetable.ErrNotHeld
}

func (m memoryLogs) ImportShard(id referencelog.ID, start int64, data []byte) error {
	log := m.findLog(id)
	if start+int64(len(data)) < log.gapEnd.Length {
		return referencetable.ErrOutOfOrder
	}
	data = data[:log.gapEnd.Length-start]
	before, after, err := referencelog.CheckPages(id, start, data)
	if err != nil || after != log.gapEnd {
		return referencetable.ErrForged
	}
	copy(log.data[start:], data)
	log.gapEnd = before
	return nil
}

func (m memoryLogs) GetLegacyDigest(firm types.FirmID) (referencelog.Digest, bool) {
	log := m.findLog(referencelog.ID{Firm: firm, IsLegacy: true})
	return log.digest, !log.isUnanchored && log.gapEnd.Length == 0
}

func (m memoryLogs) ListUnanchoredFirms() (firms []types.FirmID) {
	for _, log := range m {
		if log.isUnanchored {
			firms = append(firms, log.id.Firm)
		}
	}
	return firms
}

func (m memoryLogs) SetLegacyDigest(firm types.FirmID, digest referencelog.Digest) {
	log := m.findLog(referencelog.ID{Firm: firm, IsLegacy: true})
	*log = memoryLog{id: log.id, data: make([]byte, digest.Length), digest: digest, gapEnd: digest}
}

func (c *testCluster) startLogHolder(index int, logs ...*memoryLog) *testNode {
	node := c.startNode(index, nil)
	node.StartShardTransfer(memoryLogs(logs), nil)
	return node
}

func (c *testCluster) waitForLog(timeout time.Duration, actual, expected *memoryLog) {
	c.t.Helper()
	c.waitUntil(timeout, "the transfer of log "+expected.id.String(), func() bool { return !actual.isUnanchored && actual.gapEnd.Length == 0 })
	if !bytes.Equal(actual.data, expected.data) {
		c.t.Fatalf("log %s differs from the authentic one", expected.id)
	}
}

func TestShardsArriveBesideLyingSilentAndSlowPeers(t *testing.T) {
	slowtest.SkipIfShort(t)
	const byteCount, minReferencesPerSecond = 80 << 20, 4_000_000
	id := referencelog.ID{Firm: 1}
	authentic, forged := generateLog(id, byteCount, 1), generateLog(id, byteCount, 2)
	for seed := range uint64(2) {
		cluster := newTestCluster(t, seed, 10, 10)
		cluster.network.MinDelay, cluster.network.MaxDelay = 5*time.Millisecond, 6*time.Millisecond
		cluster.startLogHolder(0, forged) // Its pages are consistent in themselves.
		cluster.startLogHolder(1)
		for index := 2; index < 9; index++ {
			cluster.startLogHolder(index, authentic)
		}
		cluster.network.Intercept = func(sent *simnet.Message) bool {
			if len(sent.Payload) < chunkBytes || sent.From.Label > 4 || sent.From.Label < 2 {
				return true
			} else if sent.From.Label == 2 {
				cluster.network.Deliver(*sent, 450*time.Millisecond)
			} else if sent.From.Label == 3 {
				sent.Payload = slices.Clone(sent.Payload)
				sent.Payload[len(sent.Payload)/2]++
			}
			return sent.From.Label == 3
		}
		wiped := authentic.newWipedCopy()
		cluster.startLogHolder(9, wiped)
		cluster.waitForLog(byteCount/referencelog.EntrySize*time.Second/minReferencesPerSecond, wiped, authentic)
		t.Logf("seed %d took %v", seed, cluster.GetTime())
	}
}

func TestOwnFirmComesFirstAndALogWithoutAHolderDelaysNoOther(t *testing.T) {
	slowtest.SkipIfShort(t)
	cluster := newTestCluster(t, 1, 3, 10)
	var authentic, wiped []*memoryLog
	for firm := range types.FirmID(4) {
		authentic = append(authentic, generateLog(referencelog.ID{Firm: firm}, 12<<20, uint64(firm)))
		wiped = append(wiped, authentic[firm].newWipedCopy())
	}
	cluster.startLogHolder(0, authentic[0], authentic[3])
	// This peer claims two logs, and serves neither.
	cluster.startLogHolder(1, authentic[1], authentic[2])
	cluster.network.Intercept = func(sent *simnet.Message) bool { return sent.From.Label != 1 || len(sent.Payload) < 1000 }
	cluster.startLogHolder(2, wiped...)
	if cluster.waitForLog(time.Second, wiped[0], authentic[0]); wiped[3].gapEnd.Length < wiped[3].digest.Length/2 {
		t.Error("another firm's log was fetched before that of the own firm")
	}
	cluster.waitForLog(5*time.Second, wiped[3], authentic[3])
	cluster.network.Intercept = nil
	cluster.waitForLog(time.Minute, wiped[1], authentic[1])
	cluster.waitForLog(time.Minute, wiped[2], authentic[2])
}

func TestSealedShardsComeFromTheArchiveIfNoPeerSuppliesThem(t *testing.T) {
	id := referencelog.ID{Firm: 1}
	authentic := generateLog(id, 8<<20, 1)
	for _, isDamaged := range []bool{false, true} {
		cluster, wiped := newTestCluster(t, 1, 2, 10), authentic.newWipedCopy()
		cluster.startLogHolder(0, authentic)
		isWithheld := true
		cluster.withholdObjects(func(key objectKey) bool {
			return isWithheld && key.kind == shardObject && key.end < authentic.digest.Length
		})
		cluster.startNode(1, nil).StartShardTransfer(memoryLogs{wiped}, func(_ referencelog.ID, index int64) ([]byte, error) {
			if (index+1)*referencelog.ShardSize > authentic.digest.Length {
				return nil, errors.New("the shard is not sealed")
			}
			data := slices.Clone(authentic.data[index*referencelog.ShardSize:][:referencelog.ShardSize])
			if isDamaged && index == 3 {
				data[1000]++
			}
			return data, nil
		})
		if cluster.RunFor(10 * time.Second); isDamaged {
			if wiped.gapEnd.Length != 4*referencelog.ShardSize {
				t.Fatalf("the gap ends at %d, expected at the end of the damaged shard", wiped.gapEnd.Length)
			}
			isWithheld = false
			cluster.RunFor(10 * time.Second)
		}
		cluster.waitForLog(0, wiped, authentic)
	}
}

func TestSilentArchiveDelaysShardsFromPeersOnlyBriefly(t *testing.T) {
	cluster, loop := newTestCluster(t, 1, 2, 10), new(stallingLoop)
	authentic := generateLog(referencelog.ID{Firm: 1}, 8<<20, 1)
	wiped := authentic.newWipedCopy()
	cluster.startLogHolder(0, authentic)
	cluster.startNode(1, func(config *Config) { loop.Loop, config.Loop = config.Loop, loop }).StartShardTransfer(memoryLogs{wiped},
		func(referencelog.ID, int64) ([]byte, error) {
			loop.isStalled = true
			return nil, errSilentArchive
		})
	cluster.waitForLog(2*archiveReadTimeout, wiped, authentic)
}

// A false legacy digest hides references, so a paid file would pay again.
func TestLegacyDigestNeedsAnOwnValidatorOrOverAThirdOfThePower(t *testing.T) {
	id := referencelog.ID{Firm: 0, IsLegacy: true}
	first, second := generateLog(id, 1000, 1), generateLog(id, 1000, 2)
	// Validator 0 is the wiped one. Firms 1 and 2 together have exactly a third of the power. Index 100 is no validator.
	firms, powers := []types.FirmID{0, 0, 1, 1, 2, 3, 4}, []types.Power{10, 10, 10, 10, 10, 1, 39}
	for name, testCase := range map[string]struct {
		claims          map[int]*memoryLog
		isBarrierClosed bool
		expected        *memoryLog
	}{
		"own validator":             {claims: map[int]*memoryLog{1: first, 2: second}, expected: first},
		"exactly a third":           {claims: map[int]*memoryLog{2: second, 3: second, 4: second, 100: second}},
		"over a third":              {claims: map[int]*memoryLog{2: first, 4: first, 5: first}, expected: first},
		"a majority of the peers":   {claims: map[int]*memoryLog{2: second, 3: second, 4: second, 6: first}, expected: first},
		"own validator contradicts": {claims: map[int]*memoryLog{1: second, 6: first}},
		"node may be behind":        {claims: map[int]*memoryLog{1: first, 6: first}, isBarrierClosed: true},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := newTestCluster(t, 1, len(firms), 10)
			cluster.chain = modelchain.NewWithFirms(firms, powers, 10, cluster.chain.Genesis.Parameters)
			for _, index := range []int{1, 2, 3, 4, 5, 6, 100} {
				var logs []*memoryLog
				if claim := testCase.claims[index]; claim != nil {
					logs = append(logs, claim)
				}
				cluster.startLogHolder(index, logs...).isRecovered = !testCase.isBarrierClosed
			}
			// The read barrier's answers come last, so every inventory has arrived by then.
			cluster.network.Intercept = func(sent *simnet.Message) bool {
				_, isBarrier := modelchain.Must(decodeMessage(sent.Payload)).(*barrierResponse)
				return !isBarrier || cluster.GetTime() > 2*time.Second
			}
			wiped := &memoryLog{id: id, isUnanchored: true}
			cluster.startLogHolder(0, wiped)
			if cluster.RunFor(2 * invalidDataBackoff); testCase.expected != nil {
				cluster.waitForLog(0, wiped, testCase.expected)
			} else if !wiped.isUnanchored {
				t.Fatal("the node has accepted a digest")
			}
		})
	}
}

func TestFormerValidatorsCannotReadReferenceLogs(t *testing.T) {
	for _, key := range []objectKey{{kind: inventoryObject}, {kind: shardObject, end: 100}} {
		if IsBackfillMessage(transport.Sync, encodeMessage(&chunkRequest{key: key}), true) {
			t.Errorf("a restricted link admits a request for %+v", key)
		}
	}
}

func TestShardRequestBeyondOneShardIsRefused(t *testing.T) {
	logs := memoryLogs{generateLog(referencelog.ID{}, 2*referencelog.ShardSize, 1)}
	for _, key := range []objectKey{{end: referencelog.ShardSize + 1}, {index: 1, end: 100}, {index: referencelog.PageSize, end: 100}, {}} {
		if encodeShard(logs, key) != nil {
			t.Errorf("%+v is served", key)
		}
	}
}

func TestShardsWaitWhileTheNodeIsFarBehind(t *testing.T) {
	cluster, authentic := newTestCluster(t, 1, 2, 10), generateLog(referencelog.ID{Firm: 1}, 1<<20, 1)
	cluster.extendChain(2*farLag, cluster.startLogHolder(0, authentic))
	cluster.withholdObjects(func(key objectKey) bool { return key.kind == blockObject })
	node, wiped := cluster.startNode(1, nil), authentic.newWipedCopy()
	cluster.waitUntil(time.Second, "the target", func() bool { return node.GetTarget() > 0 })
	node.StartShardTransfer(memoryLogs{wiped}, nil)
	gapLength := wiped.gapEnd.Length
	if cluster.RunFor(5 * time.Second); wiped.gapEnd.Length != gapLength {
		t.Fatal("a shard was imported before the catch-up")
	}
	cluster.network.Intercept = nil
	cluster.waitForLog(10*time.Second, wiped, authentic)
}
