package chain_test

import (
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	limitPeriodMs = 64_000
	clerkRoles    = types.RoleSubmit | types.RoleApprove
)

var limitedSigner = chaintest.Signer{KeyNumber: 50}

func newDebitLimit(keyNumber uint64, amount types.Amount) *action.SetDebitLimit {
	return &action.SetDebitLimit{Key: chaintest.GetKey(keyNumber).GetPublicKey(), Amount: amount, Asset: chaintest.USD, PeriodMs: limitPeriodMs}
}

func (c *consortium) signKeys(keys ...types.FirmKey) *types.Batch {
	return c.signStep(0, &action.SetKeys{Keys: keys})
}

// newLimitedConsortium limits limitedSigner, a key of firm 0, to 100 USD.
func newLimitedConsortium(t *testing.T) *consortium {
	c := newConsortium(t)
	c.expectOutcomes("step=applied step=applied", c.signKeys(newFirmKey(50, clerkRoles)), c.signStep(0, newDebitLimit(50, 100)))
	return c
}

// signDebits returns rows of firm 0 from alternating accounts, whose reference is "d".
func (c *consortium) signDebits(kind types.BatchKind, keyNumber uint64, amounts ...types.Amount) *types.Batch {
	rows := make([]types.Transfer, len(amounts))
	for index, amount := range amounts {
		rows[index] = newRow(types.AccountID(index%2*4), 1, amount, "d/"+c.newReference())
	}
	return c.signBody(kind, types.Conditions{}, rows, chaintest.Signer{KeyNumber: keyNumber})
}

func TestSplitPaymentsShareOneLimitInAnyPeriod(t *testing.T) {
	c := newLimitedConsortium(t)
	c.expectOutcomes("d=settled d=settled d=debit_limit_exceeded d=settled e=settled", c.signDebits(types.TransferBatch, 50, 30, 30, 41), c.signDebits(types.TransferBatch, 0, 500),
		c.signBody(types.TransferBatch, types.Conditions{}, []types.Transfer{{Debit: 8, Credit: 9, Amount: 500, Asset: chaintest.EUR, Reference: "e"}}, limitedSigner))
	firstTime := c.getParentTime()
	c.expectOutcomesAt(firstTime+limitPeriodMs-1, "d=debit_limit_exceeded d=settled", c.signDebits(types.TransferBatch, 50, 41, 40))
	c.expectOutcomesAt(firstTime+limitPeriodMs, "d=debit_limit_exceeded", c.signDebits(types.TransferBatch, 50, 1))
	// The 40 were debited in the first block after a stall, and count from that block's own time.
	c.expectOutcomes("d=debit_limit_exceeded d=settled", c.signDebits(types.TransferBatch, 50, 61, 60))
	requireEqual(t, "usage", c.state.GetFirms()[0].DebitLimits[0].GetUsage(c.getParentTime()), 100)
}

func TestEveryKindOfInstructionIsChargedToTheLimit(t *testing.T) {
	row := action.GroupRow{Debit: 0, Credit: 1, Amount: 30, Asset: chaintest.USD}
	post := &action.PostGroup{Rows: []action.GroupRow{row, row}, Deadline: types.MaxExactInteger}
	for expected, sign := range map[string]func(c *consortium) []*types.Batch{
		"d=settled d=settled": func(c *consortium) []*types.Batch { return []*types.Batch{c.signDebits(types.GroupBatch, 50, 30, 30)} },
		"a=settled b=settled": func(c *consortium) []*types.Batch {
			return []*types.Batch{c.signBody(types.GroupBatch, types.Conditions{IsNet: true}, []types.Transfer{newRow(0, 1, 60, "a"), newRow(1, 0, 60, "b")}, limitedSigner)}
		},
		"t=applied t=settled t=settled": func(c *consortium) []*types.Batch { return []*types.Batch{c.signAs(limitedSigner, "t", post)} },
		"v=applied v=settled v=settled": func(c *consortium) []*types.Batch {
			return []*types.Batch{c.signAs(limitedSigner, "v", &action.PostGroupV1{Rows: post.Rows, Deadline: post.Deadline})}
		},
		"step=applied t=pending step=applied t=settled t=settled": func(c *consortium) []*types.Batch {
			return []*types.Batch{c.signStep(0, &action.SetApprovalThreshold{Amount: 29, Asset: chaintest.USD}), c.signAs(limitedSigner, "t", post), c.signApproval(0, 0, post)}
		},
		"pay=settled a=waiting pay=settled | a=settled": func(c *consortium) []*types.Batch {
			waiting := c.signBody(types.TransferBatch, unlimitedWait, []types.Transfer{newRow(4, 1, 60, "a")}, limitedSigner)
			return []*types.Batch{c.signPayment(4, 1, 1000), waiting, c.signPayment(1, 4, 100)}
		},
	} {
		c := newLimitedConsortium(t)
		c.expectOutcomes(expected, sign(c)...)
		c.expectOutcomes("d=group_failed d=debit_limit_exceeded u=debit_limit_exceeded d=settled d=settled", c.signDebits(types.GroupBatch, 50, 20, 21),
			c.signAs(limitedSigner, "u", &action.PostGroup{Rows: []action.GroupRow{{Debit: 0, Credit: 1, Amount: 21, Asset: row.Asset}, {Debit: 0, Credit: 1, Amount: 20, Asset: row.Asset}}, Deadline: post.Deadline}),
			c.signDebits(types.GroupBatch, 50, 20, 20))
	}
}

