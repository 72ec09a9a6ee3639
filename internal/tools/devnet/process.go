package devnet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"
)

const (
	pidFileName  = "node.pid"
	logFileName  = "node.log"
	pollInterval = 20 * time.Millisecond
	// maxLogTailSize is how much of a node's log an error quotes.
	maxLogTailSize = 1500
)

// process controls the node process of one home directory. The process inherits an exclusive lock on its
// PID file, which the kernel releases when it exits, so a recycled PID is never signaled.
type process struct {
	homeDirectory string
}

// getPID returns the PID of the running process, or 0.
func (p process) getPID() int {
	file, err := os.Open(filepath.Join(p.homeDirectory, pidFileName))
	if err != nil {
		return 0
	}
	defer file.Close()
	if syscall.Flock(int(file.Fd()), syscall.LOCK_SH|syscall.LOCK_NB) == nil {
		_ = syscall.Flock(int(file.Fd()), syscall.LOCK_UN) // A concurrent fork may keep the descriptor open.
		return 0
	}
	text, _ := io.ReadAll(file)
	pid, _ := strconv.Atoi(strings.TrimSpace(string(text)))
	return max(pid, 0)
}

// hasExited reports whether a process was started on this machine and is gone.
func (p process) hasExited() bool {
	_, err := os.Stat(filepath.Join(p.homeDirectory, pidFileName))
	return err == nil && p.getPID() == 0
}

// start runs command in its own session, with its output appended to the node's log.
func (p process) start(ctx context.Context, command *exec.Cmd, isDetached bool) error {
	pidFile, err := os.OpenFile(filepath.Join(p.homeDirectory, pidFileName), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer pidFile.Close()
	// getPID holds the lock for an instant, so one failure does not mean that the node runs.
	if err := waitUntil(ctx, time.Second, func() bool {
		return syscall.Flock(int(pidFile.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) == nil
	}); err != nil {
		return fmt.Errorf("lock %s, which a running node holds: %w", pidFile.Name(), err)
	}
	if err := pidFile.Truncate(0); err != nil {
		return err
	}
	logFile, err := os.OpenFile(p.getLogPath(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer logFile.Close()

	command.Stdout, command.Stderr, command.ExtraFiles = logFile, logFile, []*os.File{pidFile}
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if !isDetached {
		KillOnParentExit(command.SysProcAttr)
	}
	if err := command.Start(); err != nil {
		return err
	}
	if _, err := fmt.Fprintln(pidFile, command.Process.Pid); err != nil {
		return errors.Join(err, command.Process.Kill())
	}
	go func() { _ = command.Wait() }() // Reaps the child; its exit reason is in the log.
	return nil
}

// sendSignal signals the process if it runs.
func (p process) sendSignal(signal syscall.Signal) error {
	pid := p.getPID()
	if pid == 0 {
		return nil
	}
	if err := syscall.Kill(pid, signal); err != nil && !errors.Is(err, syscall.ESRCH) {
		return fmt.Errorf("send %v to PID %d: %w", signal, pid, err)
	}
	return nil
}

func (p process) getLogPath() string {
	return filepath.Join(p.homeDirectory, logFileName)
}

// readLogTail returns the last lines of the node's log, or "" if it is unreadable.
func (p process) readLogTail() string {
	file, err := os.Open(p.getLogPath())
	if err != nil {
		return ""
	}
	defer file.Close()
	_, _ = file.Seek(-maxLogTailSize, io.SeekEnd) // Fails for a shorter log, which is then read whole.
	text, _ := io.ReadAll(file)
	return strings.TrimSpace(string(text))
}

// waitUntil polls isDone until it returns true, timeout passes or ctx ends.
func waitUntil(ctx context.Context, timeout time.Duration, isDone func() bool) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for delay := pollInterval; !isDone(); delay = min(2*delay, 10*pollInterval) {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(delay):
		}
	}
	return nil
}
