package client

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// maxJobRows starts a job before the linger ends. It counts the rows of posted groups too, and so keeps a firm's references within one request.
	maxJobRows = 8192
	// maxJobBatches does the same once a small Options.MaxBatch leaves nothing to gain by waiting.
	maxJobBatches = 1024
)

// Transfer is one row to settle.
type Transfer struct {
	// Firm is the name of the firm that owns the debit account, and signs.
	Firm     string
	Transfer types.Transfer
	// IsReferenceOriginal declares that no spreadsheet has changed the reference. Without it, an unused reference is
	// refused if it has the form of a damaged one, such as 15-Mar or a rounded number. One with an exponent always is.
	IsReferenceOriginal bool
	// Deprecated: IsNew is ignored. Every reference is checked, because a faulty entry node can execute an unchecked one again.
	IsNew bool
}

// Action is an administrative action, such as a governance vote.
type Action struct {
	// Reference belongs to the firm of the first signer, whose key the client's config must hold.
	Reference string
	Payload   []byte
	// Protocol3Payload, if set, replaces Payload in each batch that is signed once the chain runs types.Protocol3.
	// A first use of the reference with either payload is a repeat.
	Protocol3Payload []byte
	Signers          []FirmKey
}

// submissionQueue holds the entries that linger.
type submissionQueue struct {
	mutex    sync.Mutex
	entries  []*entry
	rowCount int
	// postedRowCount counts the rows of the groups that the entries post.
	postedRowCount int
	timer          *time.Timer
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
	joint := &jointBatch{body: types.BatchBody{Kind: types.ActionBatch, ActionReference: action.Reference, Action: action.Payload}}
	for _, key := range action.Signers {
		signer, err := key.getSigner(c.genesis)
		if err != nil {
			return Result{}, err
		}
		joint.body.Signers, joint.keys = append(joint.body.Signers, signer), append(joint.keys, key.PrivateKey)
	}
	body, err := types.DecodeBatchBody(joint.body.Encode())
	if err != nil {
		return Result{}, err
	}
	joint.body = *body
	if len(action.Protocol3Payload) > 0 {
		body.Action = action.Protocol3Payload
		if body, err = types.DecodeBatchBody(body.Encode()); err != nil {
			return Result{}, err
		}
		joint.protocol3Payload = body.Action
	}
	e := c.newJointEntry(joint)
	if e.rows[0].firm == nil {
		return Result{}, errors.New("the client has no key with which to check the reference of the action's first signer")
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
	c.flushQueue()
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
	queue := &c.queue
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if c.lifetime.Err() != nil {
		c.capacity.Release(int64(len(e.rows)))
		return context.Cause(c.lifetime)
	}
	e.addToPendingRowCounts(1)
	queue.entries, queue.rowCount = append(queue.entries, e), queue.rowCount+len(e.rows)
	queue.postedRowCount += len(e.rows[0].postedTransfers)
	if queue.rowCount+queue.postedRowCount >= maxJobRows || queue.rowCount >= maxJobBatches*c.options.MaxBatch {
		c.startJob()
	} else if queue.timer == nil {
		queue.timer = time.AfterFunc(c.linger.getDelay(time.Now(), c.activeJobCount.Load(), c.activeRowCount.Load()), c.flushQueue)
	}
	return nil
}

func (c *Client) flushQueue() {
	c.queue.mutex.Lock()
	defer c.queue.mutex.Unlock()
	if len(c.queue.entries) > 0 {
		c.startJob()
	}
}

// startJob hands the queued entries to a new job. The caller holds the queue's mutex.
func (c *Client) startJob() {
	queue := &c.queue
	entries, rowCount := queue.entries, int64(queue.rowCount)
	queue.entries, queue.rowCount, queue.postedRowCount = make([]*entry, 0, len(entries)), 0, 0
	if queue.timer != nil {
		queue.timer.Stop()
		queue.timer = nil
	}
	c.activeJobCount.Add(1)
	c.activeRowCount.Add(rowCount)
	c.startMonitor.Do(func() { c.tasks.Go(c.monitorNodes) })
	c.tasks.Go(func() {
		c.runJob(entries)
		c.activeJobCount.Add(-1)
		c.activeRowCount.Add(-rowCount)
	})
}
