package chain

import (
	"errors"
	"fmt"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// ErrUnattested means that the attestations of a batch are not those that the next block requires. A change of the
// protocol or of the validators can cause it for a batch that has passed before.
var ErrUnattested = errors.New("batch lacks valid attestations of its references")

// CheckAttesters reports whether the entry node and the attestations of bundle make the next block invalid. It checks no
// signature. See journal/bugs/unchecked-client-double-payment.md.
func (s *State) CheckAttesters(bundle *types.Bundle) error {
	current := s.head.Load()
	if protocol := current.view.Protocol; bundle.IsLegacy() != (protocol < types.Protocol4) {
		return fmt.Errorf("%w: an entry node signs each bundle exactly from protocol 4 on, and the protocol is %d", ErrUnattested, protocol)
	}
	var firms []types.FirmID
	if current.view.Protocol >= types.Protocol3 {
		firms = current.listAttestedFirms(bundle.Batches[0])
	}
	for index, attestation := range bundle.Attestations {
		if !slices.Contains(firms, attestation.Firm) {
			return fmt.Errorf("%w: attestation %d is for firm %d, expected one of %v", ErrUnattested, index, attestation.Firm, firms)
		}
	}
	for _, firm := range firms {
		if err := current.checkAttesters(firm, bundle); err != nil {
			return fmt.Errorf("%w: firm %d: %w", ErrUnattested, firm, err)
		}
	}
	return nil
}

// listAttestedFirms returns the firms for which batch needs attestations from types.Protocol3 on: those of its rows, and the poster
// of the group that ledger.Directory.FindUncheckedGroup returns.
func (h *head) listAttestedFirms(batch *types.Batch) []types.FirmID {
	firms := batch.ListRowFirms()
	if h.view.Protocol >= types.Protocol4 { // The upgrade has expired the unchecked groups.
		return firms
	}
	if group := h.directory.FindUncheckedGroup(batch.Action); group != nil && !slices.Contains(firms, group.ID.GetPoster()) {
		firms = append(firms, group.ID.GetPoster())
	}
	return firms
}

func (h *head) checkAttesters(firm types.FirmID, bundle *types.Bundle) error {
	if int(firm) >= len(h.directory.Firms) {
		return errors.New("the firm does not exist")
	}
	validators, ownFirm := h.view.Validators, h.directory.Firms[firm].Name
	var attesters []string
	for _, attestation := range bundle.Attestations {
		if attestation.Firm != firm {
			continue
		}
		index, isValidator := validators.FindNodeKey(attestation.NodeKey)
		if !isValidator || slices.Contains(attesters, validators.GetValidator(index).Firm) {
			return fmt.Errorf("node key %s is of no validator, or of a firm that has attested already", attestation.NodeKey)
		}
		attesters = append(attesters, validators.GetValidator(index).Firm)
	}
	if len(attesters) == 0 && !bundle.IsLegacy() {
		if index, isValidator := validators.FindNodeKey(bundle.EntryNode); isValidator && validators.GetValidator(index).Firm == ownFirm {
			return nil
		}
	}
	if slices.Equal(attesters, []string{ownFirm}) {
		return nil
	}
	// A convicted validator counts while it is in the set, as its votes do.
	if slices.Contains(attesters, ownFirm) || !types.NewWitnessRule(validators, nil).AcceptsAttesters(attesters) {
		return fmt.Errorf("firms %q have attested, expected only %q, or other firms with over a third of the power", attesters, ownFirm)
	}
	return nil
}
