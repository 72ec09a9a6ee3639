package archive

import (
	"bytes"
	"errors"
	"io"
	"runtime"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/slowtest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// encodeZeros returns Zstandard frames of prefix and mibCount MiB of zeros.
func encodeZeros(prefix []byte, mibCount int) []byte {
	encoder := chaintest.Must(zstd.NewWriter(nil))
	return append(encoder.EncodeAll(prefix, nil), bytes.Repeat(encoder.EncodeAll(make([]byte, 1<<20), nil), mibCount)...)
}

func TestForgedSectionLengthIsRefusedBeforeItsAllocation(t *testing.T) {
	n := createArchivedNode(t, nil)
	requireNoError(t, writeSmallObject(t.Context(), n.bucket, getSnapshotName(15), ReplaceObject, encodeZeros([]byte{0x20, 0, 0, 0}, 512)))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := Verify(t.Context(), n.getSource(), VerifyOptions{Parallelism: 2})
	runtime.ReadMemStats(&after)
	if requireInvalidHeight(t, err, 15); after.TotalAlloc-before.TotalAlloc > baseContentBytes {
		t.Fatalf("the verification has allocated %d bytes", after.TotalAlloc-before.TotalAlloc)
	}
}

func TestCompressedContentIsLimitedAndAWrittenObjectMeetsTheLimit(t *testing.T) {
	slowtest.SkipIfShort(t)
	const mibCount = 300
	bucket, forged, byteCount := newFaultyBucket(), encodeZeros(nil, mibCount), int64(0)
	readContent := func() error {
		_, err := readCompressedObject(t.Context(), bucket, accountsName, types.Hash{}, func(content io.Reader) (err error) {
			byteCount, err = io.Copy(io.Discard, content)
			return err
		})
		return err
	}
	requireNoError(t, writeSmallObject(t.Context(), bucket, accountsName, CreateObject, forged))
	if err := readContent(); !errors.Is(err, ErrInvalid) || byteCount == mibCount<<20 {
		t.Fatalf("the read of %d bytes returned %v", byteCount, err)
	}
	content := chaintest.Must(zstd.NewReader(bytes.NewReader(forged)))
	defer content.Close()
	requireNoError(t, writeCompressedObject(t.Context(), bucket, accountsName, ReplaceObject, content))
	if err := readContent(); err != nil || byteCount != mibCount<<20 {
		t.Fatalf("the read of %d written bytes returned %v", byteCount, err)
	}
}
