package archive

import (
	"bufio"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/klauspost/compress/zstd"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

const (
	// streamBufferBytes is the size of each request that reads a compressed stream.
	streamBufferBytes = 4 << 20
	// The content of a compressed object is authenticated only at its end, so it may have at most baseContentBytes and maxCompressionRatio
	// times the size of the object. writeCompressedObject pads one that would exceed that. See journal/bugs/forged-snapshot-exhausts-archive-verify.md.
	baseContentBytes    = 256 << 20
	maxCompressionRatio = 128
)

func getSnapshotName(height types.Height) string { return fmt.Sprintf("snapshots/%016d.zst", height) }

func getEpochProofName(epoch types.Epoch) string { return fmt.Sprintf("epochs/%010d.proof", epoch) }

func writeCompressedObject(ctx context.Context, bucket Bucket, name string, mode WriteMode, content io.Reader) error {
	return bucket.WriteObject(ctx, name, mode, func(writer io.Writer) error {
		counter := &countingWriter{writer: writer}
		encoder, err := zstd.NewWriter(counter, zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(1<<20))
		if err != nil {
			return err
		}
		contentBytes, err := encoder.ReadFrom(content)
		missingBytes := (contentBytes-baseContentBytes)/maxCompressionRatio + 1
		if err = errors.Join(err, encoder.Close()); err != nil || missingBytes <= counter.byteCount {
			return err
		}
		padding := zstd.Header{Skippable: true, SkippableSize: uint32(missingBytes - counter.byteCount)}
		frame, err := padding.AppendTo(nil)
		if err == nil {
			_, err = writer.Write(append(frame, make([]byte, padding.SkippableSize)...))
		}
		return err
	})
}

type countingWriter struct {
	writer    io.Writer
	byteCount int64
}

func (w *countingWriter) Write(data []byte) (int, error) {
	count, err := w.writer.Write(data)
	w.byteCount += int64(count)
	return count, err
}

// errorRecorder keeps the error of the storage, which the decoders above it would report as bad content.
type errorRecorder struct {
	reader io.Reader
	err    error
}

func (r *errorRecorder) Read(buffer []byte) (int, error) {
	count, err := r.reader.Read(buffer)
	if err != nil && err != io.EOF {
		r.err = err
	}
	return count, err
}

// readCompressedObject passes the content to read, and returns the SHA-256 of the object. That must equal
// expectedHash, unless expectedHash is zero.
func readCompressedObject(ctx context.Context, bucket Bucket, name string, expectedHash types.Hash, read func(io.Reader) error) (types.Hash, error) {
	object, err := openObject(ctx, bucket, name)
	if err != nil {
		return types.Hash{}, err
	}
	defer object.Close()
	source, hasher := &errorRecorder{reader: object}, sha256.New()
	compressed := bufio.NewReaderSize(io.TeeReader(source, hasher), int(min(object.Size(), streamBufferBytes)))
	decoder, err := zstd.NewReader(compressed, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(8<<20))
	if err != nil {
		return types.Hash{}, err
	}
	defer decoder.Close()
	maxContentBytes := baseContentBytes + maxCompressionRatio*object.Size()
	content := &io.LimitedReader{R: decoder, N: maxContentBytes + 1}
	if err = read(content); content.N == 0 {
		err = fmt.Errorf("its %d bytes decompress to more than the limit of %d", object.Size(), maxContentBytes)
	} else if err == nil {
		_, err = io.Copy(io.Discard, compressed)
	}
	hash := types.Hash(hasher.Sum(nil))
	switch {
	case source.err != nil:
		return types.Hash{}, source.err
	case err == nil && !expectedHash.IsZero() && hash != expectedHash:
		err = errChecksum
	}
	return hash, newInvalidError(err)
}

// readSnapshot returns the state of a snapshot object, which must have the authentic context expected.
func readSnapshot(
	ctx context.Context, bucket Bucket, genesis *types.Genesis, scheme types.Scheme, info SnapshotInfo, expected types.Context,
) (state *chain.State, objectHash types.Hash, err error) {
	objectHash, err = readCompressedObject(ctx, bucket, getSnapshotName(info.Height), info.ObjectHash, func(content io.Reader) (err error) {
		state, err = chain.RestoreState(genesis, content, scheme, expected)
		return err
	})
	if err != nil {
		return nil, types.Hash{}, &HeightError{Height: info.Height, Object: getSnapshotName(info.Height), Cause: err}
	}
	return state, objectHash, nil
}

// copyAccountsFile copies the archived accounts file to writer and checks it against the genesis.
func copyAccountsFile(ctx context.Context, bucket Bucket, genesis *types.Genesis, objectHash types.Hash, writer io.Writer) (types.Hash, error) {
	objectHash, err := readCompressedObject(ctx, bucket, accountsName, objectHash, func(content io.Reader) error {
		return copyAccountsContent(genesis, content, writer)
	})
	return objectHash, describeObject(accountsName, err)
}

func copyAccountsContent(genesis *types.Genesis, content io.Reader, writer io.Writer) error {
	hasher := sha256.New()
	_, err := io.Copy(io.MultiWriter(hasher, writer), content)
	if err == nil && types.Hash(hasher.Sum(nil)) != genesis.AccountsHash {
		return errors.New("it is not the accounts file that the genesis names")
	}
	return err
}

func checkGenesisObject(ctx context.Context, bucket Bucket, chainID types.Hash) error {
	data, err := readSmallObject(ctx, bucket, genesisName)
	if err != nil {
		return describeObject(genesisName, err)
	}
	genesis, err := types.DecodeGenesis(data)
	if err == nil && genesis.GetChainID() != chainID {
		err = fmt.Errorf("it is the genesis of another chain: %s, expected %s", genesis.GetChainID(), chainID)
	}
	if err == nil {
		err = checkMemberNames(data)
	}
	return describeObject(genesisName, newInvalidError(err))
}

func writeEpochProof(ctx context.Context, bucket Bucket, name string, mode WriteMode, proof *types.EpochProof) error {
	return writeSmallObject(ctx, bucket, name, mode, proof.AppendTo([]byte{formatVersion}))
}

// addEpochProof reads the proof of the cutoff of epoch and verifies it with lightClient, which knows epoch.
func addEpochProof(ctx context.Context, bucket Bucket, lightClient *verify.LightClient, length types.EpochLength, epoch types.Epoch) error {
	cutoffHeight := length.GetCutoffHeight(epoch)
	data, err := readSmallObject(ctx, bucket, getEpochProofName(epoch))
	if err == nil {
		var proof *types.EpochProof
		proof, err = codec.Decode(data, func(reader *codec.Reader) *types.EpochProof {
			reader.ExpectVersion("epoch proof", formatVersion)
			proof := types.ReadEpochProof(reader)
			if proof.Header.Context.Height != cutoffHeight {
				reader.Fail("the proof is of height %d", proof.Header.Context.Height)
			}
			return proof
		})
		if err == nil {
			err = lightClient.AddEpochProof(proof)
		}
		err = newInvalidError(err)
	}
	if err != nil {
		return &HeightError{Height: cutoffHeight, Object: getEpochProofName(epoch), Cause: err}
	}
	return nil
}

// addEpochProofsUpTo adds the archived proofs of the cutoffs up to lastHeight that lightClient lacks.
func addEpochProofsUpTo(ctx context.Context, bucket Bucket, lightClient *verify.LightClient, length types.EpochLength, lastHeight types.Height) error {
	for epoch := lightClient.GetLastEpoch(); length.GetCutoffHeight(epoch) <= lastHeight; epoch++ {
		if err := addEpochProof(ctx, bucket, lightClient, length, epoch); err != nil {
			return err
		}
	}
	return nil
}

func keepError(err error) error { return err }

// ensureGenesisObject reads through source and writes through bucket. It passes the result of each check through handleResult.
func ensureGenesisObject(ctx context.Context, source Source, bucket Bucket, handleResult func(error) error) error {
	return ensureObject(genesisName, func() error {
		return handleResult(source.checkObject(ctx, genesisName, func() error { return checkGenesisObject(ctx, source.Bucket, source.Genesis.GetChainID()) }))
	}, func(mode WriteMode) error {
		data, err := json.MarshalIndent(source.Genesis, "", "  ")
		if err != nil {
			return err
		}
		return writeSmallObject(ctx, bucket, genesisName, mode, append(data, '\n'))
	})
}
