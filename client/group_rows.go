package client

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// groupRowRead is one row to read, and where its result goes.
type groupRowRead struct {
	position types.Position
	result   *Result
}

// GetGroupRows returns the rows of posted groups that have ended, in the order of the first post. Each of ends is a final
// result of WatchResults, GetLatestResults or GetTransfer for a post; any other result has no rows.
func (c *Client) GetGroupRows(ctx context.Context, ends []Result) ([][]Result, error) {
	rows, readsByFirm := make([][]Result, len(ends)), map[*firm][]groupRowRead{}
	for index := range ends {
		outcome := ends[index].GetOutcome()
		if outcome == nil || outcome.GroupSize == 0 {
			continue
		}
		f := c.findFirm(outcome.Firm)
		if f == nil {
			return nil, errNoIndexAccess
		}
		// The notices of the later posts follow the rows.
		position := ends[index].getPosition()
		if position.Index -= uint32(outcome.GroupIndex); outcome.Kind == types.ActionOutcome {
			position.Index -= uint32(outcome.GroupSize)
		}
		rows[index] = make([]Result, outcome.GroupSize)
		for row := range rows[index] {
			readsByFirm[f] = append(readsByFirm[f], groupRowRead{position, &rows[index][row]})
			position.Index++
		}
	}
	var group errgroup.Group
	for f, reads := range readsByFirm {
		slices.SortFunc(reads, func(left, right groupRowRead) int { return left.position.Compare(right.position) })
		for chunk := range slices.Chunk(reads, maxReceiptRequestRows) {
			group.Go(func() error { return c.readGroupRows(ctx, f, chunk) })
		}
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return rows, nil
}

// readGroupRows sets the result of each of reads.
func (c *Client) readGroupRows(ctx context.Context, f *firm, reads []groupRowRead) error {
	if c.receiptRequests.Acquire(ctx, 1) != nil {
		return context.Cause(ctx)
	}
	defer c.receiptRequests.Release(1)
	message := new(zuvarov1.GetReceiptsRequest)
	for _, read := range reads {
		message.Positions = append(message.Positions, convertPosition(read.position))
	}
	results, err := request[[]Result]{
		getCandidates: func() []*node { return c.getReceiptNodes(f, reads[0].position.Height) },
		workTime:      receiptReadTime * time.Duration(len(reads)) / maxReceiptRequestRows,
		send: func(ctx context.Context, n *node) ([]Result, error) {
			response, err := callAs(ctx, c, n, n.Ledger.GetReceipts, message, f.FirmKey)
			if err != nil {
				return nil, demoteRefusal(err)
			}
			return c.verifyReceiptsAt(ctx, n, response, message.GetPositions())
		},
	}.fetchAnswer(ctx, c.pool)
	for index := 0; err == nil && index < len(reads); index++ {
		*reads[index].result = results[index]
	}
	return err
}
