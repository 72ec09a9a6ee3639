package client

import (
	"context"
	"errors"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// Transfer is one row to settle.
type Transfer struct {
	// Firm is the name of the firm that owns the debit account, and signs.
	Firm string
	// Transfer.Options can make the row wait for funds, and add a deadline, a payee check and payment data.
	Transfer types.Transfer
	// IsReferenceOriginal declares that no spreadsheet has changed the reference. Without it, an unused reference is
	// refused if it has the form of a damaged one, such as 15-Mar or a rounded number. One with an exponent always is.
	IsReferenceOriginal bool
}

// Action is an administrative action, such as a governance vote.
type Action struct {
	// Reference belongs to the firm of the first signer, whose key the client's config must hold.
	Reference string
	Payload   []byte
	Signers   []FirmKey
}

// Submit queues one transfer, or an atomic group of 2 to 16. It blocks only while Options.MaxPending
// rows are pending, and ctx bounds only that wait. Unless it returns an error, it calls done exactly
// once with one result for each row. done runs on a goroutine of the client and must not block or
// call Submit, Flush or Close.
func (c *Client) Submit(ctx context.Context, rows []Transfer, done func([]Result)) error {
	var e *entry
	var err error
	if len(rows) == 1 {
		e, err = c.newTransferEntry(&rows[0])
	} else {
		e, err = c.newGroupEntry(rows)
	}
	if err != nil {
		return err
	}
	return c.enqueueEntry(ctx, e, done)
}

// Settle is Submit, and waits for the results. If ctx ends first, the rows may still execute.
func (c *Client) Settle(ctx context.Context, rows ...Transfer) ([]Result, error) {
	return waitForResults(ctx, func(done func([]Result)) error { return c.Submit(ctx, rows, done) })
}

// SubmitAction signs action with the keys of all its signers, and waits for its result.
func (c *Client) SubmitAction(ctx context.Context, action Action) (Result, error) {
	var signers []types.Signer
	var keys []*crypto.Ed25519PrivateKey
	for _, key := range action.Signers {
		signer, err := key.getSigner(c.genesis)
		if err != nil {
			return Result{}, err
		}
		signers, keys = append(signers, signer), append(keys, key.PrivateKey)
	}
	e, err := c.newActionEntry(action.Reference, action.Payload, signers, keys...)
	if err != nil {
		return Result{}, err
	}
	results, err := waitForResults(ctx, func(done func([]Result)) error { return c.enqueueEntry(ctx, e, done) })
	if err != nil {
		return Result{}, err
	}
	return results[0], nil
}

func waitForResults(ctx context.Context, submit func(done func([]Result)) error) ([]Result, error) {
	answer := make(chan []Result, 1)
	if err := submit(func(results []Result) { answer <- results }); err != nil {
		return nil, err
	}
	select {
	case results := <-answer:
		return results, nil
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

// Flush ends the linger and waits until every submitted row has its result. Submit blocks meanwhile.
func (c *Client) Flush(ctx context.Context) error {
	defer c.dispatcher.suspendLinger()()
	if err := c.capacity.Acquire(ctx, int64(c.options.MaxPending)); err != nil {
		return err
	}
	c.capacity.Release(int64(c.options.MaxPending))
	return nil
}

func (c *Client) enqueueEntry(ctx context.Context, e *entry, done func([]Result)) error {
	if done == nil {
		return errors.New("the done callback is nil")
	}
	if err := c.chain.saved.checkDirectory(); err != nil {
		return err
	}
	e.done = done
	if err := c.capacity.Acquire(ctx, int64(len(e.rows))); err != nil {
		return err
	}
	if e.queue = c.keylessQueue; e.findFirm() != nil {
		e.queue = e.findFirm().queue
	}
	rowCount := int64(len(e.rows))
	c.pendingRowCount.Add(rowCount)
	err := c.dispatcher.addEntry(e)
	if err != nil {
		c.releaseCapacity(rowCount)
	}
	return err
}

func (c *Client) releaseCapacity(rowCount int64) {
	c.pendingRowCount.Add(-rowCount)
	c.capacity.Release(rowCount)
}

func (c *Client) initializeDispatcher() {
	c.keylessQueue = newFirmQueue(nil, &c.pool.uplink, 1)
	c.dispatcher = dispatcher{
		lifetime: c.lifetime, options: &c.options, queues: []*firmQueue{c.keylessQueue}, startJob: c.startJob,
		getLinger: c.getLinger,
		failEntries: func(entries []*entry, cause error) {
			c.tasks.Go(func() { c.failEntries(StatusUnknown, cause, entries...) })
		},
	}
	for _, f := range c.firms {
		c.dispatcher.queues = append(c.dispatcher.queues, f.queue)
	}
}

// startJob does not count the jobs of one busy firm, which would lengthen the linger of other firms.
func (c *Client) startJob(entries []*entry, kind jobKind) {
	var jobCount, rowCount int64
	if kind != backlogJob {
		rowCount = int64(countRows(entries))
	}
	if kind == lingerJob {
		jobCount = 1
	}
	c.activeJobCount.Add(jobCount)
	c.activeRowCount.Add(rowCount)
	c.startMonitor.Do(func() { c.tasks.Go(c.monitorNodes) })
	c.tasks.Go(func() {
		c.runJob(entries, kind)
		c.activeJobCount.Add(-jobCount)
		c.activeRowCount.Add(-rowCount)
	})
}
