package types

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
)

// Status is the result of executing one row or action.
type Status uint8

// The statuses. New ones are appended; a number never changes.
const (
	StatusSettled Status = iota + 1
	StatusUnknownAccount
	StatusAssetMismatch
	StatusInsufficientFunds
	StatusGroupFailed
	StatusNotAccountOwner
	StatusSuspended
	// StatusDuplicateReference: an earlier outcome uses this reference.
	StatusDuplicateReference
	// StatusRepeatedBatch: this batch was included before.
	StatusRepeatedBatch
	// StatusUnauthorized: a signer is not a key of its firm with the needed role.
	StatusUnauthorized
	// StatusGroupRefused: another row of the group has a used reference.
	StatusGroupRefused
	// StatusApprovalRequired: the amount is above the firm's threshold, so it needs a pending group.
	StatusApprovalRequired
	// StatusInvalidAction to StatusBondLocked refuse actions; docs/statuses.md has their causes.
	StatusInvalidAction
	StatusNotFound
	StatusAlreadyExists
	StatusNotPermitted
	StatusLimitExceeded
	StatusExpired
	StatusNoQuorum
	StatusInsufficientBond
	StatusBondLocked
	// StatusPending: the group is posted and has moved nothing. It is interim; see IsInterim.
	StatusPending
	// StatusApproved: the approval is recorded, and the group still lacks another.
	StatusApproved
	// StatusWithdrawn: the group ended without settlement. The withdrawal and each row have it.
	StatusWithdrawn
	// StatusApplied is in no block; see Outcome.GetReportedStatus.
	StatusApplied
	// StatusWaiting: the row is an open instruction that lacks funds or an approval, and has moved nothing. It is interim.
	StatusWaiting
	// StatusQueueFull: the firm has too many open legs. The reference stays unused, so another signed copy can still execute.
	StatusQueueFull
	// StatusPayeeMismatch: an account does not belong to the firm that OptionalFields.CreditFirm or a trade names.
	StatusPayeeMismatch
	// StatusRevoked: an approving key lost its role before the instruction settled.
	StatusRevoked
	// StatusNoMandate: the mandate for a debit of a cycle is absent, revoked or expired.
	StatusNoMandate
	// StatusSuperseded: the firm affirmed the counterparty's terms, so these did not settle. The trade reference has the trade's end.
	StatusSuperseded
)

var statusNames = []string{
	"", "settled", "unknown_account", "asset_mismatch", "insufficient_funds", "group_failed", "not_account_owner",
	"suspended", "duplicate_reference", "repeated_batch", "unauthorized", "group_refused", "approval_required",
	"invalid_action", "not_found", "already_exists", "not_permitted", "limit_exceeded", "expired", "no_quorum",
	"insufficient_bond", "bond_locked", "pending", "approved", "withdrawn", "applied",
	"waiting", "queue_full", "payee_mismatch", "revoked", "no_mandate", "superseded",
}

// IsValid reports whether s is a defined status.
func (s Status) IsValid() bool { return s >= StatusSettled && int(s) < len(statusNames) }

// IsInterim reports whether a later outcome with the same firm and reference, its resolution, can
// supersede an outcome with this status.
func (s Status) IsInterim() bool { return s == StatusPending || s == StatusWaiting }

// IsAccepted reports whether an action with this status took effect.
func (s Status) IsAccepted() bool {
	return s == StatusSettled || (s >= StatusPending && s <= StatusApplied)
}

// UsesReference reports whether an outcome with this status takes its reference for good.
// The other statuses change nothing and give the transfer no position.
func (s Status) UsesReference() bool {
	return s < StatusDuplicateReference || (s > StatusGroupRefused && s != StatusQueueFull)
}

// String returns the status's name.
func (s Status) String() string { return getEnumName(statusNames, s) }

// MarshalText implements encoding.TextMarshaler.
func (s Status) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Status) UnmarshalText(text []byte) error {
	return parseEnumName(statusNames, "status", text, s)
}

// OutcomeKind says what an outcome describes.
type OutcomeKind uint8

// The outcome kinds.
const (
	// TransferOutcome is a row of a transfer batch, a group or a settled pending group.
	TransferOutcome OutcomeKind = iota + 1
	// ActionOutcome is an action batch. It has Action instead of Transfer.
	ActionOutcome
	// CreditOutcome adds to Transfer.Credit from outside the accounts (a mint or a returned bond), or is a credit
	// position of a cycle. Debit is 0.
	CreditOutcome
	// DebitOutcome takes from Transfer.Debit to outside the accounts (a burn or a posted bond), or is a debit
	// position of a cycle. Credit is 0.
	DebitOutcome
	// ReferenceOutcome gives the status of a trade under a reference that its legs do not carry. It has Action instead of Transfer,
	// and moves no money. At the trade's end, its GroupSize legs start GroupIndex outcomes earlier.
	ReferenceOutcome
)

var outcomeKindNames = []string{"", "transfer", "action", "credit", "debit", "reference"}

// HasAction reports whether an outcome of kind k has Action instead of Transfer.
func (k OutcomeKind) HasAction() bool { return k == ActionOutcome || k == ReferenceOutcome }

// String returns the kind's name.
func (k OutcomeKind) String() string { return getEnumName(outcomeKindNames, k) }

// MarshalText implements encoding.TextMarshaler.
func (k OutcomeKind) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *OutcomeKind) UnmarshalText(text []byte) error {
	return parseEnumName(outcomeKindNames, "outcome kind", text, k)
}

// Salt keeps the holder of a Merkle proof from guessing the content of neighbouring leaves.
type Salt [16]byte

