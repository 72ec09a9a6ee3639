package cli

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/config"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/founding"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// validatorFileName is the public description of a validator in its home directory.
const validatorFileName = "validator.json"

// validatorFile is what an operator hands to the holder of the firm's admin key.
type validatorFile struct {
	Version int `json:"version"`
	types.Validator
	OwnershipProof *action.OwnershipProof `json:"ownership_proof,omitempty"`
}

func readValidatorFile(path string) (*validatorFile, error) {
	file, err := readDocument[validatorFile](path)
	if err != nil {
		return nil, err
	}
	if file.Version != founding.FormatVersion {
		return nil, fmt.Errorf("%s has version %d, expected %d", path, file.Version, founding.FormatVersion)
	}
	if err := cmp.Or(founding.ValidateValidator(&file.Validator), types.BLSScheme{}.VerifyPossession([]types.Validator{file.Validator})); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return file, nil
}

func writeValidatorFile(command *cobra.Command, path string, file *validatorFile) error {
	file.Version = founding.FormatVersion
	if err := writeDocument(path, *file); err != nil {
		return err
	}
	fmt.Fprintf(command.OutOrStdout(), "Wrote %s: validator %s of firm %s, consensus key %.16s. It holds no secret.\n",
		path, file.Name, file.Firm, file.PublicKey)
	return nil
}

func newValidatorCommand() *cobra.Command {
	retire := newActionCommand("retire NAME", "Take one of the firm's validators out of the set", cobra.ExactArgs(1),
		func(_ *actionRun, arguments []string) (action.Action, error) {
			return &action.RetireValidator{Validator: arguments[0]}, nil
		})
	return newCommandGroup("validator", "Create, register, rotate and retire validators",
		newValidatorInitCommand(), newValidatorSignCommand(), newValidatorNewKeyCommand(), newValidatorSetAddressCommand(),
		newValidatorRotateCommand(), retire)
}

func newValidatorInitCommand() *cobra.Command {
	var homeDirectory string
	var overrides []string
	var validator types.Validator
	var archiveFlags nodeArchiveFlags
	command := &cobra.Command{
		Use:   "init --home DIR --name NAME --firm NAME --power N --address HOST:PORT --archive LOCATION --archive-writer NAME",
		Short: "Create a validator's home directory, with new keys and " + validatorFileName,
		Args:  cobra.NoArgs,
		RunE: runOffline(func(command *cobra.Command, _ []string) error {
			overrides, err := archiveFlags.prependOverrides(overrides)
			if err = cmp.Or(err, founding.ValidateValidator(&validator)); err == nil && !config.IsLoopbackAddress(validator.Address) {
				err = archiveFlags.requireChoice(overrides)
			}
			if err != nil {
				return err
			}
			proof, err := founding.CreateHome(homeDirectory, &validator, overrides)
			if err != nil {
				return err
			}
			if err := writeValidatorFile(command, filepath.Join(homeDirectory, validatorFileName), &validatorFile{Validator: validator, OwnershipProof: proof}); err != nil {
				return err
			}
			return printArchiveRole(command, homeDirectory)
		}),
	}
	addDirectoryFlag(command, &homeDirectory, "home", "`DIR` to create")
	command.Flags().StringVar(&validator.Name, "name", "", "`NAME` of the validator, unique in the consortium")
	command.Flags().StringVar(&validator.Firm, "firm", "", "`NAME` of its firm")
	command.Flags().Uint64Var((*uint64)(&validator.Power), "power", 0, "its voting power")
	command.Flags().StringVar(&validator.Address, "address", "", "`HOST:PORT` at which the other validators reach it")
	command.Flags().StringArrayVar(&overrides, "set", nil, "set a key of config.toml, as `KEY=VALUE` (repeatable)")
	archiveFlags.registerFlags(command.Flags())
	requireFlags(command, "home", "name", "firm", "power", "address")
	return command
}

