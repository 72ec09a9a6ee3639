package api

import (
	"context"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// archiveTimeout bounds a call's wait for one read of the archive, including the wait for its turn.
const archiveTimeout = 10 * time.Second

// archiveError is the failure of a read that needs the archive.
type archiveError struct{ error }

func (e archiveError) Unwrap() error { return e.error }

var errSilentArchive = newError(codeNodeBehind, "the height is pruned, and the node's archive has not answered within %v", archiveTimeout)

// readArchived runs read, which needs the archive, in a turn of archiveLane, and returns in a turn of the call's own lane.
func readArchived[T any](ctx context.Context, read func(context.Context) (*T, error)) (value *T, err error) {
	err = waitWithoutTurn(ctx, archiveTimeout, func(ctx context.Context) (err error) {
		value, err = runInArchiveLane(ctx, read)
		return err
	})
	return value, err
}

// runInArchiveLane does not use the call's own turn. A read that outlasts ctx keeps its slot, so that a silent archive
// blocks only that lane and a bounded number of goroutines.
func runInArchiveLane[T any](ctx context.Context, read func(context.Context) (*T, error)) (*T, error) {
	turn, err := getCall(ctx).account.WaitForTurn(ctx, archiveLane, turnQuantum, false)
	if err != nil {
		return nil, errSilentArchive
	}
	var result *T
	done := make(chan error, 1)
	go func() {
		defer turn.End(0)
		var err error
		result, err = read(ctx)
		done <- err
	}()
	select {
	case err := <-done:
		if err != nil {
			return nil, archiveError{err}
		}
		return result, nil
	case <-ctx.Done():
		return nil, errSilentArchive
	}
}

// readCommit returns the header and commit certificate of a committed height.
func (s *service) readCommit(ctx context.Context, height types.Height) (*verify.CommitProof, error) {
	read := func(context.Context) (*verify.CommitProof, error) {
		commit, _, err := s.History.GetCommit(height)
		return commit, err
	}
	if height <= s.History.GetPrunedHeight() {
		return readArchived(ctx, read)
	}
	return read(ctx)
}
