// Package blackbox checks the promises of docs/guarantees.md from outside a running cluster. A Recorder
// logs what clients send and receive, AuditDisks reads stopped validators' disks, and Check compares
// both with an independent ledger model. All three assume that no validator joins, that nothing else moves
// money during the run, and that faulty validators hold under a third of the power and call DeclareOffense.
package blackbox

import (
	"strconv"
	"strings"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/ledgermodel"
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
	Actions       []*Action
	Reads         []Read
	Listings      []Listing
	// Receipts holds one file for each distinct pair of certificates, and every file whose outcome or
	// Merkle proof the recorder rejected. CheckedReceiptCount also counts those that it discarded.
	Receipts            []Receipt
	CheckedReceiptCount int
	EvidenceLists       []EvidenceList
	// Outages are the intervals in which the fault injector knows that no quorum could communicate.
	Outages []Interval
	// Disruptions are the intervals from the start of any other fault of a validator or the network until the recovery from it.
	Disruptions []Interval
	// ClockFaults are the intervals in which a third of the power or more had a wrong clock.
	ClockFaults []Interval
	// UnansweredReads are the reads of target firms that failed or timed out, and the failed waits for a final outcome.
	UnansweredReads []UnansweredRead
	// FaultCounts says how often each client fault occurred, and FalsifiedFields how often each field of the API was changed.
	FaultCounts, FalsifiedFields map[string]int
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
	// KeyNumber is not 0 in a row that a key with a debit limit signs.
	KeyNumber uint16
	// Conditions are equal in all rows of a group.
	ledgermodel.Conditions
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

func (i Interval) overlaps(other Interval) bool { return i.Start <= other.End && other.Start <= i.End }

// Submission is one call of Client.Submit: a transfer, or an atomic group.
type Submission struct {
	Interval
	Rows []Row
	// Answers has one element for each of Rows.
	Answers []Answer
	// Resolution is set once the client has learned how rows with the status waiting ended.
	Resolution *Resolution
}

// Resolution holds the final answers for waiting rows, which arrived at End.
type Resolution struct {
	End     time.Duration
	Answers []Answer
	// IsOnlyReceipt says that the submission was a repeat, which got the position of the waiting outcomes without their receipts.
	IsOnlyReceipt bool
}

// ActionKind selects what an Action does.
type ActionKind uint8

// The kinds of action.
const (
	PostAction ActionKind = iota
	ApproveAction
	WithdrawAction
	CancelAction
	SetLimitAction
	RotateKeyAction
)

// interimStatus is the status of a post of which a repeat told only that it had been pending or waiting.
const interimStatus = "interim"

// Action is an executed action that bears on settlement.
type Action struct {
	Kind   ActionKind
	Signer ledgermodel.Key
	Answer Answer
	// Reference is that of the trade, or of the row to cancel. Poster names the post to approve or withdraw.
	Reference string
	Poster    uint16
	// Transfers and Conditions are those of a post. Its Resolution is its final result, if it had to wait for one.
	Transfers  []ledgermodel.Transfer
	Conditions ledgermodel.Conditions
	Resolution Answer
	// Key gets a limit of Amount of AssetCode in PeriodMs, or is replaced by the key with the next number.
	Key              ledgermodel.Key
	AssetCode        string
	Amount, PeriodMs uint64
}

// Cause classifies the error of an answer without a position.
type Cause uint8

// The causes.
const (
	NoCause Cause = iota
	TimeoutCause
	ConflictCause
	OtherCause
	DeadlineCause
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

// UnansweredRead is a read that ended with Error.
type UnansweredRead struct {
	Interval
	Error string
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
	// IsResolution says that the file proves the row's final answer, after it has waited.
	IsResolution bool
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

func (s *Submission) getAnswers(isResolution bool) []Answer {
	if isResolution {
		return s.Resolution.Answers
	}
	return s.Answers
}

func (r *Record) getTransfer(row Row) ledgermodel.Transfer {
	return ledgermodel.Transfer{Debit: uint64(row.Debit), Credit: uint64(row.Credit), Amount: uint64(row.Amount), Asset: r.AssetCodes[row.AssetIndex]}
}

func (r Row) getSigner() ledgermodel.Key {
	return ledgermodel.Key{Firm: uint16(r.Firm), Number: uint32(r.KeyNumber)}
}
