package processtest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/devnettest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func (c *consortium) submitRows(expectedExitCode int, flags string, rows ...string) string {
	c.t.Helper()
	text := "debit_account,credit_account,amount,asset,reference,credit_firm,group\n" + strings.Join(rows, "\n") + "\n\n"
	return c.runOnline(expectedExitCode, "transfer submit %s "+flags, writeTemporaryFile(c.t, "payments.csv", text))
}

func TestChangedReferenceOfAPaymentIsRefused(t *testing.T) {
	c := startConsortium(t)
	formatRow := func(amount int, reference string) string { return fmt.Sprintf("101,201,%d,USD,%q", amount, reference) }
	changedForms := map[string]string{"INV-1": "PAID inv-1", "INV-2": "#INV-2", "INV-3": "INV-3;ok", "3-15": "2027-03-15", "1-2": "2.led", "12345": "12,345", "12:30": "12:30:00",
		"1001": "1001-geprüft", "INV-4": "INV-4 went out"}
	var originalRows, changedRows, furtherRows []string
	for original, changed := range changedForms {
		originalRows, changedRows, furtherRows = append(originalRows, formatRow(1, original)), append(changedRows, formatRow(1, changed)), append(furtherRows, formatRow(2, changed))
	}
	c.submitRows(0, "", originalRows...)
	for _, flags := range []string{"", "--dry-run"} {
		output := c.submitRows(2, flags, changedRows...)
		for original, changed := range changedForms {
			expectText(t, output, fmt.Sprintf("reference %q may be what a marker or a spreadsheet has made of %q", changed, original))
		}
	}
	expectBalance(t, c.Directory, "201", "1000009.00")

	// Another amount, the next of a series, and a second row of one file are further payments.
	c.submitRows(0, "", append(furtherRows, formatRow(1, "INV-10"), formatRow(1, "INV-1/2"))...)
	c.submitRows(0, "", formatRow(1, "INV-1"), formatRow(1, "INV-1 fee"))
	c.submitRows(0, "", formatRow(1, "INV-1 fee"))
	expectBalance(t, c.Directory, "201", "1000030.00")

	// A labelled counter continues a series if it is the second, or follows one that is used or in the file.
	expectText(t, c.submitRows(2, "", formatRow(1, "INV-2 part 3")), `has made of "INV-2"`)
	c.submitRows(0, "", formatRow(1, "INV-2 part 2"), formatRow(1, "INV-2 part 3"))
	c.submitRows(0, "", formatRow(1, "INV-2 part 4"))
	expectBalance(t, c.Directory, "201", "1000033.00")

	// An original that waits may still pay, and one that has ended without settlement may be tried again.
	c.submitRows(3, "--queue --deadline 1h", formatRow(5000000, "BIG-1"))
	expectText(t, c.submitRows(2, "", formatRow(5000000, "BIG-1 again")), "status waiting")
	c.runOnline(0, "instruction cancel BIG-1 --firm firm00")
	expectText(t, c.submitRows(1, "", formatRow(5000000, "BIG-1 again")), "insufficient_funds")
}

