package scenario

import (
	"fmt"
	"math"
	"os"
	"path/filepath"

	"github.com/pelletier/go-toml/v2"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/bench"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/devnet"
)

// The directories under the work directory.
const (
	devnetName   = "devnet"
	workloadName = "workload"
)

const (
	// indexerCount is the number of honest nodes that index every firm.
	indexerCount = 2
	// maxP99RisePercent is the target for the cost of a flood or of a returning validator.
	maxP99RisePercent = 10
)

// load is one replay of the workload in the background.
type load struct {
	done    chan struct{}
	summary *bench.Summary
}

// restrictLoad makes later replays use only the API of nodes. A client that saw both branches of a
// fork would stop, as it should.
func (r *run) restrictLoad(nodes []int) error {
	path := filepath.Join(r.cluster.Directory, devnet.ClientConfigFileName)
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var config client.ConfigFile
	if err := toml.Unmarshal(data, &config); err != nil {
		return err
	}
	config.Endpoints = r.listEndpoints(nodes)
	if err := os.Remove(path); err != nil {
		return err
	}
	return config.Save(path)
}

// startLoad replays the workload through the SDK, and returns once the first transfer is due. Every
// receipt is verified, and a transfer without one, or a disagreement with the ledger model, is a failure.
func (r *run) startLoad(name string) (*load, error) {
	replay, started := &load{done: make(chan struct{})}, make(chan struct{})
	r.loads.Go(func() {
		defer close(replay.done)
		summary, err := bench.Run(r.ctx, bench.RunOptions{
			WorkloadDirectory: r.getWorkPath(workloadName), OutputDirectory: r.getWorkPath("load-" + name), DevnetDirectory: r.cluster.Directory,
			ReferencePrefix: name + "-", Client: client.Options{MaxBatch: bench.DefaultMaxBatch},
			TrackProgress: func(int, func() int64) func() {
				close(started)
				return func() {}
			},
		})
		if err != nil && r.ctx.Err() == nil {
			r.failf("load %q: %v", name, err)
		}
		if replay.summary = summary; summary != nil {
			if timeline, err := os.ReadFile(filepath.Join(r.getWorkPath("load-"+name), bench.TimelineFileName)); err == nil {
				_ = r.writeOutput("timelines/"+name+".csv", timeline) // The report has the summary anyway.
			}
			r.mutex.Lock()
			defer r.mutex.Unlock()
			r.report.Loads[name] = summary
		}
	})
	select {
	case <-started:
		r.logf("load %q started at %.0f transfers a second", name, r.Rate)
		return replay, nil
	case <-replay.done:
		return nil, fmt.Errorf("load %q did not start", name)
	}
}

// runLoad is startLoad, and waits for the end.
func (r *run) runLoad(name string) (*load, error) {
	replay, err := r.startLoad(name)
	if err == nil {
		<-replay.done
	}
	return replay, err
}

// runBaseline replays the load on an undisturbed cluster. A first replay is slower than later ones,
// which would hide a rise, so one goes before it.
func (r *run) runBaseline() (*load, error) {
	if _, err := r.runLoad("warm-up"); err != nil {
		return nil, err
	}
	return r.runLoad("baseline")
}

// checkP99Rise waits for both replays and compares their p99.
func (r *run) checkP99Rise(baseline, disturbed *load) {
	<-baseline.done
	<-disturbed.done
	if baseline.summary != nil && disturbed.summary != nil {
		if rise := 100 * float64(disturbed.summary.P99Ms/baseline.summary.P99Ms-1); !math.IsNaN(rise) {
			r.checkTarget("p99_rise_percent", rise, maxP99RisePercent)
		}
	}
}
