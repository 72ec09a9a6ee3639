package chain_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/slowtest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// randomConsortium commits random actions and offenses, and follows the chain with a light client
// and with a node that restarts from snapshots.
type randomConsortium struct {
	*consortium
	random      *rand.Rand
	lightClient *verify.LightClient
	follower    *chain.State
	keyCount    modelscheme.Key
	keys        map[types.Hash]modelscheme.Key
	// offenses are signed and not yet offered to a block, each with the firm of its signer.
	offenses []signedOffense
	// balances follows the accounts from the outcomes alone.
	balances map[types.AccountID]types.Amount
	// groupStates holds the first final state of each group.
	groupStates map[action.GroupID]types.Status
}

type signedOffense struct {
	evidence types.Evidence
	firm     string
}

func newRandomConsortium(t *testing.T, seed uint64) *randomConsortium {
	parameters := newShortParameters()
	parameters.BondPerPower = seed % 2 * 100 // Without bonds, powers can be extreme.
	fixture := chaintest.NewFixture(chaintest.Options{Parameters: parameters, ValidatorCount: 6})
	c := &randomConsortium{
		consortium: &consortium{Fixture: fixture, t: t, state: fixture.NewState()}, random: rand.New(rand.NewPCG(seed, 6)),
		lightClient: chaintest.Must(verify.NewLightClient(fixture.Genesis, modelscheme.Scheme{})), follower: fixture.NewState(),
		keys: map[types.Hash]modelscheme.Key{}, balances: map[types.AccountID]types.Amount{}, groupStates: map[action.GroupID]types.Status{},
	}
	for range 6 {
		c.newKey()
	}
	for _, account := range fixture.Accounts {
		c.balances[account.ID] = account.Balance
	}
	return c
}

func (c *randomConsortium) newKey() modelscheme.Key {
	publicKey := c.keyCount.GetPublicKey()
	c.keys[types.Hash(publicKey[:])] = c.keyCount
	c.keyCount++
	return c.keyCount - 1
}

func (c *randomConsortium) getKey(validator *types.Validator) modelscheme.Key {
	return c.keys[types.Hash(validator.PublicKey[:])]
}

func drawElement[T any](random *rand.Rand, elements []T) T {
	return elements[random.IntN(len(elements))]
}

func (c *randomConsortium) drawPower() types.Power {
	return drawElement(c.random, []types.Power{1, 2, 10, 20, types.MaxTotalPower / 3, types.MaxTotalPower - 100})
}

func (c *randomConsortium) drawMovement() action.Movement {
	amount := drawElement(c.random, []types.Amount{1, 10, 300, 1000, 4000, types.MaxAmount / 2, types.MaxAmount})
	return moveUSD(types.AccountID(drawElement(c.random, []int{c.random.IntN(8), c.random.IntN(24)})), amount)
}

func (c *randomConsortium) drawChange() action.Change {
	firms, roster := c.state.GetFirms(), c.getDirectory().Roster.GetValidators()
	firm, nextFirm := drawElement(c.random, firms), types.FirmID(len(firms))
	name := fmt.Sprintf("v%03d", c.random.IntN(30))
	return drawElement(c.random, []action.Change{
		&action.AdmitFirm{Firm: chaintest.GetFirmName(min(nextFirm, 6)), Keys: []types.FirmKey{newFirmKey(uint64(nextFirm), types.AllRoles)}},
		&action.SuspendFirm{Firm: firm.Name}, &action.RemoveFirm{Firm: firm.Name},
		&action.ReinstateFirm{Firm: firm.Name}, &action.ReinstateFirm{Firm: firm.Name}, &action.ReinstateFirm{Firm: firm.Name},
		&action.AddValidator{Validator: chaintest.NewValidator(name, firm.ID, c.newKey(), c.drawPower())},
		&action.AddValidator{Validator: chaintest.NewValidator(name, firm.ID, modelscheme.Key(c.random.IntN(6)), 1)},
		&action.SetPower{Validator: drawElement(c.random, roster).Name, Power: c.drawPower() * types.Power(c.random.IntN(2))},
		&action.SetParameter{Name: "evidence_max_age_heights", Value: 1 + c.random.Uint64N(30)},
	})
}

func (c *randomConsortium) newProposal(changes ...action.Change) action.Action {
	voters := make([]types.FirmID, len(c.state.GetFirms()))
	for index := range voters {
		voters[index] = types.FirmID(index)
	}
	return c.NewProposal(c.newReference(), voters, changes...)
}