func TestChangedReferenceOfAPostIsRefused(t *testing.T) {
	c := startConsortium(t)
	c.runOnline(0, "mandate grant 101 --house firm03 --daily-cap 100 --expiry 24h --firm firm00")
	cyclePath := writeTemporaryFile(t, "cycle.csv", "account,direction,amount,asset\n101,debit,3,USD\n201,credit,3,USD\n\n")
	for _, command := range []struct {
		text, reference string
		exitCode        int
	}{
		{"group post 101:201:1:USD 101:301:1:USD --firm firm00", "G-1", 0},
		{"group post 101:201:9:USD 301:101:1:USD --firm firm00", "G-5", 3},
		{"instruction post 101:201:2:USD --follow --firm firm00", "I-1", 0},
		{"instruction post 301:101:8:USD --firm firm00", "I-5", 3},
		{"cycle submit " + cyclePath + " --follow --firm firm03", "C-1", 0},
	} {
		c.runOnline(command.exitCode, command.text+" --deadline 1h --reference %s", command.reference)
		expectText(t, c.runOnline(2, command.text+" --deadline 1h --reference %s-geprüft", command.reference), fmt.Sprintf("has made of %q", command.reference))
	}
	expectText(t, c.submitRows(2, "", "101,301,1,USD,G-1 done"), `has made of "G-1"`)
	c.runOnline(0, "group post 101:201:1:USD --firm firm00 --deadline 1h --reference G-1-geprüft")
	c.runOnline(0, "cycle submit %s --follow --firm firm03 --deadline 1h --reference C-1/2", cyclePath)
	c.runOnline(0, "instruction cancel I-5 --firm firm00")
	c.runOnline(3, "instruction post 301:101:8:USD --firm firm00 --deadline 1h --reference I-5-again")

	postTrade := func(exitCode int, firm, other, reference, tradeID, flags string) string {
		text := fmt.Sprintf("reference,trade_id,counterparty,debit_account,credit_account,amount,asset\n%s,%s,%s,101,201,10,USD\n\n", reference, tradeID, other)
		return c.runOnline(exitCode, "trade post %s --deadline 1h --firm %s "+flags, writeTemporaryFile(t, "trades.csv", text), firm)
	}
	postTrade(3, "firm00", "firm01", "S-1", "3-15", "")
	expectText(t, postTrade(2, "firm00", "firm01", "S-2", "2027-03-15", ""), `trade_id "2027-03-15"`, "status pending")
	postTrade(0, "firm01", "firm00", "B-1", "3-15", "--follow")
	for firm, other := range map[string]string{"firm00": "firm01", "firm01": "firm00"} {
		expectText(t, postTrade(2, firm, other, "NEW", "3-15 affirmed", "--dry-run"), `has made of "3-15"`, "status settled")
	}
	expectText(t, postTrade(2, "firm01", "firm00", "B-1 sent", "T-9", ""), `has made of "B-1"`)
	postTrade(0, "firm00", "firm01", "S-1", "3-15", "")
	// The poster answers for its trade id, and the other firm affirms reviewed terms.
	for index, tradeID := range []string{"'16-Mar", "16-Mar roll"} {
		text := fmt.Sprintf("reference,trade_id,counterparty,debit_account,credit_account,amount,asset\nA-1,'16-Mar,firm01,101,202,10,USD\n%s\n",
			strings.Repeat("A-2,16-Mar roll,firm01,101,202,10,USD\n", index))
		c.runOnline(3, "trade post %s --deadline 2099-01-01T00:00Z --firm firm00", writeTemporaryFile(t, "trades.csv", text))
		id := findText(t, `(?s)trade "`+strings.TrimPrefix(tradeID, "'")+`".*?id (\w+)`, c.runOnline(0, "trade alleged --firm firm01"))
		c.runOnline(0, "trade affirm %s --counterparty firm00 --firm firm01 --follow", strings.TrimPrefix(tradeID, "'")+"="+id)
	}
	postTrade(3, "firm00", "firm01", "S-2", "3-16", "")
	expectBalance(t, c.Directory, "201", "1000020.00")

	c.submitRows(0, "", "101,201,7,USD,Inv-7")
	expectText(t, c.runOnline(2, "instruction post 101:201:7:USD --firm firm00 --deadline 1h --reference INV-7-paid"), `has made of "INV-7"`)
}

func TestArchiveOutageStopsOnlyAPaymentWithTheTermsOfItsOriginal(t *testing.T) {
	c, archiveDirectory := createPrunedValidator(t)
	requireNoError(t, c.Start(t.Context(), "v000"))
	c.submitRows(0, "", "101,102,1,USD,1001")
	c.waitForMetricAbove("zuvaro_pruned_height", int(c.readMetric(0, "zuvaro_height")))
	requireNoError(t, os.Rename(archiveDirectory, archiveDirectory+".volume"))
	c.submitRows(0, "", "101,102,77,USD,INV-1001")
	c.runOnline(0, "instruction post 101:102:78:USD --follow --firm firm00 --deadline 1h --reference POST-1001")
	_, _ = devnettest.NewCommand(t, "transfer", "submit", "--timeout", "2s", "--devnet", c.Directory,
		writeTemporaryFile(t, "noted.csv", "debit_account,credit_account,amount,asset,reference\n101,102,1,USD,1001 paid\n\n")).CombinedOutput() // It is refused or not sent.
	expectBalance(t, c.Directory, "101", "999844.00")
}

