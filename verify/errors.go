// Package verify checks Zuvaro's proofs offline: commit proofs, receipts and evidence.
//
// Trust starts at an Anchor, which is a genesis file or a pinned checkpoint. A LightClient derives
// the validator set of each later epoch from it. CheckProofs is the entry point for proof files.
// Nodes, the SDK and auditors share this package; it uses no network and no storage.
package verify

import (
	"errors"
	"fmt"
)

// Causes of a failed verification.
var (
	// ErrInvalid means that a proof is malformed, or that a signature, quorum or hash does not hold.
	ErrInvalid = errors.New("invalid proof")
	// ErrUntrusted means that a proof is not reachable from the trust anchor.
	ErrUntrusted = errors.New("not reachable from the trust anchor")
	// ErrConflictingEpochProof means that a quorum certified two cutoff headers for one epoch.
	ErrConflictingEpochProof = errors.New("conflicting epoch proof")
)

func newInvalidError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %w", ErrInvalid, fmt.Errorf(format, arguments...))
}

func newUntrustedError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %w", ErrUntrusted, fmt.Errorf(format, arguments...))
}
