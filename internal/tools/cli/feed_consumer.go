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
	"golang.org/x/sys/unix"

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
	inheritedFiles := duplicateInheritedFiles()
	for _, file := range inheritedFiles {
		defer file.Close()
	}
	script := fmt.Sprintf(consumerScript, firstExtraDescriptor+len(inheritedFiles))
	consumer := exec.CommandContext(command.Context(), "/bin/sh", "-c", script, f.consumerCommand)
	consumer.ExtraFiles = inheritedFiles
	consumer.Stdin, consumer.Stdout, consumer.Stderr = input, unwrapOutput(command.OutOrStdout()), command.ErrOrStderr()
	consumer.Env = append(os.Environ(), "ZUVARO_NEXT_CURSOR="+f.cursor.formatCursor(next))
	if err := runInSession(consumer); err != nil {
		return fmt.Errorf("--exec did not acknowledge a page of %d entries, so the cursor stays before it: %w", len(entries), err)
	}
	return nil
}

// A POSIX shell can redirect the descriptors up to lastShellDescriptor.
const firstExtraDescriptor, lastShellDescriptor = 3, 9

// duplicateInheritedFiles returns the consecutive descriptors from firstExtraDescriptor on that the caller of feed has opened, so that
// the watchdog's pipe follows them.
func duplicateInheritedFiles() (files []*os.File) {
	for descriptor := uintptr(firstExtraDescriptor); descriptor < lastShellDescriptor; descriptor++ {
		if flags, err := unix.FcntlInt(descriptor, unix.F_GETFD, 0); err != nil || flags&unix.FD_CLOEXEC != 0 {
			break
		}
		duplicate, err := unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, lastShellDescriptor+1)
		if err != nil {
			break
		}
		files = append(files, os.NewFile(uintptr(duplicate), "inherited"))
	}
	return files
}

// consumerScript tells the watchdog its session through a descriptor, and then runs the command in $0.
const consumerScript = `echo $$ >&%[1]d && exec /bin/sh -c "$0" %[1]d>&-`

// watchdogScript reads lines with a session, TERM or "release". At the end of its input it kills the session. A program such as
// timeout starts another process group, and only /proc shows those of a session.
const watchdogScript = `trap '' TERM
signal_session() {
	[ -n "$session" ] || return
	signal=$1
	kill -s $signal -- -$session
	for path in /proc/[0-9]*/stat; do
		read -r stat <$path && set -- ${stat##*) } && [ "$4" = $session ] && [ "$3" != $session ] && kill -s $signal -- -$3
	done
}
session=
while read -r line; do
	case $line in release) exit ;; TERM) signal_session TERM ;; *) session=$line ;; esac
done
signal_session KILL`

// runInSession runs consumer so that none of its processes outlives a failure, an interruption or a crash of this process.
// They could otherwise book a page that the next run delivers too.
func runInSession(consumer *exec.Cmd) error {
	reader, writer, err := os.Pipe()
	if err != nil {
		return err
	}
	watchdog := exec.Command("/bin/sh", "-c", watchdogScript)
	watchdog.Stdin, watchdog.SysProcAttr = reader, &syscall.SysProcAttr{Setpgid: true}
	if err := errors.Join(watchdog.Start(), reader.Close()); err != nil {
		return errors.Join(err, writer.Close())
	}
	defer watchdog.Wait() //nolint:errcheck // Its status is that of its last kill.
	defer writer.Close()
	consumer.ExtraFiles, consumer.SysProcAttr, consumer.WaitDelay = append(consumer.ExtraFiles, writer), &syscall.SysProcAttr{Setsid: true}, consumerStopTimeout
	consumer.Cancel = func() error {
		_, err := fmt.Fprintf(writer, "%d\nTERM\n", consumer.Process.Pid)
		return err
	}
	if err = consumer.Run(); err == nil {
		_, _ = fmt.Fprintln(writer, "release") // The page is acknowledged, even if the watchdog is gone.
	}
	return err
}