func TestChangedReturnIDOfAMessageFileIsRefused(t *testing.T) {
	c := startConsortium(t)
	sample, err := os.ReadFile(gatewaySamplePath)
	requireNoError(t, err)
	submitReturn := func(exitCode int, id string) string {
		text := strings.NewReplacer("pacs.009.001.08", "pacs.004.001.10", "FICdtTrf", "PmtRtr", "CdtTrfTxInf", "TxInf", "<PmtId>", "<RtrId>"+id+"</RtrId>", "</PmtId>", "",
			"UETR", "OrgnlUETR", "EndToEndId", "OrgnlEndToEndId", "IntrBkSttlmAmt", "RtrdIntrBkSttlmAmt").Replace(string(sample))
		return c.runOnline(exitCode, "transfer submit %s --agents %s", writeTemporaryFile(t, "return.xml", text), gatewayAgentsPath)
	}
	submitReturn(0, "RETURN-2027-0001")
	for _, id := range []string{"RETURN-2027-0001 resent", "sent once more RETURN-2027-0001"} {
		expectText(t, submitReturn(2, id), `/RETURN-2027-0001"`)
	}
	submitReturn(0, "RETURN-2027-0002")
	const longID = "Ret-20270110-00000000000000001a"
	for original, changedIDs := range map[string][]string{
		"000123": {"123", "123.0", "'123", "PAID 123"}, "'77": {"77"}, "4.50": {"4,5"}, "12345678901234567": {"1.23457E+16", "12345678901234500"},
		"2027011019350019": {"2027011019350020", "2,027,011,019,350,010.00"}, "03027011019350013": {"3027011019350010"}, longID: {strings.ToUpper(longID)},
	} {
		submitReturn(0, original)
		for _, id := range changedIDs {
			expectText(t, submitReturn(2, id), "spreadsheet")
		}
		submitReturn(0, original)
	}
	submitReturn(0, "124")
	submitReturn(0, "2027011000000010")
	expectBalance(t, c.Directory, "201", "1013750.00")
}

func TestOnlyTheEarlierPaymentItselfExemptsAMarkedRow(t *testing.T) {
	c := startConsortium(t)
	c.submitRows(0, "", "101,201,5,USD,INV-1", "301,201,7,USD,INV-1")
	for _, otherRow := range []string{"301,201,7,USD,INV-1", "101,202,5,USD,INV-1"} {
		expectText(t, c.submitRows(2, "", "101,201,5,USD,PAID INV-1", otherRow), `has made of "INV-1"`)
	}
	expectBalance(t, c.Directory, "201", "1000012.00")
}

