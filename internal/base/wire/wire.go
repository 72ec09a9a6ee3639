// Package wire reads the canonical encodings of package types from a codec.Reader, for the formats that embed them.
// The function ReadX is readX of that package, which does not export it: see codec.Register.
package wire

import (
	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// Each function reads one value. After an error it returns zero values, and the reader holds the error.
var (
	ReadAggregate         = codec.MustFind[func(*codec.Reader) types.Aggregate]()
	ReadAsset             = codec.MustFind[func(*codec.Reader) types.Asset]()
	ReadBlock             = codec.MustFind[func(*codec.Reader) *types.Block]()
	ReadCertificate       = codec.MustFind[func(*codec.Reader) types.Certificate]()
	ReadComplaint         = codec.MustFind[func(*codec.Reader) types.Complaint]()
	ReadContext           = codec.MustFind[func(*codec.Reader) types.Context]()
	ReadEpochProof        = codec.MustFind[func(*codec.Reader) *types.EpochProof]()
	ReadEvidence          = codec.MustFind[func(*codec.Reader) types.Evidence]()
	ReadEvidenceList      = codec.MustFind[func(*codec.Reader) []types.Evidence]()
	ReadEvidenceStatement = codec.MustFind[func(*codec.Reader) types.EvidenceStatement]()
	ReadFirmKey           = codec.MustFind[func(*codec.Reader) types.FirmKey]()
	ReadHash              = codec.MustFind[func(*codec.Reader) types.Hash]()
	ReadHeader            = codec.MustFind[func(*codec.Reader) types.Header]()
	ReadHeight            = codec.MustFind[func(*codec.Reader) types.Height]()
	ReadManifest          = codec.MustFind[func(*codec.Reader) *types.Manifest]()
	ReadParameters        = codec.MustFind[func(*codec.Reader) types.Parameters]()
	ReadPublicKey         = codec.MustFind[func(*codec.Reader) crypto.Ed25519PublicKey]()
	ReadSignedStatement   = codec.MustFind[func(*codec.Reader) types.SignedStatement]()
	ReadStatement         = codec.MustFind[func(*codec.Reader) types.Statement]()
	ReadTime              = codec.MustFind[func(*codec.Reader) types.Time]()
	ReadTransfer          = codec.MustFind[func(*codec.Reader) types.Transfer]()
	ReadValidator         = codec.MustFind[func(*codec.Reader) types.Validator]()
	ReadValidatorSet      = codec.MustFind[func(*codec.Reader) *types.ValidatorSet]()
	// ReadConditions also takes the kind of their batch.
	ReadConditions = codec.MustFind[func(*codec.Reader, types.BatchKind) types.Conditions]()
	// ReadSlice also takes the slice's hash, and returns the error of a malformed batch.
	ReadSlice = codec.MustFind[func(*codec.Reader, types.Hash) (*types.Slice, error)]()
)
