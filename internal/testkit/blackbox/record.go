// Package blackbox checks the promises of docs/guarantees.md from outside a running cluster. A Recorder
// logs what clients send and receive, AuditDisks reads stopped validators' disks, and Check compares
// both with an independent ledger model. All three assume the genesis validator set, no other writer
// during the run, and that faulty validators hold under a third of the power and call DeclareOffense.
package blackbox

import (
	"strconv"
	"strings"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// Record is everything that the clients of one run sent and received. Every time.Duration in it is an
// offset from StartTime on the recorder's monotonic clock.
type Record struct {
	GenesisFile     []byte
	StartTime       time.Time
	ReferencePrefix string
	AssetCodes      []string
	// Accounts come from the genesis accounts file; the two balance lists have the same order.
	Accounts        []Account
	OpeningBalances []types.Amount
	// FinalBalances is nil if the final read failed.
	FinalBalances []types.Amount
	Submissions   []*Submission
	Reads         []Read
	Listings      []Listing
	// UnansweredReads describes each read that began after the last fault, and failed.
	UnansweredReads []string
	// HasIsolatedFaults says that each fault began after a full recovery, under a load that the machine can carry. Only then
	// do the recovery times apply.
	HasIsolatedFaults bool
	// Receipts holds one file for each distinct pair of certificates, and every file whose outcome or
	// Merkle proof the recorder rejected. CheckedReceiptCount also counts those that it discarded.
	Receipts            []Receipt
	CheckedReceiptCount int
	EvidenceLists       []EvidenceList
	// Outages are the intervals in which the fault injector knows that no quorum could communicate.
	Outages []Interval
	// FaultCounts says how often each client fault occurred, and FalsifiedFields how often each field of the API was changed.
	FaultCounts, FalsifiedFields map[string]int
	// Settlement is nil without RecordOptions.HasSettlement.
	Settlement *SettlementRecord
}

// Account is one genesis account.
type Account struct {
	ID             types.AccountID
	Firm           types.FirmID
	AssetIndex     uint16
	GenesisBalance types.Amount
}

// Row is one transfer. Rows with equal ReferenceNumber have the same firm, and the same reference or lookalikes.
type Row struct {
	Debit, Credit   types.AccountID
	Amount          types.Amount
	ReferenceNumber uint32
	Firm            types.FirmID
	AssetIndex      uint16
	// Spelling is an index of spellings, or previousSpelling.
	Spelling uint8
}

// spellings are the lookalike forms of a reference.
var spellings = []func(string) string{
	func(text string) string { return text },
	strings.ToUpper,
	func(text string) string { return text + "   " },
	func(text string) string { return text + "\u200b" },
	func(text string) string { return strings.ReplaceAll(text, "-", "\u2013") },
	func(text string) string { return "'" + text },
}

// previousSpelling makes the reference a lookalike of the one with the previous number. The row must have another amount.
const previousSpelling = 255

// Interval is a span of the run.
type Interval struct {
	Start, End time.Duration
}

// Submission is one call of Client.Submit: a transfer, or an atomic group.
type Submission struct {
	Interval
	Rows []Row
	// Answers has one element for each of Rows, or none if the run ended first.
	Answers []Answer
}

// Cause classifies the error of an answer without a position.
type Cause uint8

// The causes.
const (
	NoCause Cause = iota
	TimeoutCause
	ConflictCause
	OtherCause
)

// Answer is the result of one row. It is an acknowledgement if it has a position.
type Answer struct {
	types.Position
	Status string
	Cause  Cause
}

// Read is one balance read or transfer lookup that a single node, or the SDK of a target firm, answered.
type Read struct {
	Interval
	Validator string
	// Height, AccountIDs and Balances describe a balance read.
	Height     types.Height
	AccountIDs []types.AccountID
	Balances   []types.Amount
	// RequestedHeight is 0 in a read of the current state. Owner is set in a read of one account through the SDK.
	RequestedHeight types.Height
	Owner           *Owner
	// ReferenceNumber is not 0 in a lookup, whose Answer is zero for "not found".
	ReferenceNumber uint32
	Spelling        uint8
	Answer          Answer
}

// Owner is what an answer says about an account besides its balance.
type Owner struct {
	ID              types.AccountID
	Firm, AssetCode string
}

// Listing is a statement of one account, or pages of the feed of Firm.
type Listing struct {
	Interval
	Firm        types.FirmID
	IsStatement bool
	AccountID   types.AccountID
	// The range includes From and excludes Until.
	From, Until types.Position
	// IsCurrent is the claim that no entry that was acknowledged before Start lies at or after Until.
	IsCurrent bool
	Entries   []ListedEntry
}

// ListedEntry is one debit or credit of a Listing.
type ListedEntry struct {
	types.Position
	Account, Counterparty      types.AccountID
	IsDebit                    bool
	Amount                     types.Amount
	AssetCode, Firm, Reference string
}

// Receipt is the receipt file of Submissions[SubmissionIndex].Rows[RowIndex].
type Receipt struct {
	SubmissionIndex, RowIndex int
	File                      []byte
}

// EvidenceList holds the offenses in the evidence, pending or committed, that one validator listed at the end of the run.
type EvidenceList struct {
	Validator string
	Offenses  []Offense
}

func (r *Record) getReference(row Row) string {
	if row.Spelling == previousSpelling {
		return " " + r.getReference(Row{ReferenceNumber: row.ReferenceNumber - 1})
	}
	return spellings[int(row.Spelling)%len(spellings)](r.ReferencePrefix + strconv.FormatUint(uint64(row.ReferenceNumber), 10))
}

func (s *Submission) isAcknowledged() bool { return len(s.Answers) > 0 && s.Answers[0].Height != 0 }
