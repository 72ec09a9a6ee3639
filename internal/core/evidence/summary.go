package evidence

import (
	"encoding/binary"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// Summary is the compact form in which gossip announces and requests the identities of one entry.
type Summary struct {
	Conflict      verify.Conflict
	HasForkReport bool
	// Culprits indexes the set with ValidatorsHash.
	ValidatorsHash types.Hash
	Culprits       types.Bitmap
}

// Summarize returns the entry's pending identities.
func (e *PoolEntry) Summarize() Summary {
	validators := e.Claim.Checks[0].Validators
	summary := Summary{Conflict: e.Claim.Conflict, ValidatorsHash: validators.GetHash(), Culprits: types.NewBitmap(validators.GetCount())}
	for _, identity := range e.Identities {
		if index, isFound := validators.FindPublicKey(identity.Validator); isFound {
			summary.Culprits.Add(index)
		}
		summary.HasForkReport = summary.HasForkReport || IsForkReport(identity)
	}
	return summary
}

// ExpandSummary returns the identities of summary, or nil if it has expired or its set is unknown.
func (s *Section) ExpandSummary(summary *Summary) []types.Offense {
	validators := s.FindValidators(summary.ValidatorsHash)
	if validators == nil || !summary.Culprits.Fits(validators.GetCount()) || summary.Conflict.Height < s.registry.firstUnexpiredHeight {
		return nil
	}
	return s.listIdentities(summary.Conflict, summary.HasForkReport, validators, slices.Collect(summary.Culprits.GetIndexes()))
}

// AppendTo appends the wire encoding.
func (s Summary) AppendTo(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint64(append(buffer, byte(s.Conflict.Class)), uint64(s.Conflict.Height))
	return codec.AppendBytes(append(codec.AppendBool(buffer, s.HasForkReport), s.ValidatorsHash[:]...), s.Culprits)
}

// ReadSummary reads a summary that aliases the reader's bytes.
func ReadSummary(reader *codec.Reader) Summary {
	summary := Summary{
		Conflict:      verify.Conflict{Class: types.EvidenceClass(reader.ReadUint8()), Height: types.Height(reader.ReadUint64())},
		HasForkReport: reader.ReadBool(), ValidatorsHash: types.ReadHash(reader), Culprits: reader.ReadBytes(types.MaxBitmapBytes),
	}
	if class := summary.Conflict.Class; class < types.Lunatic || class > types.Amnesia {
		reader.Fail("summary has class %d", class)
	}
	// Two confirms of one height conflict at the next.
	if height := summary.Conflict.Height; height > types.MaxExactInteger+1 {
		reader.Fail("summary has height %d, expected at most 2^53", height)
	}
	return summary
}
