// Package action defines the payloads of action batches: what a firm does on its own authority, and
// the proposals that firms holding more than two thirds of the voting power enact together.
//
// Each value has one canonical binary encoding, which is what gets signed, and a JSON form for files.
// docs/governance.md describes their use, and docs/statuses.md the causes of a refusal.
package action

import (
	"errors"
	"fmt"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const formatVersion = 1

// Limits of the formats.
const (
	// MaxFirmKeys bounds the keys of one firm.
	MaxFirmKeys = 64
	// MaxOpenedAccounts bounds the accounts of one OpenAccounts.
	MaxOpenedAccounts = 4096
	// MaxChanges bounds the changes of one proposal.
	MaxChanges = 256
	// MaxVotes bounds the votes of one proposal.
	MaxVotes = 1024
	// MaxTitleLength bounds the title of a proposal, in bytes.
	MaxTitleLength = 1024
)

// Action is the payload of an action batch. It acts for the firm of the batch's first signer.
type Action interface {
	fmt.Stringer
	visitAction(*visitor)
}

// actionKinds is indexed by the kind byte. New kinds are appended; a number never changes.
var actionKinds = kindTable[Action]{
	1:  {name: "set_keys", roles: types.RoleAdmin, create: newValue[SetKeys, Action]},
	2:  {name: "open_accounts", roles: types.RoleAdmin, create: newValue[OpenAccounts, Action]},
	3:  {name: "close_account", roles: types.RoleAdmin, create: newValue[CloseAccount, Action]},
	4:  {name: "mint", roles: types.RoleAdmin, create: newValue[Mint, Action]},
	5:  {name: "burn", roles: types.RoleAdmin, create: newValue[Burn, Action]},
	6:  {name: "post_bond", roles: types.RoleAdmin, create: newValue[PostBond, Action]},
	7:  {name: "withdraw_bond", roles: types.RoleAdmin, create: newValue[WithdrawBond, Action]},
	8:  {name: "rotate_validator", roles: types.RoleAdmin, create: newValue[RotateValidator, Action]},
	9:  {name: "retire_validator", roles: types.RoleAdmin, create: newValue[RetireValidator, Action]},
	10: {name: "set_approval_threshold", roles: types.RoleAdmin, create: newValue[SetApprovalThreshold, Action]},
	11: {name: "post_group", roles: types.RoleSubmit, create: newValue[PostGroup, Action]},
	12: {name: "approve_group", roles: types.RoleApprove, create: newValue[ApproveGroup, Action]},
	13: {name: "withdraw_group", roles: types.RoleSubmit | types.RoleApprove, create: newValue[WithdrawGroup, Action]},
	14: {name: "enact", roles: types.RoleAdmin | types.RoleSubmit, create: newValue[Enact, Action]},
	15: {name: "set_daily_threshold", roles: types.RoleAdmin, create: newValue[SetDailyThreshold, Action]},
	16: {name: "post_instruction", roles: types.RoleSubmit, create: newValue[PostInstruction, Action]},
	17: {name: "post_cycle", roles: types.RoleSubmit, create: newValue[PostCycle, Action]},
	18: {name: "cancel_instruction", roles: types.RoleSubmit | types.RoleApprove, create: newValue[CancelInstruction, Action]},
	19: {name: "grant_mandate", roles: types.RoleAdmin, create: newValue[GrantMandate, Action]},
	20: {name: "revoke_mandate", roles: types.RoleAdmin, create: newValue[RevokeMandate, Action]},
	21: {name: "set_default_account", roles: types.RoleAdmin, create: newValue[SetDefaultAccount, Action]},
}

// These kind bytes are read without decoding the payload.
const (
	postGroupKind       = 11
	postInstructionKind = 16
	firstProtocol4Kind  = 16
)

// getKind returns the kind byte of payload, or 0 if it has no known one.
func getKind(payload []byte) byte {
	if len(payload) < 2 || payload[0] != formatVersion || !actionKinds.hasKind(payload[1]) {
		return 0
	}
	return payload[1]
}

// IsKindOfProtocol reports whether protocol knows the kind of payload.
func IsKindOfProtocol(payload []byte, protocol types.ProtocolVersion) bool {
	kind := getKind(payload)
	return kind != 0 && (kind < firstProtocol4Kind || protocol >= types.Protocol4)
}

// Encode returns the payload of an action batch. It fails for a value that Decode would refuse.
func Encode(value Action) ([]byte, error) {
	encoder := &visitor{buffer: []byte{formatVersion}}
	actionKinds.visitValue(encoder, &value, Action.visitAction)
	if len(encoder.buffer) > types.MaxActionBytes {
		encoder.recordError(fmt.Errorf("action has %d bytes, the limit is %d", len(encoder.buffer), types.MaxActionBytes))
	}
	return encoder.buffer, encoder.err
}

// Decode decodes the payload of an action batch. It checks structure and limits, and no signature.
func Decode(payload []byte) (Action, error) {
	return decodeWith(payload, func(decoder *visitor) (value Action) {
		decoder.reader.ExpectVersion("action", formatVersion)
		actionKinds.visitValue(decoder, &value, Action.visitAction)
		return value
	})
}

// DecodeInProtocol is Decode for a block of protocol. It refuses what the releases of that protocol could not decode, so that
// the block replays to the same result.
func DecodeInProtocol(payload []byte, protocol types.ProtocolVersion) (Action, error) {
	value, err := Decode(payload)
	if err == nil && !IsKindOfProtocol(payload, protocol) {
		return nil, fmt.Errorf("action %s needs protocol 4", actionKinds[getKind(payload)].name)
	}
	if enact, isEnact := value.(*Enact); err == nil && isEnact && protocol < types.Protocol4 {
		for _, change := range enact.Proposal.Changes {
			if _, isBIC := change.(*SetBIC); isBIC {
				return nil, errors.New("change set_bic needs protocol 4")
			}
			if parameter, isParameter := change.(*SetParameter); isParameter && parameter.Name == types.MaxBlockWorkName {
				return nil, fmt.Errorf("parameter %s needs protocol 4", parameter.Name)
			}
		}
	}
	return value, err
}

// GetRoles returns the roles of which each signer of payload needs one. It reads only the kind; a
// payload of no known kind needs the admin role, and then fails as invalid.
func GetRoles(payload []byte) types.Roles { return GetRolesInProtocol(payload, types.Protocol4) }

// GetRolesInProtocol is GetRoles for a block of protocol, in which a later kind is unknown.
func GetRolesInProtocol(payload []byte, protocol types.ProtocolVersion) types.Roles {
	if !IsKindOfProtocol(payload, protocol) {
		return types.RoleAdmin
	}
	return actionKinds[payload[1]].roles
}
