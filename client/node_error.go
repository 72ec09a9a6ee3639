package client

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
)

// maxErrorTextBytes bounds the text that an endpoint contributes to an error.
const maxErrorTextBytes = 500

// NodeError is a node's refusal of a request or a batch. It is a claim, not a proof.
type NodeError struct {
	URL  string
	Code zuvarov1.ErrorCode
	// Message is shortened, and its unprintable characters are escaped.
	Message    string
	RetryAfter time.Duration
}

func (e *NodeError) Error() string {
	return fmt.Sprintf("node %s answered %s: %.300q", e.URL, strings.ToLower(strings.TrimPrefix(e.Code.String(), "ERROR_CODE_")), e.Message)
}

// Is makes ERROR_CODE_NOT_FOUND match ErrNotFound, and ERROR_CODE_UNAUTHORIZED_SIGNER match ErrUnauthorized.
func (e *NodeError) Is(target error) bool {
	return (target == ErrNotFound && e.Code == zuvarov1.ErrorCode_ERROR_CODE_NOT_FOUND) ||
		(target == ErrUnauthorized && e.Code == zuvarov1.ErrorCode_ERROR_CODE_UNAUTHORIZED_SIGNER)
}

// permanentCodes blame the request, so repeating it cannot help unless the node is wrong.
var permanentCodes = []zuvarov1.ErrorCode{
	zuvarov1.ErrorCode_ERROR_CODE_INVALID_REQUEST, zuvarov1.ErrorCode_ERROR_CODE_LIMIT_EXCEEDED,
	zuvarov1.ErrorCode_ERROR_CODE_MALFORMED_BATCH, zuvarov1.ErrorCode_ERROR_CODE_INVALID_SIGNATURE,
	zuvarov1.ErrorCode_ERROR_CODE_UNAUTHORIZED_SIGNER, zuvarov1.ErrorCode_ERROR_CODE_REFERENCE_USED,
	zuvarov1.ErrorCode_ERROR_CODE_INVALID_CREDENTIAL, zuvarov1.ErrorCode_ERROR_CODE_PERMISSION_DENIED,
	zuvarov1.ErrorCode_ERROR_CODE_NOT_FOUND, zuvarov1.ErrorCode_ERROR_CODE_INVALID_EVIDENCE, zuvarov1.ErrorCode_ERROR_CODE_REFERENCE_DAMAGED,
}

// getErrorCode returns the code of a NodeError, and ERROR_CODE_UNSPECIFIED for any other error.
func getErrorCode(err error) zuvarov1.ErrorCode {
	if nodeError, isNodeError := errors.AsType[*NodeError](err); isNodeError {
		return nodeError.Code
	}
	return zuvarov1.ErrorCode_ERROR_CODE_UNSPECIFIED
}

func isPermanent(err error) bool { return slices.Contains(permanentCodes, getErrorCode(err)) }

func lacksHistory(err error) bool {
	return getErrorCode(err) == zuvarov1.ErrorCode_ERROR_CODE_HISTORY_UNAVAILABLE
}

// getRetryDelay returns the delay that a node asked for, at least minimum and at most maxRetryDelay.
func getRetryDelay(err error, minimum time.Duration) time.Duration {
	if nodeError, isNodeError := errors.AsType[*NodeError](err); isNodeError {
		minimum = max(minimum, nodeError.RetryAfter)
	}
	return min(minimum, maxRetryDelay)
}

// sanitizeText shortens text that an endpoint may have chosen, and escapes what a terminal or a log would interpret.
func sanitizeText(text string) string {
	var builder strings.Builder
	for _, character := range text {
		switch {
		case builder.Len() >= maxErrorTextBytes:
			return builder.String() + "..."
		case strconv.IsPrint(character):
			builder.WriteRune(character)
		default:
			builder.WriteString(strings.Trim(strconv.QuoteRune(character), "'"))
		}
	}
	return builder.String()
}

// callError is a failed call without a NodeError. The text of cause can quote any part of the response.
type callError struct {
	url   string
	cause error
}

func (e *callError) Error() string {
	return fmt.Sprintf("node %s: %s", e.url, sanitizeText(e.cause.Error()))
}

func (e *callError) Unwrap() error { return e.cause }

func (n *node) newError(detail *zuvarov1.Error) *NodeError {
	return &NodeError{
		URL: n.URL, Code: detail.GetCode(), Message: sanitizeText(detail.GetMessage()), RetryAfter: time.Duration(detail.GetRetryAfterMs()) * time.Millisecond,
	}
}

// convertError turns the error of a call into a NodeError if the node sent one, and otherwise into a callError. It is idempotent.
func (n *node) convertError(err error) error {
	if _, isConverted := errors.AsType[*callError](err); isConverted || getErrorCode(err) != zuvarov1.ErrorCode_ERROR_CODE_UNSPECIFIED {
		return err
	}
	if connectError, isConnectError := errors.AsType[*connect.Error](err); isConnectError {
		message := new(zuvarov1.Error)
		for _, detail := range connectError.Details() {
			// A null in the JSON is a nil detail, and Value would decode any registered type.
			if detail != nil && detail.Type() == string(proto.MessageName(message)) && proto.Unmarshal(detail.Bytes(), message) == nil {
				return n.newError(message)
			}
		}
	}
	return &callError{url: n.URL, cause: err}
}
