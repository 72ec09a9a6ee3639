// Package blackbox checks the promises of docs/guarantees.md from outside a running cluster. A Recorder
// logs what clients send and receive, AuditDisks reads stopped validators' disks, and Check compares
// both with an independent ledger model. All three assume the genesis validator set, no other writer
// during the run, and that faulty validators hold under a third of the power and call DeclareOffense.
package blackbox

import (
	"strconv"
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
	// Receipts holds one file for each distinct pair of certificates, and every file whose outcome or
	// Merkle proof the recorder rejected. CheckedReceiptCount also counts those that it discarded.
	Receipts            []Receipt
	CheckedReceiptCount int
	EvidenceLists       []EvidenceList
	// Outages are the intervals in which the fault injector knows that no quorum could communicate.
	Outages []Interval
}

// Account is one genesis account.
type Account struct {
	ID             types.AccountID
	Firm           types.FirmID
	AssetIndex     uint16
	GenesisBalance types.Amount
}

// Row is one transfer. Rows with equal ReferenceNumber have the same firm and reference.
type Row struct {
	Debit, Credit   types.AccountID
	Amount          types.Amount
	ReferenceNumber uint32
	Firm            types.FirmID
	AssetIndex      uint16
}

// Interval is a span of the run.
type Interval struct {
	Start, End time.Duration
}

// Submission is one call of Client.Submit: a transfer, or an atomic group.
type Submission struct {
	Interval
	Rows []Row
	// Answers has one element for each of Rows.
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

// Read is one balance read or transfer lookup that a single node answered.
type Read struct {
	Interval
	Validator string
	// Height, AccountIDs and Balances describe a balance read.
	Height     types.Height
	AccountIDs []types.AccountID
	Balances   []types.Amount
	// ReferenceNumber is not 0 in a lookup, whose Answer is zero for "not found".
	ReferenceNumber uint32
	Answer          Answer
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

func (r *Record) getReference(number uint32) string {
	return r.ReferencePrefix + strconv.FormatUint(uint64(number), 10)
}

func (s *Submission) isAcknowledged() bool { return len(s.Answers) > 0 && s.Answers[0].Height != 0 }
