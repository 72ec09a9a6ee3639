package mutation

const (
	closingFile       = "internal/core/ledger/closing.go"
	debitLimitFile    = "internal/core/ledger/debit_limit.go"
	instructionFile   = "internal/core/ledger/instruction.go"
	tradeFile         = "internal/core/ledger/trade.go"
	chainDeadlineFile = "internal/core/chain/deadline.go"
)

// settlementMutants remove the rules of deadlines, waiting, net groups, matching and debit limits.
var settlementMutants = []mutant{
	{"row settles after its deadline", chainPackage, []patch{{"internal/core/ledger/execution.go", "ParentTime >= batch.Deadline", "ParentTime > batch.Deadline"}}},
	{"voter trusts a backdated block", simulator, []patch{{roundFile, " || deadline+types.Time(r.view.Parameters.MaxClockDriftMs) < r.config.Clock.GetWallTime()", ""}}},
	{"block may be dated after a deadline in it", consensusPackage, []patch{{roundFile, "deadline <= blockTime || ", ""}}},
	{"voter ignores the deadlines of waiting rows", chainPackage, []patch{{chainDeadlineFile, "s.GetWaitingSet().FindDeadlineAfter(horizon)", "0*horizon"}}},
	{"voter ignores the deadline of a matching trade", chainPackage, []patch{{"internal/core/ledger/deadline.go", "addDeadline(matching.deadline)", ""}}},
	{"proposer includes a batch at its deadline", simulator, []patch{{"internal/network/mempool/proposal.go", "m.takeEntry(next, limits.BlockTime)", "m.takeEntry(next, 0)"}}},
	{"deferred batch counts as omitted", simulator, []patch{{"internal/network/mempool/inclusion.go", "IsDeferred(batch, proposerTime)", "IsDeferred(batch, 0*proposerTime)"}}},
	{"horizon does not grow", simulator, []patch{{"internal/core/ledger/deadline.go", "return blockTime + blockTime - min(", "return blockTime + 0*min("}}},
	{"row within the horizon is released", chainPackage, []patch{{closingFile, "entry.Deadline <= horizon || ", ""}}},

	{"row overtakes an older one", chainPackage, []patch{{instructionFile, "head.sequence >= target.sequence", "true"}}},
	{"release does not cascade", chainPackage, []patch{{closingFile, "entry.Rows[index].Credit", "entry.Rows[index].Debit"}}},
	{"revoked key's waiting row settles", chainPackage, []patch{{closingFile, "if revokedRow < 0 {", "if true {"}}},
	{"waiting reference leaves with the window", chainPackage, []patch{{"internal/core/ledger/window_rows.go", "!e.waiting.byReference.isEmpty() &&", "false &&"}}},
	{"queue has no bound", chainPackage, []patch{{"internal/core/ledger/waiting.go", "rowCount > MaxFirmWaitingRows", "false"}}},
	{"release has no bound", chainPackage, []patch{{closingFile, "count >= MaxFirmRetriedRows || ", ""}}},
	{"restored node forgets the funded rows", chainPackage, []patch{{"internal/core/ledger/waiting_encoding.go", "set.candidates = append(set.candidates, entry.Account)", ""}}},
	{"state root omits the waiting rows", chainPackage, []patch{{"internal/core/ledger/ledger.go", "if waiting.isUsed() {", "if false {"}}},
	{"speculation edits the committed tree", chainPackage, []patch{{"internal/core/ledger/radix_tree.go", "node.editor != editor", "false"}}},
	{"net sum wraps at 64 bits", chainPackage, []patch{{instructionFile, "high += int64(carry)", ""}}},

	{"settled trade is forgotten", chainPackage, []patch{{tradeFile, "e.waiting.addSettledTrade(settled, MaxFirmSettledTrades)", "_ = settled"}}},
	{"order of the rows prevents a match", chainPackage, []patch{{"action/group.go", "slices.SortFunc(rows, bytes.Compare)", "_ = bytes.Compare"}}},
	{"matching post does not shorten the deadline", chainPackage, []patch{{tradeFile, "update.EffectiveDeadline = min(update.EffectiveDeadline, record.Deadline)", ""}}},

	{"limit ignores the block's own debits", chainPackage, []patch{{debitLimitFile, "ParentTime), e.charges[id])", "ParentTime), 0*e.charges[id])"}}},
	{"limit ignores a group's earlier rows", chainPackage, []patch{{debitLimitFile, "target.legs[:row+1]", "target.legs[row : row+1]"}}},
	{"debit is dated by the parent", chainPackage, []patch{{closingFile, "e.recordCharges(blockTime)", "e.recordCharges(e.view.Context.ParentTime)"}}},
	{"rotation drops the block's usage", chainPackage, []patch{{debitLimitFile, "e.addCharge(inheritor, e.charges[source])", "_, _ = inheritor, source"}}},
	{"limited key becomes an admin", chainPackage, []patch{{"internal/core/ledger/firm_actions.go", "isAdminKey(change) && f.IsLimited(change.PublicKey)", "false"}}},
}
