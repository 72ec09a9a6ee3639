package cli

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// changeArgument is the value of a change flag. value is set if the flag's form has an "=".
type changeArgument struct {
	name, value string
	bondAsset   types.Asset
	// enact takes the ownership proofs.
	enact *action.Enact
}

func (a changeArgument) parseInteger() (uint64, error) { return strconv.ParseUint(a.value, 10, 64) }

// changeFlag is a flag of governance propose that adds one change.
type changeFlag struct {
	name, form, usage string
	parse             func(changeArgument) (action.Change, error)
}

var changeFlags = []changeFlag{
	{"admit-firm", "FIRM=PUBLIC_KEY", "admit a firm with this admin key", func(a changeArgument) (action.Change, error) {
		key, err := parsePublicKey(a.value)
		return &action.AdmitFirm{Firm: a.name, Keys: []types.FirmKey{{PublicKey: key, Roles: types.RoleAdmin}}}, err
	}},
	{"suspend-firm", "FIRM", "stop a firm's payments, votes and validators", func(a changeArgument) (action.Change, error) {
		return &action.SuspendFirm{Firm: a.name}, nil
	}},
	{"reinstate-firm", "FIRM", "make a suspended or removed firm active", func(a changeArgument) (action.Change, error) {
		return &action.ReinstateFirm{Firm: a.name}, nil
	}},
	{"remove-firm", "FIRM", "remove a firm and its validators", func(a changeArgument) (action.Change, error) {
		return &action.RemoveFirm{Firm: a.name}, nil
	}},
	{"set-bic", "FIRM=BIC", "give a firm a BIC; none removes it", func(a changeArgument) (action.Change, error) {
		if strings.EqualFold(a.value, "none") {
			return &action.SetBIC{Firm: a.name}, nil
		}
		bic, err := types.ParseBIC(a.value)
		return &action.SetBIC{Firm: a.name, BIC: bic}, err
	}},
	{"add-validator", "FILE", "add the validator of a file from validator sign", parseAddValidator},
	{"set-power", "VALIDATOR=POWER", "change a validator's power; 0 removes it", func(a changeArgument) (action.Change, error) {
		power, err := a.parseInteger()
		return &action.SetPower{Validator: a.name, Power: types.Power(power)}, err
	}},
	{"register-asset", "CODE/DECIMALS=ISSUER", "add an asset, or change its issuer", func(a changeArgument) (action.Change, error) {
		change := &action.RegisterAsset{Issuer: a.value}
		return change, change.Asset.UnmarshalText([]byte(strings.ToUpper(a.name)))
	}},
	{"grant-auditor", "PUBLIC_KEY", "let a key read everything", func(a changeArgument) (action.Change, error) {
		key, err := parsePublicKey(a.name)
		return &action.SetAuditor{PublicKey: key, IsGranted: true}, err
	}},
	{"revoke-auditor", "PUBLIC_KEY", "revoke an auditor key", func(a changeArgument) (action.Change, error) {
		key, err := parsePublicKey(a.name)
		return &action.SetAuditor{PublicKey: key}, err
	}},
	{"replace-admin-keys", "FIRM=PUBLIC_KEY", "replace a firm's lost admin keys", func(a changeArgument) (action.Change, error) {
		key, err := parsePublicKey(a.value)
		return &action.ReplaceAdminKeys{Firm: a.name, PublicKey: key}, err
	}},
	{"set-parameter", "NAME=INTEGER", "change a consensus parameter", func(a changeArgument) (action.Change, error) {
		value, err := a.parseInteger()
		return &action.SetParameter{Name: a.name, Value: value}, err
	}},
	{"stop-for-upgrade", "UPGRADE=HEIGHT", "stop before a height; 0 cancels the stop", func(a changeArgument) (action.Change, error) {
		height, err := a.parseInteger()
		return &action.ScheduleStop{Upgrade: a.name, Height: types.Height(height)}, err
	}},
	{"release-bond", "FIRM", "release a frozen bond", func(a changeArgument) (action.Change, error) {
		return &action.ResolveBond{Firm: a.name, Movement: action.Movement{Asset: a.bondAsset}}, nil
	}},
	{"forfeit-bond", "FIRM=AMOUNT:ACCOUNT", "pay an amount of a frozen bond to an account, and release the rest", parseForfeiture},
	{"set-account-allowance", "FIRM=COUNT", "set how many more accounts a firm may open", func(a changeArgument) (action.Change, error) {
		count, err := a.parseInteger()
		return &action.SetAccountAllowance{Firm: a.name, AccountCount: count}, err
	}},
}

func parseAddValidator(a changeArgument) (action.Change, error) {
	validator, err := readOwnedValidatorFile(a.name)
	if err != nil {
		return nil, err
	}
	if !validator.RegistrationKey.Verify(validator.GetRegistrationBytes(), validator.RegistrationSignature) {
		return nil, fmt.Errorf("firm %s has not signed the file; it runs zuvaro validator sign", validator.Firm)
	}
	if validator.OwnershipProof != nil {
		a.enact.OwnershipProofs = append(a.enact.OwnershipProofs, *validator.OwnershipProof)
	}
	return &action.AddValidator{Validator: validator.Validator}, nil
}

func parseForfeiture(a changeArgument) (action.Change, error) {
	amount, account, _ := strings.Cut(a.value, ":")
	change := &action.ResolveBond{Firm: a.name, Movement: action.Movement{Asset: a.bondAsset}}
	var err error
	if change.Amount, err = a.bondAsset.ParseAmount(amount); err != nil {
		return nil, err
	}
	change.Account, err = parseAccountID(account)
	return change, err
}

// addChangeFlags defines changeFlags. The result adds those that were given to a proposal, in their order.
func addChangeFlags(command *cobra.Command) func(*types.Genesis, *action.Enact) error {
	var flags []changeFlag
	var texts []string
	for _, flag := range changeFlags {
		command.Flags().Func(flag.name, fmt.Sprintf("`%s`: %s", flag.form, flag.usage), func(text string) error {
			flags, texts = append(flags, flag), append(texts, text)
			return nil
		})
	}
	offenseCount := command.Flags().Uint64("offense-count", 1, "`COUNT` of the firm's offenses that a release or a forfeiture is for, from governance status")
	return func(genesis *types.Genesis, enact *action.Enact) error {
		changes := make(action.Changes, len(flags))
		for index, flag := range flags {
			argument := changeArgument{name: texts[index], bondAsset: genesis.BondAsset, enact: enact}
			var err error
			if strings.Contains(flag.form, "=") {
				argument.name, argument.value, err = splitAssignment(texts[index], flag.form)
			}
			if err == nil {
				changes[index], err = flag.parse(argument)
			}
			if err != nil {
				return fmt.Errorf("--%s: %w", flag.name, err)
			}
			if resolution, isResolution := changes[index].(*action.ResolveBond); isResolution && *offenseCount != 1 {
				changes[index] = &action.ResolveOffenses{ResolveBond: *resolution, OffenseCount: *offenseCount}
			}
		}
		enact.Proposal.Changes = changes
		// Only a chain that started before protocol 3 can take a proposal without any proof.
		if proofCount := len(enact.OwnershipProofs); proofCount < len(changes.ListAddedValidators()) && (proofCount > 0 || types.ProtocolVersion(genesis.Version) >= types.Protocol3) {
			return errors.New("--add-validator: a file has no ownership_proof; validator set-address writes one")
		}
		return nil
	}
}
