package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"connectrpc.com/connect"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/evidencenet"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	maxShortVoteCount = 16
	// estimatedVoteCost predicts the wait for one vote's check once the burst is spent, so that short submissions pass long ones.
	estimatedVoteCost = 4 * time.Millisecond
	// evidenceArchiveTimeout bounds all waits of one submission for the archive, so that a fork has its answer within 10 s.
	evidenceArchiveTimeout = 5 * time.Second
)

// SubmitEvidence implements zuvarov1connect.EvidenceServiceHandler.
func (s *service) SubmitEvidence(ctx context.Context, request *connect.Request[zuvarov1.SubmitEvidenceRequest],
) (*connect.Response[zuvarov1.SubmitEvidenceResponse], error) {
	submission, err := decodeEvidenceSubmission(request.Msg)
	if err != nil {
		return nil, err
	}
	submission.Caller = evidencenet.Caller{Name: getCall(ctx).connection.address}
	if tenant := getCall(ctx).tenant; !tenant.IsAnonymous {
		submission.Caller = evidencenet.Caller{Name: tenant.Name, HasCredential: true}
	}
	submission.WaitForAdmission = func(hasVotes bool) error {
		if getCall(ctx).releaseTurn(); !hasVotes {
			return nil
		}
		lane, voteCount := longVoteLane, len(submission.Votes)
		if voteCount <= maxShortVoteCount {
			lane = voteLane
		}
		return getCall(ctx).enterLaneWithEstimate(ctx, lane, 0, time.Duration(voteCount)*estimatedVoteCost)
	}
	submission.RunArchiveRead = newArchiveReadRunner(ctx)
	result, err := s.Evidence.Submit(ctx, submission)
	// The answer must not queue behind the submissions that wait for their checks.
	getCall(ctx).releaseTurn()
	getCall(ctx).lane = evidenceLane
	if err = cmp.Or(convertEvidenceError(err), getCall(ctx).renewTurn(ctx)); err != nil {
		return nil, err
	}
	return connect.NewResponse(&zuvarov1.SubmitEvidenceResponse{
		Cases: convertCases(result.Cases), DeferredCount: uint32(result.DeferredCount),
		UnexaminedCount: uint32(result.UnexaminedCount), ExpiredCount: uint32(result.ExpiredCount),
	}), nil
}

// newArchiveReadRunner returns the evidencenet.Submission.RunArchiveRead of a call. No wait holds a slot of evidenceLane.
func newArchiveReadRunner(ctx context.Context) func(read func()) error {
	remainingTime := evidenceArchiveTimeout
	errSilent := fmt.Errorf("its archive has not answered within %v", evidenceArchiveTimeout)
	return func(read func()) error {
		if remainingTime <= 0 {
			return errSilent
		}
		startTime := time.Now()
		archiveContext, cancel := context.WithTimeout(ctx, remainingTime)
		defer cancel()
		_, err := readArchived(archiveContext, func(context.Context) (*struct{}, error) {
			read()
			return new(struct{}), nil
		})
		if remainingTime -= time.Since(startTime); err != nil {
			return cmp.Or(getCall(ctx).renewTurn(ctx), errSilent)
		}
		return nil
	}
}

func decodeEvidenceSubmission(request *zuvarov1.SubmitEvidenceRequest) (submission evidencenet.Submission, err error) {
	if err := checkCount("proof_files", len(request.ProofFiles), zuvarov1.MaxEvidenceFiles); err != nil {
		return submission, err
	}
	if err := checkCount("votes", len(request.Votes), zuvarov1.MaxEvidenceVotes); err != nil {
		return submission, err
	}
	for _, text := range request.ProofFiles {
		submission.ProofFiles = append(submission.ProofFiles, []byte(text))
	}
	submission.Votes = make([]types.SignedStatement, len(request.Votes))
	for index, encoded := range request.Votes {
		if submission.Votes[index], err = codec.Decode(encoded, types.ReadSignedStatement); err != nil {
			return submission, newError(codeInvalidEvidence, "vote %d: %v", index+1, err)
		}
	}
	return submission, nil
}

// ListEvidence implements zuvarov1connect.EvidenceServiceHandler.
func (s *service) ListEvidence(ctx context.Context, request *connect.Request[zuvarov1.ListEvidenceRequest],
) (*connect.Response[zuvarov1.ListEvidenceResponse], error) {
	list, err := s.Evidence.ListCases(ctx, int(min(request.Msg.Offset, math.MaxInt32)))
	if err != nil {
		return nil, convertEvidenceError(err)
	}
	return connect.NewResponse(&zuvarov1.ListEvidenceResponse{
		Cases: limitPageBytes(convertCases(list.Cases)), TotalCount: uint32(list.TotalCount), DamagedCount: uint32(list.DamagedCount),
		MissingHeightCount: uint64(list.MissingHeightCount),
	}), nil
}

// ExportEvidence implements zuvarov1connect.EvidenceServiceHandler.
func (s *service) ExportEvidence(ctx context.Context, request *connect.Request[zuvarov1.ExportEvidenceRequest],
) (*connect.Response[zuvarov1.ExportEvidenceResponse], error) {
	file, err := s.Evidence.ExportCase(ctx, request.Msg.Id)
	if err != nil {
		return nil, convertEvidenceError(err)
	}
	return connect.NewResponse(&zuvarov1.ExportEvidenceResponse{ProofFile: string(file.Encode())}), nil
}

func convertEvidenceError(err error) error {
	switch {
	case errors.Is(err, evidencenet.ErrInvalidSubmission):
		return newError(codeInvalidEvidence, "%v", err)
	case errors.Is(err, evidencenet.ErrOverloaded):
		return newError(codeOverloaded, "%v", err)
	case errors.Is(err, evidencenet.ErrNotStored), errors.Is(err, evidencenet.ErrNotCompared), errors.Is(err, evidencenet.ErrIncomplete),
		errors.Is(err, evidencenet.ErrUnverifiedProofs):
		return newError(codeNodeBehind, "%v", err)
	case errors.Is(err, evidencenet.ErrCaseNotFound):
		return newError(codeNotFound, "on this node, %.200v", err)
	default:
		return err
	}
}

func convertCases(cases []evidencenet.Case) []*zuvarov1.EvidenceCase {
	messages := make([]*zuvarov1.EvidenceCase, len(cases))
	for index := range cases {
		described, verdict := &cases[index], &cases[index].Verdict
		message := &zuvarov1.EvidenceCase{
			Id: described.ID, Class: verdict.Class, Height: uint64(verdict.Height), CulpritPower: uint64(verdict.CulpritPower),
			TotalPower: uint64(verdict.TotalPower), State: string(described.State), CommittedHeight: uint64(described.CommittedHeight),
		}
		for _, culprit := range verdict.Culprits {
			message.Culprits = append(message.Culprits, &zuvarov1.Culprit{Validator: culprit.Validator, Firm: culprit.Firm, Power: uint64(culprit.Power)})
		}
		if described.File != nil {
			message.ProofFile = string(described.File.Encode())
		}
		messages[index] = message
	}
	return messages
}
