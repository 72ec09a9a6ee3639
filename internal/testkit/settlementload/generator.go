// Package settlementload draws random operations that take every path of settlement: waiting rows, reservations, gridlock,
// posts, trades, cycles, mandates, cancellations and key limits. It never learns a result, so many of them are refused.
package settlementload

import (
	"math/rand/v2"
	"slices"
	"strconv"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// Signer selects a firm's genesis key, which must have all roles, or the second key that the operations add and revoke.
type Signer struct {
	Firm     types.FirmID
	IsSecond bool
}

// Operation is one row, one group or one action.
type Operation struct {
	// Signers has one element for each of Rows, or the signer of Action.
	Signers []Signer
	Rows    []types.Transfer
	// Reference is that of Action or of the first row.
	Reference string
	Action    action.Action
}

// Options describe the chain of a Generator.
type Options struct {
	// Accounts must belong to two or more firms. Amounts are drawn near the first one's balance.
	Accounts []types.Account
	// Lifetime bounds the time from an operation to its deadline.
	Lifetime types.Time
	// ReferencePrefix starts every reference and trade id.
	ReferencePrefix string
	GetKey          func(Signer) *crypto.Ed25519PrivateKey
	// AllowsCosigning permits groups that debit several firms.
	AllowsCosigning bool
}

// Generator is not safe for concurrent use.
type Generator struct {
	options Options
	random  *rand.Rand
	now     types.Time
	// sequence numbers the references, and the accounts that the operations open.
	sequence int
	// followUps refer to earlier operations, and are drawn in random order.
	followUps []Operation
}

const (
	// FirstOpenedAccountID is the lowest id of the accounts that the operations open.
	FirstOpenedAccountID = 1 << 40
	// meanFollowUpCount is the number of queued follow-ups at which half of the operations are drawn from them.
	meanFollowUpCount = 8
)

// NewGenerator returns a generator whose operations depend only on its arguments and on those of Draw.
func NewGenerator(options Options, random *rand.Rand) *Generator {
	return &Generator{options: options, random: random}
}

// Draw returns the next operation for a chain whose time is about now.
func (g *Generator) Draw(now types.Time) (operation Operation) {
	g.now = now
	if index := g.random.IntN(len(g.followUps) + meanFollowUpCount); index < len(g.followUps) {
		operation = g.followUps[index]
		g.followUps = slices.Delete(g.followUps, index, index+1)
	} else {
		operation = drawElement(g,
			g.drawPlainRow, g.drawPlainRow, g.drawWaitingRow, g.drawWaitingRow, g.drawWaitingRow, g.drawRing, g.drawGroup, g.drawGroup,
			g.drawPost, g.drawTrade, g.drawTrade, g.drawCycle, g.drawCycle, g.drawAdministration, g.drawAdministration)()
	}
	g.addFollowUp(0.04, operation)
	return operation
}

// GetBody returns the unsigned batch of operation, without its checked block, and the keys of its signers.
func (g *Generator) GetBody(operation Operation) (body types.BatchBody, keys []*crypto.Ed25519PrivateKey, err error) {
	for _, signer := range operation.Signers {
		key := g.options.GetKey(signer)
		claim := types.Signer{Firm: signer.Firm, Key: key.GetPublicKey()}
		if !slices.Contains(body.Signers, claim) {
			body.Signers, keys = append(body.Signers, claim), append(keys, key)
		}
		if len(operation.Rows) > 1 {
			body.RowSigners = append(body.RowSigners, uint8(slices.Index(body.Signers, claim)))
		}
	}
	switch body.Transfers = operation.Rows; len(operation.Rows) {
	case 0:
		body.Kind, body.ActionReference = types.ActionBatch, operation.Reference
		body.Action, err = action.Encode(operation.Action)
	case 1:
		body.Kind = types.TransferBatch
	default:
		body.Kind = types.GroupBatch
	}
	return body, keys, err
}

func drawElement[T any](g *Generator, elements ...T) T { return elements[g.random.IntN(len(elements))] }

func (g *Generator) drawChance(probability float64) bool { return g.random.Float64() < probability }

func (g *Generator) addFollowUp(probability float64, operation Operation) {
	if g.drawChance(probability) {
		g.followUps = append(g.followUps, operation)
	}
}

func (g *Generator) newReference() string {
	g.sequence++
	return g.options.ReferencePrefix + strconv.Itoa(g.sequence)
}

func (g *Generator) drawSigner(firm types.FirmID) Signer { return Signer{firm, g.drawChance(0.15)} }

func (g *Generator) newAction(signer Signer, value action.Action) Operation {
	return Operation{Signers: []Signer{signer}, Reference: g.newReference(), Action: value}
}

func (g *Generator) drawAccount() types.Account { return drawElement(g, g.options.Accounts...) }

// drawAccountWhere returns any account if none is selected.
func (g *Generator) drawAccountWhere(isSelected func(types.Account) bool) types.Account {
	if selected := slices.DeleteFunc(slices.Clone(g.options.Accounts), func(account types.Account) bool { return !isSelected(account) }); len(selected) > 0 {
		return drawElement(g, selected...)
	}
	return g.drawAccount()
}

func (g *Generator) drawAccountOf(firm types.FirmID, asset types.Asset) types.Account {
	return g.drawAccountWhere(func(account types.Account) bool { return account.Firm == firm && account.Asset == asset })
}

// drawPayee rarely returns an account of another asset.
func (g *Generator) drawPayee(debit types.Account) types.Account {
	return g.drawAccountWhere(func(account types.Account) bool { return account.Asset == debit.Asset || g.drawChance(0.02) })
}

// drawAmount returns up to scale opening balances.
func (g *Generator) drawAmount(scale float64) types.Amount {
	return 1 + types.Amount(g.random.Float64()*scale*float64(g.options.Accounts[0].Balance))
}

// drawDeadline rarely returns one that has passed.
func (g *Generator) drawDeadline() types.Time {
	return g.now + types.Time(g.random.Uint64N(uint64(g.options.Lifetime))) - g.options.Lifetime/16
}

// addInstructionFollowUps queues approvals by the debited firms, and cancellations by any firm, of the instruction with id.
func (g *Generator) addInstructionFollowUps(id action.GroupID, reference string, approvalChance float64, debitFirms ...types.FirmID) {
	for _, firm := range debitFirms {
		g.addFollowUp(approvalChance, g.newAction(Signer{Firm: firm}, &action.ApproveGroup{Group: id}))
		g.addFollowUp(0.3, g.newAction(Signer{firm, true}, &action.ApproveGroup{Group: id}))
	}
	g.addFollowUp(0.05, g.newAction(Signer{Firm: g.drawAccount().Firm}, &action.ApproveGroup{Group: id}))
	canceller := g.drawSigner(drawElement(g, append(debitFirms, id.GetPoster(), g.drawAccount().Firm)...))
	g.addFollowUp(0.15, g.newAction(canceller, &action.CancelInstruction{Firm: id.GetPoster(), Reference: reference}))
	g.addFollowUp(0.05, g.newAction(canceller, &action.WithdrawGroup{Group: id}))
}