func TestSuccessorRefusesChangedReferencesOfItsPredecessor(t *testing.T) {
	c := startConsortium(t)
	c.stopNodes("v003") // Every acknowledgement now needs both founders.
	c.runOnline(0, "account set-default 201 --firm firm01")
	c.submitRows(0, "", "101,301,1,USD,INV-1", "101,301,2,USD,12345", "101,default,3,USD,000777,firm01", "101,default,4,USD,Müller-7,firm01", "101,201,6,USD,Büro-2",
		"101,default,1,USD,FEE,firm01", "101,default,1,USD,FEE part 2,firm01")
	// The failed lookalike has the accounts of the successor, and must not hide the settled one.
	c.submitRows(1, "", "102,202,1000001,USD,BIG-1")
	c.submitRows(0, "", "301,102,1000000,USD,FUNDING")
	c.submitRows(0, "", "102,201,1000001,USD,big-1")
	writeTrade := func(names string) string {
		return writeTemporaryFile(t, "trade.csv", "reference,trade_id,counterparty,debit_account,credit_account,amount,asset\n"+names+",102,201,5,USD\n\n")
	}
	for index, tradeID := range []string{"FX-7", "FX-7-B"} {
		c.runOnline(3, "trade post %s --firm firm00 --deadline 1h", writeTrade(fmt.Sprint("SELL", index, ",", tradeID, ",firm01")))
		c.runOnline(0, "trade post %s --firm firm01 --deadline 1h", writeTrade(fmt.Sprint("BUY", index, ",", tradeID, ",firm00")))
	}
	c.runOnline(3, "trade post %s --firm firm01 --deadline 1h", writeTrade("FIRST,FX-9,firm00"))
	c.runOnline(0, "trade post %s --firm firm00 --deadline 1h", writeTrade("Zweite-Seité,FX-9,firm01"))
	c.runOnline(0, "account set-default 202 --firm firm01")
	height := c.getHeight()
	c.stopNodes("v000", "v001", "v002")
	genesisPath, _ := c.foundSuccessor("--height " + height)
	configPath := c.writeFirmConfig("firm00", genesisPath, c.Nodes[:2])
	submitRows := func(expectedExitCode int, rows string) string {
		path := writeTemporaryFile(t, "payments.csv", "debit_account,credit_account,amount,asset,reference,credit_firm\n"+rows+"\n")
		return runCommand(t, expectedExitCode, "transfer submit %s --config %s", path, configPath)
	}
	for row, original := range map[string]string{
		"101,301,1,USD,PAID INV-1": "INV-1", `101,301,2,USD,"12,345"`: "12345", "101,default,3,USD,777,firm01": "000777", "101,default,3,USD,#000777,firm01": "000777",
	} {
		expectText(t, submitRows(2, row), fmt.Sprintf("has made of %q", original), "of an earlier chain")
	}
	expectText(t, submitRows(2, "101,default,4,USD,MULLER-7,firm01"), "a lookalike of MULLER-7", "of an earlier chain")
	expectText(t, submitRows(2, "101,default,6,USD,PAID Buro-2,firm01"), "of an earlier chain")
	expectText(t, submitRows(2, "102,default,5,USD,Zweite-Seite,firm01"), "of an earlier chain")
	for _, reference := range []string{"PAID big-1", "PAID BIG-1", "Big-1"} {
		expectText(t, submitRows(2, "102,default,1000001,USD,"+reference+",firm01"), "status settled", "of an earlier chain")
	}
	submitRows(0, "101,default,1,USD,FEE part 3,firm01")
	expectText(t, runCommand(t, 2, "trade post %s --deadline 1h --config %s", writeTrade("AGAIN,FX-7 done,firm01"), configPath), `has made of "FX-7"`, "of an earlier chain")
	runCommand(t, 3, "trade post %s --deadline 1h --config %s", writeTrade("NEXT,FX-7-C,firm01"), configPath)
	submitRows(0, "101,301,10,USD,PAID INV-1\n101,301,2,USD,12346\n101,default,3,USD,778,firm01\n101,202,20,USD,777")
	expectText(t, runCommand(t, 0, "account get 101 --config %s", configPath), "999946.00")
}

