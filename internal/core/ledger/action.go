package ledger

import (
	"fmt"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// maxCostlyActions bounds one firm's actions in one block whose cost their size does not bound: enactments and rotations, which
// verify signatures that Parameters.MaxBlockSignatures does not count, and approvals and cancellations of cycles.
const maxCostlyActions = 8

// Refusal is why an action changed nothing. Only Status is replicated.
type Refusal struct {
	Status types.Status
	Reason string
}

func newRefusal(status types.Status, format string, arguments ...any) *Refusal {
	return &Refusal{Status: status, Reason: fmt.Sprintf(format, arguments...)}
}

// actionExecution runs one authorized action. Each method checks everything before it changes anything.
type actionExecution struct {
	*Execution
	signer    types.Signer
	reference string
	// position is that of the action's own outcome.
	position types.Position
	// status is that of the action if it is not refused.
	status types.Status
	// preview is set in a dry run, which applies a proposal even without enough votes.
	preview *Preview
}

func (e *Execution) executeAction(batch *types.Batch, outcomeIndex int) types.Status {
	execution := e.newActionExecution(batch, outcomeIndex)
	if refusal := execution.executePayload(batch.Action); refusal != nil {
		return refusal.Status
	}
	return execution.status
}

func (e *Execution) newActionExecution(batch *types.Batch, outcomeIndex int) *actionExecution {
	return &actionExecution{
		Execution: e, signer: batch.Signers[0], reference: batch.ActionReference, status: types.StatusSettled,
		position: e.getPosition(outcomeIndex),
	}
}

// Preview is what an action would do.
type Preview struct {
	// Status is what the action's outcome would have.
	Status types.Status
	// Refusal is nil if the action would take effect.
	Refusal *Refusal
	// Tally is set for a proposal whose changes are valid, with or without a quorum.
	Tally *Tally
	// Directory is the directory after the action. For a proposal it assumes a quorum.
	Directory *Directory
	// Revived is an open instruction with a revoked key's approval that the action would make valid again, or nil.
	Revived *Instruction
}

// PreviewAction runs payload as an action of signer, and ends the execution. It does not check reference.
func (e *Execution) PreviewAction(signer types.Signer, reference string, payload []byte) *Preview {
	preview := &Preview{Directory: e.directory}
	execution := &actionExecution{Execution: e, signer: signer, reference: reference, status: types.StatusSettled, preview: preview}
	if roles := action.GetRolesInProtocol(payload, e.view.Protocol); e.directory.GetKeyRoles(signer.Firm, signer.Key)&roles == 0 {
		preview.Refusal = newRefusal(types.StatusUnauthorized, "key %s needs one of the roles %s", signer.Key, action.FormatRoles(roles))
	} else {
		preview.Refusal = execution.executePayload(payload)
	}
	if preview.Status, preview.Directory = execution.status, e.directory; preview.Refusal != nil {
		preview.Status = preview.Refusal.Status
	}
	return preview
}

func (e *actionExecution) executePayload(payload []byte) *Refusal {
	decoded, err := action.DecodeInProtocol(payload, e.view.Protocol)
	if err != nil {
		return newRefusal(types.StatusInvalidAction, "%v", err)
	}
	if e.view.Protocol < types.Protocol3 && action.RequiresProtocol3(decoded) {
		return newRefusal(types.StatusInvalidAction, "the action needs protocol 3, and the chain runs protocol %d", e.view.Protocol)
	}
	e.detachDirectory()
	if firm := e.getFirm(); !isPermittedInStatus(decoded, firm.Status) {
		return newRefusal(types.StatusSuspended, "firm %q is %s", firm.Name, firm.Status)
	}
	e.accounts.reserveAccounts(2 * types.MaxGroupTransfers)
	if refusal, isExecuted := e.executeInstructionAction(decoded, payload); isExecuted {
		return refusal
	}
	switch decoded := decoded.(type) {
	case *action.SetKeys:
		return e.directory.setKeys(e.getFirm(), decoded.Keys)
	case *action.SetApprovalThreshold:
		return e.setApprovalThreshold(ApprovalThreshold{Asset: decoded.Asset, Amount: decoded.Amount})
	case *action.SetDailyThreshold:
		return e.setApprovalThreshold(ApprovalThreshold{Asset: decoded.Asset, Amount: decoded.Amount, IsDaily: true})
	case *action.OpenAccounts:
		return e.openAccounts(decoded.Accounts)
	case *action.CloseAccount:
		return e.closeAccount(decoded.Account)
	case *action.Mint:
		return e.mintAsset(decoded.Movement)
	case *action.Burn:
		return e.burnAsset(decoded.Movement)
	case *action.PostBond:
		return e.postBond(decoded.Movement)
	case *action.WithdrawBond:
		return e.withdrawBond(decoded.Movement)
	case *action.RotateValidator:
		return e.rotateValidator(decoded.Validator, decoded.OwnershipProof)
	case *action.RetireValidator:
		return e.retireValidator(decoded.Validator)
	case *action.PostGroup:
		return e.postGroup(decoded)
	case *action.ApproveGroup:
		return e.approveGroup(decoded.Group)
	case *action.WithdrawGroup:
		return e.withdrawGroup(decoded.Group)
	case *action.Enact:
		return e.enactProposal(decoded)
	case *action.GrantMandate:
		return e.grantMandate(decoded)
	case *action.RevokeMandate:
		return e.revokeMandate(decoded)
	case *action.SetDefaultAccount:
		return e.setDefaultAccount(decoded.Account)
	}
	panic(fmt.Sprintf("action of type %T has no rule", decoded))
}

// isPermittedInStatus lets a suspended firm protect itself, and a removed firm also wind down. Both may
// submit a proposal, whose authority is in its votes.
func isPermittedInStatus(decoded action.Action, status FirmStatus) bool {
	switch decoded.(type) {
	case *action.SetKeys, *action.SetApprovalThreshold, *action.SetDailyThreshold, *action.WithdrawGroup, *action.Enact,
		*action.CancelInstruction, *action.RevokeMandate:
		return true
	case *action.OpenAccounts, *action.Mint, *action.PostBond, *action.SetDefaultAccount:
		return status == FirmActive
	}
	return status != FirmSuspended
}

// getFirm returns the acting firm, in the execution's own directory.
func (e *actionExecution) getFirm() *Firm { return &e.directory.Firms[e.signer.Firm] }

func (e *actionExecution) countCostlyAction() *Refusal {
	if e.costlyActionCounts == nil {
		e.costlyActionCounts = map[types.FirmID]int{}
	}
	if e.costlyActionCounts[e.signer.Firm]++; e.costlyActionCounts[e.signer.Firm] > maxCostlyActions {
		return newRefusal(types.StatusLimitExceeded, "a firm may submit %d proposals, rotations, and approvals and cancellations of cycles in one block", maxCostlyActions)
	}
	return nil
}
