package processtest

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/devnettest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func formatMessage(definition, rootName, content string) string {
	return fmt.Sprintf(`<Document xmlns="urn:iso:std:iso:20022:tech:xsd:%s"><%s>%s</%[2]s></Document>`, definition, rootName, content)
}

func formatStatusRequest(transactions string) string {
	return formatMessage("pacs.028.001.03", "FIToFIPmtStsReq", "<GrpHdr><MsgId>Q</MsgId></GrpHdr>"+transactions)
}

func formatCancellation(transactions string) string {
	return formatMessage("camt.056.001.08", "FIToFIPmtCxlReq", "<Assgnmt><Id>C</Id></Assgnmt><Undrlyg>"+transactions+"</Undrlyg>")
}

func formatOriginal(uetr, elements string) string {
	return "<TxInf><OrgnlUETR>" + uetr + "</OrgnlUETR>" + elements + "</TxInf>"
}

func formatMessageID(id string) string {
	return "<OrgnlGrpInf><OrgnlMsgId>" + id + "</OrgnlMsgId><OrgnlMsgNmId>pacs.009.001.08</OrgnlMsgNmId></OrgnlGrpInf>"
}

func TestGatewayAnswersOnlyAboutThePaymentThatIsNamed(t *testing.T) {
	t.Parallel()
	options := devnettest.NewInitOptions(t, 4)
	options.Overrides = append(options.Overrides, "index.statements=true")
	options.BICs, options.DefaultAccounts = map[string]string{"firm00": "AAAAGB2LXXX", "firm01": "BBBBUS33XXX", "firm02": "CCCCDEFFXXX"}, []types.AccountID{101, 201}
	cluster := devnettest.Start(t, options)
	content, err := os.ReadFile(gatewaySamplePath)
	requireNoError(t, err)
	const path = "/v1/messages"
	g, sample := startGateway(t, cluster.Directory, "firm00"), string(content)
	getUETR := func(index int) string { return fmt.Sprintf("%s%012d", gatewaySampleUETR[:24], index) }
	expectCount := func(answer, part string, expected int) {
		t.Helper()
		if count := strings.Count(answer, part); count != expected {
			t.Errorf("the answer has %q %d times, expected %d: %.2000s", part, count, expected, answer)
		}
	}

	// All but the first of these payments wait for funds.
	const paymentCount = 300
	transaction := sample[strings.Index(sample, "<CdtTrfTxInf>"):strings.Index(sample, "</FICdtTrf>")]
	firstID := formatMessageID("MSG-1")
	payments, originals := transaction, formatOriginal(gatewaySampleUETR, firstID)+formatOriginal(getUETR(0), firstID)
	for index := 1; index < paymentCount; index++ {
		payments += strings.NewReplacer(gatewaySampleUETR, getUETR(index), "1250.00", "9000000").Replace(transaction)
		originals += formatOriginal(getUETR(index), firstID)
	}
	expiry := "<XpryDtTm>" + time.Now().Add(time.Hour).Format(time.RFC3339) + "</XpryDtTm>"
	expectCount(g.expectAnswer(path, strings.NewReplacer(transaction, payments, "<NbOfTxs>1", fmt.Sprint(expiry, "<NbOfTxs>", paymentCount)).Replace(sample), "ACCC"), "waiting for funds", paymentCount-1)

	otherAmount, otherID := `<OrgnlTxRef><IntrBkSttlmAmt Ccy="USD">7</IntrBkSttlmAmt></OrgnlTxRef>`, "<OrgnlEndToEndId>OTHER</OrgnlEndToEndId>"
	sameTerms := `<OrgnlEndToEndId>INV-1001</OrgnlEndToEndId><OrgnlTxRef><IntrBkSttlmAmt Ccy="USD">1250</IntrBkSttlmAmt></OrgnlTxRef>`
	g.expectAnswer(path, formatStatusRequest(formatOriginal(gatewaySampleUETR, firstID+sameTerms)), "<TxSts>ACCC<")
	g.expectAnswer(path, formatStatusRequest(formatOriginal(gatewaySampleUETR, sameTerms)), "<TxSts>PDNG<", "OrgnlMsgId is missing")
	g.expectAnswer(path, formatStatusRequest(formatOriginal(gatewaySampleUETR, otherAmount)), "<TxSts>RJCT<", "AM05")
	g.expectAnswer(path, formatStatusRequest(formatOriginal(gatewaySampleUETR, otherID)), "<TxSts>PDNG<", "INV-1001")
	const payee, otherPayee = "<InstdAgt><FinInstnId><BICFI>BBBBUS33</BICFI></FinInstnId></InstdAgt>", "<OrgnlTxRef><CdtrAgt><FinInstnId><BICFI>CCCCDEFF</BICFI></FinInstnId></CdtrAgt></OrgnlTxRef>"
	g.expectAnswer(path, formatStatusRequest(formatOriginal(gatewaySampleUETR, otherPayee)), "<TxSts>PDNG<")
	g.expectAnswer(path, formatStatusRequest(formatOriginal(gatewaySampleUETR, firstID+payee+otherPayee)), "<TxSts>ACCC<")
	g.expectAnswer(path, formatCancellation(formatOriginal(getUETR(1), "<Assgne><Agt><FinInstnId><BICFI>CCCCDEFF</BICFI></FinInstnId></Agt></Assgne>")), "other_payment")
	expectCount(g.expectAnswer(path, formatCancellation(formatOriginal(getUETR(1), otherAmount)+formatOriginal(getUETR(2), otherID)), "<Conf>RJCR<"), "other_payment", 2)

	expectCount(g.expectAnswer(path, formatStatusRequest(originals), "<TxSts>ACCC<", "no outcome is known"), "waiting for funds", paymentCount-1)
	expectCount(g.expectAnswer(path, formatCancellation(originals), "<TxCxlSts>RJCR<", "<TxCxlSts>PDCR<"), "<TxCxlSts>ACCR<", paymentCount-1)
	expectCount(g.expectAnswer(path, formatStatusRequest(originals)), "DS02", paymentCount-1)

	// The payment has the payee as its creditor, and the request another firm.
	formatWaitingPayment := func(index int, replacements ...string) string {
		return strings.NewReplacer(append(replacements, gatewaySampleUETR, getUETR(paymentCount+index), "1250.00", "9000000", "<NbOfTxs>", expiry+"<NbOfTxs>")...).Replace(sample)
	}
	expectCancellation := func(index int, elements string, expected ...string) {
		t.Helper()
		g.expectAnswer(path, formatCancellation(formatOriginal(getUETR(paymentCount+index), elements)), expected...)
	}
	g.expectAnswer(path, formatWaitingPayment(0), "waiting for funds")
	expectCancellation(0, otherPayee, "other_payment")
	// That firm is the creditor of this payment, behind its payee.
	g.expectAnswer(path, formatWaitingPayment(1, "<Cdtr><FinInstnId><BICFI>BBBBUS33", "<Cdtr><FinInstnId><BICFI>CCCCDEFF"), "waiting for funds")
	expectCancellation(1, firstID+otherPayee, "<TxCxlSts>ACCR<")

	g.expectAnswer(path, strings.Replace(formatWaitingPayment(3, "<Cdtr><FinInstnId><BICFI>BBBBUS33", "<Cdtr><FinInstnId><BICFI>CCCCDEFF"), "9000000", "5", 1), "<TxSts>ACCC<")
	g.expectAnswer(path, formatStatusRequest(formatOriginal(getUETR(paymentCount+3), firstID+otherPayee)), "<TxSts>ACCC<")
	expectCancellation(3, firstID+otherPayee, "<Prtry>settled<")

	// A second message for another payee is rejected, by a gateway or as a file. Another gateway gets the requests.
	devnettest.Run(t, 0, "account", "set-default", "301", "--firm", "firm02", "--devnet", cluster.Directory)
	const amount, assignee = `<OrgnlIntrBkSttlmAmt Ccy="USD">9000000</OrgnlIntrBkSttlmAmt>`, "<Assgne><Agt><FinInstnId><BICFI>BBBBUS33</BICFI></FinInstnId></Agt></Assgne>"
	startGateway(t, cluster.Directory, "firm00").expectAnswer(path, formatWaitingPayment(0, "MSG-1", "MSG-2", "BBBBUS33", "CCCCDEFF"), "AM05")
	g.expectAnswer(path, formatWaitingPayment(2), "waiting for funds")
	filePath := filepath.Join(t.TempDir(), "second.xml")
	requireNoError(t, os.WriteFile(filePath, []byte(formatWaitingPayment(2, "MSG-1", "MSG-2", "BBBBUS33", "CCCCDEFF")), 0o600))
	devnettest.Run(t, 1, "transfer", "submit", filePath, "--devnet", cluster.Directory)
	for index, firstPayment := range map[int]string{0: formatMessageID("MSG-1"), 2: amount + assignee} {
		for _, elements := range []string{"", amount, assignee, formatMessageID("MSG-2") + amount, formatMessageID("NONREF")} {
			expectCancellation(index, elements, "other_payment")
		}
		g.expectAnswer(path, formatStatusRequest(formatOriginal(getUETR(paymentCount+index), formatMessageID("MSG-2"))), "<TxSts>PDNG<", "rejected")
		request := formatCancellation(formatOriginal(getUETR(paymentCount+index), amount+strings.Replace(assignee, "BBBBUS33", "CCCCDEFF", 1)))
		g.expectAnswer(path, strings.Replace(request, "</Assgnmt>", assignee+"</Assgnmt>", 1), "other_payment")
		expectCancellation(index, firstPayment, "<TxCxlSts>ACCR<")
	}

	// A rejected message can have the MsgId of the payment.
	g.expectAnswer(path, formatWaitingPayment(4), "waiting for funds")
	g.expectAnswer(path, strings.Replace(formatWaitingPayment(4), "9000000", "9000001", 1), "<TxSts>RJCT<", "AM05", "already used")
	expectCancellation(4, formatMessageID("MSG-1"), "other_payment", "rejected")
	g.expectAnswer(path, formatStatusRequest(formatOriginal(getUETR(paymentCount+4), formatMessageID("MSG-1")+amount+payee)), "waiting for funds")
	expectCancellation(4, formatMessageID("MSG-1")+amount+assignee, "<TxCxlSts>ACCR<")

	unnamedReturn := strings.NewReplacer("pacs.009.001.08", "pacs.004.001.10", "FICdtTrf", "PmtRtr", "CdtTrfTxInf", "TxInf", "<PmtId>", "", "</PmtId>", "",
		"UETR", "OrgnlUETR", "EndToEndId", "OrgnlEndToEndId", "IntrBkSttlmAmt", "RtrdIntrBkSttlmAmt").Replace(sample)
	g.expectAnswer(path, unnamedReturn, "<TxSts>ACCC<")
	g.expectAnswer(path, strings.Replace(unnamedReturn, "MSG-1", "MSG-2", 1), "<TxSts>PDNG<", "RtrId")
	g.expectAnswer(path, formatStatusRequest(formatOriginal(gatewaySampleUETR, "<OrgnlGrpInf><OrgnlMsgId>MSG-2</OrgnlMsgId><OrgnlMsgNmId>pacs.004.001.10</OrgnlMsgNmId></OrgnlGrpInf>")), "<TxSts>PDNG<")
	g.expectAnswer(path, unnamedReturn, "<TxSts>ACCC<")

	waitingReturn := strings.NewReplacer("<OrgnlEndToEndId>INV-1001</OrgnlEndToEndId>", "<RtrId>R?1</RtrId>", "1250.00", "9000000", "<NbOfTxs>", expiry+"<NbOfTxs>").Replace(unnamedReturn)
	g.expectAnswer(path, waitingReturn, "waiting for funds")
	g.expectAnswer(path, formatCancellation(formatOriginal(gatewaySampleUETR,
		"<OrgnlGrpInf><OrgnlMsgId>MSG-1</OrgnlMsgId><OrgnlMsgNmId>pacs.004.001.10</OrgnlMsgNmId></OrgnlGrpInf><OrgnlTxId>R?1</OrgnlTxId>"+otherID+otherPayee)), "<TxCxlSts>ACCR<")

	devnettest.Run(t, 3, "instruction", "post", "201:101:1.00:USD", "--deadline", "1h", "--firm", "firm00", "--reference", "POST", "--devnet", cluster.Directory)
	postUETR := getUETR(2 * paymentCount)
	devnettest.Run(t, 3, "instruction", "post", "201:101:2.00:USD", "--deadline", "1h", "--firm", "firm00", "--reference", postUETR, "--devnet", cluster.Directory)
	g.expectAnswer(path, formatCancellation(formatOriginal(postUETR, firstID+amount+assignee)), "other_payment", "an action or a posted")
	g.expectAnswer("/v1/payments?reference="+postUETR, "", `"status":"pending"`)
	g.expectAnswer("/v1/payments?reference=POST", "", "202 Accepted", `"status":"pending"`)
	g.expectAnswer("/v1/payments", `{"reference": "POST", "debit_account": "101", "credit_account": "201", "amount": "1", "asset": "USD"}`, "409 Conflict")

	g.expectAnswer("/v1/payments", `{"reference": "FAR", "debit_account": "101", "credit_account": "201", "amount": "9000000", "asset": "USD", "wait": true,
		"deadline": "9999-12-31T23:59:59-05:00"}`, "202 Accepted", `"deadline":"9999-12-31T23:59:59.999Z"`)

	g.expectAnswer("/v1/statement?account=101&start="+time.Now().UTC().Add(10*time.Minute).Format(time.RFC3339), "", "400 Bad", "in the future")
	end := regexp.MustCompile("<ToDtTm>(.*?)<").FindStringSubmatch(g.expectAnswer("/v1/statement?account=101", "", "CLBD"))[1]
	expectCount(g.expectAnswer("/v1/statement?account=101&start="+end, "", "200 OK"), "<Ntry>", 0)
}
