package cli

import (
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/devnet"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/tablefile"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const defaultStartTimeout = 5 * time.Minute

func newDevnetCommand() *cobra.Command {
	return newCommandGroup("devnet", "Run a development cluster, one process for each validator",
		newDevnetInitCommand(), newDevnetUpCommand(), newDevnetStatusCommand(), newDevnetDownCommand(),
		newDevnetFaultCommand("kill", "Kill validators with SIGKILL"),
		newDevnetFaultCommand("restart", "Start validators again, killing those that run"),
		newDevnetFaultCommand("pause", "Freeze validators with SIGSTOP"),
		newDevnetFaultCommand("resume", "Continue paused validators"),
		newDevnetFaultCommand("wipe", "Erase the data of killed validators, and keep their keys"),
	)
}

// devnetInitFlags describe a new devnet.
type devnetInitFlags struct {
	clusterFlags
	flagSet                       *pflag.FlagSet
	validatorCount                int
	validatorsPath                string
	accountsPath                  string
	decimalSeparator              string
	hosts                         []string
	splitsFirms, hasPublicMetrics bool
	seed                          string
	bics                          map[string]string
	defaultIDs                    []types.AccountID
}

func newDevnetInitFlags(command *cobra.Command) *devnetInitFlags {
	f := &devnetInitFlags{flagSet: pflag.NewFlagSet("init", pflag.ContinueOnError)}
	f.registerFlags(f.flagSet)
	f.flagSet.IntVar(&f.validatorCount, "validators", 4, "number of generated validators, of unequal power")
	f.flagSet.StringVar(&f.validatorsPath, "validators-file", "", "`CSV` with the columns validator, firm, power")
	f.flagSet.StringVar(&f.accountsPath, "accounts", "", "`CSV` with the columns account, firm, asset, balance (default: sample accounts)")
	f.flagSet.StringSliceVar(&f.hosts, "hosts", nil, "spread the firms over these `HOSTS`, with TLS for the API")
	f.flagSet.BoolVar(&f.splitsFirms, "split-firms", false, "spread each firm's validators evenly over the list of --hosts")
	f.flagSet.BoolVar(&f.hasPublicMetrics, "public-metrics", false, "with --hosts, open the unauthenticated metrics listeners on every interface")
	f.flagSet.StringVar(&f.seed, "seed", "", "derive all keys from `TEXT`, so that each host can run the same init (default: random keys)")
	registerDecimalSeparatorFlag(f.flagSet, &f.decimalSeparator)
	registerBICFlag(f.flagSet, &f.bics)
	registerDefaultAccountFlag(f.flagSet, &f.defaultIDs)
	command.Flags().AddFlagSet(f.flagSet)
	command.MarkFlagsMutuallyExclusive("validators", "validators-file")
	return f
}

// createDevnet refuses invalid flags and files with a usage error.
func (f *devnetInitFlags) createDevnet(directory string) error {
	options, err := f.buildInitOptions()
	if err != nil {
		return newUsageError(err)
	}
	if f.splitsFirms && len(f.hosts) == 0 {
		return newUsageError(errors.New("--split-firms needs --hosts"))
	}
	options.Hosts, options.SplitsFirms, options.HasPublicMetrics, options.Seed = f.hosts, f.splitsFirms, f.hasPublicMetrics, f.seed
	options.BICs, options.DefaultAccounts = f.bics, f.defaultIDs
	fileOptions := tablefile.Options{Assets: options.Assets}
	if fileOptions.DecimalSeparator, err = parseDecimalSeparator(f.decimalSeparator); err != nil {
		return newUsageError(err)
	}
	if f.validatorsPath != "" {
		options.Validators, err = tablefile.ReadFile(f.validatorsPath, fileOptions, tablefile.ReadValidators)
	} else {
		options.Validators, err = devnet.GenerateValidators(f.validatorCount, 1)
	}
	if err == nil && f.accountsPath != "" {
		options.Accounts, err = tablefile.ReadFile(f.accountsPath, fileOptions, tablefile.ReadAccounts)
	}
	if err != nil {
		return newUsageError(err)
	}
	return devnet.Init(directory, options)
}

// listChangedFlags returns the creation flags that the command line sets.
func (f *devnetInitFlags) listChangedFlags() (names []string) {
	f.flagSet.VisitAll(func(flag *pflag.Flag) {
		if flag.Changed {
			names = append(names, "--"+flag.Name)
		}
	})
	return names
}

func addDevnetDirectoryFlag(command *cobra.Command, directory *string) {
	addDirectoryFlag(command, directory, "dir", "`DIR` of the devnet")
	requireFlags(command, "dir")
}

// openDevnet opens a devnet whose nodes outlive the command.
func openDevnet(directory string, environment []string) (*devnet.Devnet, error) {
	cluster, err := devnet.Open(directory, devnet.LaunchOptions{IsDetached: true, Environment: environment})
	return cluster, newUsageError(err)
}

func newDevnetInitCommand() *cobra.Command {
	var directory string
	command := &cobra.Command{Use: "init --dir DIR", Short: "Write the genesis, the keys and every node's directory", Args: cobra.NoArgs}
	flags := newDevnetInitFlags(command)
	addDevnetDirectoryFlag(command, &directory)
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := flags.createDevnet(directory); err != nil {
			return err
		}
		cluster, err := openDevnet(directory, nil)
		if err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "Created %d validators in %s, chain ID %s.\n", len(cluster.Nodes), directory, cluster.Genesis.GetChainID())
		return nil
	}
	return command
}

