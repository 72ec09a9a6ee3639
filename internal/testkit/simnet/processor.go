package simnet

import "time"

// timeSlice is how long a job keeps a core while others wait.
const timeSlice = 2 * time.Millisecond

// Processor is the cores of one machine. The tasks of its processes take turns on them.
type Processor struct {
	scheduler     *Scheduler
	idleCoreCount int
	runQueue      []*job
}

type job struct {
	// start runs when the job first gets a core, and returns its processor time. finish runs once that has passed.
	start         func() time.Duration
	finish        func()
	remainingTime time.Duration
}

// NewProcessor returns an idle machine with coreCount cores.
func (s *Scheduler) NewProcessor(coreCount int) *Processor {
	return &Processor{scheduler: s, idleCoreCount: coreCount}
}

func (p *Processor) addJob(added *job) {
	p.runQueue = append(p.runQueue, added)
	p.dispatchJobs()
}

func (p *Processor) dispatchJobs() {
	for p.idleCoreCount > 0 && len(p.runQueue) > 0 {
		running := p.runQueue[0]
		p.runQueue, p.idleCoreCount = p.runQueue[1:], p.idleCoreCount-1
		if running.start != nil {
			running.remainingTime, running.start = running.start(), nil
		}
		duration := min(running.remainingTime, timeSlice)
		p.scheduler.Schedule(duration, func() {
			if running.remainingTime -= duration; running.remainingTime > 0 {
				p.runQueue = append(p.runQueue, running)
			} else {
				running.finish()
			}
			p.idleCoreCount++
			p.dispatchJobs()
		})
	}
}

// runOnProcessor runs task when the process gets a core, and finish after the processor time that TakeCPUTime reports.
// The effects of task precede that time, so only finish and other tasks wait for it.
func (p *Process) runOnProcessor(task, finish func()) {
	if p.Processor == nil {
		task()
		finish()
		return
	}
	p.Processor.addJob(&job{finish: finish, start: func() time.Duration {
		p.runEvent(task)
		return p.TakeCPUTime()
	}})
}
