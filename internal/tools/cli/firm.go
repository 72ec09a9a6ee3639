package cli

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func newFirmCommand() *cobra.Command {
	setKeys := newActionCommand("set-keys PUBLIC_KEY=ROLES...", "Add, change or revoke the firm's keys, all at once", cobra.MinimumNArgs(1),
		func(_ *actionRun, arguments []string) (action.Action, error) {
			keys, err := parseFirmKeys(arguments)
			return &action.SetKeys{Keys: keys}, err
		})
	setKeys.Long = "ROLES is a list such as submit,read, or none to revoke the key. The roles are " + action.FormatRoles(types.KnownRoles) + "."
	var isPerRow bool
	setThreshold := newActionCommand("set-threshold {AMOUNT | none} ASSET", "Require the approval of two keys for debits beyond an amount a day", cobra.ExactArgs(2),
		func(r *actionRun, arguments []string) (action.Action, error) {
			asset, err := r.findAsset(arguments[1])
			threshold := &action.SetApprovalThreshold{Asset: asset, Amount: types.MaxAmount}
			if err == nil && !strings.EqualFold(arguments[0], "none") {
				threshold.Amount, err = asset.ParseAmount(arguments[0])
			}
			if isPerRow || threshold.Amount == types.MaxAmount {
				return threshold, err
			}
			r.perRowThreshold = threshold
			return (*action.SetDailyThreshold)(threshold), err
		})
	setThreshold.Flags().BoolVar(&isPerRow, "per-row", false, "bound each row and no sum, so that one key can pay any total; required before protocol 3")
	return newCommandGroup("firm", "List the firms, and manage a firm's keys and approval thresholds", newFirmListCommand(), setKeys, setThreshold)
}

// selectThreshold returns value, unless an earlier run has used the reference for r.perRowThreshold.
func (r *actionRun) selectThreshold(value action.Action) (action.Action, error) {
	if r.perRowThreshold == nil {
		return value, nil
	}
	first, _, err := r.client.FindActionResult(r.command.Context(), r.key.Firm, r.reference, r.perRowThreshold)
	if err != nil || !first.IsRepeat {
		return value, err
	}
	r.command.PrintErrln("An earlier run used this reference for a per-row threshold. A daily threshold needs a new reference.")
	return r.perRowThreshold, nil
}

// splitAssignment splits text at its first "=". form names the expected text in the error.
func splitAssignment(text, form string) (name, value string, err error) {
	name, value, _ = strings.Cut(text, "=")
	if name == "" || value == "" {
		return "", "", fmt.Errorf("%q is not of the form %s", text, form)
	}
	return name, value, nil
}

func parseFirmKeys(texts []string) ([]types.FirmKey, error) {
	keys := make([]types.FirmKey, len(texts))
	for index, text := range texts {
		publicKey, roles, err := splitAssignment(text, "PUBLIC_KEY=ROLES")
		if err == nil {
			keys[index].PublicKey, err = parsePublicKey(publicKey)
		}
		if err == nil {
			keys[index].Roles, err = action.ParseRoles(roles)
		}
		if err == nil && keys[index].Roles != 0 && keys[index].PublicKey.HasSmallOrder() {
			err = fmt.Errorf("public key %s has small order, so no signature is valid for it", keys[index].PublicKey)
		}
		if err != nil {
			return nil, err
		}
	}
	return keys, nil
}

func newAccountOpenCommand() *cobra.Command {
	return newActionCommand("open ID=ASSET...", "Open accounts for the firm", cobra.MinimumNArgs(1),
		func(r *actionRun, arguments []string) (action.Action, error) {
			accounts := make([]action.NewAccount, len(arguments))
			for index, text := range arguments {
				id, code, err := splitAssignment(text, "ID=ASSET")
				if err == nil {
					accounts[index].ID, err = parseAccountID(id)
				}
				if err == nil {
					accounts[index].Asset, err = r.findAsset(code)
				}
				if err != nil {
					return nil, err
				}
			}
			return &action.OpenAccounts{Accounts: accounts}, nil
		})
}

func newAccountCloseCommand() *cobra.Command {
	return newActionCommand("close ID", "Close an empty account for good", cobra.ExactArgs(1),
		func(_ *actionRun, arguments []string) (action.Action, error) {
			id, err := parseAccountID(arguments[0])
			return &action.CloseAccount{Account: id}, err
		})
}

func newAccountSetDefaultCommand() *cobra.Command {
	return newActionCommand("set-default ID", "Make an account the one that receives payments in its asset that name only the firm", cobra.ExactArgs(1),
		func(_ *actionRun, arguments []string) (action.Action, error) {
			id, err := parseAccountID(arguments[0])
			return &action.SetDefaultAccount{Account: id}, err
		})
}

func newMovementCommand(name, summary string, build func(action.Movement) action.Action) *cobra.Command {
	return requireReference(newActionCommand(name+" AMOUNT ASSET ACCOUNT --reference TEXT", summary, cobra.ExactArgs(3),
		func(r *actionRun, arguments []string) (action.Action, error) {
			movement, err := r.parseMovement(arguments[0], arguments[1], arguments[2])
			return build(movement), err
		}))
}

func newAssetCommand() *cobra.Command {
	return newCommandGroup("asset", "Mint and burn an asset that the firm issues",
		newMovementCommand("mint", "Create an amount in any firm's account",
			func(movement action.Movement) action.Action { return &action.Mint{Movement: movement} }),
		newMovementCommand("burn", "Destroy an amount in one of the issuer's accounts",
			func(movement action.Movement) action.Action { return &action.Burn{Movement: movement} }),
	)
}

func newBondCommand() *cobra.Command {
	return newCommandGroup("bond", "Post and withdraw the firm's bond",
		newMovementCommand("post", "Move an amount from an account to the bond",
			func(movement action.Movement) action.Action { return &action.PostBond{Movement: movement} }),
		newMovementCommand("withdraw", "Move an amount that no validator needs from the bond to an account",
			func(movement action.Movement) action.Action { return &action.WithdrawBond{Movement: movement} }),
	)
}
