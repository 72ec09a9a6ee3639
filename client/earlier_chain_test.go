package client_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/referencefile"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestRowThatSettledOnThisChainIsARepeatDespiteAnEarlierUse(t *testing.T) {
	t.Parallel()
	f, paid, unpaid := newFixture(t, longWindow), newRow(0, "paid", 1), newRow(0, "unpaid", 1)
	f.requireStatus(client.StatusSettled, f.settle(f.newClient(0), paid)...)
	var builder referencefile.Builder
	for _, row := range []client.Transfer{paid, unpaid} {
		builder.Add(row.Transfer.GetReferenceQuery(), referencefile.Use{Position: types.Position{Height: 1}, Status: types.StatusInsufficientFunds})
	}
	data, c := builder.Encode(), f.newClient(0)
	c.SetEarlierReferences(paid.Firm, chaintest.Must(referencefile.Decode(data, &types.GenesisFirm{UsedReferencesHash: crypto.HashBytes(data)})))

	repeat := f.settle(c, paid)[0]
	if f.requireStatus(client.StatusSettled, repeat); !repeat.IsRepeat {
		t.Error("the paid row is no repeat")
	}
	if result := f.settle(c, unpaid)[0]; result.Status != client.StatusRefused || !errors.Is(result.Err, client.ErrReferenceUsed) {
		t.Errorf("the unpaid row is %s with the error %v, expected a refusal with ErrReferenceUsed", result.Status, result.Err)
	}
	found, err := c.GetTransfer(t.Context(), paid.Firm, "paid")
	if err != nil || found.Status != client.StatusSettled {
		t.Errorf("the lookup of the paid row gives %q and the error %v, expected settled", found.Status, err)
	}
	if _, err := c.GetTransfer(t.Context(), paid.Firm, "unpaid"); !errors.Is(err, client.ErrReferenceUsed) {
		t.Errorf("the lookup of the unpaid row gives the error %v, expected ErrReferenceUsed", err)
	}
	err = f.settle(c, newRow(0, "paid", 2))[0].Err
	if conflict, isConflict := errors.AsType[*client.ConflictError](err); !isConflict || conflict.First.Status != client.StatusSettled || !strings.Contains(err.Error(), "earlier chain") {
		t.Errorf("error for another amount = %v, expected one with both uses", err)
	}
}
