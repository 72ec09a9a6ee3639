package eventloop

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/wallclock"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// maxQueuedTasks is the queue length from which TryPost drops. It holds four messages from each
// validator of the largest set.
const maxQueuedTasks = 4 * types.MaxValidators

// maxIdleWorkers bounds the goroutines that outlive their job. A new goroutine would copy its stack several times as it grows.
const maxIdleWorkers = 4

type backgroundJob struct{ work, done func() }

var processStart = time.Now()

// Runner is a Loop on a goroutine and the system's clocks.
type Runner struct {
	mutex      sync.Mutex
	tasks      []func()
	isStopped  atomic.Bool
	wakeup     chan struct{}
	goroutines sync.WaitGroup
	// idleWorkers has the channel of each background goroutine that waits for a job.
	idleWorkers []chan backgroundJob
}

// NewRunner returns a loop that queues tasks until Start.
func NewRunner() *Runner { return &Runner{wakeup: make(chan struct{}, 1)} }

// Start starts the loop's goroutine.
func (r *Runner) Start() { r.goroutines.Go(r.runTasks) }

// Stop discards queued tasks and waits for the running task and all background work.
func (r *Runner) Stop() {
	r.mutex.Lock()
	r.isStopped.Store(true)
	for _, jobs := range r.idleWorkers {
		close(jobs)
	}
	r.idleWorkers = nil
	r.mutex.Unlock()
	r.wakeLoop()
	r.goroutines.Wait()
}

func (r *Runner) runTasks() {
	var running []func()
	for !r.isStopped.Load() {
		<-r.wakeup
		r.mutex.Lock()
		running, r.tasks = r.tasks, running[:0]
		r.mutex.Unlock()
		for index := 0; index < len(running) && !r.isStopped.Load(); index++ {
			running[index]()
			running[index] = nil
		}
	}
}

func (r *Runner) wakeLoop() {
	select {
	case r.wakeup <- struct{}{}:
	default:
	}
}

// GetMonotonicTime implements Loop.
func (r *Runner) GetMonotonicTime() time.Duration { return time.Since(processStart) }

// GetWallTime implements Loop.
func (r *Runner) GetWallTime() types.Time { return types.NewTime(wallclock.GetTime()) }

// Post implements Loop.
func (r *Runner) Post(task func()) { r.enqueueTask(task, false) }

// TryPost implements Loop.
func (r *Runner) TryPost(task func()) bool { return r.enqueueTask(task, true) }

func (r *Runner) enqueueTask(task func(), isBounded bool) bool {
	r.mutex.Lock()
	isAccepted := !r.isStopped.Load() && (!isBounded || len(r.tasks) < maxQueuedTasks)
	if isAccepted {
		r.tasks = append(r.tasks, task)
	}
	r.mutex.Unlock()
	r.wakeLoop()
	return isAccepted
}

// PostAfter implements Loop.
func (r *Runner) PostAfter(delay time.Duration, task func()) func() {
	var isCanceled atomic.Bool
	timer := time.AfterFunc(delay, func() {
		r.Post(func() {
			if !isCanceled.Load() {
				task()
			}
		})
	})
	return func() {
		isCanceled.Store(true)
		timer.Stop()
	}
}

// RunInBackground implements Loop.
func (r *Runner) RunInBackground(work, done func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isStopped.Load() {
		return
	}
	var jobs chan backgroundJob
	if last := len(r.idleWorkers) - 1; last >= 0 {
		jobs, r.idleWorkers = r.idleWorkers[last], r.idleWorkers[:last]
	} else {
		jobs = make(chan backgroundJob, 1)
		r.goroutines.Go(func() { r.runJobs(jobs) })
	}
	jobs <- backgroundJob{work, done}
}

func (r *Runner) runJobs(jobs chan backgroundJob) {
	for job := range jobs {
		job.work()
		r.mutex.Lock()
		if r.isStopped.Load() || len(r.idleWorkers) == maxIdleWorkers {
			close(jobs)
		} else {
			r.idleWorkers = append(r.idleWorkers, jobs)
		}
		r.mutex.Unlock()
		if job.done != nil {
			r.Post(job.done)
		}
	}
}
