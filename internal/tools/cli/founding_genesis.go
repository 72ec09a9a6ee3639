package cli

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/referencefile"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/config"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/founding"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// genesisAssembly is one run of founding assemble.
type genesisAssembly struct {
	readCharter                   func() (*founding.Charter, error)
	outputDirectory, accountsHash string
}

func newFoundingAssembleCommand() *cobra.Command {
	a := new(genesisAssembly)
	command := &cobra.Command{
		Use:   "assemble REGISTRATION... --charter FILE --out DIR",
		Short: "Check all registrations, and write " + genesisFileName + " and " + accountsFileName,
		Long:  "Everyone who runs it gets the same files. Each firm's FIRM" + accountsSuffix + " must be beside its registration.",
		Args:  cobra.MinimumNArgs(1),
		RunE:  runOffline(a.assembleGenesis),
	}
	a.readCharter = addCharterFlag(command)
	addDirectoryFlag(command, &a.outputDirectory, "out", "`DIR` to write to, such as a validator's home")
	command.Flags().StringVar(&a.accountsHash, "accounts-hash", "", "for an outsider without the accounts: take their `SHA256` on trust, and write only the genesis")
	requireFlags(command, "out")
	return command
}

func (a *genesisAssembly) assembleGenesis(command *cobra.Command, paths []string) error {
	charter, err := a.readCharter()
	if err != nil {
		return err
	}
	registrations, err := readDocuments[founding.Registration](paths)
	if err != nil {
		return err
	}
	genesis, err := founding.Assemble(charter, registrations, types.BLSScheme{})
	if err != nil {
		return err
	}
	var accountsFile bytes.Buffer
	var accounts []types.Account
	if charter.Predecessor == nil && a.accountsHash != "" {
		err = genesis.AccountsHash.UnmarshalText([]byte(strings.ToLower(a.accountsHash)))
	} else if charter.Predecessor == nil {
		accounts, err = founding.MergeAccounts(charter, genesis, registrations, func(registration *founding.Registration) ([]byte, error) {
			return os.ReadFile(filepath.Join(filepath.Dir(paths[slices.Index(registrations, registration)]), registration.Firm+accountsSuffix))
		}, &accountsFile)
	}
	if err != nil {
		return err
	}
	if err := a.writeFiles(genesis, accountsFile.Bytes()); err != nil {
		return err
	}
	printGenesis(command, genesis, accounts)
	return copyReferenceFiles(command, genesis, filepath.Dir(command.Flag("charter").Value.String()), a.outputDirectory)
}

