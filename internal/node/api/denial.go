package api

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"connectrpc.com/connect"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/wait"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// This file keeps the error and the duration of a denial from showing whether another firm has used a reference.

const (
	// referenceDenialTime hides the local reads that only a used reference needs.
	referenceDenialTime = 200 * time.Millisecond
	// maxLookupReadCount covers the archived heights of a first use and of its end, each with the index of its segment.
	maxLookupReadCount = 4
)

var errHiddenReference = errors.New("the reference has no outcome that the caller may read")

// readOtherFirmsTransfer is readTransfer for a reference of firm, whose references the caller may not read.
func (s *service) readOtherFirmsTransfer(ctx context.Context, caller *caller, firm types.FirmID, request *zuvarov1.GetTransferRequest,
) (*connect.Response[zuvarov1.GetTransferResponse], error) {
	if err := s.checkIndexesFirm(firm); err != nil { // The window alone would tell a used reference from an unused one.
		return nil, err
	}
	lookupCtx, cancelLookup := context.WithCancel(ctx)
	var archiveErr error
	isDue := make(chan struct{})
	go func() {
		defer close(isDue)
		if archiveErr = s.waitForDenialTime(lookupCtx); errors.Is(archiveErr, errSilentArchive) {
			cancelLookup() // Its own reads would time out later.
		}
	}()
	defer func() { cancelLookup(); <-isDue }()
	response, err := s.readTransfer(lookupCtx, caller, request)
	if err == nil {
		return response, nil
	}
	if errors.Is(err, errHiddenReference) {
		var covered store.Range
		_, covered, err = s.findReferencesUpTo(lookupCtx, firm, []types.ReferenceQuery{{Reference: request.Reference}}, s.History.GetHeight())
		err = cmp.Or(err, s.checkReferenceCoverage(firm, request.Reference, covered))
	}
	getCall(ctx).releaseTurn()
	<-isDue
	return nil, cmp.Or[error](getCall(ctx).renewTurn(ctx), archiveErr, err, newError(codePermissionDenied,
		"the caller is party to nothing under reference %q of firm %q; only that firm and auditors learn whether it is used", request.Reference, request.Firm))
}

// waitForDenialTime depends on no reference. If the node has pruned heights, it reads a random one, and then waits
// as long as a lookup can take at that speed, or returns the error of that read.
func (s *service) waitForDenialTime(ctx context.Context) error {
	prunedHeight := s.History.GetPrunedHeight()
	if err := wait.ForDelay(ctx, referenceDenialTime); err != nil || prunedHeight == 0 {
		return err
	}
	readCtx, cancel := context.WithTimeout(ctx, archiveTimeout)
	defer cancel()
	startTime := time.Now()
	if _, err := runInArchiveLane(readCtx, func(context.Context) (*verify.CommitProof, error) {
		commit, _, err := s.History.GetCommit(1 + rand.N(prunedHeight))
		return commit, err
	}); err != nil {
		return err
	}
	return wait.ForDelay(ctx, maxLookupReadCount*time.Since(startTime))
}
