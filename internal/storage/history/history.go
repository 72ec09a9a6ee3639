// Package history serves committed blocks, their results and their certificates to the API.
//
// The last few blocks stay in memory as execution produced them; older ones are decoded from the
// store into a byte-bounded cache. Callers can wait for a height and for its confirm certificate.
package history

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// recentBlockCount covers a submitter that wakes up one block late.
const recentBlockCount = 2

var (
	// ErrBehind means that the node has not yet reached a height or its confirm certificate.
	ErrBehind = errors.New("not reached yet")
	// ErrUnavailable means that the node does not store a committed height.
	ErrUnavailable = errors.New("not stored on this node")
)

// Store reads committed heights. Its errors match store.ErrNotFound for a height that it lacks.
type Store interface {
	ReadCommit(types.Height) (*store.Commit, error)
	ReadCommitted(types.Height) (*store.Committed, error)
	ReadConfirm(types.Height) (*types.Aggregate, error)
	GetPrunedHeight() types.Height
}

// Config holds the dependencies of a History.
type Config struct {
	Store Store
	// Height is the last height that the state has committed. After damage it can be below the tip of Store.
	Height types.Height
	// GetView, if set, returns the view of the next height, from which FindSuccessor learns that a certificate can still be signed.
	GetView func() *schedule.View
	// RequestConfirm asks the network for the missing confirm certificate of a committed height. It
	// must not block. The certificate arrives through HandleConfirm.
	RequestConfirm func(types.Height)
	// ConfirmRetryInterval is the time after a commit, and after a request, before RequestConfirm is
	// called for that height. The default is one second.
	ConfirmRetryInterval time.Duration
	// CacheBytes bounds the blocks that were read from the store, beyond the last one. The default is 32 MiB.
	CacheBytes int
}

// History is safe for concurrent use. Its Handle methods never block on I/O.
type History struct {
	config Config
	loader *blockLoader

	mutex           sync.Mutex
	height          types.Height
	confirmedHeight types.Height
	recentBlocks    [recentBlockCount]*Block
	confirms        *simplelru.LRU[types.Height, *confirmState]
	// changed is closed and replaced at each new height and each new confirm certificate.
	changed chan struct{}
}

// New returns a history that starts at config.Height.
func New(config Config) *History {
	if config.ConfirmRetryInterval <= 0 {
		config.ConfirmRetryInterval = time.Second
	}
	if config.CacheBytes <= 0 {
		config.CacheBytes = defaultCacheBytes
	}
	return &History{
		config: config, loader: newBlockLoader(config.Store, config.CacheBytes), height: config.Height,
		confirms: newLRU[*confirmState](maxCachedConfirms), changed: make(chan struct{}),
	}
}

// HandleCommit publishes a block that the state has committed and the store holds.
func (h *History) HandleCommit(result *chain.Result, certificate types.Certificate) {
	height := result.Block.GetHeight()
	block := &Block{Block: result.Block, Certificate: certificate, NextContext: result.NextView.Context, Results: result.Results}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.recentBlocks[height%recentBlockCount] = block
	h.height = max(h.height, height)
	h.getConfirmState(height).nextRequestTime = time.Now().Add(h.config.ConfirmRetryInterval)
	h.getConfirmState(height - 1).successorTime = time.Now().Add(newHeightConfirmTimeout)
	if block.Participation != nil {
		h.addConfirm(height-1, block.Participation)
	}
	h.notifyWaiters()
}

// HandleSnapshot publishes the height of a snapshot that the state has installed.
func (h *History) HandleSnapshot(height types.Height) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.height = max(h.height, height)
	h.notifyWaiters()
}

func (h *History) notifyWaiters() {
	close(h.changed)
	h.changed = make(chan struct{})
}

// GetHeight returns the last committed height.
func (h *History) GetHeight() types.Height {
	height, _ := h.WatchChanges()
	return height
}

// GetPrunedHeight returns the height up to which reads wait for the archive. That wait obeys no context.
func (h *History) GetPrunedHeight() types.Height { return h.config.Store.GetPrunedHeight() }

// WatchChanges returns the last committed height, and a channel that is closed at the next commit or
// confirm certificate.
func (h *History) WatchChanges() (types.Height, <-chan struct{}) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.height, h.changed
}

// WaitForHeight returns once height is committed, or ErrBehind when ctx ends.
func (h *History) WaitForHeight(ctx context.Context, height types.Height) error {
	for {
		current, changed := h.WatchChanges()
		if current >= height {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return fmt.Errorf("height %d is %w", height, ErrBehind)
		}
	}
}

// FindRecentBlock returns the block of height if it is among the last ones, and otherwise nil.
func (h *History) FindRecentBlock(height types.Height) *Block {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if block := h.recentBlocks[height%recentBlockCount]; block != nil && block.GetHeight() == height {
		return block
	}
	return nil
}

// GetBlock returns the committed block of height with its results.
func (h *History) GetBlock(ctx context.Context, height types.Height) (*Block, error) {
	if block := h.FindRecentBlock(height); block != nil {
		return block, nil
	}
	if height > h.GetHeight() {
		return nil, fmt.Errorf("height %d is %w", height, ErrBehind)
	}
	return h.loader.getBlock(ctx, height)
}

// GetCommit returns the header and commit certificate of height and the context of the next height,
// without reading the body.
func (h *History) GetCommit(height types.Height) (*verify.CommitProof, *types.Context, error) {
	if block := h.FindRecentBlock(height); block != nil {
		return &verify.CommitProof{Header: block.Header, Commit: block.Certificate}, &block.NextContext, nil
	}
	if height > h.GetHeight() {
		return nil, nil, fmt.Errorf("height %d is %w", height, ErrBehind)
	}
	commit, err := h.config.Store.ReadCommit(height)
	if err != nil {
		return nil, nil, convertStoreError(height, err)
	}
	return &verify.CommitProof{Header: commit.Header, Commit: commit.Certificate}, &commit.NextContext, nil
}

// FindNextContextHash returns the hash of the context after height, or the zero hash. It never waits for the archive.
func (h *History) FindNextContextHash(height types.Height) (hash types.Hash) {
	if source, isSupported := h.config.Store.(interface {
		FindNextContextHash(types.Height) (types.Hash, error)
	}); isSupported {
		hash, _ = source.FindNextContextHash(height) // An unreadable hash is unknown.
	}
	return hash
}

func convertStoreError(height types.Height, err error) error {
	if errors.Is(err, store.ErrNotFound) {
		return fmt.Errorf("height %d is %w", height, ErrUnavailable)
	}
	return fmt.Errorf("read height %d: %w", height, err)
}

func newLRU[V any](capacity int) *simplelru.LRU[types.Height, V] {
	cache, err := simplelru.NewLRU[types.Height, V](capacity, nil)
	if err != nil {
		panic(fmt.Sprintf("create cache with capacity %d: %v", capacity, err))
	}
	return cache
}
