package evidencenet

import (
	"bytes"
	"encoding/binary"
	"errors"
	"log/slog"
	"maps"
	"os"
	"slices"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/records"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/fuzzbounds"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/proofchain"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// fixedState is a chain whose context has version.
type fixedState struct {
	State
	version types.ContextVersion
}

func (s fixedState) GetView() *schedule.View {
	return &schedule.View{Context: types.Context{Version: s.version}}
}

func openTestDirectory(t *testing.T, disk vfs.FS, version types.ContextVersion) *logDirectory {
	t.Helper()
	config := Config{FS: disk, LogID: 0x1122334455667788, State: fixedState{version: version}}
	directory, err := openLogDirectory(&environment{config: config, metrics: newMetrics(nil), logger: slog.New(slog.DiscardHandler)}, "evidence")
	requireNoError(t, err)
	return directory
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// testLog is an open log with what its start found.
type testLog struct {
	*recordLog
	payloads    []string
	damageCount int
}

func openTestLog(t *testing.T, disk vfs.FS, version types.ContextVersion) (log testLog) {
	t.Helper()
	var err error
	log.recordLog, err = openTestDirectory(t, disk, version).openLog("test", recordVisitor{
		visitRecord: func(_ recordLocation, payload []byte) error {
			log.payloads = append(log.payloads, string(payload))
			return nil
		},
		visitDamage: func() { log.damageCount++ },
	})
	requireNoError(t, err)
	return log
}

func (l testLog) addAndSync(t *testing.T, payloads ...string) {
	t.Helper()
	for _, payload := range payloads {
		l.add([]byte(payload))
	}
	requireNoError(t, l.sync())
}

var testPayloads = []string{"first", "second", "third record"}

// expectOnlyDamagedRecordLost checks the log of testPayloads after damage to the byte at offset.
func (l testLog) expectOnlyDamagedRecordLost(t *testing.T, offset, headerSize int) (expected []string) {
	t.Helper()
	start := 0
	for _, payload := range testPayloads {
		end := start + headerSize + len(payload)
		if offset < start || offset >= end {
			expected = append(expected, payload)
		}
		start = end
	}
	if !slices.Equal(l.payloads, expected) || l.damageCount != len(testPayloads)-len(expected) {
		t.Fatalf("damage at byte %d: got %q and %d reports, expected %q", offset, l.payloads, l.damageCount, expected)
	}
	return expected
}

func TestDamageToASyncedRecordIsReportedAndLosesNoOther(t *testing.T) {
	intact := crashfs.New()
	original := openTestLog(t, intact, types.ContextVersion2)
	original.addAndSync(t, testPayloads...)
	for offset := range original.getSize() {
		disk := intact.Clone()
		requireNoError(t, disk.CorruptByte(original.getPath(), offset))
		log := openTestLog(t, disk, types.ContextVersion2)
		expected := log.expectOnlyDamagedRecordLost(t, int(offset), records.HeaderSize)
		log.addAndSync(t, "later")
		if reopened := openTestLog(t, disk.CrashLosingUnsynced(), types.ContextVersion2); !slices.Equal(reopened.payloads, append(expected, "later")) {
			t.Fatalf("damage at byte %d: got %q after an append and a power loss", offset, reopened.payloads)
		}
	}
}

func TestTornTailIsCutWithoutAReport(t *testing.T) {
	disk := crashfs.New()
	log := openTestLog(t, disk, types.ContextVersion2)
	log.addAndSync(t, "synced")
	for range 8 {
		log.add(make([]byte, 3000))
		requireNoError(t, log.flush())
	}
	for seed := range uint64(50) {
		if reopened := openTestLog(t, disk.Crash(seed), types.ContextVersion2); reopened.damageCount > 0 || reopened.payloads[0] != "synced" {
			t.Fatalf("seed %d: got %d records and %d reports", seed, len(reopened.payloads), reopened.damageCount)
		}
	}
}

func TestFailedReplacementKeepsTheOldFileAndIsRepeated(t *testing.T) {
	disk := crashfs.New()
	log := openTestLog(t, disk, types.ContextVersion2)
	log.addAndSync(t, "obsolete", "kept")
	disk.SetCapacity(1)
	if _, err := log.replace([][]byte{[]byte("kept")}); err == nil {
		t.Fatal("a full disk took the replacement")
	}
	at, _ := log.add([]byte("added"))
	if payload, err := log.read(at); err != nil || string(payload) != "added" || log.flush() == nil {
		t.Errorf("read %q from the buffer, with error %v", payload, err)
	}
	if payloads := openTestLog(t, disk.Clone(), types.ContextVersion2).payloads; !slices.Equal(payloads, []string{"obsolete", "kept"}) {
		t.Errorf("the full disk holds %q", payloads)
	}
	disk.SetCapacity(0)
	log.addAndSync(t)
	if payloads := openTestLog(t, disk.CrashLosingUnsynced(), types.ContextVersion2).payloads; !slices.Equal(payloads, []string{"kept", "added"}) {
		t.Errorf("got %q", payloads)
	}
}

const legacyPath = "evidence/test.log"

func encodeLegacyLog(payloads ...string) (content []byte) {
	for _, payload := range payloads {
		body := append([]byte{legacyVersion}, payload...)
		content = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(content, uint32(len(payload))), records.ComputeChecksum(body))
		content = append(content, body...)
	}
	return content
}

func newLegacyDisk(t *testing.T, content []byte) *crashfs.FS {
	disk := crashfs.New()
	requireNoError(t, errors.Join(disk.CreateDirectory("evidence"), vfs.WriteFileAtomically(disk, legacyPath, content)))
	return disk
}

func TestLegacyLogStaysUsableUntilVersionTwoAndIsMergedOnEveryStart(t *testing.T) {
	disk := newLegacyDisk(t, encodeLegacyLog("first"))
	openTestLog(t, disk, types.ContextVersion1).addAndSync(t, "new")
	if content, err := vfs.ReadFile(disk, legacyPath); err != nil || !bytes.Equal(content, encodeLegacyLog("first")) {
		t.Fatalf("before version 2 the old file is %q, with error %v", content, err)
	}
	requireNoError(t, vfs.WriteFileAtomically(disk, legacyPath, encodeLegacyLog("first", "appended by 0.2.0")))
	for range 2 {
		if payloads := openTestLog(t, disk, types.ContextVersion2).payloads; !slices.Equal(payloads, []string{"first", "new", "appended by 0.2.0"}) {
			t.Errorf("got %q", payloads)
		}
		if slices.Contains(disk.ListFiles(), legacyPath) {
			t.Error("the old file remains in version 2")
		}
	}
}

func TestMigrationSurvivesACrashAtEveryWrite(t *testing.T) {
	for writeCount, hasCrashed := 1, true; hasCrashed; writeCount++ {
		disk := newLegacyDisk(t, encodeLegacyLog(testPayloads...))
		directory := openTestDirectory(t, disk, types.ContextVersion2)
		disk.CrashAtWrite(writeCount)
		_, _ = directory.openLog("test", recordVisitor{visitRecord: func(recordLocation, []byte) error { return nil }}) // The crash may fail it.
		hasCrashed = disk.IsCrashed()
		for seed := range uint64(10) {
			if log := openTestLog(t, disk.Crash(seed), types.ContextVersion2); !slices.Equal(log.payloads, testPayloads) {
				t.Fatalf("crash at write %d with seed %d: got %q", writeCount, seed, log.payloads)
			}
		}
	}
}

func TestMigrationSkipsOnlyADamagedRecordAndATornTail(t *testing.T) {
	content := encodeLegacyLog(testPayloads...)
	for offset := range content {
		flipped := bytes.Clone(content)
		flipped[offset] ^= 0x10
		openTestLog(t, newLegacyDisk(t, flipped), types.ContextVersion2).expectOnlyDamagedRecordLost(t, offset, legacyHeaderBytes)
		if torn := openTestLog(t, newLegacyDisk(t, content[:offset]), types.ContextVersion2); torn.damageCount > 0 {
			t.Fatalf("a file that ends at byte %d is reported as damaged", offset)
		}
	}
}

func TestLogsOfEarlierReleasesAreMigratedWhole(t *testing.T) {
	for _, release := range []string{"0.1.0", "0.2.0"} {
		for _, name := range []string{"pending", "committed", "statements/0000000000000000"} {
			content, err := os.ReadFile("../../testkit/processtest/testdata/formats/" + release + "/home/data/evidence/" + name + legacySuffix)
			requireNoError(t, err)
			disk := newLegacyDisk(t, content)
			openTestLog(t, disk, types.ContextVersion2)
			if migrated := openTestLog(t, disk, types.ContextVersion2); !bytes.Equal(encodeLegacyLog(migrated.payloads...), content) {
				t.Errorf("%s of %s has other records after its migration", name, release)
			}
		}
	}
}

func FuzzReadStoredRecords(f *testing.F) {
	statement := types.EvidenceStatement{SignedStatement: types.SignedStatement{Statement: types.Statement{Type: types.Prevote, Height: 1}}}
	pair := types.Evidence{First: statement, Second: statement}
	f.Add((&storedStatement{EvidenceStatement: statement}).encode())
	f.Add(encodePendingEvidence(&pair))
	f.Add(encodeCommittedBlock(1, []types.Evidence{pair}))
	lightClient, err := verify.NewLightClient(proofchain.New(types.NewDefaultParameters(), 1, 1, 1, 1).Genesis, types.BLSScheme{})
	if err != nil {
		f.Fatal(err)
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		fuzzbounds.Enforce(t, len(payload))
		if stored, err := codec.Decode(payload, readStoredStatement); err == nil && !bytes.Equal(stored.encode(), payload) {
			t.Error("the statement has a second encoding")
		}
		disk := crashfs.New()
		directory := openTestDirectory(t, disk, types.ContextVersion2)
		directory.config.LightClient = lightClient
		for _, path := range []string{"evidence/pending.log", "evidence/committed.log", "evidence/removed.log"} {
			requireNoError(t, vfs.WriteFileAtomically(disk, path, append(encodeLegacyLog(string(payload)), payload...)))
		}
		// Either may refuse the content; neither may panic.
		_, _, _ = openPendingLog(directory, nil)
		_, _ = openCommittedLog(directory, 1)
	})
}