// copyReferenceFiles copies the files that founding export wrote to genesisDirectory, where a node looks for them.
func copyReferenceFiles(command *cobra.Command, genesis *types.Genesis, sourceDirectory, genesisDirectory string) error {
	for index := range genesis.Firms {
		firm := &genesis.Firms[index]
		data, err := referencefile.Read(sourceDirectory, firm)
		if errors.Is(err, os.ErrNotExist) { // An outsider has only the charter.
			fmt.Fprintf(command.ErrOrStderr(), "%s is not in %s; a node needs it beside its genesis file.\n", referencefile.GetName(firm.Name), sourceDirectory)
			continue
		}
		if err == nil {
			_, err = referencefile.Decode(data, firm)
		}
		if err == nil && data != nil {
			err = replaceFile(filepath.Join(genesisDirectory, referencefile.GetName(firm.Name)), data)
		}
		if err == nil {
			data, err = referencefile.ReadLookalikes(sourceDirectory, firm)
		}
		if err == nil && data != nil {
			err = replaceFile(filepath.Join(genesisDirectory, referencefile.GetLookalikesName(firm.Name)), data)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (a *genesisAssembly) writeFiles(genesis *types.Genesis, accountsFile []byte) error {
	genesisPath := filepath.Join(a.outputDirectory, genesisFileName)
	if existing, err := config.ReadGenesis(genesisPath); err == nil && existing.GetChainID() != genesis.GetChainID() {
		return fmt.Errorf("%s is the genesis of another chain, %s; remove it or choose another --out", genesisPath, existing.GetChainID())
	}
	if err := os.MkdirAll(a.outputDirectory, 0o700); err != nil {
		return err
	}
	if len(accountsFile) > 0 {
		if err := replaceFile(filepath.Join(a.outputDirectory, accountsFileName), accountsFile); err != nil {
			return err
		}
	}
	return writeDocument(genesisPath, genesis)
}

// printGenesis shows what a firm checks before it confirms. Each firm states its own opening balances,
// so each issuer compares these totals with its books.
func printGenesis(command *cobra.Command, genesis *types.Genesis, accounts []types.Account) {
	totals := make([]map[types.Asset]types.Amount, len(genesis.Firms))
	for index := range totals {
		totals[index] = map[types.Asset]types.Amount{}
	}
	for _, account := range accounts {
		totals[account.Firm][account.Asset] += account.Balance
	}
	table, powers := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0), genesis.Validators.SumPowerByFirm()
	fmt.Fprintf(table, "FIRM\tPOWER\tBOND (%s)\tOPENING BALANCES\n", genesis.BondAsset.GetCode())
	for index, firm := range genesis.Firms {
		var balances []string
		for _, entry := range genesis.Assets {
			if total, hasAccount := totals[index][entry.Asset]; hasAccount {
				balances = append(balances, entry.Asset.FormatAmount(total)+" "+entry.Asset.GetCode())
			}
		}
		fmt.Fprintf(table, "%s\t%d\t%s\t%s\n", firm.Name, powers[firm.Name], genesis.BondAsset.FormatAmount(firm.Bond), strings.Join(balances, ", "))
	}
	fmt.Fprintf(table, "\nChain id: %s\n", genesis.GetChainID())
	table.Flush()
	for _, warning := range founding.ListPowerWarnings(genesis.Validators) {
		fmt.Fprintf(command.ErrOrStderr(), "Warning: %s.\n", warning)
	}
}

func newFoundingConfirmCommand() *cobra.Command {
	var outputDirectory, firm string
	command := &cobra.Command{Use: "confirm GENESIS --key FILE --out DIR", Short: "Sign the chain id of the genesis that the firm assembled", Args: cobra.ExactArgs(1)}
	readKey := addAdminKeyFlag(command)
	addDirectoryFlag(command, &outputDirectory, "out", "`DIR` to write FIRM.confirmation.json to")
	command.Flags().StringVar(&firm, "firm", "", "`NAME` of the confirming firm (default: the only one with that admin key)")
	requireFlags(command, "out")
	command.RunE = runOffline(func(command *cobra.Command, paths []string) error {
		genesis, err := config.ReadGenesis(paths[0])
		if err != nil {
			return err
		}
		key, err := readKey()
		if err != nil {
			return err
		}
		confirmation, err := founding.Confirm(genesis, firm, key)
		if err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "Firm %s confirms chain %s.\n", confirmation.Firm, confirmation.ChainID)
		return writeDocument(filepath.Join(outputDirectory, confirmation.Firm+".confirmation.json"), confirmation)
	})
	return command
}

func newFoundingCheckCommand() *cobra.Command {
	command := &cobra.Command{Use: "check GENESIS CONFIRMATION... --charter FILE", Short: "Check that every founder confirmed the same genesis", Args: cobra.MinimumNArgs(2)}
	readCharter := addCharterFlag(command)
	var adminKeys []string
	command.Flags().StringArrayVar(&adminKeys, "admin-key", nil,
		"a founder's admin key, obtained from that firm, as `FIRM=PUBLIC_KEY` (one for each founder, unless the charter is a successor's)")
	command.RunE = func(command *cobra.Command, paths []string) error {
		charter, charterErr := readCharter()
		genesis, genesisErr := config.ReadGenesis(paths[0])
		confirmations, err := readDocuments[founding.Confirmation](paths[1:])
		if err := errors.Join(charterErr, genesisErr, err); err != nil {
			return newUsageError(err)
		}
		trustedKeys, err := parseTrustedKeys(charter, adminKeys)
		if err != nil {
			return newUsageError(err)
		}
		if err := founding.CheckConfirmations(genesis, charter, trustedKeys, confirmations); err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "All %d founders confirmed chain %s.\n", len(charter.Founders), genesis.GetChainID())
		return nil
	}
	return command
}

func parseTrustedKeys(charter *founding.Charter, assignments []string) (founding.TrustedKeys, error) {
	adminKeys := map[string]crypto.Ed25519PublicKey{}
	for _, text := range assignments {
		firm, key, err := splitAssignment(text, "FIRM=PUBLIC_KEY")
		if err == nil {
			adminKeys[firm], err = parsePublicKey(key)
		}
		if err != nil {
			return nil, fmt.Errorf("--admin-key: %w", err)
		}
	}
	return charter.ListTrustedKeys(adminKeys)
}
