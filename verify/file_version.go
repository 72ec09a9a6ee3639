package verify

import (
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// getRequiredVersion returns the version of a file with epochProofs and contexts, of which any may be nil. It
// is the lowest that can express them, so a verifier of version 1 still reads all proofs of its own history.
func getRequiredVersion(epochProofs []*types.EpochProof, contexts ...*types.Context) int {
	isVersion2 := func(context *types.Context) bool { return context != nil && context.Version != types.ContextVersion1 }
	if slices.ContainsFunc(contexts, isVersion2) ||
		slices.ContainsFunc(epochProofs, func(proof *types.EpochProof) bool { return isVersion2(&proof.Header.Context) }) {
		return FileVersion
	}
	return firstFileVersion
}

// GetRequiredVersion returns the Version that the file's content requires.
func (f *ProofFile) GetRequiredVersion() int {
	if f.Receipt == nil {
		return getRequiredVersion(f.EpochProofs, &f.Header.Context)
	}
	return getRequiredVersion(f.EpochProofs, &f.Header.Context, &f.Receipt.NextContext)
}

// GetRequiredVersion returns the Version that the file's content requires.
func (f *AccountFile) GetRequiredVersion() int {
	return getRequiredVersion(f.EpochProofs, &f.Header.Context, &f.NextContext)
}

// GetRequiredVersion returns the Version that the file's content requires.
func (f *EvidenceFile) GetRequiredVersion() int {
	return getRequiredVersion(slices.Concat(f.First.EpochProofs, f.Second.EpochProofs), f.SecondContext)
}

// checkVersion returns ErrInvalid unless envelope has the version that file, which is decoded, requires.
func checkVersion(envelope Envelope, file any) error {
	required := firstFileVersion
	if versioned, hasContexts := file.(interface{ GetRequiredVersion() int }); hasContexts {
		required = versioned.GetRequiredVersion()
	}
	if envelope.Version != required {
		return newInvalidError("%s file has version %d, but its content requires version %d", envelope.Kind, envelope.Version, required)
	}
	return nil
}