func newDevnetUpCommand() *cobra.Command {
	var directory, host string
	var environment []string
	var timeout time.Duration
	command := &cobra.Command{
		Use:   "up --dir DIR",
		Short: "Create a cluster, or restart the one in DIR, and return once it commits",
		Long: `Creates a cluster, or restarts the one in DIR, and returns once every node commits.
With --host it starts that machine's nodes only and returns once they answer, because the
other machines may not be up yet; "devnet status --wait" then waits for commits.`,
		Args: cobra.NoArgs,
	}
	flags := newDevnetInitFlags(command)
	addDevnetDirectoryFlag(command, &directory)
	command.Flags().StringVar(&host, "host", "", "start only the nodes of this `HOST`, which must be this machine")
	command.Flags().DurationVar(&timeout, "timeout", defaultStartTimeout, "longest wait for the nodes")
	registerEnvironmentFlag(command.Flags(), &environment)
	command.RunE = func(command *cobra.Command, _ []string) error {
		if !devnet.Exists(directory) {
			if err := flags.createDevnet(directory); err != nil {
				return err
			}
		} else if ignored := flags.listChangedFlags(); len(ignored) > 0 {
			fmt.Fprintf(command.ErrOrStderr(), "%s holds a devnet already, so it keeps its settings and ignores %v.\n", directory, ignored)
		}
		cluster, err := openDevnet(directory, environment)
		if err != nil {
			return err
		}
		return startDevnet(command, cluster, host, timeout)
	}
	return command
}

func startDevnet(command *cobra.Command, cluster *devnet.Devnet, host string, timeout time.Duration) error {
	ctx, names := command.Context(), cluster.ListNames(host)
	if len(names) == 0 || (host == "" && len(cluster.ListNames(cluster.Nodes[0].Host)) < len(names)) {
		return newUsageError(fmt.Errorf("--host is %q, expected one of the devnet's hosts, such as %s", host, cluster.Nodes[0].Host))
	}
	wait, state := cluster.WaitUntilCommitting, "committing"
	if len(names) < len(cluster.Nodes) {
		wait, state = cluster.WaitUntilServing, "running"
	}
	if err := errors.Join(cluster.Start(ctx, names...), cluster.Resume(names...)); err != nil {
		return err
	}
	if err := wait(ctx, timeout, names...); err != nil {
		return fmt.Errorf("%w\nStop the other nodes with: zuvaro devnet down --dir %s", err, cluster.Directory)
	}
	fmt.Fprintf(command.OutOrStdout(), "%d validators are %s.\nGenesis: %s\nAPI:     %s\nStop:    zuvaro devnet down --dir %s\n",
		len(names), state, filepath.Join(cluster.Directory, devnet.GenesisFileName), cluster.Nodes[0].GetAPIURL(), cluster.Directory)
	return nil
}

func newDevnetDownCommand() *cobra.Command {
	var directory string
	command := &cobra.Command{
		Use:   "down --dir DIR",
		Short: "Stop the nodes on this machine, and keep their data",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			cluster, err := openDevnet(directory, nil)
			if err != nil {
				return err
			}
			return cluster.Stop(command.Context(), cluster.ListNames("")...)
		},
	}
	addDevnetDirectoryFlag(command, &directory)
	return command
}

func newDevnetFaultCommand(action, summary string) *cobra.Command {
	var directory string
	options := devnet.LaunchOptions{IsDetached: true}
	command := &cobra.Command{
		Use:   action + " --dir DIR VALIDATOR...",
		Short: summary,
		Args:  cobra.MinimumNArgs(1),
		ValidArgsFunction: func(*cobra.Command, []string, string) ([]cobra.Completion, cobra.ShellCompDirective) {
			cluster, err := openDevnet(directory, nil)
			if err != nil {
				return nil, cobra.ShellCompDirectiveNoFileComp
			}
			return cluster.ListNames(""), cobra.ShellCompDirectiveNoFileComp
		},
		RunE: func(command *cobra.Command, names []string) error {
			cluster, err := devnet.Open(directory, options)
			if err != nil {
				return newUsageError(err)
			}
			return cluster.ApplyFault(command.Context(), devnet.Fault{Action: action, Names: names})
		},
	}
	addDevnetDirectoryFlag(command, &directory)
	if action == "restart" {
		registerEnvironmentFlag(command.Flags(), &options.Environment)
		addPreviousBinaryFlag(command, &options.PreviousBinary)
	}
	return command
}
