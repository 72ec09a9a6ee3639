package ledger

import (
	"fmt"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// OffenseRegistry is the evidence state after the parent block. *evidence.Registry implements it.
type OffenseRegistry interface {
	GetFirstUnexpiredHeight() types.Height
	HasUnexpiredOffense(key *crypto.BLSPublicKey) bool
}

func (d *Directory) requireValidator(name string) (int, *Refusal) {
	index := findValidator(d.Roster, name)
	if index < 0 {
		return 0, newRefusal(types.StatusNotFound, "validator %q is not in the roster", name)
	}
	return index, nil
}

// editRoster replaces the validators from index first to end-1 by replacements.
func (d *Directory) editRoster(first, end int, replacements ...types.Validator) *Refusal {
	roster, err := types.NewValidatorSet(slices.Replace(slices.Clone(d.Roster.GetValidators()), first, end, replacements...))
	if err != nil {
		return newRefusal(types.StatusNotPermitted, "%v", err)
	}
	d.Roster = roster
	return nil
}

// checkRegistration checks that firm claims the keys of validator, and that the consensus key is not
// tied to another bond. The caller runs checkKeys.
func (d *Directory) checkRegistration(firm *Firm, validator *types.Validator) *Refusal {
	for index := range d.Tenures {
		tenure := &d.Tenures[index]
		isSameValidator := tenure.Firm == validator.Firm && tenure.Name == validator.Name
		if isSameValidator && tenure.IsConvicted {
			return newRefusal(types.StatusNotPermitted, "validator %q is convicted", validator.Name)
		}
		if !isSameValidator && tenure.PublicKey == validator.PublicKey {
			return newRefusal(types.StatusAlreadyExists, "the consensus key belongs to validator %q of firm %q", tenure.Name, tenure.Firm)
		}
	}
	if d.GetKeyRoles(firm.ID, validator.RegistrationKey)&types.RoleAdmin == 0 ||
		!validator.RegistrationKey.Verify(validator.GetRegistrationBytes(), validator.RegistrationSignature) {
		return newRefusal(types.StatusInvalidAction, "validator %q is not registered by an admin key of firm %q", validator.Name, firm.Name)
	}
	return nil
}

// checkKeys checks that the keys of validators may enter the roster.
func (e *actionExecution) checkKeys(verifyOwnership func(types.Scheme) error, validators ...types.Validator) *Refusal {
	var err error
	if e.view.Protocol >= types.Protocol3 {
		for index := range validators {
			// The registry forgets some offenses of a key that has left, so they would commit again.
			if e.offenses.HasUnexpiredOffense(&validators[index].PublicKey) {
				return newRefusal(types.StatusNotPermitted, "the consensus key of validator %q has an unexpired offense", validators[index].Name)
			}
		}
		err = verifyOwnership(e.scheme)
	}
	if err == nil && len(validators) > 0 {
		err = e.scheme.VerifyPossession(validators)
	}
	if err != nil {
		return newRefusal(types.StatusInvalidAction, "%v", err)
	}
	return nil
}

func (e *actionExecution) requireOwnValidator(name string) (int, *Refusal) {
	index, refusal := e.directory.requireValidator(name)
	if refusal == nil && e.directory.Roster.GetValidator(index).Firm != e.getFirm().Name {
		return 0, newRefusal(types.StatusNotPermitted, "validator %q belongs to another firm", name)
	}
	return index, refusal
}

func (e *actionExecution) rotateValidator(validator types.Validator, proof *action.OwnershipProof) *Refusal {
	if refusal := e.countCostlyAction(); refusal != nil {
		return refusal
	}
	index, refusal := e.requireOwnValidator(validator.Name)
	if refusal != nil {
		return refusal
	}
	if validator.Firm != e.getFirm().Name {
		return newRefusal(types.StatusNotPermitted, "the registration is that of firm %q", validator.Firm)
	}
	if refusal := e.directory.checkRegistration(e.getFirm(), &validator); refusal != nil {
		return refusal
	}
	current := e.directory.Roster.GetValidator(index)
	verifyOwnership := func(scheme types.Scheme) error {
		switch {
		case proof != nil:
			return proof.Verify(scheme, &validator)
		case validator.PublicKey != current.PublicKey || validator.NodeKey != current.NodeKey:
			return fmt.Errorf("a new key of validator %q needs an ownership proof", validator.Name)
		}
		return nil
	}
	if refusal := e.checkKeys(verifyOwnership, validator); refusal != nil {
		return refusal
	}
	validator.Power = current.Power
	return e.directory.editRoster(index, index+1, validator)
}

func (e *actionExecution) retireValidator(name string) *Refusal {
	index, refusal := e.requireOwnValidator(name)
	if refusal != nil {
		return refusal
	}
	return e.directory.editRoster(index, index+1)
}

func (d *Directory) addValidator(firm *Firm, validator types.Validator) *Refusal {
	if firm.Status != FirmActive {
		return newRefusal(types.StatusSuspended, "firm %q is %s", firm.Name, firm.Status)
	}
	if findValidator(d.Roster, validator.Name) >= 0 {
		return newRefusal(types.StatusAlreadyExists, "validator %q is in the roster", validator.Name)
	}
	if refusal := d.checkRegistration(firm, &validator); refusal != nil {
		return refusal
	}
	if refusal := d.editRoster(d.Roster.GetCount(), d.Roster.GetCount(), validator); refusal != nil {
		return refusal
	}
	return d.checkBond(firm, firm.Bond)
}

func (d *Directory) setPower(name string, power types.Power) *Refusal {
	index, refusal := d.requireValidator(name)
	if refusal != nil {
		return refusal
	}
	if power == 0 {
		return d.editRoster(index, index+1)
	}
	validator := *d.Roster.GetValidator(index)
	isIncrease := power > validator.Power
	validator.Power = power
	if refusal := d.editRoster(index, index+1, validator); refusal != nil || !isIncrease {
		return refusal
	}
	return d.changeFirm(validator.Firm, func(firm *Firm) *Refusal { return d.checkBond(firm, firm.Bond) })
}
