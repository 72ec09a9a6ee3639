package upgrade

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os/exec"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/wait"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/health"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/config"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/node"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/replica"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/devnet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	pollInterval = 250 * time.Millisecond
	// catchUpTimeout is how long the previous release may be behind at one height. It cannot follow peers in protocol 4.
	catchUpTimeout = 10 * time.Second
	// shutdownTimeout is the time from SIGTERM to SIGKILL for the previous release, whose data survives a kill.
	shutdownTimeout = 10 * time.Second
)

// Supervisor runs a node with the release that can vote on its chain. It stores nothing: each start begins with this
// release, which follows every protocol. The two never run at once, and the lock of the data directory enforces that too.
type Supervisor struct {
	Home *config.Home
	// Options must have a Logger.
	Options node.Options
	// PreviousBinary is the path of release 0.4.0. It gets Overrides as --set arguments, and writes its log to Output.
	PreviousBinary string
	Overrides      []string
	Output         io.Writer
}

// Run is node.Run with changes of the release.
func (s *Supervisor) Run(ctx context.Context) error {
	var previousErr error
	for {
		state, err := s.runThisRelease(ctx)
		if state == nil || err != nil || ctx.Err() != nil {
			return err
		}
		// The previous release also exits at a block of protocol 4, so only now is its exit known to be a failure.
		if previousErr != nil {
			return fmt.Errorf("run %s: %w", s.PreviousBinary, previousErr)
		}
		completedUpgrades := selectCompletedUpgrades(state, s.Home.Config.CompletedUpgrades)
		s.Options.Logger.Info("changing to the previous release until the stop for protocol 4", "binary", s.PreviousBinary, "completed_upgrades", completedUpgrades)
		if previousErr = s.runPreviousRelease(ctx, completedUpgrades); ctx.Err() != nil {
			return nil //nolint:nilerr // The end of ctx is no error, as in node.Run.
		}
		s.Options.Logger.Info("changing to this release")
	}
}

// selectCompletedUpgrades returns the names with which the previous release follows the chain, and stops for protocol 4.
func selectCompletedUpgrades(state *chain.State, configured []string) []string {
	return append(slices.DeleteFunc(append([]string{}, configured...), types.IsProtocol4Upgrade), listPassedUpgrades(state)...)
}

// runUntil calls run with a context that ends once isDone, which it polls, has returned true. It reports whether that happened.
func runUntil(ctx context.Context, run func(context.Context) error, isDone func(context.Context) bool) (isCanceled bool, err error) {
	ctx, cancel := context.WithCancel(ctx)
	var poller sync.WaitGroup
	poller.Go(func() {
		defer cancel()
		for !isCanceled && wait.ForDelay(ctx, pollInterval) == nil {
			isCanceled = isDone(ctx)
		}
	})
	err = run(ctx)
	cancel()
	poller.Wait()
	return isCanceled, err
}

// runThisRelease returns the node's state if the node has ended because its chain needs the previous release, and otherwise nil.
func (s *Supervisor) runThisRelease(ctx context.Context) (*chain.State, error) {
	var state atomic.Pointer[chain.State]
	options := s.Options
	options.OnStart = func(started *replica.Replica) { state.Store(started.State) }
	isCanceled, err := runUntil(ctx, func(ctx context.Context) error { return node.Run(ctx, s.Home, options) }, func(ctx context.Context) bool {
		if state.Load() == nil || !isBelowStop(state.Load().GetView()) {
			return false
		}
		report, err := health.FetchReport(ctx, s.Home.Config.Metrics.ListenAddress)
		return err == nil && 3*report.AnsweringPower > 2*report.TotalPower && !report.IsBehind() && isBelowStop(state.Load().GetView())
	})
	if !isCanceled {
		return nil, err
	}
	return state.Load(), err
}

// isBelowStop is false for a node that lacks another upgrade, so that its operator learns of that before the stop.
func isBelowStop(view *schedule.View) bool {
	return view.Protocol < types.Protocol4 && !view.IsProtocol4Due && !view.IsStopped
}

// runPreviousRelease returns nil if it has ended the process because that cannot continue the chain.
func (s *Supervisor) runPreviousRelease(ctx context.Context, completedUpgrades []string) error {
	upgradeList, err := json.Marshal(completedUpgrades) // It is a TOML array too.
	if err != nil {
		return err
	}
	runNode := func(ctx context.Context) error {
		return runInPreviousHome(s.Home, append(slices.Clone(s.Overrides), "completed_upgrades="+string(upgradeList)), func(directory string, overrides []string) error {
			arguments := []string{"node", "--home", directory}
			for _, override := range overrides {
				arguments = append(arguments, "--set", override)
			}
			return s.runProcess(ctx, arguments)
		})
	}
	debug.FreeOSMemory() // Of this release's state.
	var progress progressMonitor
	isCanceled, err := runUntil(ctx, runNode, func(ctx context.Context) bool {
		if health.IsServing(ctx, s.Home.Config.Metrics.ListenAddress) {
			return false
		}
		report, err := health.FetchReport(ctx, s.Home.Config.Metrics.ListenAddress)
		return err == nil && (report.IsStoppedForProtocol4() || progress.isCatchUpStalled(report, time.Now()))
	})
	if isCanceled {
		return nil
	}
	return err
}

func (s *Supervisor) runProcess(ctx context.Context, arguments []string) error {
	runtime.LockOSThread() // The kernel kills the child when the thread that started it ends.
	defer runtime.UnlockOSThread()
	command := exec.CommandContext(ctx, s.PreviousBinary, arguments...)
	command.Stdout, command.Stderr, command.WaitDelay = s.Output, s.Output, shutdownTimeout
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true} // A terminal's interrupt would be a second signal.
	devnet.KillOnParentExit(command.SysProcAttr)
	if err := command.Start(); err != nil {
		return err
	}
	exit := make(chan error, 1)
	go func() { exit <- command.Wait() }()
	for {
		select {
		case err := <-exit:
			return err
		case signal := <-s.Options.ReloadRequests:
			_ = command.Process.Signal(signal) // Fails only if the process has exited.
		}
	}
}

// progressMonitor follows the reports of one process.
type progressMonitor struct {
	height       types.Height
	progressTime time.Time
}

func (m *progressMonitor) isCatchUpStalled(report *health.Report, now time.Time) bool {
	if !report.IsBehind() || report.Height != m.height || m.progressTime.IsZero() {
		m.height, m.progressTime = report.Height, now
	}
	return now.Sub(m.progressTime) >= catchUpTimeout
}
