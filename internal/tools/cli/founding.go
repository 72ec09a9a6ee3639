package cli

import (
	"bytes"
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/founding"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/tablefile"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// The files of a founding. A firm's own files start with its name.
const (
	charterFileName    = "charter.json"
	genesisFileName    = "genesis.json"
	accountsFileName   = "accounts.bin"
	registrationSuffix = ".registration.json"
	accountsSuffix     = ".accounts.bin"
)

func newFoundingCommand() *cobra.Command {
	return newCommandGroup("founding", "Found a chain from files that each firm makes by itself",
		newFoundingCharterCommand(), newFoundingRegisterCommand(), newFoundingAssembleCommand(),
		newFoundingConfirmCommand(), newFoundingCheckCommand(), newFoundingExportCommand(), newFoundingLookalikesCommand(), newFoundingFirstChainCommand())
}

// addCharterFlag defines the required flag --charter.
func addCharterFlag(command *cobra.Command) (readCharter func() (*founding.Charter, error)) {
	var path string
	addFileFlag(command, &path, "charter", "json", "the agreed charter `FILE`")
	requireFlags(command, "charter")
	return func() (*founding.Charter, error) {
		charter, err := readDocument[founding.Charter](path)
		if err != nil {
			return nil, err
		}
		return charter, tablefile.AddPath(path, cmp.Or(charter.Validate(), charter.CheckTime(time.Now())))
	}
}

// charterSetup is one run of founding charter.
type charterSetup struct {
	charter                      founding.Charter
	outputPath, bondAsset        string
	assets, auditors, parameters []string
}

func newFoundingCharterCommand() *cobra.Command {
	s := &charterSetup{charter: founding.Charter{Version: founding.FormatVersion, Parameters: types.NewDefaultParameters()}}
	command := &cobra.Command{
		Use:   "charter --name NAME --founders NAMES --asset CODE/DECIMALS=ISSUER... --bond-asset CODE",
		Short: "Write the charter: the founders, assets and parameters that all firms agree on",
		Args:  cobra.NoArgs,
		RunE: runOffline(func(command *cobra.Command, _ []string) error {
			if err := s.parseFlags(); err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Charter: %s\n", s.charter.GetHash())
			return writeDocument(s.outputPath, &s.charter)
		}),
	}
	flags := command.Flags()
	flags.StringVar(&s.charter.Name, "name", "", "`NAME` of the chain")
	flags.StringSliceVar(&s.charter.Founders, "founders", nil, "`NAMES` of the founding firms")
	flags.StringArrayVar(&s.assets, "asset", nil, "an asset and the firm that issues it, as `CODE/DECIMALS=ISSUER` (repeatable)")
	flags.StringVar(&s.bondAsset, "bond-asset", "", "`CODE` of the asset in which bonds are posted")
	flags.StringArrayVar(&s.auditors, "auditor", nil, "`PUBLIC_KEY` that may read everything (repeatable)")
	flags.StringArrayVar(&s.parameters, "parameter", nil, "set a consensus parameter, as `NAME=INTEGER` (repeatable)")
	registerBICFlag(flags, &s.charter.BICs)
	s.outputPath = charterFileName
	addFileFlag(command, &s.outputPath, "out", "json", "`FILE` to write")
	requireFlags(command, "name", "founders", "asset", "bond-asset")
	return command
}

func (s *charterSetup) parseFlags() error {
	charter := &s.charter
	charter.Time = types.NewTime(time.Now())
	for _, text := range s.assets {
		var entry types.GenesisAsset
		asset, issuer, err := splitAssignment(text, "CODE/DECIMALS=ISSUER")
		if entry.Issuer = issuer; err == nil {
			err = entry.Asset.UnmarshalText([]byte(strings.ToUpper(asset)))
		}
		if err != nil {
			return fmt.Errorf("--asset: %w", err)
		}
		if charter.Assets = append(charter.Assets, entry); strings.EqualFold(entry.Asset.GetCode(), s.bondAsset) {
			charter.BondAsset = entry.Asset
		}
	}
	if charter.BondAsset.Validate() != nil {
		return fmt.Errorf("--bond-asset %q is not the code of an --asset", s.bondAsset)
	}
	for _, text := range s.auditors {
		key, err := parsePublicKey(text)
		if err != nil {
			return fmt.Errorf("--auditor: %w", err)
		}
		charter.Auditors = append(charter.Auditors, key)
	}
	if err := applyParameterFlags(&charter.Parameters, s.parameters); err != nil {
		return err
	}
	return charter.Validate()
}

// registrationSetup is one run of founding register.
type registrationSetup struct {
	readCharter                                                 func() (*founding.Charter, error)
	readKey                                                     func() (*crypto.Ed25519PrivateKey, error)
	firm, bond, accountsPath, decimalSeparator, outputDirectory string
	defaultIDs                                                  []types.AccountID
	keys, validatorPaths                                        []string
}

func newFoundingRegisterCommand() *cobra.Command {
	s := new(registrationSetup)
	command := &cobra.Command{
		Use:   "register --charter FILE --firm NAME --key FILE --validator FILE... --bond AMOUNT --out DIR",
		Short: "Write a firm's signed registration, and its share of the accounts file",
		Long: "Writes FIRM" + registrationSuffix + ", which is public, and FIRM" + accountsSuffix + `, which only the
other founders may see: it has the firm's opening balances and its part of the salt seed.`,
		Args: cobra.NoArgs,
		RunE: runOffline(func(command *cobra.Command, _ []string) error { return s.createRegistration(command) }),
	}
	s.readCharter, s.readKey = addCharterFlag(command), addAdminKeyFlag(command)
	flags := command.Flags()
	flags.StringVar(&s.firm, "firm", "", "`NAME` of the firm in the charter")
	flags.StringArrayVar(&s.keys, "firm-key", nil, "a further key of the firm, as `PUBLIC_KEY=ROLES` (repeatable)")
	flags.StringArrayVar(&s.validatorPaths, "validator", nil, "`FILE` from validator init (repeatable)")
	flags.StringVar(&s.bond, "bond", "", "the firm's bond, as an `AMOUNT` of the bond asset (default: none, or that of the predecessor)")
	addFileFlag(command, &s.accountsPath, "accounts", "csv", "`CSV` of the firm's opening accounts: account,firm,asset,balance")
	registerDecimalSeparatorFlag(flags, &s.decimalSeparator)
	registerDefaultAccountFlag(flags, &s.defaultIDs)
	addDirectoryFlag(command, &s.outputDirectory, "out", "`DIR` to write to")
	requireFlags(command, "firm", "out")
	return command
}

func (s *registrationSetup) createRegistration(command *cobra.Command) error {
	charter, err := s.readCharter()
	if err != nil {
		return err
	}
	adminKey, err := s.readKey()
	if err != nil {
		return err
	}
	registration, err := s.buildRegistration(charter, adminKey.GetPublicKey())
	if err != nil {
		return err
	}
	var share bytes.Buffer
	if charter.Predecessor == nil || s.accountsPath != "" || len(s.defaultIDs) > 0 {
		if registration.AccountsHash, err = s.writeShare(charter, registration, &share); err != nil {
			return err
		}
	}
	if err := registration.Sign(charter, adminKey); err != nil {
		return err
	}
	if err := registration.Validate(charter, types.BLSScheme{}); err != nil {
		return err
	}
	if err := os.MkdirAll(s.outputDirectory, 0o700); err != nil {
		return err
	}
	prefix := filepath.Join(s.outputDirectory, s.firm)
	if share.Len() > 0 {
		if err := replaceFile(prefix+accountsSuffix, share.Bytes()); err != nil {
			return err
		}
	}
	fmt.Fprintf(command.OutOrStdout(), "Firm %s registers for charter %s in %s.\n", s.firm, registration.CharterHash, prefix+registrationSuffix)
	return writeDocument(prefix+registrationSuffix, registration)
}

// buildRegistration gives adminKey the admin role, and further ones if --firm-key lists it.
func (s *registrationSetup) buildRegistration(charter *founding.Charter, adminKey crypto.Ed25519PublicKey) (*founding.Registration, error) {
	inherited, _ := charter.FindInheritedFirm(s.firm)
	registration := &founding.Registration{Firm: s.firm, Bond: inherited.Bond, Keys: inherited.Keys}
	if charter.Predecessor == nil || len(s.keys) > 0 {
		keys, err := parseFirmKeys(s.keys)
		if err != nil {
			return nil, fmt.Errorf("--firm-key: %w", err)
		}
		registration.Keys = []types.FirmKey{{PublicKey: adminKey, Roles: types.RoleAdmin}}
		for _, key := range keys {
			if key.PublicKey == adminKey {
				registration.Keys[0].Roles |= key.Roles
			} else {
				registration.Keys = append(registration.Keys, key)
			}
		}
	}
	for _, path := range s.validatorPaths {
		file, err := readValidatorFile(path)
		if err != nil {
			return nil, err
		}
		registration.Validators = append(registration.Validators, file.Validator)
		if charter.Predecessor != nil && file.OwnershipProof != nil {
			registration.OwnershipProofs = append(registration.OwnershipProofs, *file.OwnershipProof)
		}
	}
	var err error
	if s.bond != "" {
		registration.Bond, err = charter.BondAsset.ParseAmount(s.bond)
	}
	return registration, err
}

// writeShare also sets the default accounts of registration.
func (s *registrationSetup) writeShare(charter *founding.Charter, registration *founding.Registration, share *bytes.Buffer) (types.Hash, error) {
	separator, err := parseDecimalSeparator(s.decimalSeparator)
	var rows []tablefile.Account
	if err == nil && s.accountsPath != "" {
		rows, err = tablefile.ReadFile(s.accountsPath, tablefile.Options{DecimalSeparator: separator, Assets: charter.ListAssets()}, tablefile.ReadAccounts)
	}
	if err != nil {
		return types.Hash{}, err
	}
	accounts := make([]types.Account, len(rows))
	for index, row := range rows {
		if !strings.EqualFold(row.Firm, s.firm) || !slices.Contains(charter.ListAssets(), row.Asset) {
			return types.Hash{}, fmt.Errorf("%s: account %d has firm %q and asset %s, expected firm %q and an asset of the charter",
				s.accountsPath, row.ID, row.Firm, row.Asset.GetCode(), s.firm)
		}
		accounts[index] = types.Account{ID: row.ID, Asset: row.Asset, Balance: row.Balance}
	}
	// In a share, every account has the firm number 0.
	firms, err := founding.BuildPayees(&types.Genesis{Firms: make([]types.GenesisFirm, 1)}, nil, s.defaultIDs, accounts)
	if err != nil {
		return types.Hash{}, err
	}
	registration.DefaultAccounts = firms[0].DefaultAccounts
	return ledger.WriteAccountsFile(share, accounts, crypto.GenerateSeed())
}
