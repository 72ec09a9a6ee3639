package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/referencefile"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// Client is a connection to one chain. It is safe for concurrent use.
type Client struct {
	genesis *types.Genesis
	chainID types.Hash
	options Options
	firms   map[string]*firm
	// minOtherFirms is Config.MinOtherFirms with its default.
	minOtherFirms int
	// readKeys are presented with balance reads.
	readKeys   []FirmKey
	pool       *nodePool
	chain      *chainTracker
	blocks     blockSelector
	witnesses  witnessTracker
	linger     *lingerPolicy
	dispatcher dispatcher
	stalls     stallDetector
	// keylessQueue takes the drafts for which the client holds no key.
	keylessQueue *firmQueue
	// capacity has one unit for each row that may be pending.
	capacity *semaphore.Weighted
	receipts receiptQueue

	// lifetime ends with ErrClosed or a ForkError as its cause.
	lifetime      context.Context
	stop          context.CancelCauseFunc
	tasks         sync.WaitGroup
	startMonitor  sync.Once
	forkDirectory string
	fork          atomic.Pointer[ForkError]
	handleFork    sync.Once

	// pendingRowCount rows have no result. activeRowCount of them had no backlog, and activeJobCount jobs are of kind lingerJob.
	pendingRowCount atomic.Int64
	activeJobCount  atomic.Int64
	activeRowCount  atomic.Int64
	counters        counters
	// feedStallCount reads of the feed have ended with a short page since the last one that met none.
	feedStallCount atomic.Int64

	feedPages, statementPages pageSizer
	feedPrefetcher            feedPrefetcher
	followers                 followerFinder
}

// firm is a firm whose key the client holds.
type firm struct {
	FirmKey
	signer types.Signer
	// trustedNodes are the nodes that may answer its reference checks, in order of preference.
	trustedNodes []*node
	// ownNodes get its batches. selectionCount rotates through them.
	ownNodes       []*node
	selectionCount atomic.Uint64
	ownChecks      ownCheckHistory
	// ownCheckDelay is that of the reference checks at own nodes.
	ownCheckDelay peakDelay
	checks        checkQueue
	queue         *firmQueue
	ends          endWatcher
	// earlierReferences were used on the chain's predecessors.
	earlierReferences referencefile.File
}

type counters struct {
	signatures, signedRows, referenceChecks, submissions, resends atomic.Uint64
}

// Statistics counts a client's work since its creation.
type Statistics struct {
	// SignatureCount and SignedRowCount cover all signed batches, also those signed again after expiry.
	SignatureCount uint64
	SignedRowCount uint64
	// ReferenceCheckCount and SubmissionCount count requests; ResendCount of the submissions repeated batches.
	ReferenceCheckCount uint64
	SubmissionCount     uint64
	ResendCount         uint64
	// VerifiedBlockCount counts verifications of a block's certificates.
	VerifiedBlockCount uint64
}

// New validates config and returns a client, without using the network. The caller must Close it.
func New(config Config, options Options) (*Client, error) {
	if config.Genesis == nil || len(config.Endpoints) == 0 {
		return nil, errors.New("client config needs a genesis and at least one endpoint")
	}
	minOtherFirms := cmp.Or(config.MinOtherFirms, DefaultMinOtherFirms)
	if minOtherFirms < DefaultMinOtherFirms {
		return nil, fmt.Errorf("client config has min_other_firms = %d, expected at least %d", minOtherFirms, DefaultMinOtherFirms)
	}
	parameters := &config.Genesis.Parameters
	if err := options.applyDefaults(parameters); err != nil {
		return nil, err
	}
	anchor, err := verify.NewGenesisAnchor(config.Genesis, types.BLSScheme{})
	if err != nil {
		return nil, err
	}
	c := &Client{
		genesis: config.Genesis, chainID: anchor.GetChainID(), options: options, firms: map[string]*firm{}, minOtherFirms: minOtherFirms,
		linger:   newLingerPolicy(options.Linger, options.MaxLinger, parameters.GetBlockInterval()),
		capacity: semaphore.NewWeighted(int64(options.MaxPending)), forkDirectory: config.ForkDirectory,
		receipts: receiptQueue{slots: semaphore.NewWeighted(maxReceiptRequests), waitingRows: map[firmHeight][]*queuedReceipt{}},
	}
	c.chain = newChainTracker(newEpochFollower(anchor, config.StateDirectory), c.stopAtFork)
	if c.pool, err = newNodePool(config, options.HedgeDelay); err != nil {
		return nil, err
	}
	if err := c.addKeys(config.Keys); err != nil {
		return nil, err
	}
	c.lifetime, c.stop = context.WithCancelCause(context.Background())
	c.chain.saved = loadSavedBlocks(c.lifetime, config.StateDirectory, c.chainID, c.options)
	c.blocks = blockSelector{lifetime: c.lifetime, chain: c.chain, pool: c.pool}
	if c.genesis.GetContextVersion() >= types.ContextVersion4 {
		c.blocks.genesisBlock.hash = c.chainID
	}
	c.witnesses.client = c
	c.stalls.pool, c.stalls.blockInterval = c.pool, parameters.GetBlockInterval()
	c.initializeDispatcher()
	c.warnOfMissingWitnesses()
	return c, nil
}

