package types

import "github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"

// FindTransferFirm returns the firm of the first signer of an encoded batch, without decoding the rows. It returns false
// for an action, and if the first fields are malformed.
func FindTransferFirm(encoded []byte) (FirmID, bool) {
	kind, _, firm, isValid := peekBatch(encoded)
	return firm, isValid && kind != ActionBatch
}

// peekBatch reads an encoded batch up to the firm of its first signer.
func peekBatch(encoded []byte) (kind BatchKind, signerCount int, firstFirm FirmID, isValid bool) {
	reader := codec.NewReader(encoded)
	var body BatchBody
	body.readPrefix(reader)
	signerCount = reader.ReadCount(MaxBatchSigners, signerSize)
	firstFirm = FirmID(reader.ReadUint16())
	return body.Kind, signerCount, firstFirm, reader.GetError() == nil
}
