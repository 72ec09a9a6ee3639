package ledger

import (
	"fmt"
	"math"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const maxFirms = math.MaxUint16

// Tally is the count of the votes on a proposal, by each firm's power in the current validator set.
type Tally struct {
	// Voters are the firms whose votes count.
	Voters     []string
	VotedPower types.Power
	// EligiblePower is the power of all active firms other than the accused.
	EligiblePower types.Power
}

// IsQuorum reports whether more than two thirds of the eligible power has voted.
func (t *Tally) IsQuorum() bool { return 3*t.VotedPower > 2*t.EligiblePower }

// countVotes checks no signature. It ignores a vote whose key has lost the admin role.
func (d *Directory) countVotes(enact *action.Enact, validators *types.ValidatorSet) *Tally {
	powers, tally, accused := validators.SumPowerByFirm(), new(Tally), enact.Proposal.GetAccusedFirm()
	keys := map[string]crypto.Ed25519PublicKey{}
	for _, vote := range enact.Votes {
		keys[vote.Firm] = vote.Key
	}
	var activePower types.Power
	for index := range d.Firms {
		if d.Firms[index].Status == FirmActive {
			activePower += powers[d.Firms[index].Name]
		}
	}
	for index := range d.Firms {
		// If no validator's firm is active, all of them vote, or nobody could ever reinstate one.
		firm := &d.Firms[index]
		if firm.Name == accused || powers[firm.Name] == 0 || (firm.Status != FirmActive && activePower > 0) {
			continue
		}
		tally.EligiblePower += powers[firm.Name]
		if key, hasVoted := keys[firm.Name]; hasVoted && d.GetKeyRoles(firm.ID, key)&types.RoleAdmin != 0 {
			tally.Voters, tally.VotedPower = append(tally.Voters, firm.Name), tally.VotedPower+powers[firm.Name]
		}
	}
	return tally
}

func (e *actionExecution) enactProposal(enact *action.Enact) *Refusal {
	if refusal := e.countCostlyAction(); refusal != nil {
		return refusal
	}
	proposal, now := &enact.Proposal, e.view.Context.ParentTime
	enacted := EnactedProposal{Hash: proposal.GetHash(), Deadline: proposal.Deadline}
	if e.view.Protocol >= types.Protocol3 {
		// A vote under a name that no firm has never counts, so it does not invalidate the others.
		enact = new(*enact)
		enact.Votes = slices.DeleteFunc(slices.Clone(enact.Votes), func(vote action.Vote) bool {
			_, exists := e.directory.FindFirm(vote.Firm)
			return !exists
		})
	}
	switch {
	case proposal.ChainID != e.view.ChainID:
		return newRefusal(types.StatusInvalidAction, "the proposal is for chain %s", proposal.ChainID)
	case slices.Contains(e.directory.Enacted, enacted):
		return newRefusal(types.StatusAlreadyExists, "the proposal is already enacted")
	case now >= proposal.Deadline:
		return newRefusal(types.StatusExpired, "the deadline %s has passed", proposal.Deadline.ToTime())
	case len(enact.Votes) > len(e.directory.Firms):
		return newRefusal(types.StatusInvalidAction, "the proposal has %d votes, and there are %d firms", len(enact.Votes), len(e.directory.Firms))
	}
	tally := e.directory.countVotes(enact, e.view.Validators)
	var noQuorum *Refusal
	if !tally.IsQuorum() {
		noQuorum = newRefusal(types.StatusNoQuorum, "firms with %d of %d eligible power have voted, expected more than two thirds", tally.VotedPower, tally.EligiblePower)
		if e.preview == nil {
			return noQuorum
		}
	}
	if err := enact.VerifyVotes(); err != nil {
		return newRefusal(types.StatusInvalidAction, "%v", err)
	}
	if refusal := e.applyChanges(enact); refusal != nil {
		return refusal
	}
	unexpired := slices.DeleteFunc(slices.Clone(e.directory.Enacted), func(earlier EnactedProposal) bool { return now >= earlier.Deadline })
	e.directory.Enacted = append(unexpired, enacted)
	if e.preview != nil {
		e.preview.Tally = tally
	}
	return noQuorum
}

// applyChanges applies all changes of enact or none. Each works on a clone of the directory; only
// ResolveBond touches an account, and it is alone in its proposal.
func (e *actionExecution) applyChanges(enact *action.Enact) *Refusal {
	before := e.directory
	e.directory = before.clone()
	for index, change := range enact.Proposal.Changes {
		if refusal := e.applyChange(change); refusal != nil {
			e.directory = before
			return newRefusal(refusal.Status, "change %d: %s", index+1, refusal.Reason)
		}
	}
	// The pairings come last, so that nobody can repeat their cost with a proposal that fails otherwise.
	refusal := e.checkKeys(enact.VerifyOwnership, enact.Proposal.Changes.ListAddedValidators()...)
	if refusal != nil {
		e.directory = before
	}
	return refusal
}

func (e *actionExecution) applyChange(change action.Change) *Refusal {
	d := e.directory
	switch change := change.(type) {
	case *action.AdmitFirm:
		return d.admitFirm(change)
	case *action.SuspendFirm:
		return d.setFirmStatus(change.Firm, FirmSuspended)
	case *action.ReinstateFirm:
		return d.setFirmStatus(change.Firm, FirmActive)
	case *action.RemoveFirm:
		return d.setFirmStatus(change.Firm, FirmRemoved)
	case *action.AddValidator:
		return d.changeFirm(change.Validator.Firm, func(firm *Firm) *Refusal { return d.addValidator(firm, change.Validator) })
	case *action.SetPower:
		return d.setPower(change.Validator, change.Power)
	case *action.RegisterAsset:
		return d.changeFirm(change.Issuer, func(firm *Firm) *Refusal { return d.registerAsset(change.Asset, firm.ID) })
	case *action.SetAuditor:
		return d.setAuditor(change)
	case *action.ReplaceAdminKeys:
		return d.changeFirm(change.Firm, func(firm *Firm) *Refusal {
			firm.Keys = slices.DeleteFunc(slices.Clone(firm.Keys), isAdminKey)
			return d.setKeys(firm, []types.FirmKey{{PublicKey: change.PublicKey, Roles: types.RoleAdmin}})
		})
	case *action.SetParameter:
		if err := d.Parameters.SetValue(change.Name, change.Value); err != nil {
			return newRefusal(types.StatusInvalidAction, "%v", err)
		}
		return nil
	case *action.ScheduleStop:
		return e.scheduleStop(change)
	case *action.ResolveBond, *action.ResolveOffenses:
		resolution := action.GetBondResolution(change)
		return d.changeFirm(resolution.Firm, func(firm *Firm) *Refusal { return e.resolveBond(firm, resolution) })
	case *action.SetBIC:
		return d.changeFirm(change.Firm, func(firm *Firm) *Refusal { return d.setBIC(firm, change.BIC) })
	case *action.SetAccountAllowance:
		return d.changeFirm(change.Firm, func(firm *Firm) *Refusal {
			firm.AccountAllowance = change.AccountCount
			return nil
		})
	}
	panic(fmt.Sprintf("change of type %T has no rule", change))
}

// changeFirm runs change on the firm with name.
func (d *Directory) changeFirm(name string, change func(*Firm) *Refusal) *Refusal {
	firm, isKnown := d.FindFirm(name)
	if !isKnown {
		return newRefusal(types.StatusNotFound, "no firm is named %q", name)
	}
	return change(firm)
}

func (d *Directory) admitFirm(change *action.AdmitFirm) *Refusal {
	if _, isKnown := d.FindFirm(change.Firm); isKnown {
		return newRefusal(types.StatusAlreadyExists, "a firm is named %q", change.Firm)
	}
	if len(d.Firms) == maxFirms {
		return newRefusal(types.StatusLimitExceeded, "there are %d firms", maxFirms)
	}
	d.Firms = append(d.Firms, Firm{ID: types.FirmID(len(d.Firms)), Name: change.Firm, AccountAllowance: defaultAccountAllowance})
	return d.setKeys(&d.Firms[len(d.Firms)-1], change.Keys)
}

func (d *Directory) setFirmStatus(name string, status FirmStatus) *Refusal {
	return d.changeFirm(name, func(firm *Firm) *Refusal {
		if firm.Status = status; status != FirmRemoved {
			return nil
		}
		if d.Roster = filterValidators(d.Roster, func(validator *types.Validator) bool { return validator.Firm == name }); d.Roster == nil {
			return newRefusal(types.StatusNotPermitted, "firm %q has all validators of the roster", name)
		}
		return nil
	})
}

func (d *Directory) registerAsset(asset types.Asset, issuer types.FirmID) *Refusal {
	index := slices.IndexFunc(d.Assets, func(entry Asset) bool { return entry.Asset.GetCode() == asset.GetCode() })
	switch {
	case index >= 0 && d.Assets[index].Asset != asset:
		return newRefusal(types.StatusAlreadyExists, "asset %s is registered", d.Assets[index].Asset)
	case index >= 0:
		d.Assets[index].Issuer = issuer
	case len(d.Assets) == MaxAssets:
		return newRefusal(types.StatusLimitExceeded, "there are %d assets", MaxAssets)
	default:
		d.Assets = append(d.Assets, Asset{Asset: asset, Issuer: issuer})
	}
	return nil
}

func (d *Directory) setAuditor(change *action.SetAuditor) *Refusal {
	if !change.IsGranted && !slices.Contains(d.Auditors, change.PublicKey) {
		return newRefusal(types.StatusNotFound, "key %s is not an auditor key", change.PublicKey)
	}
	d.Auditors = slices.DeleteFunc(slices.Clone(d.Auditors), func(key crypto.Ed25519PublicKey) bool { return key == change.PublicKey })
	if change.IsGranted {
		d.Auditors = append(d.Auditors, change.PublicKey)
	}
	return nil
}