func (c *Client) addKeys(keys []FirmKey) error {
	var auditorKey *crypto.Ed25519PrivateKey
	for _, key := range keys {
		if c.firms[key.Firm] != nil || (key.Firm == "" && auditorKey != nil) {
			return fmt.Errorf("client config has two keys for firm %q, expected at most one", key.Firm)
		}
		if key.Firm == "" && key.PrivateKey != nil {
			auditorKey = key.PrivateKey
			continue
		}
		signer, err := key.getSigner(c.genesis)
		if err != nil {
			return err
		}
		trustedNodes := c.pool.getTrustedNodes(key.Firm)
		if len(trustedNodes) == 0 {
			return fmt.Errorf("firm %q trusts no endpoint for its reference checks; name it in an endpoint's firm or trusted_by", key.Firm)
		}
		genesisFirm := getGenesisFirm(c.genesis, key.Firm)
		earlierReferences, err := referencefile.DecodeForChain(key.UsedReferences, c.genesis, genesisFirm)
		if err == nil {
			earlierReferences, err = earlierReferences.WithLookalikes(key.UsedLookalikes, genesisFirm)
		}
		if err != nil {
			return err
		}
		f := &firm{FirmKey: key, signer: signer, trustedNodes: trustedNodes, earlierReferences: earlierReferences}
		f.ownNodes = slices.DeleteFunc(slices.Clone(trustedNodes), func(n *node) bool { return !n.isOwnedBy(key.Firm) })
		f.checks.pendingErr = c.getQuorum(key.Firm).newError(errors.New("too few nodes have answered so far"))
		f.queue = newFirmQueue(&f.checks, &c.pool.uplink, len(keys))
		f.ends = endWatcher{client: c, firm: f, watches: map[string][]*endWatch{}}
		f.checks.uploads, f.queue.index = &f.queue.uploads, len(c.firms)
		f.checks.lookUp = func(ctx context.Context, transfers []types.Transfer, minHeight types.Height) (*indexAnswer, error) {
			return c.lookUpReferences(ctx, f, transfers, minHeight)
		}
		c.firms[key.Firm], c.readKeys = f, append(c.readKeys, key)
	}
	if auditorKey != nil {
		c.readKeys = []FirmKey{{PrivateKey: auditorKey}}
	}
	return nil
}

// GetGenesis returns the trust anchor.
func (c *Client) GetGenesis() *types.Genesis { return c.genesis }

// GetCloseCause returns ErrClosed or a ForkError once the client refuses every call, and nil before that.
func (c *Client) GetCloseCause() error { return context.Cause(c.lifetime) }

// GetVerifiedHeight returns the highest height whose commit certificate the client has verified.
func (c *Client) GetVerifiedHeight() types.Height { return c.chain.getHeight() }

// GetStatistics returns the current counters.
func (c *Client) GetStatistics() Statistics {
	return Statistics{
		SignatureCount: c.counters.signatures.Load(), SignedRowCount: c.counters.signedRows.Load(),
		ReferenceCheckCount: c.counters.referenceChecks.Load(), SubmissionCount: c.counters.submissions.Load(),
		ResendCount: c.counters.resends.Load(), VerifiedBlockCount: c.chain.verificationCount.Load(),
	}
}

// Close gives every pending row StatusUnknown and releases the client. Call Flush first to wait for
// results. It returns the ForkError if the client saw a fork.
func (c *Client) Close() error {
	c.stop(ErrClosed)
	c.dispatcher.endLinger()
	c.dispatcher.releaseBacklogs()
	c.tasks.Wait()
	c.handleFork.Do(func() {}) // Waits for a report that is under way.
	c.chain.closeEpochFile()
	c.chain.saved.closeFiles()
	c.pool.closeConnections()
	if fork := c.fork.Load(); fork != nil {
		return fork
	}
	return nil
}

// newCallContext bounds a call by ctx, Options.Timeout and the client's lifetime.
func (c *Client) newCallContext(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	if c.lifetime.Err() != nil {
		cancel(context.Cause(c.lifetime))
	}
	detach := context.AfterFunc(c.lifetime, func() { cancel(context.Cause(c.lifetime)) })
	ctx, cancelTimeout := context.WithTimeoutCause(ctx, c.options.Timeout, ErrTimeout)
	return ctx, func() {
		detach()
		cancelTimeout()
		cancel(nil)
	}
}
