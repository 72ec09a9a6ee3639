package verify

import "github.com/zuvaro-exchange-union/zuvaro/types"

// listContexts returns the contexts of epochProofs, and those of others that are not nil.
func listContexts(epochProofs []*types.EpochProof, others ...*types.Context) (contexts []*types.Context) {
	for _, proof := range epochProofs {
		contexts = append(contexts, &proof.Header.Context)
	}
	for _, context := range others {
		if context != nil {
			contexts = append(contexts, context)
		}
	}
	return contexts
}

func (f *ProofFile) listContexts() []*types.Context {
	if f.Parent != nil {
		return listContexts(f.EpochProofs, &f.Header.Context, &f.Parent.Header.Context)
	}
	if f.Receipt == nil {
		return listContexts(f.EpochProofs, &f.Header.Context)
	}
	return listContexts(f.EpochProofs, &f.Header.Context, &f.Receipt.NextContext)
}

func (f *AccountFile) listContexts() []*types.Context {
	return listContexts(f.EpochProofs, &f.Header.Context, &f.NextContext)
}

func (f *EvidenceFile) listContexts() []*types.Context {
	return append(listContexts(f.First.EpochProofs, f.FirstContext), listContexts(f.Second.EpochProofs, f.SecondContext)...)
}

// getRequiredVersion returns the lowest file version that can express contexts and confirmation, which may be nil,
// so that an earlier verifier still reads all proofs of its own history.
func getRequiredVersion(contexts []*types.Context, confirmation *Confirmation) int {
	version := firstFileVersion
	if confirmation != nil && confirmation.Successor != nil {
		version = successorFileVersion
	}
	for _, context := range contexts {
		version = max(version, int(context.Version))
	}
	return version
}

// GetRequiredVersion returns the Version that the file's content requires.
func (f *ProofFile) GetRequiredVersion() int {
	return getRequiredVersion(f.listContexts(), f.GetConfirmation())
}

// GetRequiredVersion returns the Version that the file's content requires.
func (f *AccountFile) GetRequiredVersion() int {
	return getRequiredVersion(f.listContexts(), f.GetConfirmation())
}

// GetRequiredVersion returns the Version that the file's content requires.
func (f *EvidenceFile) GetRequiredVersion() int { return getRequiredVersion(f.listContexts(), nil) }

// checkVersion returns ErrInvalid unless file, which is decoded, and its contexts have the versions that their content requires.
func checkVersion(envelope Envelope, file any) error {
	var contexts []*types.Context
	if holder, hasContexts := file.(interface{ listContexts() []*types.Context }); hasContexts {
		contexts = holder.listContexts()
	}
	for _, context := range contexts {
		if context.Version == types.ContextVersion1 && context.ValidatorsEpoch != 0 {
			return newInvalidError("the version 1 context of height %d has the member validators_epoch", context.Height)
		}
	}
	var confirmation *Confirmation
	if holder, canHaveConfirmation := file.(interface{ GetConfirmation() *Confirmation }); canHaveConfirmation {
		confirmation = holder.GetConfirmation()
	}
	if confirmation != nil {
		if err := confirmation.checkMembers(); err != nil {
			return err
		}
	}
	required := getRequiredVersion(contexts, confirmation)
	if checkpoint, isCheckpoint := file.(*Checkpoint); isCheckpoint && checkpoint.Block != nil {
		required = max(required, pinnedBlockFileVersion)
	}
	if envelope.Version != required {
		return newInvalidError("%s file has version %d, but its content requires version %d", envelope.Kind, envelope.Version, required)
	}
	return nil
}
