//go:build unix

package referencefile

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func newNumberedQuery(number int) types.ReferenceQuery {
	return types.ReferenceQuery{Reference: "INV-" + strconv.Itoa(number), Terms: 2}
}

func encodeNumberedUses(useCount int) []byte {
	var builder Builder
	for number := range useCount {
		builder.Add(newNumberedQuery(number), newUse(1))
	}
	return builder.Encode()
}

func TestDamageAfterDecodeGivesNoWrongAnswer(t *testing.T) {
	const useCount = 300
	intact := encodeNumberedUses(useCount)
	for offset := 1; offset < len(intact); offset += 499 {
		for _, fill := range []byte{0, 0xff} {
			damagedCount := 0
			for number := range useCount + 20 {
				data := bytes.Clone(intact)
				file, err := decodeTrusted(data)
				requireNoError(t, err)
				copy(data[offset:], bytes.Repeat([]byte{fill}, 512))
				err = file.CheckUnused(newNumberedQuery(number))
				repeat, isRepeat := errors.AsType[*RepeatError](err)
				switch {
				case errors.Is(err, ErrDamaged) && errors.Is(file.CheckCoverage(), ErrDamaged):
					damagedCount++
				case number >= useCount && err == nil:
				case number >= useCount || !isRepeat || repeat.Use != newUse(1):
					t.Fatalf("after damage at byte %d, reference %d has the error %v", offset, number, err)
				}
			}
			if damagedCount == 0 {
				t.Errorf("no lookup reports the damage at byte %d", offset)
			}
		}
	}
}

func TestDamagedFileIsNotCopiedToASuccessor(t *testing.T) {
	data := encodeNumberedUses(300)
	file, err := decodeTrusted(data)
	requireNoError(t, err)
	data[len(data)/2]++
	var builder Builder
	builder.AddFile(file)
	if err := builder.Write(io.Discard); !errors.Is(err, ErrDamaged) {
		t.Errorf("Write returns %v, expected ErrDamaged", err)
	}
}

// A truncation raises the same signal as an I/O error.
func TestUnreadablePageIsAnError(t *testing.T) {
	path, content := filepath.Join(t.TempDir(), "file"), encodeNumberedUses(300)
	requireNoError(t, os.WriteFile(path, content, 0o600))
	opened, err := os.Open(path)
	requireNoError(t, err)
	defer opened.Close()
	data, err := syscall.Mmap(int(opened.Fd()), 0, len(content), syscall.PROT_READ, syscall.MAP_SHARED)
	requireNoError(t, err)
	defer func() { requireNoError(t, syscall.Munmap(data)) }()
	file, err := decodeTrusted(data)
	requireNoError(t, err)
	requireNoError(t, os.Truncate(path, 0))
	_, readErr := io.ReadAll(file.NewReader())
	if err := file.CheckUnused(newNumberedQuery(1)); !errors.Is(err, ErrDamaged) || !errors.Is(readErr, ErrDamaged) {
		t.Errorf("the lookup returns %v and the read %v, expected ErrDamaged", err, readErr)
	}
	if _, err := Decode(data, genesisFirm); err == nil {
		t.Error("Decode accepts an unreadable file")
	}
}

func BenchmarkCheckUnused(b *testing.B) {
	for _, useCount := range []int{1000, 1_000_000} {
		file, _ := decodeTrusted(encodeNumberedUses(useCount))
		b.Run(strconv.Itoa(useCount), func(b *testing.B) {
			for number := useCount; b.Loop(); number++ {
				_ = file.CheckUnused(newNumberedQuery(number))
			}
		})
	}
}
