package ledgermodel

import (
	"slices"
	"testing"
)

// testChain has account 1 of firm 1 with 100, and the empty accounts 2 and 3 of firms 2 and 3. Its open block has the time 1000.
type testChain struct {
	*Chain
	t *testing.T
}

func newTestChain(t *testing.T) testChain {
	c := testChain{NewChain(Ledger{1: {"USD", 100, 1}, 2: {"USD", 0, 2}, 3: {"USD", 0, 3}}, 3, 1000, 0), t}
	c.StartBlock(1000)
	return c
}

func newRow(reference string, debit, credit, amount uint64) Row {
	return Row{Transfer{debit, credit, amount, "USD"}, Key{Firm: uint16(debit)}, reference}
}

func (c testChain) expectStatus(expected string, conditions Conditions, rows ...Row) {
	c.t.Helper()
	if status := c.Execute(rows, conditions)[0]; status != expected {
		c.t.Fatalf("row %s has the status %s, expected %s", rows[0].Reference, status, expected)
	}
}

// expectOutcomes compares each outcome with a reference and a status.
func (c testChain) expectOutcomes(outcomes []Outcome, expected ...string) {
	c.t.Helper()
	var actual []string
	for _, outcome := range outcomes {
		actual = append(actual, outcome.Reference+" "+outcome.Status)
	}
	if !slices.Equal(actual, expected) {
		c.t.Fatalf("outcomes = %q, expected %q", actual, expected)
	}
}

// advanceBlock compares the closing outcomes, and starts a block at nextTime.
func (c testChain) advanceBlock(nextTime uint64, expected ...string) {
	c.t.Helper()
	c.expectOutcomes(c.CloseBlock(), expected...)
	c.StartBlock(nextTime)
}

var waitsUntil5000 = Conditions{Deadline: 5000, WaitsForFunds: true}

func TestDeadlineIsComparedWithTheParentsTime(t *testing.T) {
	c := newTestChain(t)
	c.advanceBlock(2000)
	c.expectStatus(Expired, Conditions{Deadline: 1000}, newRow("late", 1, 2, 1))
	c.expectStatus(Settled, Conditions{Deadline: 2001}, newRow("timely", 1, 2, 1))
}

func TestCreditReleasesWaitingRowsInOrderAndInACascade(t *testing.T) {
	c := newTestChain(t)
	c.expectStatus(Waiting, waitsUntil5000, newRow("onward", 3, 1, 60))
	c.expectStatus(Waiting, waitsUntil5000, newRow("large", 2, 3, 60))
	c.expectStatus(Settled, Conditions{}, newRow("too little", 1, 2, 10))
	c.expectStatus(Waiting, waitsUntil5000, newRow("small", 2, 3, 5))
	c.advanceBlock(2000)
	c.expectStatus(Settled, Conditions{}, newRow("enough", 1, 2, 55))
	c.advanceBlock(3000, "large settled", "onward settled", "small settled")
}

func TestWaitingRowEndsByCancellationExpiryOrRevocation(t *testing.T) {
	c := newTestChain(t)
	c.expectStatus(Waiting, waitsUntil5000, newRow("canceled", 2, 3, 1))
	c.expectStatus(Waiting, Conditions{Deadline: 2000, WaitsForFunds: true}, newRow("expiring", 2, 3, 1))
	c.expectStatus(Waiting, waitsUntil5000, newRow("revoked", 2, 3, 1))
	_, outcomes := c.CancelWaiting(2, "canceled")
	c.expectOutcomes(outcomes, "canceled withdrawn")
	c.advanceBlock(2000)
	c.RotateKey(Key{2, 0}, Key{2, 1})
	c.expectStatus(Settled, Conditions{}, newRow("funding", 1, 2, 9))
	c.advanceBlock(3000, "expiring expired", "revoked key_revoked")
}

func TestNetGroupIsCheckedOnItsNetEffect(t *testing.T) {
	c := newTestChain(t)
	c.expectStatus(InsufficientFunds, Conditions{}, newRow("a", 2, 3, 100), newRow("b", 3, 2, 100))
	c.expectStatus(Settled, Conditions{IsNet: true}, newRow("c", 2, 3, 100), newRow("d", 3, 2, 100))
	c.expectStatus(InsufficientFunds, Conditions{IsNet: true}, newRow("e", 2, 3, 100), newRow("f", 3, 2, 99))
}

func TestMatchingPostsSettleOnce(t *testing.T) {
	c, legs := newTestChain(t), []Transfer{{1, 2, 30, "USD"}, {2, 1, 10, "USD"}}
	first, _ := c.PostGroup(Key{Firm: 1}, "trade", legs, Conditions{Deadline: 5000})
	second, outcomes := c.PostGroup(Key{Firm: 2}, "trade", []Transfer{legs[1], legs[0]}, Conditions{Deadline: 6000})
	c.expectOutcomes(outcomes, "trade settled", "trade settled", "trade matched")
	approval, _ := c.ApproveGroup(Key{Firm: 1}, 2, "trade")
	if first != Pending || second != Settled || approval != NoEffect || c.Accounts[2].Balance != 20 {
		t.Errorf("got the statuses %s, %s and %s, and the balance %d", first, second, approval, c.Accounts[2].Balance)
	}
}

func TestDebitLimitCoversAPeriodAndSurvivesARotation(t *testing.T) {
	c, rotated := newTestChain(t), newRow("rotated", 1, 2, 5)
	c.SetDebitLimit(Key{1, 0}, "USD", 10, 1000)
	c.expectStatus(Settled, Conditions{}, newRow("first", 1, 2, 6))
	c.RotateKey(Key{1, 0}, Key{1, 1})
	rotated.Signer.Number = 1
	c.advanceBlock(2000)
	c.expectStatus(DebitLimitExceeded, Conditions{}, rotated)
	c.advanceBlock(3000)
	c.expectStatus(Settled, Conditions{}, rotated)
}
