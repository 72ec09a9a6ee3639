package proofvectors

import (
	"bytes"
	"encoding/hex"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/proofchain"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// newTradeEnd returns the reference outcome that follows the two legs of a settled trade.
func newTradeEnd() types.Outcome {
	summary := &types.ActionSummary{Reference: types.GetTradeReference(1, "T-1"), Hash: crypto.HashBytes([]byte("trade"))}
	return types.Outcome{Kind: types.ReferenceOutcome, Status: types.StatusSettled, GroupSize: 2, GroupIndex: 2, Action: summary}
}

// newCycleLeg returns a debit for an even groupIndex, and otherwise a credit.
func newCycleLeg(groupSize, groupIndex uint16) types.Outcome {
	leg := proofchain.NewOutcome("cycle-1", 700)
	leg.Kind, leg.GroupSize, leg.GroupIndex = types.CreditOutcome, groupSize, groupIndex
	if leg.Transfer.Debit, leg.Transfer.Credit = 0, types.AccountID(groupIndex); groupIndex%2 == 0 {
		leg.Kind, leg.Transfer.Debit, leg.Transfer.Credit = types.DebitOutcome, types.AccountID(groupIndex), 0
	}
	return leg
}

// replaceText returns data with the first oldText, which must occur, replaced.
func replaceText(data []byte, oldText, newText string) []byte {
	if !bytes.Contains(data, []byte(oldText)) {
		panic("the vector lacks " + oldText)
	}
	return bytes.Replace(data, []byte(oldText), []byte(newText), 1)
}

// addInstructionCases adds the receipts of instructions to chain, and returns the encoding of a reference outcome.
func (g *generator) addInstructionCases(chain *proofchain.Chain, genesisName string) encoding {
	waiting := proofchain.NewOutcome("INV-3", 100)
	waiting.Status = types.StatusWaiting
	waiting.Transfer.Options, _ = types.NewRowOptions(types.OptionalFields{
		CreditFirm: new(types.FirmID(1)), Deadline: 1_900_000_000_000, CanWait: true, EndToEndID: "E2E-1", MessageHash: types.Hash{0xab, 0xcd},
	})
	outcomes := []types.Outcome{waiting, newLeg("side-1", 0), newLeg("side-1", 1), newTradeEnd()}
	for index := range uint16(types.MaxLegs) {
		outcomes = append(outcomes, newCycleLeg(types.MaxLegs, index))
	}
	block := chain.AppendBlock(outcomes...)
	encodeReceipt := func(index int) []byte { return chain.NewReceiptFile(block.GetHeight(), index).Encode() }
	waitingRow, tradeEnd, cycleLeg := encodeReceipt(0), encodeReceipt(3), encodeReceipt(4+1000)
	g.addData(verify.Valid, genesisName, "receipt-waiting", "A row that waits has not settled.", waitingRow)
	g.addData(verify.Valid, genesisName, "receipt-of-trade-reference", "The end of a trade, after its two legs.", tradeEnd)
	g.addData(verify.Valid, genesisName, "receipt-of-cycle-leg", "One of 4,096 positions, without any other.", cycleLeg)
	for _, change := range []struct {
		name             string
		data             []byte
		oldText, newText string
	}{
		{"status-of-waiting-row", waitingRow, `"waiting"`, `"settled"`},
		{"credit-firm", waitingRow, `"credit_firm": 1`, `"credit_firm": 2`},
		{"deadline", waitingRow, "1900000000000", "1900000000001"},
		{"wait", waitingRow, `"wait": true`, `"net": true`},
		{"reserve", waitingRow, `"wait": true`, `"wait": true, "reserve": true`},
		{"end-to-end-id", waitingRow, "E2E-1", "E2E-2"},
		{"message-hash", waitingRow, `"message_hash": "abcd`, `"message_hash": "abce`},
		{"kind-of-trade-reference", tradeEnd, `"kind": "reference"`, `"kind": "action"`},
		{"direction-of-cycle-leg", cycleLeg, `"kind": "debit"`, `"kind": "credit"`},
		{"size-of-cycle", cycleLeg, `"group_size": 4096`, `"group_size": 0`},
	} {
		g.addData(verify.Invalid, genesisName, "receipt-altered-"+change.name, "The leaf covers this field.", replaceText(change.data, change.oldText, change.newText))
	}
	outcome := block.Outcomes[3]
	return encoding{"reference outcome", outcome, hex.EncodeToString(outcome.AppendTo(nil)), outcome.GetHash().String()}
}

// encodeAccountProof returns the proof of the only account of a state that a quorum confirms after height 1 of chain.
func encodeAccountProof(chain *proofchain.Chain, balance, reserved types.Amount) []byte {
	block := chain.Blocks[0]
	file := &verify.AccountFile{
		Envelope: verify.NewEnvelope(verify.AccountKind, chain.ID), EpochProofs: []*types.EpochProof{}, CommitProof: block.CommitProof, NextContext: block.NextContext,
		Proof: types.AccountProof{Account: types.Account{ID: 7, Asset: chain.Genesis.BondAsset, Balance: balance, Reserved: reserved}, AccountCount: 1, Path: []types.Hash{}},
	}
	var first, second types.Hash
	file.Proof.Account.PutLeaf(&first, &second, &file.Proof.Salt)
	accountsRoot := crypto.NewMerkleTree([]types.Hash{crypto.HashBytes(slices.Concat(first[:], second[:]))}).GetRoot()
	file.NextContext.StateRoot = types.HashState(accountsRoot, file.Proof.RemainderHash)
	file.Confirm = chain.Sign(block.Header.Context.GetConfirmStatement(&file.NextContext), block.Validators)
	file.Version = file.GetRequiredVersion()
	return file.Encode()
}

func (g *generator) addAccountCases(chain *proofchain.Chain, genesisName string) {
	unreserved, reserved := encodeAccountProof(chain, 1000, 0), encodeAccountProof(chain, 1000, 300)
	g.addData(verify.Valid, genesisName, "account", "Nothing is reserved.", unreserved)
	g.addData(verify.Valid, genesisName, "account-with-reservation", "Of 10.00, 7.00 are available.", reserved)
	g.addData(verify.Invalid, genesisName, "account-altered-reservation", "The leaf covers reserved.", replaceText(reserved, `"300"`, `"200"`))
	g.addData(verify.Invalid, genesisName, "account-hidden-reservation", "An absent reserved is 0.", replaceText(reserved, ",\n      \"reserved\": \"300\"", ""))
	g.addData(verify.Invalid, genesisName, "account-zero-reservation", "A reserved of 0 is absent.", replaceText(unreserved, `"balance":`, `"reserved": "0", "balance":`))
	g.addData(verify.Invalid, genesisName, "account-reserved-above-balance", "A quorum signed it.", encodeAccountProof(chain, 1000, 1001))
}
