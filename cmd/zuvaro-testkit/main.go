// Command zuvaro-testkit runs the simulator and the fault scenarios. It holds all misbehaving code,
// none of which is linked into zuvaro.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/scenario"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // A second signal ends the process at once.
	if newRootCommand().ExecuteContext(ctx) != nil {
		os.Exit(1)
	}
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{Use: "zuvaro-testkit", Short: "Test Zuvaro's promises under faults", SilenceUsage: true}
	root.CompletionOptions.DisableDefaultCmd = true
	root.AddCommand(newSimulateCommand(), newSimulateLoadCommand(), newScenarioCommand(), scenario.NewNodeCommand())
	root.AddCommand(newRecordCommand(), newFaultyCommand(), newAuditCommand(), newCheckCommand(), newGatewayLoadCommand())
	return root
}