func TestRerunIgnoresAChangeOfDefaultAccounts(t *testing.T) {
	t.Parallel()
	options := devnettest.NewInitOptions(t, 4)
	options.BICs, options.DefaultAccounts = map[string]string{"firm00": "AAAAUS33XXX", "firm01": "BBBBUS33XXX"}, []types.AccountID{101, 201}
	c := &consortium{Devnet: devnettest.Start(t, options), t: t}
	c.runOnline(0, "account open 310=USD --firm firm02")
	c.runOnline(0, "account set-default 310 --firm firm02")
	rows := []string{"101,default,1,USD,000123,firm01", "101,default,2,USD,G-1,firm01,g", "101,401,3,USD,G-2,,g", "101,default,4,USD,P-1,firm02"}
	// These lookalikes come first, and must hide no payment to firm01.
	c.submitRows(1, "", "101,401,1,USD,0123", "101,999,1,USD,00123", "101,203,1,USD,123.0")
	c.submitRows(0, "", rows...)
	c.submitRows(0, "", "310,301,4,USD,SWEEP-1", "101,201,7,USD,INV-333", "101,201,5,USD,000456", "101,401,6,USD,000789")
	c.runOnline(0, "instruction post 101:201:11:USD --reference POST-9 --deadline 1h --firm firm00")
	c.runOnline(3, "instruction post 101:201:12:USD 201:101:1:USD --reference OPEN-9 --deadline 1h --firm firm00")
	expectText(t, c.submitRows(2, "", "101,default,7,USD,PAID inv-333,firm01"), `has made of "INV-333"`)
	c.runOnline(0, "account set-default 202 --firm firm01")
	c.runOnline(0, "account close 310 --firm firm02")

	expectText(t, c.submitRows(0, "", rows...), "4 of 4 rows were executed by an earlier submission")
	expectText(t, c.submitRows(1, "", "101,default,1,USD,123,firm01"), `is a lookalike of "000123"`)
	expectText(t, c.submitRows(2, "", "101,default,1,USD,PAID 123,firm01"), `has made of "000123"`)
	expectText(t, c.submitRows(2, "", "101,default,7,USD,PAID INV-333,firm01"), `has made of "INV-333"`)
	expectText(t, c.submitRows(1, "", "101,default,5,USD,456,firm01"), `is a lookalike of "000456"`)
	expectText(t, c.submitRows(2, "", "101,default,11,USD,PAID POST-9,firm01"), `has made of "POST-9"`)
	expectText(t, c.submitRows(1, "", "101,default,11,USD,post-9,firm01"), `is a lookalike of "POST-9"`)
	expectText(t, c.submitRows(1, "", "101,default,12,USD,open-9,firm01"), `is a lookalike of "OPEN-9"`)
	expectText(t, c.submitRows(2, "", "101,default,11,USD,PAID post-9,firm01"), `has made of "POST-9"`)
	c.submitRows(0, "", "101,301,99,USD,456")
	for _, payee := range []string{"201,5,USD,PAID 456", "default,5,USD,PAID 456,firm01"} {
		expectText(t, c.submitRows(2, "", "101,"+payee), `has made of "000456"`)
	}
	// A cancelled lookalike comes first, and must not hide the original.
	c.submitRows(3, "--queue --deadline 1h", "102,201,1000001,USD,big-1")
	c.runOnline(0, "instruction cancel big-1 --firm firm00")
	c.submitRows(3, "--queue --deadline 1h", "102,202,1000001,USD,BIG-1")
	for _, reference := range []string{"PAID BIG-1", "PAID Big-1"} {
		expectText(t, c.submitRows(2, "", "102,default,1000001,USD,"+reference+",firm01"), `has made of "BIG-1"`)
	}
	c.submitRows(0, "--dry-run", "101,default,13,USD,open-9,firm01")
	c.submitRows(0, "", "101,default,6,USD,789,firm01") // Its lookalike paid another firm.
	c.submitRows(0, "--dry-run", "101,default,8,USD,PAID INV-333,firm01")
	expectText(t, c.submitRows(1, "", "101,default,4,USD,P-1,firm01"), "with a different credit_account")
	expectText(t, c.submitRows(2, "", "101,default,4,USD,P-2,firm02"), "no default account of firm02")
	expectBalance(t, c.Directory, "202", "1000006.00")
	c.submitRows(0, "", "101,default,9,USD,123,firm01")
	expectBalance(t, c.Directory, "202", "1000015.00")
}

