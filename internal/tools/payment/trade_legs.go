package payment

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// fetchTradeLegs gives each row of an ended trade the position and the receipt of its own leg. The result of a trade
// is only the first leg for the firm that posted first, and an outcome without an amount for the other.
func (s *Settlement) fetchTradeLegs(ctx context.Context, c *client.Client) (err error) {
	endedTrades := slices.DeleteFunc(s.File.listTrades(), func(trade rowRange) bool { return s.results[trade.first].legCount == 0 })
	for trades := range slices.Chunk(endedTrades, maxPendingTrades) {
		var positions []types.Position
		for _, trade := range trades {
			result := &s.results[trade.first]
			for leg := range uint32(result.legCount) {
				positions = append(positions, types.Position{Height: result.position.Height, Index: result.position.Index - uint32(result.legIndex) + leg})
			}
		}
		legs, fetchErr := c.GetTransfersAt(ctx, s.File.firms[0], positions)
		if fetchErr != nil {
			return fmt.Errorf("get the legs of the trades: %w", fetchErr)
		}
		legsByTrade := make([][]client.Result, len(trades))
		var lookups errgroup.Group
		lookups.SetLimit(maxConcurrentLookups)
		var hasFailed atomic.Bool
		for index, trade := range trades {
			legCount := s.results[trade.first].legCount
			legsByTrade[index], legs = legs[:legCount], legs[legCount:]
			if hasFailed.Load() || !slices.ContainsFunc(legsByTrade[index], func(leg client.Result) bool { return !leg.HasReceipt() }) {
				continue
			}
			// The lookup by reference is slower, but returns exactly the legs that the key may read.
			lookups.Go(func() (err error) {
				reference := s.File.Rows[trade.first].Reference
				if legsByTrade[index], err = c.GetLegs(ctx, s.File.firms[0], reference); err != nil {
					hasFailed.Store(true)
					return fmt.Errorf("get the legs of trade %q: %w", reference, err)
				}
				return nil
			})
		}
		err = cmp.Or(err, lookups.Wait())
		for index, trade := range trades {
			s.assignLegs(trade, legsByTrade[index])
		}
	}
	return err
}

// assignLegs leaves the position and the receipt of trade to each row whose leg is not among legs.
func (s *Settlement) assignLegs(trade rowRange, legs []client.Result) {
	tradePosition := s.results[trade.first].position
	for index := trade.first; index < trade.first+trade.count; index++ {
		// The counterparty may have listed the legs in another order.
		offset := slices.IndexFunc(legs, func(leg client.Result) bool {
			return leg.HasReceipt() && leg.GetOutcome().Transfer.GetTerms() == s.File.Rows[index].GetTerms()
		})
		if offset < 0 {
			continue
		}
		if s.results[index].position = getPosition(&legs[offset]); s.results[index].position != tradePosition {
			s.receipts.reserveSlot()
			s.receipts.enqueueResult(legs[offset])
		}
		legs = slices.Delete(legs, offset, offset+1)
	}
}