func TestRemovedCaseIsStillKnownAsCommitted(t *testing.T) {
	genesis, directory := proofchain.New(types.NewDefaultParameters(), 1, 1, 1, 1).Genesis, openTestDirectory(t, crashfs.New(), types.ContextVersion2)
	var err error
	directory.config.LightClient, err = verify.NewLightClient(genesis, types.BLSScheme{})
	requireNoError(t, err)
	log, err := openCommittedLog(directory, 0)
	requireNoError(t, err)
	var pair types.Evidence
	for height := types.Height(1); height <= minRemovedEntries; height++ {
		pair.First = types.EvidenceStatement{ValidatorsHash: genesis.Validators.GetHash()}
		pair.First.Statement, pair.First.Signers = types.Statement{Type: types.Prevote, Height: height}, types.NewBitmap(4, 0)
		pair.Second = pair.First
		pair.Second.ValueHash[0] = 1
		log.add(height, []types.Evidence{pair})
	}
	verdict := directory.config.LightClient.DescribeEvidence(&pair)
	if isCommitted, err := log.hasOffenses(&verdict); !isCommitted {
		t.Fatalf("the last case is not committed before the removal: %v", err)
	}
	log.removeExpired(minRemovedEntries + 1)
	if isCommitted, err := log.hasOffenses(&verdict); !isCommitted {
		t.Errorf("a committed case is expired after its removal from the log, with error %v", err)
	}
}

