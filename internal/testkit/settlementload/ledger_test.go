package settlementload

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/slowtest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/ledgermodel"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

var seedCount = flag.Uint64("seeds", 6, "number of chains that TestLedgerAgreesWithTheSettlementModel builds")

const (
	blockCount        = 150
	operationsInBlock = 24
	lifetime          = 12_000
)

// comparison executes random blocks on the ledger and on the model.
type comparison struct {
	fixture   *chaintest.Fixture
	state     *chain.State
	model     *ledgermodel.Chain
	random    *rand.Rand
	generator *Generator
	blocks    []*ledgermodel.Block
	// follower has the state before unreplayed, which it gets by replay as after a restart.
	follower   *chain.State
	unreplayed []*chain.Result
}

func newComparison(seed uint64) *comparison { return newComparisonOfProtocol(seed, types.Protocol5) }

func newComparisonOfProtocol(seed uint64, protocol types.ProtocolVersion) *comparison {
	c := &comparison{fixture: chaintest.NewFixture(chaintest.Options{FirmCount: 3 + int(seed%3), Protocol: protocol}), random: rand.New(rand.NewPCG(seed, 0))}
	c.state, c.follower, c.model = c.fixture.NewState(), c.fixture.NewState(), ledgermodel.NewChain(c.fixture.Genesis, c.fixture.Accounts)
	c.generator = NewGenerator(Options{
		Accounts: c.fixture.Accounts, Lifetime: lifetime, ReferencePrefix: "s-", AllowsCosigning: true,
		GetKey: func(signer Signer) *crypto.Ed25519PrivateKey {
			if signer.IsSecond {
				return chaintest.GetKey(100 + uint64(signer.Firm))
			}
			return chaintest.GetKey(uint64(signer.Firm))
		},
	}, c.random)
	return c
}

// drawOperation also suspends and reinstates the last firm, which needs the votes of all.
func (c *comparison) drawOperation(now types.Time) Operation {
	firm, title := chaintest.GetFirmName(types.FirmID(len(c.fixture.Genesis.Firms)-1)), fmt.Sprint("proposal ", c.random.Uint64())
	switch draw := c.random.IntN(500); {
	case draw == 0:
		return Operation{Signers: []Signer{{}}, Reference: title, Action: c.fixture.NewProposal(title, nil, &action.SuspendFirm{Firm: firm})}
	case draw < 8:
		return Operation{Signers: []Signer{{}}, Reference: title, Action: c.fixture.NewProposal(title, nil, &action.ReinstateFirm{Firm: firm})}
	}
	return c.generator.Draw(now)
}

// drawBlock returns a block that mostly follows its parent by one interval, and sometimes by a stall or into the next day.
func (c *comparison) drawBlock() *types.Block {
	view := c.state.GetView()
	now := view.Context.ParentTime
	blockTime := now + 1000
	if draw := c.random.IntN(100); draw < 4 {
		blockTime += types.Time(c.random.IntN(lifetime / 2))
	} else if draw == 4 {
		blockTime += 24 * 60 * 60 * 1000
	}
	newBlock := func(batches ...*types.Batch) *types.Block {
		return types.NewBlock(view.Context, blockTime, 0, chaintest.NewBlock(view, batches).Slices, nil, nil)
	}
	var batches []*types.Batch
	for range c.random.IntN(2 * operationsInBlock) {
		body, keys, err := c.generator.GetBody(c.drawOperation(now))
		body.CheckedHeight, body.CheckedHash, body.Nonce[0] = view.GetHeight()-1, view.Context.ParentHash, byte(c.random.IntN(2))
		if body.CheckedHeight == 0 {
			body.CheckedHash = c.fixture.ChainID
		}
		batches = append(batches, chaintest.Must(body.Sign(c.fixture.ChainID, chaintest.Must(keys, err)...)))
	}
	// A deadline between the two times can make a block invalid. The model checks that no valid one settles late.
	isInvalid := func(batches ...*types.Batch) bool {
		_, err := c.state.ExecuteBlock(newBlock(batches...))
		return err != nil
	}
	if isInvalid(batches...) {
		batches = slices.DeleteFunc(batches, func(batch *types.Batch) bool { return isInvalid(batch) })
	}
	return newBlock(batches...)
}

func (c *comparison) compareBlock() error { return c.compareGivenBlock(c.drawBlock()) }

