package blackbox

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

func TestCorrectRecordPasses(t *testing.T) {
	f := newFixture(t)
	f.moveEvidence(21)            // The last height within the promise.
	f.audit.Disks[3].Blocks = nil // Five sixths of the power remain.
	if err := f.runCheck(t).GetError(); err != nil {
		t.Fatal(err)
	}
}

// alterLastReceipt replaces the receipt of height 3.
func (f *fixture) alterLastReceipt(alter func(*verify.ProofFile)) {
	file := f.chain.NewReceiptFile(3, 0)
	alter(file)
	f.Receipts[2].File = file.Encode()
}

func TestEveryDoctoredRecordIsCaught(t *testing.T) {
	for name, test := range map[string]struct {
		promise Promise
		// message selects the rule that must fire.
		message string
		alter   func(*fixture)
	}{
		"two transfers at one position": {OneOrder, "shares the position", func(f *fixture) { f.getAnswer(overdraftIndex).Index = 0 }},
		"order against real time":       {OneOrder, "first sent after", func(f *fixture) { f.Submissions[groupIndex].Interval = newInterval(4, 5) }},
		"certified receipts of a fork": {OneOrder, "different contexts", func(f *fixture) {
			f.fork.AppendBlock(f.buildOutcomes(t, lastIndex, paymentIndex)...)
			f.Receipts = append(f.Receipts, Receipt{lastIndex, 0, f.fork.NewReceiptFile(3, 0).Encode()})
		}},
		"disks disagree": {OneOrder, "another disk", func(f *fixture) { f.audit.Disks[3].Blocks[1].NextContextHash[0]++ }},
		"disks hold another block": {OneOrder, "not the acknowledged one", func(f *fixture) {
			f.alterBlocks(func(block *StoredBlock) { block.NextContextHash[0]++ })
		}},
		"resend executes again":           {ExactlyOnce, "was acknowledged as", func(f *fixture) { f.getAnswer(repeatIndex).Height = 3 }},
		"other content gets the receipt":  {ExactlyOnce, "was acknowledged as", func(f *fixture) { *f.getAnswer(conflictIndex) = *f.getAnswer(paymentIndex) }},
		"same content is called conflict": {ExactlyOnce, "as a conflict", func(f *fixture) { *f.getAnswer(repeatIndex) = *f.getAnswer(conflictIndex) }},
		"execution that no client saw":    {ExactlyOnce, "clients know of", func(f *fixture) { f.alterBlocks(func(block *StoredBlock) { block.ExecutedCount++ }) }},
		"lookup finds another outcome":    {ExactlyOnce, "found reference", func(f *fixture) { f.Reads[1].Answer.Index++ }},
		"group is split":                  {AtomicGroups, "group", func(f *fixture) { f.Submissions[groupIndex].Answers[1].Index++ }},
		"group settles in part":           {AtomicGroups, "group", func(f *fixture) { f.getAnswer(groupIndex).Status = "insufficient_funds" }},
		"overdraft settles":               {ModelAgreement, "expected insufficient_funds", func(f *fixture) { f.getAnswer(overdraftIndex).Status = "settled" }},
		"read has a wrong balance":        {ModelAgreement, "at height 2", func(f *fixture) { f.Reads[0].Balances[0]++ }},
		"read omits an account":           {ModelAgreement, "at height 2", func(f *fixture) { f.Reads[0].Balances = nil }},
		"acknowledged transfer is lost":   {ModelAgreement, "final balance", func(f *fixture) { f.FinalBalances = []types.Amount{49, 51} }},
		"refused transfer executes":       {ModelAgreement, "final balance", func(f *fixture) { *f.getAnswer(resendIndex) = Answer{Status: "refused"} }},
		"resend of a paid row is refused": {RefusalIsCertain, "reference 1", func(f *fixture) { *f.getAnswer(repeatIndex) = Answer{Status: "refused", Cause: OtherCause} }},
		"lookalike gets the receipt":      {ExactlyOnce, "was acknowledged as", func(f *fixture) { f.Submissions[repeatIndex].Rows[0].Spelling = 1 }},
		"lookup finds a lookalike":        {ExactlyOnce, "found reference", func(f *fixture) { f.Reads[1].Spelling = 1 }},
		"past balance of another height":  {ModelAgreement, "requested height 2", func(f *fixture) { f.Reads[4].RequestedHeight = 2 }},
		"account has another asset":       {ModelAgreement, "described an account", func(f *fixture) { f.Reads[4].Owner.AssetCode = "EUR" }},
		"statement omits an entry":        {CompleteListings, "from entry 0", func(f *fixture) { f.Listings[0].Entries = f.Listings[0].Entries[1:] }},
		"feed names another payer":        {CompleteListings, "from entry 1", func(f *fixture) { f.Listings[1].Entries[1].Firm = "other" }},
		"feed ends early":                 {CurrentReads, "before an acknowledged entry", func(f *fixture) { f.Listings[1].IsCurrent = true }},
		"money is created":                {Conservation, "by 1 minor", func(f *fixture) { f.FinalBalances[0]++ }},
		"money was lost before the run":   {Conservation, "by -1 minor", func(f *fixture) { f.OpeningBalances[0]-- }},
		"stale but consistent balance":    {CurrentReads, "height 1", func(f *fixture) { f.Reads[0].Height, f.Reads[0].Balances[0] = 1, 40 }},
		"not found after acknowledgement": {CurrentReads, "did not find", func(f *fixture) { f.Reads[1].Answer = Answer{} }},
		"read older than an earlier read": {CurrentReads, "did not find", func(f *fixture) { f.Reads[0].Height = 3 }},
		"timeout is called refused":       {TimeoutIsUnknown, "refused", func(f *fixture) { f.getAnswer(timedOutIndex).Status = "refused" }},
		"failure without a position":      {TimeoutIsUnknown, "failed", func(f *fixture) { *f.getAnswer(timedOutIndex) = Answer{Status: "failed"} }},
		"receipt of another transfer":     {ValidReceipts, "it proves", func(f *fixture) { f.Receipts[0].File = f.chain.NewReceiptFile(1, 1).Encode() }},
		"receipt with a wrong leaf":       {ValidReceipts, "results root", func(f *fixture) { f.alterLastReceipt(func(file *verify.ProofFile) { file.Receipt.Outcome.Salt[0]++ }) }},
		"receipt with a wrong signature": {ValidReceipts, "certificates", func(f *fixture) {
			f.alterLastReceipt(func(file *verify.ProofFile) { file.Receipt.Confirm = file.Commit.Aggregate })
		}},
		"receipt with the next commit in place of the confirm": {ValidReceipts, "certificates: {Result:valid", func(f *fixture) {
			next := f.chain.AppendBlock()
			f.alterLastReceipt(func(file *verify.ProofFile) {
				file.Receipt.Confirm, file.Receipt.Successor = types.Aggregate{}, &verify.Successor{Payload: next.Header.Payload, Commit: next.Commit}
				file.Version = file.GetRequiredVersion()
			})
		}},
		"height without a receipt":                     {ValidReceipts, "height 3", func(f *fixture) { f.Receipts = f.Receipts[:2] }},
		"row without a receipt":                        {ValidReceipts, "6 receipts", func(f *fixture) { f.CheckedReceiptCount-- }},
		"block on exactly two thirds":                  {Durability, "height 3 on 4 of 6", func(f *fixture) { f.audit.Disks[0].Blocks = f.audit.Disks[0].Blocks[:2] }},
		"one disk is audited twice":                    {Durability, "4 of 6", func(f *fixture) { f.audit.Disks[0] = f.audit.Disks[1] }},
		"listed accusation of an honest validator":     {NoFalseAccusation, "lists", func(f *fixture) { f.EvidenceLists[2].Offenses[0].Validator = f.audit.Disks[0].Validator }},
		"listed fork report":                           {NoFalseAccusation, "lists", func(f *fixture) { f.EvidenceLists[2].Offenses[0].Validator = "" }},
		"committed accusation of an honest validator":  {NoFalseAccusation, "block 2", func(f *fixture) { f.audit.Disks[3].Offenses = nil }},
		"faulty validator is named for another height": {NoFalseAccusation, "block 2", func(f *fixture) { f.audit.Disks[3].Offenses[0].Height++ }},
		"offense is never committed":                   {OffenseCommitsOnce, "no audited block", func(f *fixture) { f.alterBlocks(func(block *StoredBlock) { block.Evidence = nil }) }},
		"offense is committed late":                    {OffenseCommitsOnce, "21 heights later", func(f *fixture) { f.moveEvidence(22) }},
		"offense is committed twice": {OffenseCommitsOnce, "again", func(f *fixture) {
			f.alterBlocks(func(block *StoredBlock) { block.Evidence = append(block.Evidence, block.Evidence[0]) })
		}},
		"acknowledgement within an outage": {QuorumRequired, "reference 6", func(f *fixture) { f.Submissions[lastIndex].End = 9 * time.Second }},
		"unknown is never resolved":        {CompleteRecord, "no definite outcome", func(f *fixture) { *f.getAnswer(resendIndex) = *f.getAnswer(timedOutIndex) }},
		"no final balances":                {CompleteRecord, "final balances", func(f *fixture) { f.FinalBalances = nil }},
		"no reads":                         {CompleteRecord, "0 reads", func(f *fixture) { f.Reads = nil }},
		"read after the last fault fails":  {AvailableReads, "has no answer", func(f *fixture) { f.UnansweredReads = []string{"timeout"} }},
		"too few evidence lists":           {CompleteRecord, "their evidence", func(f *fixture) { f.EvidenceLists = f.EvidenceLists[1:] }},
		"receipt signed by exactly two thirds": {ValidReceipts, "certificates", func(f *fixture) {
			f.alterLastReceipt(func(file *verify.ProofFile) {
				file.Commit = f.chain.SignCommit(&file.Header, f.chain.Genesis.Validators, 0, 1)
			})
		}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			test.alter(f)
			report := f.runCheck(t)
			if found := report.Violations[test.promise]; found == nil || !strings.Contains(strings.Join(found.Examples, "\n"), test.message) {
				t.Errorf("expected a violation of %s with %q, got: %v", test.promise, test.message, report.GetError())
			}
		})
	}
}

