package blackbox

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/proofchain"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// The indexes of the fixture's submissions.
const (
	paymentIndex = iota
	overdraftIndex
	timedOutIndex
	groupIndex
	resendIndex
	conflictIndex
	repeatIndex
	lastIndex
)

// fixture is a correct run on four validators of powers 2, 2, 1 and 1, with real signatures. The last one
// sends a double vote at height 1, which height 2 commits.
type fixture struct {
	*Record
	chain *proofchain.Chain
	// fork is the chain before its last block.
	fork  *proofchain.Chain
	audit *Audit
}

func newInterval(startSeconds, endSeconds int) Interval {
	return Interval{time.Duration(startSeconds) * time.Second, time.Duration(endSeconds) * time.Second}
}

func newAcknowledgement(height types.Height, index uint32, status string) Answer {
	return Answer{Position: types.Position{Height: height, Index: index}, Status: status}
}

func newFixture(t testing.TB) *fixture {
	f := &fixture{chain: proofchain.New(types.NewDefaultParameters(), 2, 2, 1, 1)}
	genesisFile, err := json.Marshal(f.chain.Genesis)
	if err != nil {
		t.Fatal(err)
	}
	newRow := func(number uint32, debit, credit types.AccountID, amount types.Amount) Row {
		return Row{Debit: debit, Credit: credit, Amount: amount, ReferenceNumber: number}
	}
	firm := f.chain.Genesis.Firms[0].Name
	newEntry := func(height types.Height, index uint32, account types.AccountID, isDebit bool, amount types.Amount, reference string) ListedEntry {
		return ListedEntry{types.Position{Height: height, Index: index}, account, 3 - account, isDebit, amount, "USD", firm, reference}
	}
	f.Record = &Record{
		GenesisFile: genesisFile, StartTime: time.UnixMilli(1_800_000_000_000), ReferencePrefix: "r", AssetCodes: []string{"USD"},
		Accounts:        []Account{{ID: 1, GenesisBalance: 100}, {ID: 2}},
		OpeningBalances: []types.Amount{100, 0}, FinalBalances: []types.Amount{48, 52},
		Submissions: []*Submission{
			paymentIndex:   {newInterval(0, 1), []Row{newRow(1, 1, 2, 60)}, []Answer{newAcknowledgement(1, 0, "settled")}},
			overdraftIndex: {newInterval(0, 1), []Row{newRow(2, 1, 2, 50)}, []Answer{newAcknowledgement(1, 1, "insufficient_funds")}},
			timedOutIndex:  {newInterval(0, 1), []Row{newRow(3, 2, 1, 5)}, []Answer{{Status: "unknown", Cause: TimeoutCause}}},
			groupIndex: {newInterval(2, 3), []Row{newRow(4, 2, 1, 7), newRow(5, 1, 2, 3)},
				[]Answer{newAcknowledgement(2, 1, "settled"), newAcknowledgement(2, 2, "settled")}},
			resendIndex:   {newInterval(2, 3), []Row{newRow(3, 2, 1, 5)}, []Answer{newAcknowledgement(2, 0, "settled")}},
			conflictIndex: {newInterval(2, 3), []Row{newRow(1, 1, 2, 61)}, []Answer{{Status: "refused", Cause: ConflictCause}}},
			repeatIndex:   {newInterval(2, 3), []Row{newRow(1, 1, 2, 60)}, []Answer{newAcknowledgement(1, 0, "settled")}},
			lastIndex:     {newInterval(7, 12), []Row{newRow(6, 1, 2, 1)}, []Answer{newAcknowledgement(3, 0, "settled")}},
		},
		Reads: []Read{
			{Interval: newInterval(4, 5), Height: 2, AccountIDs: []types.AccountID{1}, Balances: []types.Amount{49}},
			{Interval: newInterval(4, 5), ReferenceNumber: 3, Answer: newAcknowledgement(2, 0, "settled")},
			{Interval: newInterval(7, 8), ReferenceNumber: 6},
			{Interval: newInterval(4, 5), ReferenceNumber: 3, Spelling: 1},
			{Interval: newInterval(4, 5), RequestedHeight: 1, Height: 1, AccountIDs: []types.AccountID{1}, Balances: []types.Amount{40}, Owner: &Owner{1, firm, "USD"}},
		},
		Listings: []Listing{
			{Interval: newInterval(4, 5), IsStatement: true, AccountID: 2, From: types.Position{Height: 1}, Until: types.Position{Height: 3}, IsCurrent: true, Entries: []ListedEntry{
				newEntry(1, 0, 2, false, 60, "r1"), newEntry(2, 0, 2, true, 5, "r3"), newEntry(2, 1, 2, true, 7, "r4"), newEntry(2, 2, 2, false, 3, "r5"),
			}},
			{Interval: newInterval(4, 5), From: types.Position{Height: 2, Index: 1}, Until: types.Position{Height: 2, Index: 2}, Entries: []ListedEntry{
				newEntry(2, 1, 2, true, 7, "r4"), newEntry(2, 1, 1, false, 7, "r4"),
			}},
		},
		CheckedReceiptCount: 7, Outages: []Interval{newInterval(6, 10)},
	}
	var blocks []StoredBlock
	for _, indexes := range [][]int{{paymentIndex, overdraftIndex}, {resendIndex, groupIndex}, {lastIndex}} {
		f.fork = f.chain.Clone()
		block := f.chain.AppendBlock(f.buildOutcomes(t, indexes...)...)
		f.Receipts = append(f.Receipts, Receipt{indexes[0], 0, f.chain.NewReceiptFile(block.GetHeight(), 0).Encode()})
		blocks = append(blocks, StoredBlock{Height: block.GetHeight(), NextContextHash: block.NextContext.GetHash(), ExecutedCount: len(block.Outcomes)})
	}
	offense := Offense{f.chain.Genesis.Validators.GetValidator(3).Name, 1, types.Equivocation.String()}
	blocks[1].Evidence = [][]Offense{{offense}}
	f.audit = &Audit{ChainID: f.chain.ID, Label: "last", StartTime: f.StartTime.Add(time.Minute)}
	for _, validator := range f.chain.Genesis.Validators.GetValidators() {
		f.audit.Disks = append(f.audit.Disks, Disk{Validator: validator.Name, Blocks: slices.Clone(blocks)})
		f.EvidenceLists = append(f.EvidenceLists, EvidenceList{validator.Name, []Offense{offense}})
	}
	f.audit.Disks[3].Offenses = []SentOffense{{offense, 1}}
	return f
}

func (f *fixture) buildOutcomes(t testing.TB, submissionIndexes ...int) (outcomes []types.Outcome) {
	for _, submissionIndex := range submissionIndexes {
		submission := f.Submissions[submissionIndex]
		for index, row := range submission.Rows {
			outcome := proofchain.NewOutcome(f.getReference(row), row.Amount)
			outcome.Transfer.Debit, outcome.Transfer.Credit = row.Debit, row.Credit
			if err := outcome.Status.UnmarshalText([]byte(submission.Answers[index].Status)); err != nil {
				t.Fatal(err)
			}
			if len(submission.Rows) > 1 {
				outcome.GroupSize, outcome.GroupIndex = uint16(len(submission.Rows)), uint16(index)
			}
			outcomes = append(outcomes, outcome)
		}
	}
	return outcomes
}

func (f *fixture) runCheck(t *testing.T) *Report {
	t.Helper()
	report, err := Check(f.Record, []*Audit{f.audit})
	if err != nil {
		t.Fatal(err)
	}
	return report
}

func (f *fixture) getAnswer(submissionIndex int) *Answer {
	return &f.Submissions[submissionIndex].Answers[0]
}
