package ledger

import (
	"encoding/binary"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// MaxFirmSettledTrades is the number of settled trades that are remembered for each debited firm, so that a late post
// matches them. A firm approves each trade that debits it, so no other firm can push them out.
const MaxFirmSettledTrades = 65_536

// trade joins the posts that have one reference and the same rows. It is immutable once stored.
type trade struct {
	key types.Hash
	// posts starts with the first post. It does not grow after settlement.
	posts []tradePost
	// sequence and deadline are those of the entry of an open trade. Settlement gives it a new sequence.
	sequence uint64
	deadline types.Time
	// The remaining fields are set by settlement. holders are the debited firms for which it is still remembered.
	end, firstRow types.Position
	holders       []types.FirmID
}

type tradePost struct {
	id          action.GroupID
	payloadHash types.Hash
}

func (t *trade) isSettled() bool { return t.firstRow.Height != 0 }

func (t *trade) hasPoster(firm types.FirmID) bool {
	return slices.ContainsFunc(t.posts, func(post tradePost) bool { return post.id.GetPoster() == firm })
}

func getTradeTreeKey(key types.Hash) treeKey {
	return treeKey{binary.BigEndian.Uint64(key[:]), binary.BigEndian.Uint64(key[8:])}
}

// findTrade returns the trade whose key starts like key, or nil.
func (s *WaitingSet) findTrade(key types.Hash) *trade {
	return s.trades.findValue(getTradeTreeKey(key))
}

// findTradeEntry returns the entry of an open trade, or nil if it has none yet.
func (s *WaitingSet) findTradeEntry(open *trade) *WaitingEntry {
	return s.byDeadline.findValue(treeKey{uint64(open.deadline), open.sequence})
}

func (s *WaitingSet) putTrade(value *trade) {
	s.beginEdit()
	s.trades.setValue(s.editor, getTradeTreeKey(value.key), value)
	for _, firm := range value.holders {
		s.settledTrades.setValue(s.editor, treeKey{uint64(firm), value.sequence}, value)
		s.addCounts(firm, firmCounts{settledTrades: 1})
	}
}

// removeTrade removes the trade with key, if there is one.
func (s *WaitingSet) removeTrade(key types.Hash) {
	value := s.findTrade(key)
	if value == nil {
		return
	}
	s.beginEdit()
	s.trades.deleteKey(s.editor, getTradeTreeKey(key))
	for _, firm := range value.holders {
		s.settledTrades.deleteKey(s.editor, treeKey{uint64(firm), value.sequence})
		s.addCounts(firm, firmCounts{settledTrades: -1})
	}
}

// addSettledTrade stores settled, and evicts the oldest trade of each of its holders that has more than maxCount.
func (s *WaitingSet) addSettledTrade(settled trade, maxCount int) {
	settled.sequence = s.allocateSequence()
	s.putTrade(&settled)
	for _, firm := range settled.holders {
		if s.counts[firm].settledTrades <= maxCount {
			continue
		}
		_, oldest := s.settledTrades.findCeiling(treeKey{high: uint64(firm)})
		remaining := *oldest
		remaining.holders = slices.DeleteFunc(slices.Clone(oldest.holders), func(holder types.FirmID) bool { return holder == firm })
		if s.removeTrade(oldest.key); len(remaining.holders) > 0 {
			s.putTrade(&remaining)
		}
	}
}

// matchPost prepares the update by which record, a new post of version 2, opens a trade or joins one. It returns nil
// and completes record if the trade has settled.
func (e *actionExecution) matchPost(record *PendingGroup, payloadHash types.Hash) (*groupUpdate, *Refusal) {
	key, post := record.GetTradeKey(record.Reference), tradePost{record.ID, payloadHash}
	existing := e.waiting.findTrade(key)
	switch {
	case existing == nil:
		return &groupUpdate{PendingGroup: *record, trade: trade{key: key, posts: []tradePost{post}}}, nil
	case existing.key != key || (!existing.isSettled() && existing.hasPoster(e.signer.Firm)):
		return nil, newRefusal(types.StatusAlreadyExists, "trade %q is already posted as group %s", record.Reference, existing.posts[0].id)
	case existing.isSettled():
		record.Trade, record.state, record.End, record.firstRow = existing.posts[0].id, GroupSettled, existing.end, existing.firstRow
		return nil, nil
	case e.view.Context.ParentTime >= existing.deadline:
		return nil, newRefusal(types.StatusExpired, "the matching group %s has expired", existing.posts[0].id)
	}
	update := e.loadGroup(existing.posts[0].id)
	update.trade.posts = append(slices.Clip(update.trade.posts), post)
	if update.state == GroupPending {
		update.EffectiveDeadline = min(update.EffectiveDeadline, record.Deadline)
		update.canWait, update.canNet = update.canWait && record.WaitsForFunds, update.canNet && record.IsNet
	}
	return update, nil
}

// storeOpenTrade stores the trade and the entry of a group that has not ended. position is that of the current action.
func (e *Execution) storeOpenTrade(update *groupUpdate, position types.Position) {
	entry := WaitingEntry{Rows: e.getGroupRows(&update.PendingGroup), IsGroup: true, Group: update.ID}
	previous := e.waiting.findTradeEntry(&update.trade)
	if previous != nil {
		entry = *previous
		e.removeEntry(previous)
	}
	startsToWait := update.result.status == types.StatusWaiting
	if previous == nil || startsToWait {
		entry.Position, entry.sequence = position, e.waiting.allocateSequence()
	}
	if entry.Conditions = update.getConditions(); startsToWait {
		e.queueEntry(entry, update.result)
	} else {
		e.waiting.addEntry(&entry)
	}
	update.trade.sequence, update.trade.deadline = entry.sequence, entry.Deadline
	e.waiting.putTrade(new(update.trade))
}

// endTrade removes the entry of a group that has ended, and adds a notice for each post but the first.
func (e *Execution) endTrade(update *groupUpdate, rows []WaitingRow, result verdict) {
	if entry := e.waiting.findTradeEntry(&update.trade); entry != nil {
		e.removeEntry(entry)
	}
	e.waiting.removeTrade(update.trade.key)
	noticeStatus := result.getRowStatus(-1)
	if result.status == types.StatusSettled {
		settled := update.trade
		settled.end, settled.firstRow, settled.holders = update.End, update.firstRow, slices.Compact(slices.Sorted(slices.Values(getRowFirms(rows))))
		e.waiting.addSettledTrade(settled, MaxFirmSettledTrades)
		noticeStatus = types.StatusMatched
	}
	for index, post := range update.trade.posts[1:] {
		e.results.appendEffect(types.Outcome{
			Kind: types.ActionOutcome, Status: noticeStatus, Firm: post.id.GetPoster(), GroupSize: uint8(len(rows)), GroupIndex: uint8(index),
			Action: &types.ActionSummary{Reference: update.Reference, Hash: post.payloadHash},
		})
	}
}
