package blackbox

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/ledgermodel"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// tradePost is one firm's post of a trade. It is sent at most once.
type tradePost struct {
	Action
	value  action.PostGroup
	result client.Result
}

// runTrade lets two firms post the same legs, at once or in turn or not at all, and then approve each other's
// post or withdraw it. A third debited firm only approves.
func (d *desk) runTrade(ctx context.Context, load *workload) error {
	random, reference := load.random, d.newActionReference()
	poolIndex := random.IntN(len(load.pools))
	firstIndex, isLimited := load.drawAccountIndex(poolIndex), len(d.limitedFirms) > 0 && random.IntN(4) == 0
	var limited *limitedFirm
	if isLimited {
		limited = d.limitedFirms[random.IntN(len(d.limitedFirms))]
		firstIndex, poolIndex = limited.accountIndex, limited.poolIndex
	}
	rows := load.drawCycle(firstIndex, poolIndex)
	if rows[0].Firm == rows[1].Firm {
		return nil
	}
	if isLimited || random.IntN(2) == 0 {
		for index := range rows {
			rows[index].Amount = types.Amount(1 + random.IntN(maxLimitedAmount))
		}
	}
	conditions := ledgermodel.Conditions{Deadline: load.drawDeadline(maxWaitSeconds) + 1000, WaitsForFunds: random.IntN(3) > 0, IsNet: random.IntN(2) == 0}
	posts := []*tradePost{d.newPost(rows[0].Firm, reference, rows, conditions)}
	if random.IntN(4) == 0 {
		conditions = ledgermodel.Conditions{Deadline: load.drawDeadline(maxWaitSeconds) + 1000, WaitsForFunds: random.IntN(2) == 0, IsNet: random.IntN(2) == 0}
	}
	posts = append(posts, d.newPost(rows[1].Firm, reference, slices.Concat(rows[1:], rows[:1]), conditions))

	var group errgroup.Group
	startPost := func(post *tradePost) {
		group.Go(func() (err error) {
			c := d.clients[2]
			if isLimited && post == posts[0] {
				if key := limited.acquireKey(); key != nil {
					defer key.users.Done()
					c, post.Signer = key.client, key.Key
				}
			}
			if post.result, err = d.executeAction(ctx, c, &post.Action, reference, &post.value); errors.Is(err, client.ErrDeadlinePassed) {
				return nil
			}
			return err
		})
	}
	startPost(posts[0])
	secondPostPhase := random.IntN(4)
	if secondPostPhase < 2 {
		startPost(posts[1])
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for _, row := range rows {
		post, draw := posts[random.IntN(len(posts))], random.IntN(10)
		recorded := &Action{Kind: ApproveAction, Signer: ledgermodel.Key{Firm: uint16(row.Firm)}, Reference: reference, Poster: post.Signer.Firm}
		id := post.value.GetID(types.FirmID(post.Signer.Firm), reference)
		var value action.Action = &action.ApproveGroup{Group: id}
		if draw == 0 {
			recorded.Kind, value = WithdrawAction, &action.WithdrawGroup{Group: id}
		}
		if draw < 8 {
			group.Go(func() error {
				_, err := d.executeAction(ctx, d.clients[3], recorded, d.newActionReference(), value)
				return err
			})
		}
	}
	if secondPostPhase == 2 {
		startPost(posts[1])
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return d.waitForTradeEnd(ctx, posts)
}

func (d *desk) newPost(firm types.FirmID, reference string, rows []Row, conditions ledgermodel.Conditions) *tradePost {
	post := &tradePost{
		Action: Action{Kind: PostAction, Signer: ledgermodel.Key{Firm: uint16(firm)}, Reference: reference, Conditions: conditions},
		value:  action.PostGroup{Deadline: types.Time(conditions.Deadline), WaitsForFunds: conditions.WaitsForFunds, IsNet: conditions.IsNet},
	}
	for _, row := range rows {
		post.Transfers = append(post.Transfers, d.record.getTransfer(row))
		post.value.Rows = append(post.value.Rows, action.GroupRow{Debit: row.Debit, Credit: row.Credit, Amount: row.Amount, Asset: d.assets[row.AssetIndex]})
	}
	return post
}

// waitForTradeEnd records the final result of each post that was pending or waiting.
func (d *desk) waitForTradeEnd(ctx context.Context, posts []*tradePost) error {
	for _, post := range posts {
		for post.result.IsInterim() && post.Resolution.Height == 0 {
			startOffset := d.GetOffset()
			results, err := d.clients[2].WaitUntilFinal(ctx, post.result)
			if err != nil {
				return err
			}
			if !d.recordWatchFailure(startOffset, false, results) {
				post.Resolution = newAnswer(&results[0])
			}
		}
	}
	return nil
}
