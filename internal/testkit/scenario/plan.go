package scenario

import (
	"encoding/json"
	"os"
	"path/filepath"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// directoryVariable gives a node process the work directory of its scenario.
	directoryVariable = "ZUVARO_SCENARIO_DIRECTORY"
	planFileName      = "plan.json"
	// planPollInterval is how often a node looks for a new plan.
	planPollInterval = 50 * time.Millisecond
)

// plan is what the network loses and what the faulty validators do. The scenario extends it as it runs.
// Validators are indexes into the genesis set.
type plan struct {
	Faulty []int
	// Indexers index every firm.
	Indexers []int
	// RecordsSignatures makes every node write the statements that it signs to its home directory.
	RecordsSignatures bool
	// SiteRoundTrips is nil on the local network. It does not change.
	SiteRoundTrips [][]time.Duration
	// ClockOffsets shift the wall clocks of validators, by name.
	ClockOffsets map[string]time.Duration

	Split      *splitPlan
	Censorship *censorshipPlan
	Flood      *floodPlan
	Attack     *attackPlan
	// Votes only grows. Each is sent once, by the faulty validator that signed it.
	Votes []plannedVote
}

// splitPlan stalls the chain at Height, and then divides the network. Each faulty validator stays on the first side, and
// starts a twin with the same keys on the second.
type splitPlan struct {
	Height     types.Height
	SecondSide []int
	// Rounds is, for each side, the round in which it decides Height. The proposals of earlier rounds are lost, and so
	// are the timeouts of that one.
	Rounds [2]types.Round
	// SecondSideBatch is an encoded batch that only the twins hold, so that their block has a receipt.
	SecondSideBatch []byte
	// FirstSideBatch is one that is valid only from Height on. It gives the first side a receipt even without load.
	FirstSideBatch []byte
	// IsDivided is set once every node is at Height, because the second side could not catch up afterwards.
	IsDivided bool
	// IsReleased lets both sides leave round 0 of Height. Until then its timeouts are lost.
	IsReleased bool
	// AreTwinsSilent stalls the second side.
	AreTwinsSilent bool
}

// censorshipPlan makes faulty proposers omit all evidence. From FirstHeight to LastLossHeight the
// proposals of honest validators are lost, so that only faulty ones build blocks.
type censorshipPlan struct {
	FirstHeight, LastLossHeight types.Height
}

// plannedVote goes to Recipients when its signer starts to decide AtHeight, or at once if it is past that.
type plannedVote struct {
	AtHeight   types.Height
	Vote       types.SignedStatement
	Recipients []int
}

func (r *run) publishPlan() error {
	data, err := json.Marshal(&r.plan)
	if err != nil {
		return err
	}
	path := r.getWorkPath(planFileName)
	if err := os.WriteFile(path+".new", data, 0o600); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

// planReader reads the plan file whenever it has been replaced.
type planReader struct {
	directory string
	lastInfo  os.FileInfo
}

// readIfChanged returns nil if the plan is the one that it returned last.
func (p *planReader) readIfChanged() (*plan, error) {
	path := filepath.Join(p.directory, planFileName)
	info, err := os.Stat(path)
	if err != nil || (p.lastInfo != nil && os.SameFile(info, p.lastInfo) && info.ModTime().Equal(p.lastInfo.ModTime())) {
		return nil, err
	}
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	current := new(plan)
	p.lastInfo = info
	return current, json.Unmarshal(data, current)
}
