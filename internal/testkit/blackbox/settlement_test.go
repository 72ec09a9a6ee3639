package blackbox

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// findEnd returns the first awaited end, and the answer that had shown its instruction as open.
func findEnd(r *SettlementRecord) (end, open *SettlementAnswer) {
	end = &r.Answers[slices.IndexFunc(r.Answers, func(answer SettlementAnswer) bool { return answer.Kind == EndAnswer })]
	return end, &r.Answers[slices.IndexFunc(r.Answers, func(answer SettlementAnswer) bool {
		return answer.Kind == SubmissionAnswer && answer.Key == end.Key && (answer.Status == client.StatusWaiting || answer.Status == client.StatusPending)
	})]
}

// afterRun is an interval that follows every acknowledgement.
var afterRun = Interval{time.Hour, time.Hour}

// settlementDefects each change a correct record.
var settlementDefects = map[string]struct {
	expected     Promise
	changeRecord func(r *SettlementRecord)
}{
	"blocks are missing from the chain": {SettlementRules, func(r *SettlementRecord) { r.Blocks = append(r.Blocks[:3:3], r.Blocks[len(r.Blocks)/2:]...) }},
	"an end has another status": {ExactlyOnce, func(r *SettlementRecord) {
		end, _ := findEnd(r)
		end.Status = types.StatusGroupFailed.String()
	}},
	"a wait gives no end": {CompleteRecord, func(r *SettlementRecord) {
		end, open := findEnd(r)
		end.Answer = open.Answer
	}},
	"an ended instruction reads as open": {CurrentReads, func(r *SettlementRecord) {
		_, open := findEnd(r)
		open.Kind, open.Interval = LookupAnswer, afterRun
	}},
	"an ended instruction is listed": {CurrentReads, func(r *SettlementRecord) {
		end, _ := findEnd(r)
		r.Reads = append(r.Reads, SettlementRead{Interval: afterRun, Reader: end.Firm, IsInstructionList: true, Instructions: []ListedInstruction{{Key: end.Key}}})
	}},
	"an executed row is refused": {RefusalIsCertain, func(r *SettlementRecord) {
		_, open := findEnd(r)
		open.Answer = Answer{Status: client.StatusRefused, Cause: ConflictCause}
	}},
	"a party does not find its legs": {CompleteListings, func(r *SettlementRecord) {
		for _, answer := range r.Answers {
			r.Reads = append(r.Reads, SettlementRead{Interval: afterRun, Reader: answer.Firm, LegsOf: answer.Key})
		}
	}},
	"a firm reads another's legs": {OwnLegsOnly, func(r *SettlementRecord) {
		for _, answer := range r.Answers {
			if answer.Kind == EndAnswer {
				r.Reads = append(r.Reads, SettlementRead{Reader: (answer.Firm + 1) % 4, Positions: []types.Position{answer.Position}})
			}
		}
	}},
	"a reservation is wrong": {ModelAgreement, func(r *SettlementRecord) {
		r.Reads = append(r.Reads, SettlementRead{Height: 1, Accounts: []AccountState{{Balance: 1000, Reserved: 1001}}})
	}},
	"a feed omits an entry": {CompleteListings, func(r *SettlementRecord) { r.Listings[0].Entries = r.Listings[0].Entries[1:] }},
}

func TestSettlementUnderFaultsBreaksNoPromiseAndEachSeededDefectIsCaught(t *testing.T) {
	options := newSmallOptions(t)
	options.HasSettlement = true
	report := expectNoViolation(t, []fault{restartInTurn, wipeMinority, killWholeCluster}, options)
	for _, name := range []string{"ledger: row ended as expired", "settlement_reads", "booked_entries", "falsified_values"} {
		if report.Counts[name] == 0 {
			t.Errorf("the run has no %s", name)
		}
	}
	audit, err := ReadFile[Audit](filepath.Join(options.OutputDirectory, "stop2"+AuditFileSuffix))
	requireNoError(t, err)
	for name, defect := range settlementDefects {
		record, err := ReadFile[Record](filepath.Join(options.OutputDirectory, RecordFileName))
		requireNoError(t, err)
		defect.changeRecord(record.Settlement)
		if report, err := Check(record, []*Audit{audit}); err != nil || report.Violations[defect.expected] == nil {
			t.Errorf("%s: got error %v, expected a violation of %s", name, err, defect.expected)
		}
	}
}
