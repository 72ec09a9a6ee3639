package cli

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/devnet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const demoValidatorCount = 4

// demoPayments uses the sample accounts of a devnet. The empty line shows that its last group is complete.
const demoPayments = `debit_account,credit_account,amount,asset,reference,group
101,201,1250.00,USD,INV-1001,
301,401,99.95,USD,INV-1002,
101,202,10800.00,USD,FX-77-USD,FX-77
203,103,10000.00,EUR,FX-77-EUR,FX-77

`

const demoNextSteps = `
The cluster is stopped and its files are removed. To try next (from a checkout, "zuvaro" is "go run ./cmd/zuvaro"):

  zuvaro devnet up --dir out/net                      a cluster that stays up
  zuvaro transfer submit examples/payments/payments.csv --devnet out/net --receipts out/receipts
  zuvaro status --devnet out/net                      is it settling, and who is missing
  zuvaro devnet down --dir out/net
  go run ./cmd/zuvaro-testkit scenario equivocation --out out/fork     a fork, and the proof that names its culprits
`

func newDemoCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "demo",
		Short: "Start a small cluster, settle a sample file and verify a receipt offline",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			directory, err := os.MkdirTemp("", "zuvaro-demo-")
			if err != nil {
				return err
			}
			if err := errors.Join((&demo{command, directory}).runDemo(), os.RemoveAll(directory)); err != nil {
				return err
			}
			fmt.Fprint(command.OutOrStdout(), demoNextSteps)
			return nil
		},
	}
}

// demo runs the ordinary commands in a temporary directory.
type demo struct {
	command   *cobra.Command
	directory string
}

func (d *demo) runDemo() error {
	output := d.command.OutOrStdout()
	network, payments, receipts := filepath.Join(d.directory, "net"), filepath.Join(d.directory, "payments.csv"), filepath.Join(d.directory, "receipts")
	if err := os.WriteFile(payments, []byte(demoPayments), 0o600); err != nil {
		return err
	}
	fmt.Fprintf(output, "1. Start %d validators of unequal power, each in its own process.\n", demoValidatorCount)
	cluster, err := createDemoDevnet(network)
	if err != nil {
		return err
	}
	defer cluster.Close()
	ctx, names := d.command.Context(), cluster.ListNames("")
	if err := cluster.Start(ctx, names...); err != nil {
		return err
	}
	if err := cluster.WaitUntilCommitting(ctx, defaultStartTimeout, names...); err != nil {
		return err
	}

	fmt.Fprintf(output, "\n2. Settle a payment file. The two FX-77 rows settle together or not at all.\n\n%s", demoPayments)
	if err := d.runCommand("transfer", "submit", payments, "--devnet", network, "--receipts", receipts); err != nil {
		return err
	}
	fmt.Fprintln(output, "\n3. Submit the same file again. Nothing is paid twice.")
	if err := d.runCommand("transfer", "submit", payments, "--devnet", network); err != nil {
		return err
	}
	if err := d.runCommand("account", "get", "201", "--devnet", network); err != nil {
		return err
	}

	fmt.Fprintln(output, "\n4. Stop every validator, and verify a receipt with the genesis file alone.")
	if err := cluster.Stop(ctx, names...); err != nil {
		return err
	}
	entries, err := os.ReadDir(receipts)
	if err != nil {
		return err
	}
	return d.runCommand("verify", "--genesis", filepath.Join(network, devnet.GenesisFileName), filepath.Join(receipts, entries[0].Name()))
}

func createDemoDevnet(directory string) (*devnet.Devnet, error) {
	validators, err := devnet.GenerateValidators(demoValidatorCount, 1)
	if err != nil {
		return nil, err
	}
	if err := devnet.Init(directory, devnet.InitOptions{Validators: validators, Parameters: types.NewDefaultParameters()}); err != nil {
		return nil, err
	}
	return devnet.Open(directory, devnet.LaunchOptions{})
}

// runCommand prints a command line, with paths relative to the demo's directory, and runs it.
func (d *demo) runCommand(arguments ...string) error {
	commandLine := "zuvaro " + strings.ReplaceAll(strings.Join(arguments, " "), d.directory+string(filepath.Separator), "")
	fmt.Fprintf(d.command.OutOrStdout(), "\n$ %s\n", commandLine)
	if exitCode := Run(d.command.Context(), arguments, d.command.OutOrStdout(), d.command.ErrOrStderr()); exitCode != 0 {
		return fmt.Errorf("%s exited with status %d", commandLine, exitCode)
	}
	return nil
}