// alterBlocks changes height 2 on every disk.
func (f *fixture) alterBlocks(alter func(*StoredBlock)) {
	for _, disk := range f.audit.Disks {
		alter(&disk.Blocks[1])
	}
}

// moveEvidence moves the evidence of height 2 to a new block of height on the first disk.
func (f *fixture) moveEvidence(height types.Height) {
	disk := &f.audit.Disks[0]
	disk.Blocks = append(disk.Blocks, StoredBlock{Height: height, Evidence: disk.Blocks[1].Evidence})
	f.alterBlocks(func(block *StoredBlock) { block.Evidence = nil })
}

func TestLaterRepairDoesNotHideALossAtAnEarlierAudit(t *testing.T) {
	for keptCount, isDurable := range map[int]bool{2: true, 1: false} {
		f, early := newFixture(t), newFixture(t).audit
		early.Label, early.StartTime = "early", f.StartTime.Add(9*time.Second)
		for index := range early.Disks {
			early.Disks[index].Blocks = early.Disks[index].Blocks[:keptCount]
		}
		report, err := Check(f.Record, []*Audit{f.audit, early})
		if err != nil || (report.Violations[Durability] == nil) != isDurable {
			t.Errorf("with %d blocks at the early audit: report %+v, error %v", keptCount, report, err)
		}
	}
}