func (c *comparison) compareGivenBlock(block *types.Block) error {
	result := chaintest.CommitBlock(c.state, block)
	if encoded := result.Results.Encode(); !bytes.Equal(chaintest.Must(ledger.DecodeResults(block, encoded)).Encode(), encoded) {
		return fmt.Errorf("the decoded results of height %d have another division than the executed ones", block.GetHeight())
	}
	replayed := ledgermodel.NewBlock(&block.Header, result.Results.GetBatches(), result.Results.GetOutcomes())
	c.blocks, c.unreplayed = append(c.blocks, replayed), append(c.unreplayed, result)
	if err := c.model.ReplayBlock(replayed); err != nil {
		return err
	}
	for _, opening := range c.fixture.Accounts {
		if accounts, _ := c.state.GetAccounts([]types.AccountID{opening.ID}); accounts[0] != c.model.GetAccount(opening.ID) {
			return fmt.Errorf("height %d has account %+v, expected %+v", block.GetHeight(), accounts[0], c.model.GetAccount(opening.ID))
		}
	}
	if c.random.IntN(10) == 0 {
		return errors.Join(c.replayOnFollower(), c.restoreFromSnapshot())
	}
	return nil
}

func (c *comparison) replayOnFollower() error {
	replay := c.follower.BeginReplay(types.Height(len(c.blocks)))
	for _, result := range c.unreplayed {
		if _, err := replay.ApplyBlock(result.Block, result.Results.Encode(), result.NextView.Context); err != nil {
			return err
		}
	}
	c.unreplayed = nil
	return replay.Finish()
}

func (c *comparison) restoreFromSnapshot() (err error) {
	var file bytes.Buffer
	if _, err := c.state.CaptureSnapshot().WriteTo(&file); err != nil {
		return err
	}
	c.state, err = chain.ReadSnapshot(c.fixture.Genesis, &file, modelscheme.Scheme{})
	return err
}

// expectedPaths must each occur in the first 6 seeds.
var expectedPaths = []string{
	"row payee_mismatch", "row expired", "row waiting", "row offset", "group waiting", "group offset", "trade matched", "trade offset",
	"affirmation approved", "affirmation insufficient_funds", "post already_exists", "post insufficient_funds", "trade payee_mismatch",
	"cycle no_mandate", "cycle limit_exceeded", "posted_group ended as settled", "posted_group ended as expired",
	"row ended as settled", "row ended as expired", "row ended as withdrawn", "row ended as revoked", "row ended as approval_required",
	"row returned to the unapproved", "row returned before offsetting", "row ended as suspended", "row ended as unknown_account", "group ended as settled", "group ended as withdrawn", "post ended as settled",
	"trade ended as settled", "trade ended as superseded", "trade ended as expired", "trade ended as withdrawn",
	"cycle ended as settled", "cycle ended as expired", "cycle ended as withdrawn", "cycle ended as no_mandate", "cycle ended as limit_exceeded",
}

func TestLedgerAgreesWithTheSettlementModel(t *testing.T) {
	t.Parallel()
	counts := map[string]int{}
	for seed := range *seedCount {
		c := newComparison(seed)
		for range blockCount {
			if err := c.compareBlock(); err != nil {
				t.Errorf("seed %d: %v", seed, err)
				break
			}
		}
		for path, count := range c.model.Counts {
			counts[path] += count
		}
	}
	for _, path := range slices.Sorted(maps.Keys(counts)) {
		t.Logf("%7d %s", counts[path], path)
	}
	for _, path := range expectedPaths {
		if counts[path] == 0 && !t.Failed() {
			t.Errorf("no seed took the path %q", path)
		}
	}
}

// upgradeToProtocol5 commits the vote, and a marked block with random batches.
func (c *comparison) upgradeToProtocol5() error {
	view := c.state.GetView()
	proposal := c.fixture.NewProposal("upgrade", nil, &action.ScheduleStop{Height: view.GetHeight() + 1, Upgrade: types.Protocol5Upgrade})
	vote := c.fixture.SignAction(chaintest.GetSigners(0)[0], view.GetHeight()-1, "upgrade", proposal)
	if err := c.compareGivenBlock(chaintest.NewBlock(view, []*types.Batch{vote})); err != nil {
		return err
	}
	defer c.model.StartProtocol5()
	return c.compareGivenBlock(c.drawBlock().WithUpgradeMarker())
}