func newValidatorSignCommand() *cobra.Command {
	command := &cobra.Command{Use: "sign FILE --key FILE", Short: "Sign a " + validatorFileName + " for a proposal to add it, offline", Args: cobra.ExactArgs(1)}
	readKey := addAdminKeyFlag(command)
	command.RunE = runOffline(func(command *cobra.Command, paths []string) error {
		file, err := readValidatorFile(paths[0])
		if err != nil {
			return err
		}
		key, err := readKey()
		if err != nil {
			return err
		}
		if err := founding.RegisterValidator(&file.Validator, key); err != nil {
			return err
		}
		return writeValidatorFile(command, paths[0], file)
	})
	return command
}

// newValidatorUpdateCommand returns a command that rewrites the validator file of a home directory.
func newValidatorUpdateCommand(use, summary string, update func(*config.Home, *types.Validator) error) *cobra.Command {
	var flags homeFlags
	command := &cobra.Command{Use: use, Short: summary, Args: cobra.NoArgs}
	flags.registerFlags(command)
	command.RunE = runOffline(func(command *cobra.Command, _ []string) error {
		home, err := config.LoadHome(flags.directory, flags.overrides...)
		if err != nil {
			return err
		}
		path := filepath.Join(flags.directory, validatorFileName)
		file, err := readValidatorFile(path)
		if index, isFounder := home.Genesis.Validators.FindNodeKey(home.NodeKey.GetPublicKey()); isFounder && errors.Is(err, os.ErrNotExist) {
			file, err = &validatorFile{Validator: *home.Genesis.Validators.GetValidator(index)}, nil // A devnet's home has no such file.
		}
		if err != nil {
			return err
		}
		validator := &file.Validator
		// The file can be that of the genesis or of a backup, and must not bring back a key that was rotated out.
		if key := cmp.Or(home.NextValidatorKey, home.ValidatorKey); key != nil && key.GetPublicKey() != validator.PublicKey {
			founding.SetConsensusKey(validator, key)
		}
		if err := update(home, validator); err != nil {
			return err
		}
		if key := cmp.Or(home.NextValidatorKey, home.ValidatorKey); key != nil {
			file.OwnershipProof = new(action.ProveOwnership(validator, key, home.NodeKey))
		}
		return writeValidatorFile(command, path, file)
	})
	return command
}

func newValidatorNewKeyCommand() *cobra.Command {
	command := newValidatorUpdateCommand("new-key --home DIR", "Create a validator's next consensus key, and put it in "+validatorFileName,
		func(home *config.Home, validator *types.Validator) error {
			if home.ValidatorKey == nil || home.NextValidatorKey != nil {
				return fmt.Errorf("the home has no validator key, or has %s already; once that key is current, rename it to %s",
					home.Config.NextValidatorKeyFile, home.Config.ValidatorKeyFile)
			}
			var err error
			home.NextValidatorKey, err = founding.CreateConsensusKey(home.Config.NextValidatorKeyFile, validator)
			return err
		})
	command.Long = "Creates the file that next_validator_key_file names. Restart the node, so that it holds both keys, then run validator rotate."
	return command
}

func newValidatorSetAddressCommand() *cobra.Command {
	var address string
	command := newValidatorUpdateCommand("set-address --home DIR --address HOST:PORT", "Put a new address in "+validatorFileName+", for validator rotate",
		func(_ *config.Home, validator *types.Validator) error {
			validator.Address = address
			return founding.ValidateValidator(validator)
		})
	command.Flags().StringVar(&address, "address", "", "`HOST:PORT` at which the other validators will reach it")
	requireFlags(command, "address")
	return command
}

func newValidatorRotateCommand() *cobra.Command {
	command := newActionCommand("rotate FILE", "Give a validator the keys and the address of a "+validatorFileName+" from the next epoch", cobra.ExactArgs(1),
		func(r *actionRun, paths []string) (action.Action, error) {
			file, err := readOwnedValidatorFile(paths[0])
			if err != nil {
				return nil, err
			}
			if err := founding.RegisterValidator(&file.Validator, r.key.PrivateKey); err != nil {
				return nil, err
			}
			r.actionWithoutProofs = &action.RotateValidator{Validator: file.Validator}
			return &action.RotateValidator{Validator: file.Validator, OwnershipProof: file.OwnershipProof}, nil
		})
	command.Flags().Bool(changeKeyAndAddressFlag, false, "permit a file that changes both the consensus key and the address")
	return command
}