func TestResumeTimeRunsFromTheStartThatCompletesAQuorum(t *testing.T) {
	f := newFixture(t)
	f.Outages = nil
	for index, startMs := range []int{9000, 10_000, 8000, 11_500} { // Powers 1, 2 and 2 are up at 10 s.
		start := f.StartTime.Add(time.Duration(startMs) * time.Millisecond)
		f.audit.Disks[index].Starts = []ProcessStart{{Time: f.StartTime.Add(-time.Hour)}, {Time: start, VotingTime: start.Add(time.Second), IsWiped: index == 3}}
	}
	summary := f.runCheck(t).FormatSummary()
	for _, expected := range []string{"after height 2: 9000 ms, ended 2000 ms after", "restarted validators: 0 stopped before voting, 3 voted", "1 voted again (median 1000 ms"} {
		if !strings.Contains(summary, expected) {
			t.Errorf("the summary lacks %q:\n%s", expected, summary)
		}
	}
}

func TestRecoveryTimesAreRequiredAfterIsolatedFaults(t *testing.T) {
	// The outage ends at 10 s, and its row is acknowledged at 12 s.
	startValidator := func(votingDelay time.Duration, isWiped bool) func(*fixture) {
		return func(f *fixture) {
			start := f.StartTime.Add(20 * time.Second)
			f.audit.Disks[3].Starts = []ProcessStart{{Time: start, VotingTime: start.Add(votingDelay), IsWiped: isWiped}}
		}
	}
	for name, test := range map[string]struct {
		isLate bool
		alter  func(*fixture)
	}{
		"resume at the limit":  {false, func(f *fixture) { f.Submissions[lastIndex].End = 15 * time.Second }},
		"late resume":          {true, func(f *fixture) { f.Submissions[lastIndex].End = 15*time.Second + time.Millisecond }},
		"no resume":            {true, func(f *fixture) { f.Outages = append(f.Outages, newInterval(13, 14)) }},
		"restart at the limit": {false, startValidator(10*time.Second, false)},
		"late restart":         {true, startValidator(10*time.Second+time.Millisecond, false)},
		"wipe at the limit":    {false, startValidator(30*time.Second, true)},
		"late wipe":            {true, startValidator(30*time.Second+time.Millisecond, true)},
		"no vote":              {true, func(f *fixture) { f.audit.Disks[3].Starts = []ProcessStart{{Time: f.StartTime.Add(20 * time.Second)}} }},
	} {
		f := newFixture(t)
		f.HasIsolatedFaults = true
		if test.alter(f); (f.runCheck(t).Violations[RecoveryTimes] != nil) != test.isLate {
			t.Errorf("%s: late is %t, got: %v", name, test.isLate, f.runCheck(t).GetError())
		}
	}
}

