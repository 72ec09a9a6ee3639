package processtest

import (
	"os"
	"strings"
	"testing"
	"time"
)

func TestSuccessorReportsOnlyWhatItKnowsOfItsPredecessor(t *testing.T) {
	c := startConsortium(t)
	c.stopNodes("v003")
	start := time.Now().UTC().Format(time.RFC3339)
	c.runOnline(0, "transfer submit %s --agents %s", gatewaySamplePath, gatewayAgentsPath)
	const failedUETR = "3f2b8c1e-5d47-4a90-b6e3-000000000001"
	c.runOnline(1, "transfer submit %s", writeTemporaryFile(t, "unfunded.csv", paymentHeader+"101,201,9000000.00,USD,"+failedUETR+",\n"))
	content, err := os.ReadFile(gatewaySamplePath)
	requireNoError(t, err)
	sample, waitingUETR := string(content), gatewaySampleUETR[:24]+"000000000002"
	intermediaryPayment := strings.NewReplacer(gatewaySampleUETR, gatewaySampleUETR[:24]+"000000000003", "<Cdtr><FinInstnId><BICFI>BBBBUS33", "<Cdtr><FinInstnId><BICFI>CCCCDEFF").Replace(sample)
	waitingPayment := strings.NewReplacer(gatewaySampleUETR, waitingUETR, "1250.00", "9000000",
		"<NbOfTxs>", "<XpryDtTm>"+time.Now().Add(time.Hour).Format(time.RFC3339)+"</XpryDtTm><NbOfTxs>").Replace(sample)
	c.runOnline(0, "transfer submit %s --agents %s", writeTemporaryFile(t, "intermediary.xml", intermediaryPayment), gatewayAgentsPath)
	c.runOnline(3, "transfer submit %s --agents %s", writeTemporaryFile(t, "waiting.xml", waitingPayment), gatewayAgentsPath)
	height := c.getHeight()
	c.stopNodes("v000", "v001", "v002")
	genesisPath, _ := c.foundSuccessor("--height " + height)
	configPath := c.writeFirmConfig("firm00", genesisPath, c.Nodes[:2])
	runCommand(t, 0, "transfer submit %s --config %s", writeTemporaryFile(t, "new.csv", paymentHeader+"101,201,2.00,USD,first,\n"), configPath)

	expectText(t, runCommand(t, 2, "feed --firm firm00 --cursor 9:0 --config %s", configPath), "another chain")
	runCommand(t, 0, "feed --firm firm00 --cursor %s --config %s", findText(t, `Next cursor: (\S+)`, runCommand(t, 0, "feed --firm firm00 --config %s", configPath)), configPath)
	expectText(t, runCommand(t, 1, "account statement 101 --start %s --config %s", start, configPath), "earlier chain")

	const path = "/v1/messages"
	g := startConfiguredGateway(t, "--config", configPath, "--agents", gatewayAgentsPath)
	g.expectAnswer("/v1/statement?account=101&start="+start, "", "400 Bad", "earlier chain")
	g.expectAnswer("/v1/notifications?cursor=1:0", "", "400 Bad")
	findText(t, `<NtryRef>([0-9a-f]{8}):\d+:\d+:D<`, g.expectAnswer("/v1/statement?account=101", "", "200 OK"))
	g.expectAnswer(path, sample, "<TxSts>ACCC<")
	g.expectAnswer(path, strings.Replace(sample, "1250.00", "1250.01", 1), "<TxSts>PDNG<", "on an earlier chain with other accounts")
	conflict := writeTemporaryFile(t, "conflict.csv", paymentHeader+"101,301,1.00,USD,"+gatewaySampleUETR+",\n")
	expectText(t, runCommand(t, 1, "transfer submit %s --config %s", conflict, configPath), "this row has not executed")
	const terms = `<OrgnlIntrBkSttlmAmt Ccy="USD">1250</OrgnlIntrBkSttlmAmt><Assgne><Agt><FinInstnId><BICFI>BBBBUS33</BICFI></FinInstnId></Agt></Assgne>`
	g.expectAnswer(path, formatStatusRequest(formatOriginal(gatewaySampleUETR, terms)), "<TxSts>ACCC<")
	for _, elements := range []string{"", formatMessageID("MSG-2"), strings.Replace(terms, "1250", "700", 1), strings.Replace(terms, "BBBBUS33", "CCCCDEFF", 1)} {
		g.expectAnswer(path, formatStatusRequest(formatOriginal(gatewaySampleUETR, elements)), "<TxSts>PDNG<", "earlier chain")
		g.expectAnswer(path, formatCancellation(formatOriginal(gatewaySampleUETR, elements)), "<Prtry>other_payment<")
	}
	// The records of the earlier chain are stored again, and decide no payment's status.
	g.expectAnswer(path, intermediaryPayment, "<TxSts>ACCC<")
	g.expectAnswer(path, waitingPayment, "waiting for funds")
	g.expectAnswer(path, formatCancellation(formatOriginal(waitingUETR, formatMessageID("MSG-2"))), "<Prtry>other_payment<")
	g.expectAnswer(path, formatCancellation(formatOriginal(waitingUETR, formatMessageID("MSG-1"))), "<TxCxlSts>ACCR<")
	g.expectAnswer(path, formatStatusRequest(formatOriginal(failedUETR, "")), "<TxSts>RJCT<", "AM04")
	g.expectAnswer(path, formatCancellation(formatOriginal(gatewaySampleUETR, terms)), "<TxCxlSts>RJCR<", "<Prtry>settled<")
	g.expectAnswer("/v1/payments?reference="+failedUETR, "", "200 OK", `"status":"insufficient_funds"`)
	g.expectAnswer("/v1/receipt?reference="+gatewaySampleUETR, "", "404 Not", "earlier chain")
}