func TestLedgerAgreesWithTheSettlementModelAcrossTheUpgradeToProtocol5(t *testing.T) {
	t.Parallel()
	for seed := range *seedCount {
		c := newComparisonOfProtocol(seed, types.Protocol4)
		var err error
		for index := 0; index < blockCount && err == nil; index++ {
			if index == 2*blockCount/3 {
				err = c.upgradeToProtocol5()
			} else {
				err = c.compareBlock()
			}
		}
		if err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// A defect changes one block of a correct chain, and reports whether that block had what it needs.
var defects = map[string]struct {
	expectedRule ledgermodel.Rule
	changeBlock  func(block *ledgermodel.Block) bool
}{
	"an unfunded row settles": {ledgermodel.StatusRule, replaceStatus(types.StatusInsufficientFunds, types.StatusSettled)},
	"a wrong payee is paid":   {ledgermodel.StatusRule, replaceStatus(types.StatusPayeeMismatch, types.StatusSettled)},
	"a revoked key pays":      {ledgermodel.AuthorityRule, replaceStatus(types.StatusRevoked, types.StatusSettled)},
	"a row settles late": {ledgermodel.DeadlineRule, changeLastRow(types.StatusExpired, func(outcomes []types.Outcome) []types.Outcome {
		outcomes[len(outcomes)-1].Status = types.StatusSettled
		return outcomes
	})},
	"a row expires early": {ledgermodel.DeadlineRule, changeLastRow(types.StatusSettled, func(outcomes []types.Outcome) []types.Outcome {
		outcomes[len(outcomes)-1].Status = types.StatusExpired
		return outcomes
	})},
	"a row ends twice": {ledgermodel.OneEndRule, changeLastRow(types.StatusSettled, func(outcomes []types.Outcome) []types.Outcome {
		return append(outcomes, outcomes[len(outcomes)-1])
	})},
	"a due row stays open": {ledgermodel.ProgressRule, changeLastRow(types.StatusExpired, dropLastOutcome)},
	"a ring lacks a row": {ledgermodel.FundsRule, func(block *ledgermodel.Block) bool {
		return len(block.Outcomes) > 0 && block.Outcomes[len(block.Outcomes)-1].Transfer.Amount > 1<<62 && changeLastRow(types.StatusSettled, dropLastOutcome)(block)
	}},
	"a cycle lacks a leg": {ledgermodel.AllLegsRule, func(block *ledgermodel.Block) bool {
		index := slices.IndexFunc(block.Outcomes, func(outcome types.Outcome) bool { return outcome.Kind == types.CreditOutcome && outcome.GroupSize > 0 })
		if index >= 0 {
			block.Outcomes = slices.Delete(block.Outcomes, index, index+1)
		}
		return index >= 0
	}},
}

func dropLastOutcome(outcomes []types.Outcome) []types.Outcome { return outcomes[:len(outcomes)-1] }

func replaceStatus(status, replacement types.Status) func(*ledgermodel.Block) bool {
	return func(block *ledgermodel.Block) bool {
		index := slices.IndexFunc(block.Outcomes, func(outcome types.Outcome) bool { return outcome.Status == status })
		if index >= 0 {
			block.Outcomes[index].Status = replacement
		}
		return index >= 0
	}
}

// changeLastRow applies to a block whose last outcome ends a row of an earlier block with status.
func changeLastRow(status types.Status, change func([]types.Outcome) []types.Outcome) func(*ledgermodel.Block) bool {
	return func(block *ledgermodel.Block) bool {
		if len(block.Outcomes) == 0 {
			return false
		}
		last := block.Outcomes[len(block.Outcomes)-1]
		hasRow := func(batch *types.Batch) bool { return slices.Contains(batch.Transfers, last.Transfer) }
		if last.Kind != types.TransferOutcome || last.GroupSize != 0 || last.Status != status || slices.ContainsFunc(block.Batches, hasRow) {
			return false
		}
		block.Outcomes = change(block.Outcomes)
		return true
	}
}

func TestModelFindsEachSeededDefect(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	remaining := maps.Clone(defects)
	for seed := uint64(0); len(remaining) > 0 && seed < 20; seed++ {
		c := newComparison(seed)
		for range blockCount {
			if err := c.compareBlock(); err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
			for name, defect := range remaining {
				changed := *c.blocks[len(c.blocks)-1]
				if changed.Outcomes = slices.Clone(changed.Outcomes); !defect.changeBlock(&changed) {
					continue
				}
				delete(remaining, name)
				model := ledgermodel.NewChain(c.fixture.Genesis, c.fixture.Accounts)
				for _, block := range c.blocks[:len(c.blocks)-1] {
					chaintest.Must(block, model.ReplayBlock(block))
				}
				err := model.ReplayBlock(&changed)
				if violation, isFound := errors.AsType[*ledgermodel.RuleError](err); !isFound || violation.Rule != defect.expectedRule {
					t.Errorf("%s: got error %v, expected a violation of %s", name, err, defect.expectedRule)
				}
			}
		}
	}
	for name := range remaining {
		t.Errorf("%s: no block has the outcome to change", name)
	}
}
