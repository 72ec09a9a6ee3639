package payment

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"
	"unique"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/tablefile"
)

// maxPendingTrades bounds the trades that are under way, each of which has its own signature and proof.
const maxPendingTrades = 1 << 14

// ReadTradeFile reads and validates the trades of the firm of key.
func ReadTradeFile(path string, options tablefile.Options, key client.FirmKey) (*File, error) {
	file, err := newFile(path, options, []client.FirmKey{key})
	if err != nil {
		return nil, err
	}
	file.isTradeFile = true
	return tablefile.ReadFile(path, options, func(input io.Reader, options tablefile.Options) (_ *File, err error) {
		file.Rows, file.Layout, err = tablefile.ReadTrades(input, options)
		return file, err
	})
}

// GetUnitName returns what has one result: "rows" or "trades".
func (f *File) GetUnitName() string {
	if f.isTradeFile {
		return "trades"
	}
	return "rows"
}

func (f *File) listTrades() (trades []rowRange) {
	for index := range f.Rows {
		if !f.Rows[index].ContinuesGroup {
			trades = append(trades, rowRange{first: index})
		}
		trades[len(trades)-1].count++
	}
	return trades
}

func (f *File) newTradeRequest(trade rowRange) client.ActionRequest {
	legs := f.Rows[trade.first : trade.first+trade.count]
	fields := legs[0].Options.GetFields()
	post := &action.PostInstruction{
		Deadline: fields.Deadline, Reserves: fields.Reserves, TradeID: fields.TradeID, Counterparty: *fields.CreditFirm,
		EndToEndID: fields.EndToEndID, MessageHash: fields.MessageHash,
	}
	for _, leg := range legs {
		post.Rows = append(post.Rows, action.GroupRow{Debit: leg.Debit, Credit: leg.Credit, Amount: leg.Amount, Asset: leg.Asset})
	}
	// CompareWithHistory has refused every unused damaged reference and trade id that has no text marker.
	return client.ActionRequest{Reference: legs[0].Reference, Action: post, IsReferenceOriginal: true}
}

// checkTrades is CompareWithHistory for a trade file.
func (h *historyCheck) checkTrades(ctx context.Context) error {
	f, trades := h.file, h.file.listTrades()
	requests, firstLegs := make([]client.ActionRequest, len(trades)), make([]*tablefile.TransferRow, len(trades))
	for index, trade := range trades {
		requests[index], firstLegs[index] = f.newTradeRequest(trade), &f.Rows[trade.first]
	}
	if err := h.checkDamagedReferences(ctx, f.firms[0], firstLegs); err != nil {
		return fmt.Errorf("look up earlier trades: %w", err)
	}
	refusals, err := CheckOriginalPosts(ctx, h.client, f.firms[0], requests)
	for index, refusal := range refusals {
		h.refusals[firstLegs[index].Line] = refusal
	}
	return err
}

func (s *Settlement) postTrades(ctx context.Context, c *client.Client) {
	for trades := range slices.Chunk(s.File.listTrades(), maxPendingTrades) {
		requests := make([]client.ActionRequest, len(trades))
		for index := range trades {
			trades[index].startTime, requests[index] = time.Now(), s.File.newTradeRequest(trades[index])
		}
		// The end of ctx closes c, which gives every request its own result.
		results, err := c.ExecuteActions(context.WithoutCancel(ctx), s.File.firms[0], requests)
		if err != nil {
			results = slices.Repeat([]client.Result{{Status: client.StatusUnknown, Err: err}}, len(trades))
		}
		for index, trade := range trades {
			s.receipts.reserveSlot()
			s.recordResult(ctx, c, trade, results[index])
		}
	}
}

// explainOpenTrades sets the detail of each pending trade to what it waits for.
func (s *Settlement) explainOpenTrades(ctx context.Context, c *client.Client) error {
	firm, causes := s.File.firms[0], map[string]string{}
	for instruction, err := range c.ListInstructions(ctx, client.InstructionQuery{Firm: firm, Kind: client.KindTrade}) {
		if err != nil {
			return err
		}
		if instruction.Firm == firm {
			causes[instruction.Reference] = DescribeStage(&instruction)
		} else if instruction.Stage != client.StageUnmatched {
			causes[instruction.OtherReference] = DescribeStage(&instruction)
		}
	}
	for index := range s.results {
		if result := &s.results[index]; result.getStatus() == client.StatusPending {
			result.text = unique.Make(resultText{client.StatusPending, causes[s.File.Rows[index].Reference]})
		}
	}
	return nil
}
