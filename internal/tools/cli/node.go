package cli

import (
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/zuvaro-exchange-union/zuvaro/internal/node/api"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/config"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/node"
)

func newNodeCommand() *cobra.Command {
	var homeDirectory string
	var overrides []string
	command := &cobra.Command{
		Use:   "node --home DIR",
		Short: "Run one validator or follower",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			reloadRequests := make(chan os.Signal, 1)
			signal.Notify(reloadRequests, syscall.SIGHUP)
			defer signal.Stop(reloadRequests)
			home, err := config.LoadHome(homeDirectory, overrides...)
			if err != nil {
				return newUsageError(err)
			}
			if settings := home.Config.API; settings.TLSCertificateFile != "" {
				if _, err := api.LoadCertificate(settings.TLSCertificateFile, settings.TLSKeyFile); err != nil {
					return newUsageError(&config.KeyError{Key: "api.tls_certificate_file", Problem: err.Error(), Fix: "name a PEM certificate, and its key in api.tls_key_file"})
				}
			}
			options := &slog.HandlerOptions{Level: home.Config.Log.GetLevel()}
			var handler slog.Handler = slog.NewTextHandler(command.ErrOrStderr(), options)
			if home.Config.Log.Format == "json" {
				handler = slog.NewJSONHandler(command.ErrOrStderr(), options)
			}
			return node.Run(command.Context(), home, node.Options{Logger: slog.New(handler).With("node", home.Config.Name), ReloadRequests: reloadRequests})
		},
	}
	addDirectoryFlag(command, &homeDirectory, "home", "`DIR` that holds config.toml")
	command.Flags().StringArrayVar(&overrides, "set", nil, "override a key of config.toml, as `KEY=VALUE` (repeatable)")
	requireFlags(command, "home")
	command.AddCommand(newRecreateSignerRecordCommand())
	return command
}
