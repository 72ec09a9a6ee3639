package ledgermodel

import (
	"math/big"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const millisecondsPerDay = 24 * 60 * 60 * 1000

type firm struct {
	name        string
	roles       map[crypto.Ed25519PublicKey]types.Roles
	isSuspended bool
	// isReviewDue says that a threshold, or the day of a daily one, has changed since the last closing step.
	isReviewDue bool
	thresholds  map[types.Asset]*limit
}

// limit bounds each debit or, with isDaily, the sum of a day's debits.
type limit struct {
	amount  types.Amount
	isDaily bool
	day     types.Time
	sum     big.Int
}

type mandateKey struct {
	house   types.FirmID
	account types.AccountID
}

type mandate struct {
	limit
	// expiry is 0 after a revocation.
	expiry types.Time
}

func (c *Chain) addFirm(name string, keys []types.FirmKey) {
	added := &firm{name: name, roles: map[crypto.Ed25519PublicKey]types.Roles{}, thresholds: map[types.Asset]*limit{}}
	for _, key := range keys {
		added.roles[key.PublicKey] = key.Roles
	}
	c.firms = append(c.firms, added)
}

// HasRole reports whether signer has any of roles.
func (c *Chain) HasRole(signer types.Signer, roles types.Roles) bool {
	return c.firms[signer.Firm].roles[signer.Key]&roles != 0
}

// getDailySum returns the sum of the parent block's day, which the caller may change.
func (c *Chain) getDailySum(l *limit) *big.Int {
	if day := c.block.ParentTime / millisecondsPerDay; l.day != day {
		l.day = day
		l.sum.SetInt64(0)
	}
	return &l.sum
}

// findLimit returns the mandate's cap or the threshold to which the debit of l counts, or nil.
func (c *Chain) findLimit(l leg) *limit {
	if l.debit == nil {
		return nil
	}
	if l.isMandated() {
		if granted := c.mandates[mandateKey{l.Firm, l.Transfer.Debit}]; granted != nil {
			return &granted.limit
		}
		return nil
	}
	threshold := c.firms[l.debit.firm].thresholds[l.debit.asset]
	if threshold != nil && threshold.isDaily && l.credit != nil && l.credit.firm == l.debit.firm {
		return nil
	}
	return threshold
}

// isAboveLimit reports whether the leg at index, after the earlier ones, exceeds its limit.
func (c *Chain) isAboveLimit(legs []leg, index int) bool {
	bound := c.findLimit(legs[index])
	if bound == nil {
		return false
	}
	sum := toWide(legs[index].Transfer.Amount)
	if bound.isDaily {
		sum.Add(sum, c.getDailySum(bound))
		for _, earlier := range legs[:index] {
			if c.findLimit(earlier) == bound {
				sum.Add(sum, toWide(earlier.Transfer.Amount))
			}
		}
	}
	return sum.Cmp(toWide(bound.amount)) > 0
}

func (c *Chain) countApprovals(i *instruction, firm types.FirmID) (count int) {
	for _, signer := range i.approvals {
		if signer.Firm == firm && c.HasRole(signer, types.RoleSubmit|types.RoleApprove) {
			count++
		}
	}
	return count
}

// hasAllKeys reports whether each debit without a mandate has one current key, or two above its threshold.
func (c *Chain) hasAllKeys(i *instruction) bool { return len(c.listMissingFirms(i)) == 0 }

// listMissingFirms returns the firm of each debit of i that lacks a key.
func (c *Chain) listMissingFirms(i *instruction) (missing []types.FirmID) {
	for index, l := range i.legs {
		if l.debit == nil || l.isMandated() {
			continue
		}
		if count := c.countApprovals(i, l.debit.firm); count == 0 || (count == 1 && c.isAboveLimit(i.legs, index)) {
			missing = append(missing, l.debit.firm)
		}
	}
	return missing
}

// addApproval records the key of signer, and decides anew whether i is authorized.
func (c *Chain) addApproval(i *instruction, signer types.Signer) {
	i.approvals = slices.DeleteFunc(i.approvals, func(earlier types.Signer) bool {
		return earlier == signer || !c.HasRole(earlier, types.RoleSubmit|types.RoleApprove)
	})
	if c.countApprovals(i, signer.Firm) < 2 {
		i.approvals = append(i.approvals, signer)
	}
	i.isAuthorized = i.isAuthorized || (!i.isUnmatched && c.hasAllKeys(i))
}

// listMandateFailures returns a status for each mandated debit that is not allowed at now.
func (c *Chain) listMandateFailures(legs []leg, now types.Time) (failures []types.Status) {
	for index, l := range legs {
		if !l.isMandated() {
			continue
		}
		if granted := c.mandates[mandateKey{l.Firm, l.Transfer.Debit}]; granted == nil || granted.expiry <= now || l.isMandateVoid {
			failures = append(failures, types.StatusNoMandate)
		} else if c.isAboveLimit(legs[index:], 0) {
			failures = append(failures, types.StatusLimitExceeded)
		}
	}
	return failures
}

// applyAdministration applies an action that the chain has accepted, if it changes what the model knows.
func (c *Chain) applyAdministration(firmID types.FirmID, value action.Action) {
	acting := c.firms[firmID]
	switch value := value.(type) {
	case *action.SetKeys:
		for _, key := range value.Keys {
			const approvingRoles = types.RoleSubmit | types.RoleApprove
			if c.isProtocol5 && acting.roles[key.PublicKey]&approvingRoles == 0 && key.Roles&approvingRoles != 0 {
				c.voidApprovals(types.Signer{Firm: firmID, Key: key.PublicKey})
			}
			acting.roles[key.PublicKey] = key.Roles
		}
	case *action.SetApprovalThreshold:
		acting.setThreshold(value.Asset, value.Amount, false)
	case *action.SetDailyThreshold:
		acting.setThreshold(value.Asset, value.Amount, true)
	case *action.OpenAccounts:
		for _, opened := range value.Accounts {
			c.accounts[opened.ID] = &account{firm: firmID, asset: opened.Asset}
		}
	case *action.CloseAccount:
		if c.accounts[value.Account].isClosed = true; c.accounts[value.Account].balance.Sign() != 0 {
			c.fail(FundsRule, "account %d was closed with a balance", value.Account)
		}
	case *action.GrantMandate:
		key := mandateKey{value.House, value.Account}
		if c.accounts[value.Account].firm != firmID {
			c.fail(AuthorityRule, "firm %d granted a mandate for account %d of another firm", firmID, value.Account)
		} else if c.mandates[key] == nil {
			c.mandates[key] = new(mandate)
		}
		if c.isProtocol5 && c.mandates[key].expiry <= c.block.ParentTime {
			c.voidMandate(key)
		}
		c.mandates[key].amount, c.mandates[key].isDaily, c.mandates[key].expiry = value.DailyCap, true, value.Expiry
	case *action.RevokeMandate:
		if granted := c.mandates[mandateKey{value.House, value.Account}]; granted != nil {
			granted.expiry = 0 // A further grant keeps the day's sum.
		}
	case *action.Enact:
		for _, change := range value.Proposal.Changes {
			c.applyChange(change)
		}
	}
}

func (c *Chain) applyChange(change action.Change) {
	for _, f := range c.firms {
		switch change := change.(type) {
		case *action.SuspendFirm:
			f.isSuspended = f.isSuspended || f.name == change.Firm
		case *action.ReinstateFirm:
			f.isSuspended = f.isSuspended && f.name != change.Firm
		}
	}
}

func (f *firm) setThreshold(asset types.Asset, amount types.Amount, isDaily bool) {
	f.isReviewDue = true
	if f.thresholds[asset] == nil || !isDaily {
		f.thresholds[asset] = new(limit)
	}
	if f.thresholds[asset].amount, f.thresholds[asset].isDaily = amount, isDaily; amount == types.MaxAmount {
		delete(f.thresholds, asset)
	}
}
