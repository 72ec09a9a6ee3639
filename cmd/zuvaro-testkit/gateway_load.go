package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/gatewayload"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/devnet"
)

func newGatewayLoadCommand() *cobra.Command {
	var options gatewayload.Options
	var devnetDirectory, tokenPath string
	command := &cobra.Command{
		Use: "gateway-load --devnet DIR --url URL --token-file FILE", Args: cobra.NoArgs,
		Short: "Measure a gateway of firm00 with messages of one payment, beside payments through the SDK",
		Long: `The devnet needs the sample accounts, and the gateway examples/gateway/agents.toml. Over plain HTTP each open
payment needs a connection. An https URL uses HTTP/2; name the gateway's certificate in SSL_CERT_FILE.`,
		RunE: func(command *cobra.Command, _ []string) error {
			tokens, tokenErr := os.ReadFile(tokenPath)
			config, configErr := client.LoadConfig(filepath.Join(devnetDirectory, devnet.ClientConfigFileName))
			err := errors.Join(tokenErr, configErr)
			if err == nil {
				options.Client, err = client.New(config, client.Options{Timeout: time.Minute})
			}
			if err != nil {
				return err
			}
			defer options.Client.Close()
			options.Token, _, _ = strings.Cut(string(tokens), "\n")
			report, err := gatewayload.Run(command.Context(), options)
			if report != nil {
				fmt.Fprint(command.OutOrStdout(), report)
			}
			return err
		},
	}
	flags := command.Flags()
	flags.StringVar(&devnetDirectory, "devnet", "", "directory of the devnet")
	flags.StringVar(&options.URL, "url", "", "the gateway's URL, as it prints it")
	flags.StringVar(&tokenPath, "token-file", "", "file whose first line is a token of the gateway")
	flags.StringVar(&options.Format, "format", "pacs.009", "pacs.009 or json")
	flags.IntVar(&options.Rate, "rate", 10_000, "messages a second")
	flags.DurationVar(&options.WarmUp, "warm-up", 10*time.Second, "time of load before the measurement")
	flags.DurationVar(&options.Duration, "duration", 30*time.Second, "time that is measured")
	_ = errors.Join(command.MarkFlagRequired("devnet"), command.MarkFlagRequired("url"), command.MarkFlagRequired("token-file")) // The flags exist.
	return command
}
