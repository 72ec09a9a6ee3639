package historygen

import (
	"errors"

	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

var errNoAnswer = errors.New("the archive has not answered")

// SilentArchive is a store.Archive whose reads call it, which may block, and then fail.
type SilentArchive func()

// ReadCommit implements store.Archive.
func (a SilentArchive) ReadCommit(types.Height) (*store.Commit, error) {
	a()
	return nil, errNoAnswer
}

// ReadCommitted implements store.Archive.
func (a SilentArchive) ReadCommitted(types.Height) (*store.Committed, error) {
	a()
	return nil, errNoAnswer
}

// ReadConfirm implements store.Archive.
func (a SilentArchive) ReadConfirm(types.Height) (*types.Aggregate, error) {
	a()
	return nil, errNoAnswer
}
