package client

import (
	"fmt"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// post is what the reference check needs of an action that posts a group, a side of a trade or a cycle.
type post struct {
	value   action.Action
	payload []byte
	// furtherTransfers are looked up besides the action's reference: the legs, and last a transfer that has only the trade reference.
	furtherTransfers []types.Transfer
	tradeID          string
}

// findPost returns nil unless body posts an instruction.
func findPost(body *types.BatchBody) *post {
	if body.Kind != types.ActionBatch {
		return nil
	}
	value, _ := action.Decode(body.Action) // The ledger gives an invalid action its status.
	p := &post{value: value, payload: body.Action, furtherTransfers: action.ListPostedTransfers(body)}
	switch typed := value.(type) {
	case *action.PostInstruction:
		if p.tradeID = typed.TradeID; p.tradeID != "" {
			p.furtherTransfers = append(p.furtherTransfers, types.Transfer{Reference: types.GetTradeReference(typed.Counterparty, typed.TradeID)})
		}
	case *action.PostGroup, *action.PostCycle:
	default:
		return nil
	}
	return p
}

// hasOptionalFields reports whether another payload can repeat p, which may be nil.
func (p *post) hasOptionalFields() bool {
	if p == nil {
		return false
	}
	_, isGroup := p.value.(*action.PostGroup)
	return !isGroup
}

// compareWithPayload reports whether first is of an action that differs from p only in optional fields. response has its payload.
func (p *post) compareWithPayload(first *Result, response *zuvarov1.GetReceiptsResponse) (hasSameContent bool, err error) {
	outcome := first.GetOutcome()
	if !p.hasOptionalFields() || outcome.Kind != types.ActionOutcome || outcome.Action.Hash == crypto.HashBytes(p.payload) {
		return false, nil
	}
	payload, err := findPayload(first, response)
	return err == nil && action.HaveSameContent(p.payload, payload), err
}

// findPayload returns the payload in response that has the hash of the action of first.
func findPayload(first *Result, response *zuvarov1.GetReceiptsResponse) ([]byte, error) {
	for _, subset := range response.GetSubsets() {
		if payload := subset.GetPayloads()[first.Index]; types.Height(subset.GetBlock().GetHeight()) == first.Height && crypto.HashBytes(payload) == first.GetOutcome().Action.Hash {
			return payload, nil
		}
	}
	return nil, fmt.Errorf("%w: the answer lacks the payload of the action at %v", verify.ErrInvalid, first.getPosition())
}

func (r *row) getFurtherTransfers() []types.Transfer {
	if r.post == nil {
		return nil
	}
	return r.post.furtherTransfers
}

// isUsedBy reports whether outcome uses the reference of the row, or one that it posts. The caller compares the firm.
func (r *row) isUsedBy(outcome *types.Outcome, context *types.Context) bool {
	isUsed := func(transfer types.Transfer) bool {
		return getLookupQuery(&transfer).IsUsedInBlock(outcome, context)
	}
	return isUsed(r.transfer) || slices.ContainsFunc(r.getFurtherTransfers(), isUsed)
}

// takeAnswer sets firstUse or isUndecided from the answers at offset: that for the row, and one for each of getFurtherTransfers.
// The first that is not "unused" counts. It returns the offset of the next row.
func (r *row) takeAnswer(answer *indexAnswer, offset int) (nextOffset int) {
	nextOffset = offset + 1 + len(r.getFurtherTransfers())
	for index := offset; index < nextOffset; index++ {
		r.firstUse, r.isUndecided = answer.firstUses[index], answer.isUndecided != nil && answer.isUndecided[index]
		if r.isUseUnconfirmed = answer.hasUnconfirmedUse(index); r.firstUse.Height != 0 || r.isUndecided {
			break
		}
	}
	return nextOffset
}

// findDifferingField names the first field in which the use first differs from expected, the row's own outcome, or returns "".
func (r *row) findDifferingField(expected *types.Outcome, first *Result) string {
	field, further := expected.FindDifferingField(first.GetOutcome()), r.getFurtherTransfers()
	switch {
	case field == "action" && first.hasSameContent:
		return ""
	case field == "reference" && r.post != nil && r.post.tradeID != "" &&
		further[len(further)-1].GetReferenceQuery().IsUsedInBlock(first.GetOutcome(), first.getContext()):
		if first.GetOutcome().Kind != types.ReferenceOutcome {
			return "trade_reference"
		}
		return "trade_id"
	}
	return field
}

// hasSameContent compares two transfers without their optional fields.
func hasSameContent(a, b types.Transfer) bool {
	a.Options = b.Options
	return a == b
}