// MarshalText implements encoding.TextMarshaler.
func (s Salt) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, s[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Salt) UnmarshalText(text []byte) error { return crypto.DecodeHex(s[:], text) }

// ActionSummary identifies an action by its reference and the SHA-256 of its payload.
type ActionSummary struct {
	Reference string `json:"reference"`
	Hash      Hash   `json:"hash"`
}

const (
	// maxOutcomeSize bounds an encoded outcome without RowOptions.
	maxOutcomeSize = 144
	// wideGroupBit is set in the encoded kind exactly if the group size or index needs two bytes.
	wideGroupBit = 0x80
	// MaxLegs bounds the size of the group of an outcome.
	MaxLegs = 4096
)

// Outcome is a leaf of a block's results tree.
type Outcome struct {
	Salt   Salt        `json:"salt"`
	Kind   OutcomeKind `json:"kind"`
	Status Status      `json:"status"`
	// Firm owns the reference.
	Firm FirmID `json:"firm"`
	// GroupSize is 0 outside a group; GroupIndex is the row's index in its group.
	GroupSize  uint16         `json:"group_size"`
	GroupIndex uint16         `json:"group_index"`
	Transfer   Transfer       `json:"transfer,omitzero"`
	Action     *ActionSummary `json:"action,omitempty"`
}

// GetReference returns the reference of the transfer or action.
func (o *Outcome) GetReference() string {
	if o.Action != nil {
		return o.Action.Reference
	}
	return o.Transfer.Reference
}

// GetReportedStatus returns the status to show to a reader who does not know what was submitted. An
// action's leaf names no account or amount, and in protocol 1 that of a group which is only posted has
// StatusSettled. So a settled action is reported as StatusApplied, and StatusSettled always means that money moved.
func (o *Outcome) GetReportedStatus() Status {
	if o.Kind == ActionOutcome && o.Status == StatusSettled {
		return StatusApplied
	}
	return o.Status
}

// AppendTo appends the canonical encoding. Action must be set exactly if Kind.HasAction.
func (o *Outcome) AppendTo(buffer []byte) []byte {
	buffer = o.appendHeader(append(buffer, o.Salt[:]...))
	if o.Action != nil {
		return append(append(buffer, o.Action.Hash[:]...), o.Action.Reference...)
	}
	return o.Transfer.AppendTo(buffer)
}

// appendHeader appends the fields between the salt and the transfer or action.
func (o *Outcome) appendHeader(buffer []byte) []byte {
	if !o.hasWideGroup() {
		buffer = binary.BigEndian.AppendUint16(append(buffer, byte(o.Kind), byte(o.Status)), uint16(o.Firm))
		return append(buffer, byte(o.GroupSize), byte(o.GroupIndex))
	}
	buffer = binary.BigEndian.AppendUint16(append(buffer, wideGroupBit|byte(o.Kind), byte(o.Status)), uint16(o.Firm))
	return binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(buffer, o.GroupSize), o.GroupIndex)
}

func (o *Outcome) hasWideGroup() bool { return max(o.GroupSize, o.GroupIndex) > math.MaxUint8 }

func (o *Outcome) readHeader(reader *codec.Reader) {
	kind := reader.ReadUint8()
	o.Kind, o.Status, o.Firm = OutcomeKind(kind&^wideGroupBit), Status(reader.ReadUint8()), FirmID(reader.ReadUint16())
	if kind&wideGroupBit == 0 {
		o.GroupSize, o.GroupIndex = uint16(reader.ReadUint8()), uint16(reader.ReadUint8())
	} else if o.GroupSize, o.GroupIndex = reader.ReadUint16(), reader.ReadUint16(); !o.hasWideGroup() {
		reader.Fail("group size %d and index %d have two bytes each, expected one", o.GroupSize, o.GroupIndex)
	}
}

// GetHash returns the leaf hash: the SHA-256 of the encoding. It has no tag, so that most leaves fit
// one compression; the tree's root fixes the depth at which a hash is a leaf.
func (o *Outcome) GetHash() Hash {
	var buffer [maxOutcomeSize]byte
	return crypto.HashBytes(o.AppendTo(buffer[:0]))
}

// Validate checks that the outcome has exactly the fields that its encoding covers.
func (o *Outcome) Validate() error {
	switch {
	case o.Kind < TransferOutcome || int(o.Kind) >= len(outcomeKindNames) || !o.Status.IsValid():
		return fmt.Errorf("outcome kind %d or status %d is unknown", o.Kind, o.Status)
	case o.Kind.HasAction() != (o.Action != nil) || (o.Action != nil && o.Transfer != Transfer{}):
		return fmt.Errorf("outcome of kind %s must have either an action or a transfer, as its kind says", o.Kind)
	case o.GroupSize > MaxLegs || o.GroupIndex >= MaxLegs:
		return fmt.Errorf("outcome has group size %d and index %d, the limit is %d legs", o.GroupSize, o.GroupIndex, MaxLegs)
	case o.Action != nil:
		return ValidateReference(o.Action.Reference)
	}
	return o.Transfer.Validate()
}

// DecodeOutcome decodes a valid outcome.
func DecodeOutcome(data []byte) (Outcome, error) {
	return codec.Decode(data, func(reader *codec.Reader) (outcome Outcome) {
		reader.ReadInto(outcome.Salt[:])
		outcome.readHeader(reader)
		if outcome.Kind.HasAction() {
			outcome.Action = &ActionSummary{Hash: ReadHash(reader), Reference: string(reader.ReadFixed(reader.GetRemainingCount()))}
		} else {
			outcome.Transfer = ReadTransfer(reader)
		}
		if err := outcome.Validate(); err != nil {
			reader.Fail("%w", err)
		}
		return outcome
	})
}
