package cli

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/logqueue"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/api"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/config"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/node"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/upgrade"
)

// homeFlags select a node's home directory and override its configuration.
type homeFlags struct {
	directory string
	overrides []string
}

func (f *homeFlags) registerFlags(command *cobra.Command) {
	addDirectoryFlag(command, &f.directory, "home", "`DIR` that holds config.toml")
	command.Flags().StringArrayVar(&f.overrides, "set", nil, "override a key of config.toml, as `KEY=VALUE` (repeatable)")
	requireFlags(command, "home")
}

// loadHome also reads the API certificate. Its errors are usage errors.
func (f *homeFlags) loadHome() (*config.Home, error) {
	home, err := config.LoadHome(f.directory, f.overrides...)
	if err != nil {
		return nil, newUsageError(err)
	}
	if settings := home.Config.API; settings.TLSCertificateFile != "" {
		if _, err := api.LoadCertificate(settings.TLSCertificateFile, settings.TLSKeyFile); err != nil {
			return nil, newUsageError(&config.KeyError{Key: "api.tls_certificate_file", Problem: err.Error(), Fix: "name a PEM certificate, and its key in api.tls_key_file"})
		}
	}
	return home, nil
}

func addPreviousBinaryFlag(command *cobra.Command, path *string) {
	command.Flags().StringVar(path, "previous-binary", "", "run the binary of release 0.4.0 at `PATH` until the chain stops for protocol 4, and then this one")
}

func runSupervisor(ctx context.Context, supervisor *upgrade.Supervisor) error {
	if err := checkMetricsListener(&supervisor.Home.Config); err != nil {
		return newUsageError(fmt.Errorf("--previous-binary reads the node's status: %w", err))
	}
	return supervisor.Run(ctx)
}

// newNodeLogger puts the standard error of command behind a queue, which Run flushes.
func newNodeLogger(command *cobra.Command, settings *config.Config) *slog.Logger {
	// Without a handler, a write to a closed standard error ends the process.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	queue, options := &logqueue.Writer{Output: command.ErrOrStderr()}, &slog.HandlerOptions{Level: settings.Log.GetLevel()}
	command.SetErr(queue)
	var handler slog.Handler = slog.NewTextHandler(queue, options)
	if settings.Log.Format == "json" {
		handler = slog.NewJSONHandler(queue, options)
	}
	logger := slog.New(handler).With("node", settings.Name)
	queue.OnDropped = func(lineCount int) {
		logger.Error("dropped log lines while standard error was blocked", "line_count", lineCount)
	}
	return logger
}

func newNodeCommand() *cobra.Command {
	var flags homeFlags
	var previousBinary string
	command := &cobra.Command{
		Use:   "node --home DIR",
		Short: "Run one validator or follower",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			reloadRequests := make(chan os.Signal, 1)
			signal.Notify(reloadRequests, syscall.SIGHUP)
			defer signal.Stop(reloadRequests)
			home, err := flags.loadHome()
			if err != nil {
				return err
			}
			nodeOptions := node.Options{Logger: newNodeLogger(command, &home.Config), ReloadRequests: reloadRequests, DetectsRestoredHome: true}
			if previousBinary != "" {
				return runSupervisor(command.Context(), &upgrade.Supervisor{
					Home: home, Options: nodeOptions, PreviousBinary: previousBinary, Overrides: flags.overrides, Output: command.ErrOrStderr(),
				})
			}
			return node.Run(command.Context(), home, nodeOptions)
		},
	}
	flags.registerFlags(command)
	addPreviousBinaryFlag(command, &previousBinary)
	command.AddCommand(newRecreateSignerRecordCommand(), newNodeCheckCommand())
	return command
}