func (c *randomConsortium) drawBatch() *types.Batch {
	validator, movement, other := drawElement(c.random, c.getDirectory().Roster.GetValidators()), c.drawMovement(), c.drawMovement()
	owner, _ := c.state.FindFirm(validator.Firm)
	account, _ := c.state.GetAccount(movement.Account)
	var group action.GroupID
	poster := drawElement(c.random, c.state.GetFirms()).ID
	for _, report := range c.listReports(ledger.InstructionQuery{Party: &poster, Limit: 100, IncludesEnded: true}) {
		if report.Firm == poster {
			group = report.GetID()
		}
	}
	var value action.Action
	switch firm := account.Firm; c.random.IntN(12) {
	case 0:
		return c.signAction(getSigner(owner.ID), chaintest.NewRotation(chaintest.NewValidator(validator.Name, owner.ID, c.newKey(), 1)))
	case 1:
		return c.signAction(getSigner(drawElement(c.random, c.state.GetFirms()).ID), drawElement(c.random, []action.Action{
			&action.RetireValidator{Validator: validator.Name}, &action.OpenAccounts{Accounts: []action.NewAccount{{ID: other.Account, Asset: chaintest.USD}}},
		}))
	case 2:
		return c.SignTransfers(firm, c.state.GetView().GetHeight()-1, chaintest.NewTransfer(movement.Account, other.Account, movement.Amount, c.newReference()))
	case 3, 4:
		value = c.newProposal([]action.Change{c.drawChange(), c.drawChange()}[c.random.IntN(2):]...)
	case 5:
		value = c.newProposal(&action.ResolveBond{Firm: drawElement(c.random, c.state.GetFirms()).Name, Movement: movement})
	default:
		value = drawElement(c.random, []action.Action{
			&action.Mint{Movement: movement}, &action.Burn{Movement: movement}, &action.CloseAccount{Account: movement.Account},
			&action.PostBond{Movement: movement}, &action.WithdrawBond{Movement: movement},
			&action.ApproveGroup{Group: group}, &action.ApproveGroup{Group: group}, &action.WithdrawGroup{Group: group},
			&action.PostGroup{Deadline: c.state.GetView().Context.ParentTime + 9000, Rows: []action.GroupRow{
				{Debit: movement.Account, Credit: other.Account, Amount: 5, Asset: chaintest.USD},
				{Debit: other.Account, Credit: movement.Account, Amount: other.Amount, Asset: chaintest.USD},
			}},
		})
	}
	return c.signAction(getSigner(account.Firm), value)
}

// drawEvidence sometimes signs an offense, and sometimes returns an earlier one that is still admissible.
func (c *randomConsortium) drawEvidence(view *schedule.View) []types.Evidence {
	if validator := drawElement(c.random, view.Validators.GetValidators()); c.random.IntN(12) == 0 {
		c.offenses = append(c.offenses, signedOffense{chaintest.NewEquivocation(view, c.getKey(&validator)), validator.Firm})
	}
	if len(c.offenses) == 0 || c.random.IntN(8) > 0 {
		return nil
	}
	offense := c.offenses[0]
	c.offenses = c.offenses[1:]
	list := []types.Evidence{offense.evidence}
	_, offenses, err := c.state.GetEvidenceRegistry().Apply(view, list)
	if err != nil {
		return nil
	}
	for _, tenure := range c.getDirectory().Tenures {
		if tenure.PublicKey == offenses[0].Validator && tenure.Firm == offense.firm {
			return list
		}
	}
	c.t.Fatalf("at height %d, the key of an admissible offense is not tied to firm %s", view.GetHeight(), offense.firm)
	return nil
}