func TestLimitedKeyHasNoAdminPower(t *testing.T) {
	c := newLimitedConsortium(t)
	c.expectOutcomes("a=unauthorized step=not_permitted step=not_permitted step=not_found step=not_found",
		c.signAs(limitedSigner, "a", newDebitLimit(50, types.MaxAmount)), c.signKeys(newFirmKey(50, types.AllRoles)),
		c.signStep(0, newDebitLimit(0, 100)), c.signStep(0, newDebitLimit(51, 100)), c.signStep(0, newDebitLimit(0, types.MaxAmount)))
	c.expectOutcomes("d=settled step=applied d=debit_limit_exceeded d=settled step=applied d=settled", c.signDebits(types.TransferBatch, 50, 100),
		c.signStep(0, newDebitLimit(50, 110)), c.signDebits(types.TransferBatch, 50, 11, 10),
		c.signStep(0, newDebitLimit(50, types.MaxAmount)), c.signDebits(types.TransferBatch, 50, 500))
}

func TestLimitDoesNotBlockTheReplacementOfAdminKeys(t *testing.T) {
	c := newLimitedConsortium(t)
	c.expectProposal(types.StatusSettled, &action.ReplaceAdminKeys{Firm: chaintest.GetFirmName(0), PublicKey: chaintest.GetKey(50).GetPublicKey()})
	requireEqual(t, "limit count", len(c.state.GetFirms()[0].DebitLimits), 0)
}

func TestLimitAndUsageSurviveRotationAndRevocation(t *testing.T) {
	c := newLimitedConsortium(t)
	c.expectOutcomes("d=settled", c.signDebits(types.TransferBatch, 50, 30))
	c.expectOutcomes("d=settled step=applied d=debit_limit_exceeded d=settled", c.signDebits(types.TransferBatch, 50, 30),
		c.signKeys(newFirmKey(51, clerkRoles), newFirmKey(50, 0)), c.signDebits(types.TransferBatch, 51, 41, 40))
	c.expectOutcomes("step=applied d=debit_limit_exceeded d=debit_limit_exceeded",
		c.signKeys(newFirmKey(50, clerkRoles)), c.signDebits(types.TransferBatch, 50, 41), c.signDebits(types.TransferBatch, 51, 1))
	var rotations []*types.Batch
	for number := uint64(51); number < 51+ledger.MaxFirmDebitLimits; number++ {
		rotations = append(rotations, c.signKeys(newFirmKey(number, 0), newFirmKey(number+1, clerkRoles)))
	}
	chaintest.CommitBatches(c.state, rotations...)
	c.expectOutcomes("d=debit_limit_exceeded", c.signDebits(types.TransferBatch, 51+ledger.MaxFirmDebitLimits, 1))
}

func TestKeyThatIsAddedBeforeItsPredecessorIsRevokedStartsWithTheLowestLimit(t *testing.T) {
	c := newLimitedConsortium(t)
	c.expectOutcomes("d=settled step=applied d=debit_limit_exceeded", c.signDebits(types.TransferBatch, 50, 60),
		c.signKeys(newFirmKey(51, clerkRoles), newFirmKey(52, types.RoleRead)), c.signDebits(types.TransferBatch, 51, 41))
	c.expectOutcomes("step=applied step=applied step=applied d=debit_limit_exceeded d=settled", c.signStep(0, newDebitLimit(51, 500)),
		c.signKeys(newFirmKey(50, 0)), c.signKeys(newFirmKey(52, clerkRoles)), c.signDebits(types.TransferBatch, 52, 41, 40))
	c.expectOutcomes("step=applied d=settled", c.signKeys(newFirmKey(51, 0), newFirmKey(53, clerkRoles)), c.signDebits(types.TransferBatch, 53, 440))
}
