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
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// consumerStopTimeout is the time between the SIGTERM and the SIGKILL of a consumer whose feed was interrupted.
const consumerStopTimeout = 10 * time.Second

// runConsumer passes one page to the command of --exec, and returns nil if that exits with 0.
func (f *feedReader) runConsumer(command *cobra.Command, entries []client.FeedEntry, next types.Position) error {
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
	consumer.Env = append(os.Environ(), "ZUVARO_NEXT_CURSOR="+f.cursor.formatCursor(next))
	if err := runInProcessGroup(consumer); err != nil {
		return fmt.Errorf("--exec did not acknowledge a page of %d entries, so the cursor stays before it: %w", len(entries), err)
	}
	return nil
}

// runInProcessGroup runs consumer so that none of its processes outlives a failure, an interruption or a crash of this process.
// They could otherwise book a page that the next run delivers too.
func runInProcessGroup(consumer *exec.Cmd) error {
	// The group's leader kills the group at the end of its input, which only this process holds open. It reports when it ignores SIGTERM.
	leader := exec.Command("/bin/sh", "-c", "trap '' TERM; echo; read -r line || kill -KILL 0") //nolint:noctx // It must outlive an interruption.
	leader.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	input, inputErr := leader.StdinPipe()
	output, outputErr := leader.StdoutPipe()
	if err := errors.Join(inputErr, outputErr, leader.Start()); err != nil {
		return err
	}
	defer leader.Wait() //nolint:errcheck // It fails if it has killed the group.
	defer input.Close()
	if _, err := output.Read(make([]byte, 1)); err != nil {
		return fmt.Errorf("start the consumer's process group: %w", err)
	}
	consumer.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pgid: leader.Process.Pid}
	consumer.Cancel, consumer.WaitDelay = func() error { return syscall.Kill(-leader.Process.Pid, syscall.SIGTERM) }, consumerStopTimeout
	err := consumer.Run()
	if err == nil {
		_, _ = input.Write([]byte("\n")) // The leader exits without killing, unless the consumer has killed it.
	}
	return err
}