func TestMessageIsARepeatAfterItsAgentsHaveOtherAccounts(t *testing.T) {
	c := startConsortium(t)
	sample, err := os.ReadFile(gatewaySamplePath)
	requireNoError(t, err)
	payer, payee := findText(t, `(?s)<InstgAgt>.*?<BICFI>(\w+)`, string(sample)), findText(t, `(?s)<InstdAgt>.*?<BICFI>(\w+)`, string(sample))
	rebuilt := strings.Replace(string(sample), "</MsgId>", "-2</MsgId>", 1)
	for _, test := range []struct {
		agents, message, expectedStatus string
		expectedExitCode                int
	}{
		{"[PAYER]\nUSD = 101\n[PAYEE]\nUSD = 201", string(sample), "ACCC", 0},
		{"[PAYER]\nUSD = 102\n[PAYEE]\nUSD = 202", rebuilt, "ACCC", 0},
		{"[PAYER]\nUSD = 101", string(sample), "ACCC", 0},
		{"[PAYER]\nUSD = 101\n[PAYEE]\nUSD = 301", rebuilt, "RJCT", 1},
	} {
		agentsPath := writeTemporaryFile(t, "agents.toml", strings.NewReplacer("PAYER", payer, "PAYEE", payee).Replace(test.agents))
		gateway := startConfiguredGateway(t, "--devnet", c.Directory, "--firm", "firm00", "--agents", agentsPath)
		answer, _ := gateway.sendRequest("/v1/messages", test.message)
		expectText(t, answer, "<TxSts>"+test.expectedStatus)
		gateway.killProcess()
		c.runOnline(test.expectedExitCode, "transfer submit %s --agents %s", writeTemporaryFile(t, "message.xml", test.message), agentsPath)
	}
	expectBalance(t, c.Directory, "202", "1000000.00")
}

func TestRerunWithADurationReturnsTheFirstResult(t *testing.T) {
	c := startConsortium(t)
	const grant = "mandate grant 101 --house firm03 --daily-cap %s --expiry %s --reference m-1 --firm firm00"
	const post = "group post 101:201:9:USD --deadline 8h --reference g-1 --firm firm00"
	c.runOnline(0, grant, "100", "24h")
	groupID := findText(t, `Group: +(\w+)`, c.runOnline(0, post))
	expectText(t, c.runOnline(0, post), "by an earlier run", groupID)
	expectText(t, c.runOnline(0, grant, "100", "24h"), "by an earlier run")
	expectText(t, c.runOnline(1, grant, "100", "1h"), "refused")
	for _, duration := range []string{"25h", "24h5m", "24h1s", "23h59m"} {
		expectText(t, c.runOnline(1, grant, "100", duration), "refused")
	}
	expectText(t, c.runOnline(1, strings.Replace(post, "8h", "8h1m", 1)), "refused")
	expectText(t, c.runOnline(1, grant, "200", "24h"), "refused")
	expectText(t, c.runOnline(1, grant, "100", "2099-01-01T00:00Z"), "refused")
	expectBalance(t, c.Directory, "201", "1000009.00")
}

func TestBothSidesOfATradeGetTheReceiptOfEachLeg(t *testing.T) {
	c := startConsortium(t)
	const header, delivery, price = "reference,trade_id,counterparty,debit_account,credit_account,amount,asset\n", "203,303,90,EUR\n", "301,201,100,USD\n"
	paths := map[string]string{
		"firm01": writeTemporaryFile(t, "sell.csv", header+"S,FX-1,firm02,"+delivery+"S,FX-1,firm02,"+price+"S2,FX-2,firm02,301,201,5,USD\n\n"),
		"firm02": writeTemporaryFile(t, "buy.csv", header+"B,FX-1,firm01,"+price+"B,FX-1,firm01,"+delivery+"B2,FX-2,firm01,301,201,5,USD\n\n"),
	}
	c.runOnline(3, "trade post %s --firm firm01 --deadline 1h", paths["firm01"])
	for _, side := range [][4]string{{"firm02", "100.00 USD", "90.00 EUR", "5.00 USD"}, {"firm01", "90.00 EUR", "100.00 USD", "5.00 USD"}} {
		directory, resultsPath := t.TempDir(), filepath.Join(t.TempDir(), "results.csv")
		c.runOnline(0, "trade post %s --firm %s --deadline 1h --follow --receipts %s --out %s", paths[side[0]], side[0], directory, resultsPath)
		expectText(t, runCommand(t, 0, "verify --genesis %s %s", c.getGenesisPath(), directory), "Settled: 90.00 EUR", "Settled: 105.00 USD")
		for index, row := range readRows(t, resultsPath) {
			expectText(t, runCommand(t, 0, "verify --genesis %s %s", c.getGenesisPath(), row["receipt"]), side[index+1])
		}
	}
}

