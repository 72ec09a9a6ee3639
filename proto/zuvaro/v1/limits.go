// Package zuvarov1 holds the messages of the public API and its limits.
package zuvarov1

import "time"

// The limits of one call. A request beyond them fails with ERROR_CODE_LIMIT_EXCEEDED.
const (
	// MaxSubmitBytes bounds the request of SubmitBatches and SubmitBatch.
	MaxSubmitBytes = 4 << 20
	// MaxEvidenceBytes bounds the request of SubmitEvidence.
	MaxEvidenceBytes = 8 << 20
	// MaxRequestBytes bounds every other request.
	MaxRequestBytes = 1 << 20

	// MaxSubmitBatches bounds the batches of SubmitBatches.
	MaxSubmitBatches = 4096
	// MaxReceiptFileRows bounds the rows of a SubmitBatch call that asks for receipt files.
	MaxReceiptFileRows = 256
	// MaxReferences bounds the references of CheckReferences.
	MaxReferences = 10_000
	// MaxReceiptPositions bounds the positions of GetReceipts.
	MaxReceiptPositions = 4096
	// MaxHistoryProofs bounds the heights of GetHistoryProofs.
	MaxHistoryProofs = 256
	// MaxAccounts bounds the ids of GetAccounts and LookUpAccounts.
	MaxAccounts = 20_000
	// MaxPageSize bounds the outcomes in a page of GetStatement and ReadFeed, and the elements in a page of a list.
	MaxPageSize = 10_000
	// MaxEvidenceFiles bounds the proof files of SubmitEvidence.
	MaxEvidenceFiles = 4
	// MaxEvidenceVotes bounds the votes of SubmitEvidence.
	MaxEvidenceVotes = 32_768
)

// A submission waits DefaultSubmitTimeout unless it sets timeout_ms, which is capped at MaxSubmitTimeout.
const (
	DefaultSubmitTimeout = 30 * time.Second
	MaxSubmitTimeout     = 120 * time.Second
)

// ErrorCodeHeader is the response header or gRPC trailer that repeats the ErrorCode of a failed call.
const ErrorCodeHeader = "Zuvaro-Error-Code"
