package types

import "github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"

// Package internal/base/wire gives these functions to the rest of the module.
func init() {
	codec.Register(
		readConditions, readAggregate, readAsset, readBlock, readCertificate, readComplaint, readContext, readEpochProof, readEvidence,
		readEvidenceList, readEvidenceStatement, readFirmKey, readHash, readHeader, readHeight, readManifest, readParameters,
		readPublicKey, readSignedStatement, readSlice, readStatement, readTime, readTransfer, readValidator, readValidatorSet,
	)
}
