package api

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"connectrpc.com/connect"

	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/history"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/referencetable"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/statements"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
)

// defaultRetryDelay is suggested for a transient error whose cause gives no better estimate.
const defaultRetryDelay = 250 * time.Millisecond

const (
	codeInvalidRequest     = zuvarov1.ErrorCode_ERROR_CODE_INVALID_REQUEST
	codeLimitExceeded      = zuvarov1.ErrorCode_ERROR_CODE_LIMIT_EXCEEDED
	codeMalformedBatch     = zuvarov1.ErrorCode_ERROR_CODE_MALFORMED_BATCH
	codeInvalidSignature   = zuvarov1.ErrorCode_ERROR_CODE_INVALID_SIGNATURE
	codeUnauthorizedSigner = zuvarov1.ErrorCode_ERROR_CODE_UNAUTHORIZED_SIGNER
	codeBatchExpired       = zuvarov1.ErrorCode_ERROR_CODE_BATCH_EXPIRED
	codeReferenceUsed      = zuvarov1.ErrorCode_ERROR_CODE_REFERENCE_USED
	codeReferenceDamaged   = zuvarov1.ErrorCode_ERROR_CODE_REFERENCE_DAMAGED
	codeOtherBranch        = zuvarov1.ErrorCode_ERROR_CODE_OTHER_BRANCH
	codeOverloaded         = zuvarov1.ErrorCode_ERROR_CODE_OVERLOADED
	codeNodeBehind         = zuvarov1.ErrorCode_ERROR_CODE_NODE_BEHIND
	codeOutcomeUnknown     = zuvarov1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN
	codeInvalidCredential  = zuvarov1.ErrorCode_ERROR_CODE_INVALID_CREDENTIAL
	codePermissionDenied   = zuvarov1.ErrorCode_ERROR_CODE_PERMISSION_DENIED
	codeNotFound           = zuvarov1.ErrorCode_ERROR_CODE_NOT_FOUND
	codeHistoryUnavailable = zuvarov1.ErrorCode_ERROR_CODE_HISTORY_UNAVAILABLE
	codeInvalidEvidence    = zuvarov1.ErrorCode_ERROR_CODE_INVALID_EVIDENCE
	codeInternal           = zuvarov1.ErrorCode_ERROR_CODE_INTERNAL
)

var connectCodes = map[zuvarov1.ErrorCode]connect.Code{
	codeInvalidRequest:     connect.CodeInvalidArgument,
	codeLimitExceeded:      connect.CodeInvalidArgument,
	codeMalformedBatch:     connect.CodeInvalidArgument,
	codeInvalidSignature:   connect.CodeInvalidArgument,
	codeUnauthorizedSigner: connect.CodePermissionDenied,
	codeBatchExpired:       connect.CodeFailedPrecondition,
	codeReferenceUsed:      connect.CodeAlreadyExists,
	codeReferenceDamaged:   connect.CodeInvalidArgument,
	codeOtherBranch:        connect.CodeFailedPrecondition,
	codeOverloaded:         connect.CodeResourceExhausted,
	codeNodeBehind:         connect.CodeUnavailable,
	codeOutcomeUnknown:     connect.CodeDeadlineExceeded,
	codeInvalidCredential:  connect.CodeUnauthenticated,
	codePermissionDenied:   connect.CodePermissionDenied,
	codeNotFound:           connect.CodeNotFound,
	codeHistoryUnavailable: connect.CodeFailedPrecondition,
	codeInvalidEvidence:    connect.CodeInvalidArgument,
	codeInternal:           connect.CodeInternal,
}

// resourceErrors are failures of the machine, after which the same call can succeed.
var resourceErrors = []error{syscall.ENOSPC, syscall.EDQUOT, syscall.EIO, syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM}

// maxMessageLength bounds the characters of an error, which can quote a request. The SDK reads at most 32 KiB of an error.
const maxMessageLength = 2000

// apiError is an error with its public code.
type apiError struct {
	code       zuvarov1.ErrorCode
	message    string
	retryDelay time.Duration
}

func (e *apiError) Error() string { return e.message }

func newError(code zuvarov1.ErrorCode, format string, arguments ...any) *apiError {
	err := &apiError{code: code, message: fmt.Sprintf("%.*s", maxMessageLength, fmt.Sprintf(format, arguments...))}
	if code == codeOverloaded || code == codeNodeBehind {
		err.retryDelay = defaultRetryDelay
	}
	return err
}

// checkCount refuses a repeated field with more than limit entries.
func checkCount(field string, count, limit int) error {
	if count > limit {
		return newError(codeLimitExceeded, "%s has %d entries, the limit is %d", field, count, limit)
	}
	return nil
}

// classifyError returns the public form of err. It logs an unexpected error and withholds its text,
// which may name files of the node.
func (s *service) classifyError(err error) *apiError {
	if known, isKnown := errors.AsType[*apiError](err); isKnown {
		return known
	}
	switch {
	case errors.Is(err, history.ErrUnavailable):
		return newError(codeHistoryUnavailable, "%v", err)
	case errors.Is(err, statements.ErrNotKept):
		return newError(codeHistoryUnavailable, "%v; a follower that indexes the firm keeps statements for all time", err)
	case errors.Is(err, history.ErrBehind), errors.Is(err, statements.ErrPending), errors.Is(err, referencetable.ErrUnavailable),
		errors.Is(err, context.DeadlineExceeded), errors.Is(err, context.Canceled):
		return newError(codeNodeBehind, "node at height %d cannot answer yet: %v", s.History.GetHeight(), err)
	case errors.As(err, new(archiveError)):
		s.Logger.Warn("cannot read a pruned height from the archive", "error", err)
		return newError(codeNodeBehind, "the height is pruned, and the node's archive is unavailable; the cause is in the log of the node")
	case slices.ContainsFunc(resourceErrors, func(cause error) bool { return errors.Is(err, cause) }):
		s.Logger.Error("API call failed", "error", err)
		return newError(codeNodeBehind, "the node's storage is unavailable; the cause is in the log of the node")
	default:
		s.Logger.Error("API call failed", "error", err)
		return newError(codeInternal, "internal error; the cause is in the log of the node")
	}
}

// describeError returns the message that reports err.
func (s *service) describeError(err error) *zuvarov1.Error {
	classified := s.classifyError(err)
	s.metrics.errorCount.WithLabelValues(classified.code.String()).Inc()
	return &zuvarov1.Error{
		Code: classified.code, Message: classified.message,
		RetryAfterMs: uint32(classified.retryDelay.Milliseconds()), NodeHeight: uint64(s.History.GetHeight()),
	}
}

// convertError returns the error that fails a call because of err.
func (s *service) convertError(err error) error {
	if _, isConverted := errors.AsType[*connect.Error](err); isConverted || err == nil {
		return err
	}
	description := s.describeError(err)
	converted := connect.NewError(connectCodes[description.Code], errors.New(description.Message))
	converted.Meta().Set(zuvarov1.ErrorCodeHeader, description.Code.String())
	if description.RetryAfterMs > 0 {
		converted.Meta().Set("Retry-After", fmt.Sprint((description.RetryAfterMs+999)/1000))
	}
	if detail, err := connect.NewErrorDetail(description); err == nil {
		converted.AddDetail(detail)
	}
	return converted
}
