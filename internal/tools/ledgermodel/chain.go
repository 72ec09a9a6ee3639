package ledgermodel

import (
	"encoding/json"
	"fmt"
	"iter"
	"math/big"
	"reflect"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/lookalike"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// Rule names what a RuleError breaks.
type Rule string

// The rules.
const (
	// StatusRule: a row or an action has the status that the specification gives it.
	StatusRule Rule = "status"
	// OneEndRule: only an open instruction ends.
	OneEndRule Rule = "one_end"
	// AllLegsRule: an end has every leg and reference of its instruction, all with one status.
	AllLegsRule Rule = "all_legs"
	// DeadlineRule: nothing settles from its deadline on, or expires before it.
	DeadlineRule Rule = "deadline"
	// AuthorityRule: each settled debit has its keys or its mandate, within the limits, at the time of settlement.
	AuthorityRule Rule = "authority"
	// TradeOnceRule: two firms settle a trade id at most once.
	TradeOnceRule Rule = "trade_once"
	// FundsRule: each balance is between its reservations and 2^63-1.
	FundsRule Rule = "funds"
	// ProgressRule: the closing step leaves nothing open that is due or funded, and releases the oldest first.
	ProgressRule Rule = "progress"
)

// RuleError is the first outcome of a block that the model does not allow.
type RuleError struct {
	Rule     Rule
	Position types.Position
	Detail   string
}

func (e *RuleError) Error() string {
	return fmt.Sprintf("outcome %d of height %d breaks the rule %s: %s", e.Position.Index, e.Position.Height, e.Rule, e.Detail)
}

// Block is what a chain committed at one height of protocol 4 or 5.
type Block struct {
	Height           types.Height
	ParentTime, Time types.Time
	Batches          []*types.Batch
	Outcomes         []types.Outcome
}

// NewBlock copies outcomes.
func NewBlock(header *types.Header, batches []*types.Batch, outcomes iter.Seq2[int, *types.Outcome]) *Block {
	block := &Block{Height: header.Context.Height, ParentTime: header.Context.ParentTime, Time: header.Payload.Time, Batches: batches}
	for _, outcome := range outcomes {
		block.Outcomes = append(block.Outcomes, *outcome)
		if outcome.Action != nil {
			block.Outcomes[len(block.Outcomes)-1].Action = new(*outcome.Action)
		}
	}
	return block
}

// Key identifies a reference.
type Key struct {
	Firm      types.FirmID
	Reference string
}

// Use is the history of one used reference.
type Use struct {
	// First uses the reference. End is zero unless First is interim and its instruction has ended.
	First, End             types.Position
	FirstStatus, EndStatus types.Status
}

// Chain replays whole blocks from the genesis. It predicts the outcomes of rows and of the actions of settlement. It takes the
// status of any other action, and the set that offsetting selects, from the block, and checks their effects. It has no removed firms.
type Chain struct {
	// Uses has every used reference.
	Uses map[Key]*Use
	// Counts says how often each path was taken.
	Counts map[string]int

	isProtocol5 bool
	// day is that of the last block's parent.
	day           types.Time
	interval      types.Time
	clockDrift    types.Time
	accounts      map[types.AccountID]*account
	firms         []*firm
	mandates      map[mandateKey]*mandate
	batchIDs      map[types.Hash]bool
	foldedUses    map[Key][]types.ReferenceQuery
	settledTrades map[tradeKey]bool
	// open is in the order of opening. The two maps index it.
	open         []*instruction
	openByKey    map[Key]*instruction
	openByID     map[action.GroupID]*instruction
	block        *Block
	outcomeIndex int
	// openedLegCounts has the legs that each firm has opened in block.
	openedLegCounts map[types.FirmID]int
}

type account struct {
	firm     types.FirmID
	asset    types.Asset
	isClosed bool
	// balance can leave its range while an offset set is applied.
	balance, reserved big.Int
}

// NewChain returns the model before the first block.
func NewChain(genesis *types.Genesis, accounts []types.Account) *Chain {
	c := &Chain{
		Uses: map[Key]*Use{}, Counts: map[string]int{}, interval: types.Time(genesis.Parameters.BlockIntervalMs),
		clockDrift: types.Time(genesis.Parameters.MaxClockDriftMs), isProtocol5: genesis.Version >= uint8(types.Protocol5),
		accounts: map[types.AccountID]*account{}, mandates: map[mandateKey]*mandate{}, batchIDs: map[types.Hash]bool{},
		foldedUses: map[Key][]types.ReferenceQuery{}, settledTrades: map[tradeKey]bool{},
		openByKey: map[Key]*instruction{}, openByID: map[action.GroupID]*instruction{},
	}
	for _, founder := range genesis.Firms {
		c.addFirm(founder.Name, founder.Keys)
	}
	for _, opening := range accounts {
		c.accounts[opening.ID] = &account{firm: opening.Firm, asset: opening.Asset, isClosed: opening.IsClosed}
		c.accounts[opening.ID].balance.Set(toWide(opening.Balance))
	}
	return c
}

func toWide(amount types.Amount) *big.Int { return new(big.Int).SetUint64(uint64(amount)) }

// GetAccount returns the present state of an account that exists.
func (c *Chain) GetAccount(id types.AccountID) types.Account {
	a := c.accounts[id]
	return types.Account{
		ID: id, Firm: a.firm, Asset: a.asset, IsClosed: a.isClosed, Balance: types.Amount(a.balance.Uint64()), Reserved: types.Amount(a.reserved.Uint64()),
	}
}

// HasAccount reports whether id was ever opened.
func (c *Chain) HasAccount(id types.AccountID) bool { return c.accounts[id] != nil }

// ReplayBlock applies the next block. After an error, which is a *RuleError, the model is unusable.
func (c *Chain) ReplayBlock(block *Block) (err error) {
	defer func() {
		switch value := recover().(type) {
		case nil:
		case *RuleError:
			err = value
		default:
			panic(value)
		}
	}()
	c.block, c.outcomeIndex, c.openedLegCounts = block, 0, map[types.FirmID]int{}
	c.requestDailyReviews()
	for _, batch := range block.Batches {
		c.replayBatch(batch)
	}
	c.replayClosingStep()
	return nil
}

// fail ends ReplayBlock.
func (c *Chain) fail(rule Rule, format string, arguments ...any) {
	panic(&RuleError{rule, c.getPosition(), fmt.Sprintf(format, arguments...)})
}

func (c *Chain) getPosition() types.Position {
	return types.Position{Height: c.block.Height, Index: uint32(c.outcomeIndex)}
}

// peekOutcome returns the next outcome of the block, or a zero one after the last.
func (c *Chain) peekOutcome() types.Outcome {
	if c.outcomeIndex == len(c.block.Outcomes) {
		return types.Outcome{}
	}
	return c.block.Outcomes[c.outcomeIndex]
}

// expectOutcome consumes the next outcome, which must equal expected except for its salt.
func (c *Chain) expectOutcome(rule Rule, expected types.Outcome) {
	actual := c.peekOutcome()
	if actual.Salt = expected.Salt; !reflect.DeepEqual(actual, expected) {
		c.fail(rule, "got %s, expected %s", describeOutcome(actual), describeOutcome(expected))
	}
	c.outcomeIndex++
}

func describeOutcome(o types.Outcome) string {
	content, _ := json.Marshal(o.Action) // Neither type can fail to encode.
	if o.Transfer.Amount != 0 {
		content, _ = json.Marshal(o.Transfer)
	}
	return fmt.Sprintf("%s %s of firm %d, leg %d of %d: %s", o.Status, o.Kind, o.Firm, o.GroupIndex, o.GroupSize, content)
}

func (c *Chain) isUsed(firm types.FirmID, query types.ReferenceQuery) bool {
	forms := lookalike.ListFoldedForms(query.Reference)
	return slices.ContainsFunc(slices.Concat(c.foldedUses[Key{firm, forms[0]}], c.foldedUses[Key{firm, forms[1]}]), query.IsDuplicateOf)
}

func (c *Chain) addLookalikeKey(firm types.FirmID, query types.ReferenceQuery) {
	forms := lookalike.ListFoldedForms(query.Reference)
	for _, form := range slices.Compact(forms[:]) {
		c.foldedUses[Key{firm, form}] = append(c.foldedUses[Key{firm, form}], query)
	}
}

// expectFirstOutcome is expectOutcome for an outcome that can use a reference.
func (c *Chain) expectFirstOutcome(expected types.Outcome) {
	if expected.Status.UsesReference() {
		c.addLookalikeKey(expected.Firm, expected.GetReferenceQuery())
		c.Uses[Key{expected.Firm, expected.GetReference()}] = &Use{First: c.getPosition(), FirstStatus: expected.Status}
	}
	c.expectOutcome(StatusRule, expected)
}

func (c *Chain) replayBatch(batch *types.Batch) {
	var refusal types.Status
	lacksRole := func(signer types.Signer) bool { return !c.HasRole(signer, types.RoleSubmit) }
	if c.batchIDs[batch.ID] {
		refusal = types.StatusRepeatedBatch
	} else if batch.Kind != types.ActionBatch && slices.ContainsFunc(batch.Signers, lacksRole) {
		refusal = types.StatusUnauthorized
	}
	c.batchIDs[batch.ID] = true
	switch batch.Kind {
	case types.ActionBatch:
		c.replayAction(batch, refusal)
	case types.GroupBatch:
		var signers []types.Signer
		for _, index := range batch.RowSigners {
			signers = append(signers, batch.Signers[index])
		}
		c.replayRows(batch.Transfers, signers, true, refusal)
	default:
		for index := range batch.Transfers {
			c.replayRows(batch.Transfers[index:index+1], batch.Signers, false, refusal)
		}
	}
}

// getAvailable returns a new value.
func (a *account) getAvailable() *big.Int { return new(big.Int).Sub(&a.balance, &a.reserved) }

// checkBalances requires the accounts of legs to be within their range.
func (c *Chain) checkBalances(legs []leg) {
	for _, l := range legs {
		for _, a := range []*account{l.debit, l.credit} {
			if a != nil && (a.getAvailable().Sign() < 0 || !a.balance.IsInt64()) {
				c.fail(FundsRule, "reference %q leaves an account with the balance %s, of which %s is reserved", l.Transfer.Reference, &a.balance, &a.reserved)
			}
		}
	}
}