func TestSecondSideGetsALegBetweenTheFirstSidesAccounts(t *testing.T) {
	c := startConsortium(t)
	const text = "reference,trade_id,counterparty,debit_account,credit_account,amount,asset\nR,FX-1,%[1]s,101,102,1,USD\nR,FX-1,%[1]s,101,201,5,USD\n\n"
	c.runOnline(3, "trade post %s --firm firm00 --deadline 1h", writeTemporaryFile(t, "first.csv", fmt.Sprintf(text, "firm01")))
	resultsPath, configPath := filepath.Join(t.TempDir(), "results.csv"), c.writeFirmConfig("firm01", c.getGenesisPath(), c.Nodes)
	runCommand(t, 0, "trade post %s --deadline 1h --timeout 10s --receipts %s --out %s --config %s",
		writeTemporaryFile(t, "second.csv", fmt.Sprintf(text, "firm00")), t.TempDir(), resultsPath, configPath)
	rows := readRows(t, resultsPath)
	expectText(t, runCommand(t, 0, "verify --genesis %s %s", c.getGenesisPath(), rows[0]["receipt"]), "1.00 USD")
	expectText(t, runCommand(t, 0, "verify --genesis %s %s", c.getGenesisPath(), rows[1]["receipt"]), "5.00 USD")
}

func TestOutageIsNoFaultOfAFile(t *testing.T) {
	c := startConsortium(t)
	runCommand(t, 0, "devnet down --dir %s", c.Directory)
	for _, row := range []string{"101,201,1,USD,a,BBBBDEFF", "101,default,1,USD,a,firm01"} {
		if output := c.submitRows(1, "--timeout 100ms", row); !strings.Contains(output, "does not answer") || strings.Contains(output, "--ignore-column") {
			t.Errorf("the row %s gives %q, expected the outage as the only cause", row, output)
		}
	}
	expectText(t, c.submitRows(2, "--timeout 100ms", "101,201,-1,USD,a,BBBBDEFF"), "is negative")
}

func TestGroupPostExitsWithZeroOnlyOnceItHasSettled(t *testing.T) {
	c := startConsortium(t)
	const post = "group post 201:101:9:USD --deadline 8h --reference %s --firm firm00"
	for command, expectedExitCode := range map[string]int{"approve": 0, "withdraw": 1} {
		c.runOnline(0, "group "+command+" %s --firm firm01", findText(t, `Group: +(\w+)`, c.runOnline(3, post, command)))
		c.runOnline(expectedExitCode, post, command)
	}
}

func TestCrossedAffirmationsBothReportTheSettlement(t *testing.T) {
	t.Parallel()
	options := devnettest.NewInitOptions(t, 4)
	options.Parameters.BlockIntervalMs = 1000
	c := &consortium{Devnet: devnettest.Start(t, options), t: t}
	sides := [][2]string{{"firm00", "firm01"}, {"firm01", "firm00"}}
	for index, side := range sides {
		text := fmt.Sprintf("reference,trade_id,counterparty,debit_account,credit_account,amount,asset\nS,FX-1,%s,102,202,%d,USD\n\n", side[1], index+1)
		c.runOnline(3, "trade post %s --deadline 1h --firm %s", writeTemporaryFile(t, "trade.csv", text), side[0])
	}
	var commands []*exec.Cmd
	for _, side := range sides {
		argument := "FX-1=" + findText(t, `, id (\w+)`, c.runOnline(0, "trade alleged --firm %s", side[0]))
		commands = append(commands, devnettest.NewCommand(t, "trade", "affirm", argument, "--firm", side[0], "--counterparty", side[1], "--follow", "--devnet", c.Directory))
	}
	for _, command := range commands {
		command.Stdout = new(strings.Builder)
		command.Stderr = command.Stdout
		requireNoError(t, command.Start())
	}
	for _, command := range commands {
		if err := command.Wait(); err != nil {
			t.Errorf("%v ended with %v, expected exit status 0: %s", command.Args, err, command.Stdout)
		}
	}
}
