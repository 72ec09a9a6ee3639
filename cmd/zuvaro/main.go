// Command zuvaro runs a node and the tools for firms, operators and auditors.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/cli"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // A second signal ends the process at once.
	os.Exit(cli.Run(ctx, os.Args[1:], os.Stdout, os.Stderr))
}