func TestCommittedLogKeepsOnlyTheConvictionsAmongManyExpiredEntries(t *testing.T) {
	chain := proofchain.New(types.NewDefaultParameters(), 1, 1, 1, 1)
	validators, disk := chain.Genesis.Validators, crashfs.New()
	directory := openTestDirectory(t, disk, types.ContextVersion2)
	var err error
	directory.config.LightClient, err = verify.NewLightClient(chain.Genesis, types.BLSScheme{})
	requireNoError(t, err)
	log, err := openCommittedLog(directory, 0)
	requireNoError(t, err)
	const lastHeight, secondConvictionHeight = minRemovedEntries + 1, 700
	for height := types.Height(1); height <= lastHeight; height++ {
		first := types.EvidenceStatement{ValidatorsHash: validators.GetHash()}
		first.Statement, first.Signers = types.Statement{Type: types.Prevote, Height: height}, types.NewBitmap(4, int(min(height/secondConvictionHeight, 1)))
		second := first
		second.ValueHash[0] = 1
		log.add(height, []types.Evidence{{First: first, Second: second}})
	}
	if log.removeExpired(lastHeight - 1); log.entryCount != lastHeight {
		t.Fatalf("%d entries remain below the limit, expected all %d", log.entryCount, lastHeight)
	}
	log.removeExpired(lastHeight)
	reopened, err := openCommittedLog(directory, lastHeight)
	requireNoError(t, err)
	for _, remaining := range []*committedLog{log, reopened} {
		heights := slices.Sorted(maps.Values(remaining.heightByID))
		if !slices.Equal(heights, []types.Height{1, secondConvictionHeight, lastHeight}) || disk.GetUsedBytes() > 4096 {
			t.Errorf("heights %v remain in %d bytes", heights, disk.GetUsedBytes())
		}
	}
}