func TestSuccessorKnowsAMessageThatPaidAnEarlierDefaultAccount(t *testing.T) {
	c, sample := startMessageChain(t)
	c.stopNodes("v003")
	c.runOnline(0, "transfer submit %s", gatewaySamplePath)
	formatReturn := func(id string) string {
		return strings.NewReplacer("pacs.009.001.08", "pacs.004.001.10", "FICdtTrf", "PmtRtr", "CdtTrfTxInf", "TxInf", "<PmtId>", "<RtrId>"+id+"</RtrId>", "</PmtId>", "",
			"UETR", "OrgnlUETR", "EndToEndId", "OrgnlEndToEndId", "IntrBkSttlmAmt", "RtrdIntrBkSttlmAmt").Replace(sample)
	}
	c.runOnline(0, "transfer submit %s", writeTemporaryFile(t, "return.xml", formatReturn("Ret-1")))
	upperCaseUETR := gatewaySampleUETR[:24] + "000000000001"
	c.submitRows(0, "", "101,201,1250,USD,"+strings.ToUpper(upperCaseUETR))
	// This return debits another default account than the later messages.
	c.runOnline(0, "account set-default 102 --firm firm00")
	c.runOnline(0, "transfer submit %s", writeTemporaryFile(t, "return.xml", formatReturn("Back-A")))
	c.runOnline(0, "account set-default 101 --firm firm00")
	c.runOnline(0, "account set-default 202 --firm firm01")
	predecessorGateway := startGateway(t, c.Directory, "firm00")
	predecessorGateway.expectAnswer(gatewayMessagesPath, strings.ReplaceAll(formatReturn("rET-1"), "BBBBUS33", "CCCCDEFF"), "<TxSts>ACCC<")
	for _, id := range []string{"RET-1", "bACK-A"} {
		predecessorGateway.expectAnswer(gatewayMessagesPath, formatReturn(id), "AM05", "lookalike")
		c.runOnline(1, "transfer submit %s", writeTemporaryFile(t, "return.xml", formatReturn(id)))
		c.runOnline(2, "transfer submit %s", writeTemporaryFile(t, "return.xml", formatReturn("PAID "+id)))
	}
	height := c.getHeight()
	c.stopNodes("v000", "v001", "v002")
	genesisPath, _ := c.foundSuccessor("--height " + height)
	configPath := c.writeFirmConfig("firm00", genesisPath, c.Nodes[:2])
	g := startConfiguredGateway(t, "--config", configPath)
	for _, id := range []string{"RET-1", "bACK-A"} {
		expectText(t, runCommand(t, 2, "transfer submit %s --config %s", writeTemporaryFile(t, "return.xml", formatReturn(id)), configPath), "of an earlier chain")
		g.expectAnswer(gatewayMessagesPath, formatReturn(id), "400 Bad", "earlier chain")
	}
	lowerCaseSample := strings.Replace(sample, gatewaySampleUETR, upperCaseUETR, 1)
	expectText(t, runCommand(t, 2, "transfer submit %s --config %s", writeTemporaryFile(t, "message.xml", lowerCaseSample), configPath), "of an earlier chain")
	other := strings.Replace(sample[strings.Index(sample, "<CdtTrfTxInf>"):strings.Index(sample, "</FICdtTrf>")], gatewaySampleUETR, gatewaySampleUETR[:24]+"000000000003", 1)
	g.expectAnswer(gatewayMessagesPath, strings.NewReplacer("</FICdtTrf>", other+"</FICdtTrf>", "<NbOfTxs>1", "<NbOfTxs>2").Replace(lowerCaseSample), "<TxSts>PDNG<", "spelling", "<TxSts>ACCC<")
	runCommand(t, 0, "transfer submit %s --config %s", writeTemporaryFile(t, "message.xml", strings.Replace(sample, gatewaySampleUETR, gatewaySampleUETR[:24]+"000000000002", 1)), configPath)
	g.expectAnswer(gatewayMessagesPath, formatReturn("Ret-1"), "<TxSts>ACCC<")
	g.expectAnswer(gatewayMessagesPath, formatReturn("Ret-2"), "<TxSts>ACCC<")
	const terms = `<OrgnlIntrBkSttlmAmt Ccy="USD">1250</OrgnlIntrBkSttlmAmt><InstdAgt><FinInstnId><BICFI>BBBBUS33</BICFI></FinInstnId></InstdAgt>`
	for _, message := range []string{sample, formatStatusRequest(formatOriginal(gatewaySampleUETR, terms))} {
		g.expectAnswer(gatewayMessagesPath, message, "<TxSts>ACCC<")
		g.expectAnswer(gatewayMessagesPath, strings.ReplaceAll(message, "BBBBUS33", "CCCCDEFF"), "<TxSts>PDNG<")
	}
}
