package cli

import (
	"fmt"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// readOwnedValidatorFile is readValidatorFile that also checks the ownership proof. A file of an earlier release has none.
func readOwnedValidatorFile(path string) (*validatorFile, error) {
	file, err := readValidatorFile(path)
	if err != nil || file.OwnershipProof == nil {
		return file, err
	}
	if err := file.OwnershipProof.Verify(types.BLSScheme{}, &file.Validator); err != nil {
		return nil, fmt.Errorf("%s: %w; validator set-address writes a new one", path, err)
	}
	return file, nil
}

// selectEncoding returns withProofs, unless the chain cannot decode it because it has yet to reach protocol 3, or an
// earlier run has therefore used the reference for withoutProofs.
func (r *actionRun) selectEncoding(withProofs, withoutProofs action.Action) action.Action {
	if action.RequiresProtocol3(withProofs) {
		// After an error, executeAction reports its own.
		if first, _, _ := r.client.FindActionResult(r.command.Context(), r.key.Firm, r.reference, withoutProofs); first.IsRepeat {
			return withoutProofs
		}
		preview, _ := r.client.PreviewAction(r.command.Context(), r.key.Firm, r.reference, withProofs)
		if preview.GetStatus() == types.StatusInvalidAction.String() {
			if preview, err := r.client.PreviewAction(r.command.Context(), r.key.Firm, r.reference, withoutProofs); err == nil && preview.GetStatus() != types.StatusInvalidAction.String() {
				return withoutProofs
			}
		}
	}
	return withProofs
}
