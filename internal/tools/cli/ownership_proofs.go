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

// selectEncoding returns withProofs, unless a run before protocol 3 has used the reference for withoutProofs.
func (r *actionRun) selectEncoding(withProofs, withoutProofs action.Action) (action.Action, error) {
	if withoutProofs == nil || !action.RequiresProtocol3(withProofs) {
		return withProofs, nil
	}
	if first, _, err := r.client.FindActionResult(r.command.Context(), r.key.Firm, r.reference, withoutProofs); err != nil || first.IsRepeat {
		return withoutProofs, err
	}
	return withProofs, nil
}
