package cli

import (
	"fmt"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/client"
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
func (r *actionRun) selectEncoding(withProofs, withoutProofs action.Action) (action.Action, error) {
	if withoutProofs == nil || !action.RequiresProtocol3(withProofs) {
		return withProofs, nil
	}
	ctx := r.command.Context()
	if first, _, err := r.client.FindActionResult(ctx, r.key.Firm, r.reference, withoutProofs); err != nil || first.IsRepeat {
		return withoutProofs, err
	}
	if preview, err := r.client.PreviewAction(ctx, r.key.Firm, r.reference, withProofs); err != nil || preview.GetStatus() != types.StatusInvalidAction.String() {
		return withProofs, err
	}
	if preview, err := r.client.PreviewAction(ctx, r.key.Firm, r.reference, withoutProofs); err != nil || preview.GetStatus() == types.StatusInvalidAction.String() {
		return withProofs, err
	}
	r.protocol3Action = withProofs
	return withoutProofs, nil
}

// submitAction executes value, or r.protocol3Action after the upgrade.
func (r *actionRun) submitAction(value action.Action) (result client.Result, err error) {
	if r.protocol3Action == nil {
		return r.client.ExecuteAction(r.command.Context(), r.key.Firm, r.reference, value)
	}
	submission := client.Action{Reference: r.reference, Signers: []client.FirmKey{r.key}}
	if submission.Payload, err = action.Encode(value); err != nil {
		return result, err
	}
	if submission.Protocol3Payload, err = action.Encode(r.protocol3Action); err != nil {
		return result, err
	}
	return r.client.SubmitAction(r.command.Context(), submission)
}
