package types

import "github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"

// FindTransferFirm returns the firm of the first signer of an encoded batch, without decoding the rows. It returns false
// for an action, and if the first fields are malformed.
func FindTransferFirm(encoded []byte) (FirmID, bool) {
	reader := codec.NewReader(encoded)
	var body BatchBody
	body.readPrefix(reader)
	reader.ReadCount(MaxBatchSigners, signerSize)
	firm := FirmID(reader.ReadUint16())
	return firm, reader.GetError() == nil && body.Kind != ActionBatch
}
