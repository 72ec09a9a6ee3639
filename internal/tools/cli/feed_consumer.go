package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/zuvaro-exchange-union/zuvaro/client"
)

// consumerStopTimeout is the time between the SIGTERM and the SIGKILL of a consumer whose feed was interrupted.
const consumerStopTimeout = 10 * time.Second

// runConsumer passes one page to the command of --exec, and returns nil if that exits with 0.
func (f *feedReader) runConsumer(command *cobra.Command, entries []client.FeedEntry, next positionFlag) error {
	if len(entries) == 0 {
		return nil
	}
	// From a pipe, the consumer of a feed that crashes would read part of the page and take it for the whole.
	input, err := os.CreateTemp("", "zuvaro-feed-")
	if err != nil {
		return fmt.Errorf("create the input file of --exec: %w", err)
	}
	defer input.Close()
	err = errors.Join(os.Remove(input.Name()), f.newEntryWriter(input)(entries))
	if _, seekErr := input.Seek(0, io.SeekStart); err != nil || seekErr != nil {
		return fmt.Errorf("write the input file of --exec: %w", errors.Join(err, seekErr))
	}
	consumer := exec.CommandContext(command.Context(), "/bin/sh", "-c", f.consumerCommand)
	consumer.Stdin, consumer.Stdout, consumer.Stderr = input, unwrapOutput(command.OutOrStdout()), command.ErrOrStderr()
	consumer.Env = append(os.Environ(), "ZUVARO_NEXT_CURSOR="+next.String())
	consumer.Cancel, consumer.WaitDelay = func() error { return consumer.Process.Signal(syscall.SIGTERM) }, consumerStopTimeout
	if err := consumer.Run(); err != nil {
		return fmt.Errorf("--exec did not acknowledge a page of %d entries, so the cursor stays before it: %w", len(entries), err)
	}
	return nil
}
