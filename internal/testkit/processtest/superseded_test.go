package processtest

import (
	"fmt"
	"testing"
)

func TestCancellationOfASupersededSideAppliesToTheAffirmedTrade(t *testing.T) {
	c := startConsortium(t)
	// The first leg has no account of the counterparty.
	affirmTrade := func(tradeID string, amount int) {
		const text = "reference,trade_id,counterparty,debit_account,credit_account,amount,asset\nSIDE-%[1]s,%[1]s,%[2]s,101,102,1,USD\nSIDE-%[1]s,%[1]s,%[2]s,101,201,%[3]d,USD\n\n"
		c.runOnline(3, "trade post %s --firm firm01 --deadline 1h", writeTemporaryFile(t, "trade.csv", fmt.Sprintf(text, tradeID, "firm00", amount)))
		c.runOnline(3, "trade post %s --firm firm00 --deadline 1h", writeTemporaryFile(t, "trade.csv", fmt.Sprintf(text, tradeID, "firm01", 1)))
		c.runOnline(3, "trade affirm %s --counterparty firm01 --firm firm00", tradeID+"="+findText(t, `, id (\w+)`, c.runOnline(0, "trade alleged --firm firm00")))
	}
	g := startGateway(t, c.Directory, "firm00")
	affirmTrade("HTTP", 1_000_001)
	affirmTrade("COMMAND", 1_000_002)
	affirmTrade("FUNDED", 1_000_003)
	g.expectAnswer("/v1/payments?reference=SIDE-HTTP", "", `"status":"superseded"`, "may have settled or still may")
	for range 2 {
		g.expectAnswer("/v1/cancellations?reference=SIDE-HTTP", "{}", "200 OK", `"status":"withdrawn"`)
		expectText(t, c.runOnline(0, "instruction cancel SIDE-COMMAND --firm firm00"), "withdrawn")
	}
	c.submitRows(0, "", "301,101,1000,USD,FUNDING")
	c.runOnline(0, "trade affirm FUNDED --counterparty firm01 --firm firm00 --follow")
	g.expectAnswer("/v1/cancellations?reference=SIDE-FUNDED", "{}", "200 OK", `"status":"settled"`)
	expectText(t, c.runOnline(1, "instruction cancel SIDE-FUNDED --firm firm00"), "had ended already: settled")
	expectBalance(t, c.Directory, "201", "2000003.00")
}
