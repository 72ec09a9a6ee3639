package types

import (
	"errors"
	"strings"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
)

func newConditionalBody(kind BatchKind, conditions Conditions) *BatchBody {
	asset, _ := NewAsset("USD", 2)
	body := &BatchBody{Kind: kind, Conditions: conditions, Signers: []Signer{{Firm: 3}}, ActionReference: "r"}
	if kind != ActionBatch {
		body.Transfers = []Transfer{{Debit: 1, Credit: 2, Amount: 3, Asset: asset, Reference: "r"}}
	}
	if kind == GroupBatch {
		body.RowSigners = []uint8{0}
	}
	return body
}

func TestConditionsRoundTripAndLeaveOutcomesUnchanged(t *testing.T) {
	for _, conditions := range []Conditions{{}, {Deadline: 5}, {IsNet: true}, {Deadline: MaxExactInteger, WaitsForFunds: true, IsNet: true}} {
		batch, err := newConditionalBody(GroupBatch, conditions).Sign(Hash{}, crypto.NewEd25519PrivateKey(crypto.Seed{1}))
		if err != nil || batch.Conditions != conditions || (batch.Bytes[0] == batchVersion1) != (conditions == Conditions{}) {
			t.Fatalf("conditions %+v give batch %+v and error %v", conditions, batch, err)
		}
		if firm, isTransfer := FindTransferFirm(batch.Bytes); firm != 3 || !isTransfer {
			t.Errorf("conditions %+v give firm %d, expected 3", conditions, firm)
		}
		var actual, expected crypto.MerkleBuilder
		outcome := batch.GetRowOutcome(0)
		outcome.Status = StatusWaiting
		batch.AddOutcomeLeaves(&actual, []Status{outcome.Status}, outcome.Salt[:])
		if expected.AddLeaf(outcome.GetHash()); actual.BuildTree().GetRoot() != expected.BuildTree().GetRoot() {
			t.Errorf("conditions %+v change the leaf of a row", conditions)
		}
	}
}

func TestInvalidConditionsAreMalformed(t *testing.T) {
	const deadlineEnd = 18
	unknownFlag, empty := newConditionalBody(GroupBatch, Conditions{Deadline: 1}).Encode(), newConditionalBody(GroupBatch, Conditions{Deadline: 1}).Encode()
	unknownFlag[deadlineEnd], empty[deadlineEnd-1] = 4, 0
	for expected, encoded := range map[string][]byte{
		"deadline 1 and flags 4": unknownFlag,
		"deadline 0 and flags 0": empty,
		"needs a deadline":       newConditionalBody(TransferBatch, Conditions{WaitsForFunds: true}).Encode(),
		"only a group":           newConditionalBody(TransferBatch, Conditions{IsNet: true}).Encode(),
		"an action batch":        newConditionalBody(ActionBatch, Conditions{Deadline: 1}).Encode(),
		"at most 2^53-1":         newConditionalBody(TransferBatch, Conditions{Deadline: MaxExactInteger + 1}).Encode(),
	} {
		if _, err := DecodeBatchBody(encoded); !errors.Is(err, ErrMalformed) || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected ErrMalformed with %q", err, expected)
		}
	}
}
