package simnet

import (
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/eventloop"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// StartTime is the wall time at which every simulation starts: 2027-01-01 00:00 UTC.
const StartTime types.Time = 1_798_761_600_000

// maxQueuedTasks is the queue length from which TryPost drops.
const maxQueuedTasks = 4096

// Process is one run of a node, from a start to a crash. Its fields may be changed at any time.
type Process struct {
	// ClockOffset is the error of the wall clock.
	ClockOffset time.Duration
	// MaxTaskDelay bounds how long an idle loop takes to start a task, which interleaves the loops.
	MaxTaskDelay time.Duration
	// MaxBackgroundDelay bounds the time before background work runs, and again before its done is posted.
	MaxBackgroundDelay time.Duration
	// AfterTask, if set, runs after each task and each background work.
	AfterTask func()
	// Processor, if set, runs the tasks. TakeCPUTime then returns the processor time that they have used since its last call.
	Processor   *Processor
	TakeCPUTime func() time.Duration

	scheduler           *Scheduler
	isStopped, isPaused bool
	suspendedEvents     []func()
}

// NewProcess returns a running process.
func (s *Scheduler) NewProcess() *Process {
	return &Process{scheduler: s, MaxTaskDelay: 200 * time.Microsecond, MaxBackgroundDelay: 2 * time.Millisecond}
}

// Stop ends the process: none of its tasks runs any more, and it neither sends nor receives.
func (p *Process) Stop() { p.isStopped, p.suspendedEvents = true, nil }

// IsStopped reports whether Stop was called.
func (p *Process) IsStopped() bool { return p.isStopped }

// SetPaused freezes or resumes the process. Its clocks advance and its links stay up meanwhile.
func (p *Process) SetPaused(isPaused bool) {
	if p.isPaused = isPaused; !isPaused {
		for _, run := range p.suspendedEvents {
			p.schedule(0, run)
		}
		p.suspendedEvents = nil
	}
}

func (p *Process) schedule(delay time.Duration, run func()) {
	p.scheduler.Schedule(delay, func() { p.runEvent(run) })
}

func (p *Process) runEvent(run func()) {
	switch {
	case p.isStopped:
	case p.isPaused:
		p.suspendedEvents = append(p.suspendedEvents, run)
	default:
		run()
	}
}

func (p *Process) runTask(task func()) {
	if task(); p.AfterTask != nil {
		p.AfterTask()
	}
}

// NewLoop returns a loop of the process.
func (p *Process) NewLoop() eventloop.Loop {
	created := &loop{process: p}
	runTasks, finishTasks := created.runTasks, created.finishTasks
	run := func() { p.runOnProcessor(runTasks, finishTasks) }
	created.wake = func() { p.runEvent(run) }
	return created
}

type loop struct {
	process      *Process
	tasks, spare []func()
	wake         func()
	// isBusy says that the last tasks still occupy the Processor.
	isBusy bool
}

func (l *loop) GetMonotonicTime() time.Duration { return l.process.scheduler.now }

func (l *loop) GetWallTime() types.Time {
	return types.Time(int64(StartTime) + (l.process.scheduler.now + l.process.ClockOffset).Milliseconds())
}

func (l *loop) Post(task func()) {
	if l.tasks = append(l.tasks, task); len(l.tasks) == 1 && !l.isBusy {
		scheduler := l.process.scheduler
		scheduler.Schedule(scheduler.DrawDuration(0, l.process.MaxTaskDelay), l.wake)
	}
}

func (l *loop) runTasks() {
	running := l.tasks
	l.tasks, l.isBusy = l.spare, l.process.Processor != nil
	for _, task := range running {
		if !l.process.isStopped {
			l.process.runTask(task)
		}
	}
	clear(running)
	l.spare = running[:0]
}

func (l *loop) finishTasks() {
	if l.isBusy && len(l.tasks) > 0 {
		l.process.scheduler.Schedule(0, l.wake)
	}
	l.isBusy = false
}

func (l *loop) TryPost(task func()) bool {
	if len(l.tasks) >= maxQueuedTasks {
		return false
	}
	l.Post(task)
	return true
}

func (l *loop) PostAfter(delay time.Duration, task func()) func() {
	l.process.scheduler.Schedule(delay, func() {
		if task != nil && !l.process.isStopped {
			l.Post(func() {
				if task != nil {
					task()
				}
			})
		}
	})
	return func() { task = nil }
}

func (l *loop) RunInBackground(work, done func()) {
	process := l.process
	process.schedule(process.scheduler.DrawDuration(0, process.MaxBackgroundDelay), func() {
		process.runOnProcessor(func() { process.runTask(work) }, func() {
			if done != nil {
				process.scheduler.Schedule(process.scheduler.DrawDuration(0, process.MaxBackgroundDelay), func() { l.Post(done) })
			}
		})
	})
}