func (c *randomConsortium) commitBlock() *chain.Result {
	view := c.state.GetView()
	batches := make([]*types.Batch, c.random.IntN(7))
	for index := range batches {
		batches[index] = c.drawBatch()
	}
	batches = slices.DeleteFunc(batches, func(batch *types.Batch) bool { // A proposer omits these too.
		return c.state.GetDeadlineFinder().FindOpenDeadline([]*types.Batch{batch}) == view.Context.ParentTime+1000
	})
	result := chaintest.CommitBlock(c.state, chaintest.NewBlock(view, batches, c.drawEvidence(view)...))
	if c.random.IntN(10) == 0 {
		c.follower = restoreSnapshot(c.t, c.Fixture, c.follower)
	}
	requireEqual(c.t, "follower's context", chaintest.CommitBlock(c.follower, result.Block).NextView.Context, result.NextView.Context)
	var keys []modelscheme.Key
	for index := range view.Validators.GetCount() {
		keys = append(keys, c.getKey(view.Validators.GetValidator(index)))
	}
	header := &result.Block.Header
	commit := chaintest.SignStatement(view, header.GetStatement(types.Precommit, 0), keys...).GetCertificate()
	if view.Parameters.EpochLength.IsCutoffHeight(view.GetHeight()) {
		proof := &types.EpochProof{Header: *header, Commit: commit}
		if view.NextValidators.GetHash() != view.Validators.GetHash() {
			proof.NextValidators = view.NextValidators
		}
		requireNoError(c.t, c.lightClient.AddEpochProof(proof))
	}
	requireEqual(c.t, "light client's set", chaintest.Must(c.lightClient.GetValidators(view.GetHeight()+1)).GetHash(), result.NextView.Validators.GetHash())
	return result
}

func (c *randomConsortium) checkInvariants(result *chain.Result) {
	view := result.NextView
	if proposer := view.GetProposer(0); view.Excluded.Contains(proposer) && view.Excluded.GetCount() < view.Validators.GetCount() {
		c.t.Fatalf("convicted validator %d proposes at height %d", proposer, view.GetHeight())
	}
	for _, outcome := range chaintest.Must(ledger.DecodeResults(result.Block, result.Results.Encode())).GetOutcomes() {
		if outcome.Status == types.StatusSettled && (outcome.Kind == types.TransferOutcome || outcome.Kind == types.DebitOutcome) {
			c.balances[outcome.Transfer.Debit] -= outcome.Transfer.Amount
		}
		if outcome.Status == types.StatusSettled && (outcome.Kind == types.TransferOutcome || outcome.Kind == types.CreditOutcome) {
			c.balances[outcome.Transfer.Credit] += outcome.Transfer.Amount
		}
	}
	totals := map[types.Asset]types.Amount{}
	for _, account := range c.state.CaptureSnapshot().GetAccounts() {
		requireEqual(c.t, "balance that the outcomes give", c.balances[account.ID], account.Balance)
		totals[account.Asset] += account.Balance
	}
	for _, firm := range c.state.GetFirms() {
		totals[chaintest.USD] += firm.Bond
		requireEqual(c.t, "bond within the maximum", firm.Bond <= types.MaxAmount, true)
	}
	for _, report := range c.listReports(ledger.InstructionQuery{Limit: 100, IncludesEnded: true}) {
		if id := report.GetID(); c.groupStates[id] == 0 {
			c.groupStates[id] = report.EndStatus
		} else {
			requireEqual(c.t, "final state of a group", report.EndStatus, c.groupStates[id])
		}
	}
	for _, asset := range c.state.GetAssets() {
		requireEqual(c.t, "sum of balances and bonds", totals[asset.Asset], asset.Supply)
		requireEqual(c.t, "supply within the maximum", asset.Supply <= types.MaxAmount, true)
	}
}

func TestRandomMembershipChangesNeverHaltTheChainOrChangeTheSupply(t *testing.T) {
	slowtest.SkipIfShort(t)
	seedCount, counts := uint64(60), map[string]int{}
	if testing.Short() {
		seedCount = 16
	}
	for seed := range seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			c := newRandomConsortium(t, seed)
			replayer := newRandomReplayer(c.Fixture, seed)
			for range 120 {
				result := c.commitBlock()
				replayer.applyResult(t, result)
				c.checkInvariants(result)
				counts["offense"] += len(result.Offenses)
				if result.View.Validators != result.NextView.Validators {
					counts["new set"]++
				}
				for index, batch := range result.Results.GetBatches() {
					if first, _ := result.Results.GetRangeAt(index); batch.Kind == types.ActionBatch && result.Results.GetOutcome(first).Status.IsAccepted() {
						counts[fmt.Sprintf("%T", chaintest.Must(action.Decode(batch.Action)))]++
					}
				}
			}
		})
	}
	if t.Log(counts); len(counts) < 13 || counts["offense"] < int(seedCount) {
		t.Errorf("the seeds exercise too little: %v", counts)
	}
}
