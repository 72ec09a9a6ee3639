// Command zuvaro runs a node and the tools for firms, operators and auditors.
package main

import (
	"context"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"

	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/cli"
)

// abortOnCrash makes a panic or a fatal error of the runtime end with SIGABRT. Go's default is exit status 2, which
// tells a script that nothing was sent. Without GOTRACEBACK no core file is written, because it would hold private keys.
func abortOnCrash() {
	debug.SetTraceback("crash")
	if os.Getenv("GOTRACEBACK") == "" {
		_ = syscall.Setrlimit(syscall.RLIMIT_CORE, new(syscall.Rlimit)) // Lowering a limit needs no privilege.
	}
}

func main() {
	abortOnCrash()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // A second signal ends the process at once.
	os.Exit(cli.Run(ctx, os.Args[1:], os.Stdout, os.Stderr))
}
