package evidencenet

import (
	"bytes"
	"slices"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/proofchain"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestFoldKeepsOnlySumsThatVerifyAsTheyAre(t *testing.T) {
	chain := proofchain.New(types.NewDefaultParameters(), 1, 1, 1, 1, 1, 1, 1, 1)
	validators, statement := chain.Genesis.Validators, types.Statement{Type: types.Prevote, Height: 1}
	for name, test := range map[string]struct {
		alter           func([]types.Aggregate)
		expectedInvalid []int
	}{
		"valid": {alter: func([]types.Aggregate) {}},
		// Both shares are invalid, and their sum is exactly what the two signers signed.
		"errors that cancel": {alter: func(shares []types.Aggregate) {
			shares[0].Signature, shares[7].Signature = shares[7].Signature, shares[0].Signature
		}},
		"errors that a bisection separates": {func(shares []types.Aggregate) {
			shares[0].Signature, shares[7].Signature, shares[3].Signature = shares[7].Signature, shares[0].Signature, crypto.BLSSignature{1}
		}, []int{0, 3, 7}},
	} {
		job := &foldJob{scheme: types.BLSScheme{}, check: types.SignatureCheck{Validators: validators, Message: statement.GetSigningBytes(chain.ID)}}
		for index := range validators.GetCount() {
			job.shares = append(job.shares, chain.Sign(statement, validators, index))
		}
		test.alter(job.shares)
		job.foldShares()
		if !slices.Equal(job.invalidIndexes, test.expectedInvalid) || len(job.verified) != 1 || job.verified[0].Signers.GetCount() != 8-len(test.expectedInvalid) {
			t.Fatalf("%s: got invalid shares %v and sums %v", name, job.invalidIndexes, job.verified)
		}
		if err := (types.SignedStatement{Statement: statement, Aggregate: job.verified[0]}).Verify(types.BLSScheme{}, chain.ID, validators); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

const logPath = "evidence/test.log"

func newDisk(t *testing.T) *crashfs.FS {
	disk := crashfs.New()
	if err := disk.CreateDirectory("evidence"); err != nil {
		t.Fatal(err)
	}
	return disk
}

func readAllRecords(t *testing.T, disk vfs.FS) (log *recordLog, payloads []string) {
	t.Helper()
	log, err := openRecordLog(disk, logPath, func(_ int64, payload []byte) error {
		payloads = append(payloads, string(payload))
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return log, payloads
}

func TestRecordLogRecoversAPrefixAndAppendsAfterIt(t *testing.T) {
	payloads := []string{"first", "", "third record"}
	var content []byte
	for _, payload := range payloads {
		content = appendRecord(content, []byte(payload))
	}
	for index := range content {
		flipped := bytes.Clone(content)
		flipped[index] ^= 0x10
		for _, damaged := range [][]byte{content[:index], flipped} {
			disk := newDisk(t)
			if err := vfs.WriteFileAtomically(disk, logPath, damaged); err != nil {
				t.Fatal(err)
			}
			log, recovered := readAllRecords(t, disk)
			if log.add([]byte("later")); log.sync() != nil || len(recovered) == len(payloads) || !slices.Equal(recovered, payloads[:len(recovered)]) {
				t.Fatalf("damage at byte %d: recovered %q", index, recovered)
			}
			if _, reopened := readAllRecords(t, disk.CrashLosingUnsynced()); !slices.Equal(reopened, append(recovered, "later")) {
				t.Fatalf("damage at byte %d: got %q after an append", index, reopened)
			}
		}
	}
}

func TestRecordLogKeepsItsRecordsThroughAFullDisk(t *testing.T) {
	disk := newDisk(t)
	log, _ := readAllRecords(t, disk)
	log.add([]byte("obsolete"))
	if err := log.sync(); err != nil {
		t.Fatal(err)
	}
	disk.SetCapacity(1)
	if log.replace([][]byte{[]byte("kept")}) == nil {
		t.Fatal("a full disk took the replacement")
	}
	offset, _ := log.add([]byte("added"))
	if payload, err := log.read(offset); err != nil || string(payload) != "added" {
		t.Errorf("read %q from the buffer, with error %v", payload, err)
	}
	disk.SetCapacity(1 << 20)
	if err := log.sync(); err != nil {
		t.Fatal(err)
	}
	if _, payloads := readAllRecords(t, disk); !slices.Equal(payloads, []string{"kept", "added"}) {
		t.Errorf("got %q", payloads)
	}
}

func FuzzReadStoredRecords(f *testing.F) {
	statement := types.EvidenceStatement{SignedStatement: types.SignedStatement{Statement: types.Statement{Type: types.Prevote, Height: 1}}}
	pair := types.Evidence{First: statement, Second: statement}
	f.Add((&storedStatement{EvidenceStatement: statement}).encode())
	f.Add(encodePendingEvidence(&pair))
	f.Add(append(make([]byte, 8), types.EncodeEvidenceList([]types.Evidence{pair})...))
	f.Fuzz(func(t *testing.T, payload []byte) {
		if stored, err := codec.Decode(payload, readStoredStatement); err == nil && !bytes.Equal(stored.encode(), payload) {
			t.Error("the statement has a second encoding")
		}
		disk := newDisk(t)
		if err := vfs.WriteFileAtomically(disk, logPath, append(appendRecord(nil, payload), payload...)); err != nil {
			t.Fatal(err)
		}
		// Either may refuse the content; neither may panic.
		_, _, _ = openPendingLog(disk.Clone(), logPath)
		_, _ = openCommittedLog(disk, logPath)
	})
}
