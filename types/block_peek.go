package types

import "github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"

// EncodedBatch is a batch of which only the first fields have been read.
type EncodedBatch struct {
	Bytes []byte
	Kind  BatchKind
	// TransferCount is 0 for an action.
	TransferCount int
}

// ListEncodedSlices returns the bytes of each slice of an encoded block. It compares nothing with the header.
func ListEncodedSlices(encodedBlock []byte) ([][]byte, error) {
	return codec.Decode(encodedBlock, func(reader *codec.Reader) [][]byte {
		reader.ExpectVersion("block", blockVersion)
		ReadHeader(reader)
		readScheduleData(reader)
		ReadEvidenceList(reader)
		return codec.ReadList(reader, MaxBlockSlices, func(reader *codec.Reader) []byte { return reader.ReadBytes(MaxSliceBytes) })
	})
}

// AppendEncodedBatches appends the batches of an encoded slice of Protocol4, without decoding or hashing a row.
func AppendEncodedBatches(batches []EncodedBatch, encodedSlice []byte) ([]EncodedBatch, error) {
	return codec.Decode(encodedSlice, func(slice *codec.Reader) []EncodedBatch {
		slice.ExpectVersion("slice", slicePrefix)
		for range slice.ReadCount(MaxSliceBytes, MinBatchBytes) {
			bundle := codec.NewReader(slice.ReadBytes(MaxBundleBytes))
			bundle.ExpectVersion("bundle", bundlePrefix)
			ReadPublicKey(bundle)
			for range bundle.ReadCount(MaxBundleBatches, MinBatchBytes) {
				batches = append(batches, readEncodedBatch(bundle))
			}
			if err := bundle.GetError(); err != nil {
				slice.Fail("%w", err)
			}
		}
		return batches
	})
}

func readEncodedBatch(bundle *codec.Reader) EncodedBatch {
	batch := EncodedBatch{Bytes: bundle.ReadBytes(MaxBatchBytes)}
	reader := codec.NewReader(batch.Bytes)
	var body BatchBody
	body.readPrefix(reader)
	reader.ReadFixed(reader.ReadCount(MaxBatchSigners, signerSize) * signerSize)
	if batch.Kind = body.Kind; batch.Kind != ActionBatch {
		batch.TransferCount = reader.ReadCount(MaxBatchTransfers, minTransferSize)
	}
	if err := reader.GetError(); err != nil {
		bundle.Fail("%w", err)
	}
	return batch
}
