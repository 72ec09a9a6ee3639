package scenario

import (
	"cmp"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/evidence"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/assembly"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// censorRunLength is the number of faulty proposers in a row that the scenario aims for.
	censorRunLength = 25
	// graceHeightCount is the number of heights, from the one at which evidence is seen, that may omit it.
	graceHeightCount = evidence.InclusionDelay + 1
	// censorSearchHeights is the number of start heights among which the longest run is chosen.
	censorSearchHeights = 8
	// omissionLogName is the file in a faulty validator's home that has one byte for each block that it censored.
	omissionLogName = "omissions.log"
)

var evidenceCensorshipScenario = definition{
	name: "evidence-censorship", summary: "Up to 25 faulty proposers in a row omit evidence",
	getLoadDuration: func(options *Options) time.Duration { return 12*time.Second + 20*options.BlockInterval },
	execute:         (*run).runCensorship,
}

// censor is a faulty validator's evidence layer: it proposes no evidence and refuses no block.
type censor struct {
	assembly.EvidenceSource
	process *process
}

// SelectEvidence implements assembly.EvidenceSource.
func (c *censor) SelectEvidence(view *schedule.View) []types.Evidence {
	// An attacker's node may hold two proposals of its own key.
	if c.process.plan.Load().Attack != nil {
		return nil
	}
	censorship := c.process.plan.Load().Censorship
	if censorship == nil {
		return c.EvidenceSource.SelectEvidence(view)
	}
	// The offender is excluded once the evidence is committed.
	if view.GetHeight() >= censorship.FirstHeight && view.Excluded.GetCount() == 0 {
		if err := appendByte(filepath.Join(c.process.home.Directory, omissionLogName)); err != nil {
			c.process.logger.Error("cannot count an omission", "error", err)
		}
	}
	return nil
}

// CheckInclusion implements assembly.EvidenceSource.
func (c *censor) CheckInclusion(*schedule.View, []types.Evidence) error { return nil }

func appendByte(path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write([]byte{'.'})
	return cmp.Or(err, file.Close())
}

// censorRun is a choice of faulty validators that follows the proposer schedule.
type censorRun struct {
	firstHeight types.Height
	faulty      []int
	// length counts the consecutive faulty proposers, and needsLoss says that honest ones lie between them.
	length    int
	needsLoss bool
}

// planCensorRun corrupts, within a third of the power, the first proposer of the height at which evidence
// seen at firstHeight is overdue, then those of the heights before it, and then that height's later rounds.
// A small set has no such run, so there the network also loses the honest proposals before that height.
func (r *run) planCensorRun(firstHeight types.Height) censorRun {
	planned, overdue := censorRun{firstHeight: firstHeight}, r.newView(firstHeight+graceHeightCount)
	corrupt := func(validator int) bool {
		if !slices.Contains(planned.faulty, validator) {
			if !r.isUnderOneThird(append(slices.Clone(planned.faulty), validator)) {
				return false
			}
			planned.faulty = append(planned.faulty, validator)
		}
		return true
	}
	if !corrupt(overdue.GetProposer(0)) {
		return planned
	}
	for height := firstHeight; height < overdue.GetHeight(); height++ {
		planned.needsLoss = !corrupt(r.newView(height).GetProposer(0)) || planned.needsLoss
	}
	planned.length = graceHeightCount + 1
	for round := types.Round(1); planned.length < censorRunLength && corrupt(overdue.GetProposer(round)); round++ {
		planned.length++
	}
	return planned
}

func (r *run) runCensorship() error {
	// The run must start after the cluster and the load have, and the faulty validators are fixed before that.
	startHeight := types.Height((3*time.Second+time.Duration(r.ValidatorCount)*150*time.Millisecond)/r.BlockInterval) + 2
	var best censorRun
	for height := startHeight; height < startHeight+censorSearchHeights; height++ {
		if planned := r.planCensorRun(height); planned.length > best.length {
			best = planned
		}
	}
	r.plan.Censorship = &censorshipPlan{FirstHeight: best.firstHeight}
	if best.needsLoss {
		r.plan.Censorship.LastLossHeight = best.firstHeight + graceHeightCount - 1
	}
	if err := r.startCluster(best.faulty); err != nil {
		return err
	}
	expected, err := r.planDoubleVote(best.faulty[0], 1, best.firstHeight, r.branches[0]...)
	if err != nil {
		return err
	}
	r.logf("%d faulty proposers in a row from height %d", best.length, best.firstHeight)
	if err := r.waitForHeight(r.getWitness(), max(best.firstHeight, 8)-7); err != nil {
		return err
	}
	if _, err := r.startLoad("censorship"); err != nil {
		return err
	}
	if _, err := r.checkCommitted("censored_offense", r.getWitness(), best.firstHeight, []offense{expected}); err != nil {
		return err
	}
	omissionCount := 0
	for _, validator := range r.faulty {
		content, _ := os.ReadFile(filepath.Join(r.cluster.GetHomeDirectory(r.getName(validator)), omissionLogName)) // It may have proposed nothing.
		omissionCount += len(content)
	}
	metrics, err := r.readMetrics(r.getWitness())
	if err != nil {
		return err
	}
	r.recordMeasurement("planned_omissions", float64(best.length))
	r.recordMeasurement("omissions", float64(omissionCount))
	r.recordMeasurement("refused_blocks", metrics[refusedBlocksMetric])
	// The schedule passes over a validator whose confirm was late, which on a busy machine can cut the run short.
	r.checkTarget("missing_omissions", float64(max(0, best.length-omissionCount)), 0)
	return r.checkOffenseCount(r.getWitness(), 1)
}