// The last submission has executed at height 3, but the run ended before its answer.
func TestRecordWithAnUnansweredSubmissionGetsAVerdict(t *testing.T) {
	for expected, alter := range map[Promise]func(*fixture){
		CompleteRecord: func(*fixture) {},
		ModelAgreement: func(f *fixture) { f.Reads[0].Balances[0]++ },
		ExactlyOnce: func(f *fixture) {
			for _, disk := range f.audit.Disks {
				disk.Blocks[2].ExecutedCount++
			}
		},
		CompleteListings: func(f *fixture) { f.Listings[0].Entries = f.Listings[0].Entries[1:] },
		Durability:       func(f *fixture) { f.audit.Disks[0].Blocks = f.audit.Disks[0].Blocks[:1] },
	} {
		f := newFixture(t)
		f.Reads = append(f.Reads,
			Read{Interval: newInterval(13, 14), ReferenceNumber: 6, Answer: *f.getAnswer(lastIndex)},
			Read{Interval: newInterval(13, 14), Height: 3, AccountIDs: []types.AccountID{1}, Balances: []types.Amount{48}})
		f.Listings[0].Until.Height = 4
		f.Listings[0].Entries = append(f.Listings[0].Entries, ListedEntry{Position: f.getAnswer(lastIndex).Position})
		f.Submissions[lastIndex].End, f.Submissions[lastIndex].Answers = 0, nil
		f.Receipts, f.CheckedReceiptCount = f.Receipts[:2], f.CheckedReceiptCount-1
		alter(f)
		report := f.runCheck(t)
		if report.Violations[expected] == nil || report.Violations[CompleteRecord] == nil || (expected == CompleteRecord && len(report.Violations) > 1) {
			t.Errorf("expected a violation of %s, got: %v", expected, report.GetError())
		}
	}
}

func TestFilesOfAnotherKindChainOrLengthAreRefused(t *testing.T) {
	f, directory := newFixture(t), t.TempDir()
	getPath := func(name string) string { return filepath.Join(directory, name) }
	requireNoError(t, WriteFile(getPath("record"), f.Record))
	requireNoError(t, WriteFile(getPath("audit"), f.audit))
	f.audit.ChainID[0]++
	requireNoError(t, WriteFile(getPath("foreign"), f.audit))
	data, err := os.ReadFile(getPath("audit"))
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(getPath("truncated"), data[:len(data)-1], 0o600))
	for name, isValid := range map[string]bool{"audit": true, "record": false, "foreign": false, "truncated": false} {
		if _, err := CheckFiles(getPath("record"), []string{getPath(name)}, nil); (err == nil) != isValid {
			t.Errorf("audit file %q gives error %v", name, err)
		}
	}
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
