package blackbox

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/ledgermodel"
)

// recordedRun is a copy of a run's files, which a test may alter.
type recordedRun struct {
	*Record
	audits []*Audit
}

func readRecordedRun(t *testing.T, directory string) recordedRun {
	record, err := ReadFile[Record](filepath.Join(directory, RecordFileName))
	requireNoError(t, err)
	run := recordedRun{Record: record}
	paths, _ := filepath.Glob(filepath.Join(directory, "*"+AuditFileSuffix))
	for _, path := range paths {
		audit, err := ReadFile[Audit](path)
		requireNoError(t, err)
		run.audits = append(run.audits, audit)
	}
	return run
}

func (r recordedRun) alterRows(alter func(*Row)) {
	for _, submission := range r.Submissions {
		for index := range submission.Rows {
			alter(&submission.Rows[index])
		}
	}
}

func (r recordedRun) alterActions(kind ActionKind, alter func(*Action)) {
	for _, action := range r.Actions {
		if action.Kind == kind {
			alter(action)
		}
	}
}

// plantedViolations break one rule each. Most change what the clients asked for, and keep the cluster's answers and receipts.
var plantedViolations = map[string]struct {
	promise Promise
	// message selects the rule that must fire.
	message string
	alter   func(recordedRun)
}{
	"row settles in a block after its deadline": {Deadlines, "its block the time", func(r recordedRun) {
		r.alterRows(func(row *Row) { row.Deadline = min(row.Deadline, 1) })
	}},
	"backdated block settles after the deadline": {Deadlines, "got its votes", func(r recordedRun) { r.StartTime = r.StartTime.Add(time.Minute) }},
	"row expires early":                          {Deadlines, "its block the time", func(r recordedRun) { r.alterRows(func(row *Row) { row.Deadline *= 2 }) }},
	"waiting row is released out of order": {ModelAgreement, "waited and ended", func(r recordedRun) {
		for _, submission := range r.Submissions {
			if submission.Resolution != nil {
				submission.Resolution.Answers[0].Index++
			}
		}
	}},
	"row that should wait fails": {ModelAgreement, "expected waiting", func(r recordedRun) {
		r.alterRows(func(row *Row) {
			if row.Deadline == 0 {
				row.Deadline, row.WaitsForFunds = 1<<60, true
			}
		})
	}},
	"waiting row never ends": {CompleteRecord, "final outcome", func(r recordedRun) {
		r.Receipts = slices.DeleteFunc(r.Receipts, func(receipt Receipt) bool { return receipt.IsResolution })
		for _, submission := range r.Submissions {
			submission.Resolution = nil
		}
	}},
	"cancellation ends another row": {ModelAgreement, "cancellations", func(r recordedRun) {
		r.alterActions(CancelAction, func(action *Action) { action.Reference += "x" })
	}},
	"gross group overdraws": {ModelAgreement, "expected insufficient_funds", func(r recordedRun) {
		r.alterRows(func(row *Row) { row.IsNet = row.IsNet && row.WaitsForFunds })
	}},
	"posts with different references match": {ModelAgreement, "posts", func(r recordedRun) {
		r.alterActions(PostAction, func(action *Action) { action.Reference += string(rune('a' + action.Signer.Firm)) })
		for _, kind := range []ActionKind{ApproveAction, WithdrawAction} {
			r.alterActions(kind, func(action *Action) { action.Reference += string(rune('a' + action.Poster)) })
		}
	}},
	"matched trade settles twice": {ExactlyOnce, "clients know of", func(r recordedRun) {
		for _, audit := range r.audits {
			for _, disk := range audit.Disks {
				for index, block := range disk.Blocks {
					if slices.ContainsFunc(r.Actions, func(action *Action) bool {
						return action.Kind == PostAction && action.Answer.Height == block.Height && action.Answer.Status == ledgermodel.Settled
					}) {
						disk.Blocks[index].ExecutedCount += 2
					}
				}
			}
		}
	}},
	"key exceeds its limit": {ModelAgreement, "expected debit_limit_exceeded", func(r recordedRun) {
		r.alterActions(SetLimitAction, func(action *Action) { action.Amount = 0 })
	}},
}

func TestConditionsHoldUnderFaultsAndEachPlantedViolationIsCaught(t *testing.T) {
	options := newSerialOptions(t)
	options.HasConditions, options.Rate, options.FaultDuration = true, 600, 2*time.Second
	options.Parameters = map[string]uint64{"epoch_length": 40}
	noFault := fault{"no fault", (*scenario).waitForFaultDuration}
	report := expectNoViolation(t, slices.Concat(quorumFaults, []fault{wipeMinority, killWholeCluster, noFault, noFault, noFault}), options)
	for _, name := range []string{
		"status_expired", "status_waiting", "status_debit_limit_exceeded", "later_settled", "later_expired", "cancellations_withdrawn",
		"net_groups_settled", "posts_settled", "trade_lookups", "limited_key_rotations_settled",
	} {
		if report.Counts[name] == 0 {
			t.Errorf("the run has no %s", name)
		}
	}
	for name, test := range plantedViolations {
		t.Run(name, func(t *testing.T) {
			run := readRecordedRun(t, options.OutputDirectory)
			test.alter(run)
			report, err := Check(run.Record, run.audits)
			requireNoError(t, err)
			if found := report.Violations[test.promise]; found == nil || !strings.Contains(strings.Join(found.Examples, "\n"), test.message) {
				t.Errorf("expected a violation of %s with %q, got: %v", test.promise, test.message, report.GetError())
			}
		})
	}
}
