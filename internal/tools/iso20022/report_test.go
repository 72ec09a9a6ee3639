package iso20022

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

var randomIDPattern = regexp.MustCompile(`>[A-Z2-7]{26}<`)

// expectContent takes elements in the order of the schema, with T for sampleTime and ID for a random identifier.
func expectContent(t *testing.T, document []byte, expected string) {
	t.Helper()
	actual := strings.ReplaceAll(randomIDPattern.ReplaceAllString(string(document), ">ID<"), formatTime(sampleTime), "T")
	if _, err := parseDocument(document); err != nil || !strings.Contains(actual, expected) {
		t.Errorf("the document (error %v) is\n%s\nexpected it to contain\n%s", err, actual, expected)
	}
}

func TestStatusWithoutAnOutcomeOfTheReferenceIsPending(t *testing.T) {
	message := chaintest.Must(ReadMessage([]byte(editPayment("INV-1001", "a&lt;/b&gt;&amp;")), sampleTime))
	for _, test := range []struct {
		result   client.Result
		expected string
	}{
		{client.Result{Status: client.StatusUnknown, Err: client.ErrTimeout}, "PDNG</TxSts><StsRsnInf><AddtlInf>no outcome"},
		{client.Result{Status: client.StatusRefused, Err: client.ErrUnauthorized}, "PDNG<"},
		{client.Result{Status: client.StatusSettled}, "PDNG<"},
		{client.Result{Status: client.StatusRefused, Err: fmt.Errorf("%s%w", strings.Repeat("é", 105), client.ErrReferenceUsed)},
			"RJCT</TxSts><StsRsnInf><Rsn><Cd>AM05</Cd></Rsn><AddtlInf>" + strings.Repeat("é", 105) + "</AddtlInf><AddtlInf>reference"},
	} {
		expectContent(t, message.EncodeStatusReport([]client.Result{test.result}, sampleTime),
			"<GrpHdr><MsgId>ID</MsgId><CreDtTm>T</CreDtTm></GrpHdr><TxInfAndSts><OrgnlGrpInf><OrgnlMsgId>MSG-1</OrgnlMsgId><OrgnlMsgNmId>pacs.009.001.08</OrgnlMsgNmId>"+
				"</OrgnlGrpInf><OrgnlEndToEndId>a&lt;/b&gt;&amp;</OrgnlEndToEndId><OrgnlUETR>"+sampleUETR+"</OrgnlUETR><TxSts>"+test.expected)
	}
}

func TestReportsHoldEveryEntryWithItsUETR(t *testing.T) {
	position, security := types.Position{Height: 7, Index: 2}, chaintest.Must(types.NewAsset("GILT30", 0))
	entries := []client.Entry{
		{Position: position, Time: sampleTime, Account: 201, Amount: 150, Asset: usd, Counterparty: new(types.AccountID(101)), Firm: "alpha", Reference: sampleUETR + "/R", MessageHash: types.Hash{1}},
		{Position: position, Time: sampleTime, Account: 205, IsDebit: true, Amount: 3, Asset: security, Firm: "beta", Reference: "<b>&"},
	}
	account := "<Acct><Id><Othr><Id>201</Id></Othr></Id><Ccy>USD</Ccy><Nm>USD</Nm></Acct>"
	entry := `<Ntry><NtryRef>7:2:C</NtryRef><Amt Ccy="USD">1.50</Amt><CdtDbtInd>CRDT</CdtDbtInd><Sts><Cd>BOOK</Cd></Sts><BookgDt><DtTm>T</DtTm></BookgDt>` +
		"<ValDt><DtTm>T</DtTm></ValDt><AcctSvcrRef>7:2</AcctSvcrRef><BkTxCd><Prtry><Cd>RETURN</Cd></Prtry></BkTxCd><NtryDtls><TxDtls><Refs><UETR>" + sampleUETR +
		"</UETR></Refs><RltdPties><DbtrAcct><Id><Othr><Id>101</Id></Othr></Id></DbtrAcct></RltdPties><RmtInf><Ustrd>" + sampleUETR +
		"/R</Ustrd></RmtInf><AddtlTxInf>message_hash=" + types.Hash{1}.String() + "</AddtlTxInf></TxDtls></NtryDtls><AddtlNtryInf>alpha</AddtlNtryInf></Ntry>"
	notification := chaintest.Must(EncodeNotification(entries, "", sampleTime))
	expectContent(t, notification, "<Ntfctn><Id>ID</Id>"+account+entry+"</Ntfctn>")
	expectContent(t, notification, `<Ccy>XXX</Ccy><Nm>GILT30</Nm></Acct><Ntry><NtryRef>7:2:D</NtryRef><Amt Ccy="XXX">3</Amt><CdtDbtInd>DBIT<`)
	expectContent(t, notification, "<Cd>ADJUSTMENT</Cd></Prtry></BkTxCd><NtryDtls><TxDtls><RmtInf><Ustrd>&lt;b&gt;&amp;</Ustrd>")

	statement := Statement{
		Opening: client.Account{ID: 201, Asset: usd}, Closing: client.Account{ID: 201, Asset: usd, Balance: 150}, StartTime: sampleTime, EndTime: sampleTime, Entries: entries[:1],
	}
	balance := `<Bal><Tp><CdOrPrtry><Cd>%s</Cd></CdOrPrtry></Tp><Amt Ccy="USD">%s</Amt><CdtDbtInd>CRDT</CdtDbtInd><Dt><DtTm>T</DtTm></Dt></Bal>`
	for closingCode, isProvisional := range map[string]bool{"CLBD": false, "ITBD": true} {
		statement.IsProvisional = isProvisional
		expectContent(t, chaintest.Must(statement.Encode(sampleTime)), "<Stmt><Id>ID</Id><FrToDt><FrDtTm>T</FrDtTm><ToDtTm>T</ToDtTm></FrToDt>"+account+
			fmt.Sprintf(balance+balance, "OPBD", "0.00", closingCode, "1.50")+entry+"</Stmt>")
	}
}

func TestAmountIsNeverRounded(t *testing.T) {
	asset := chaintest.Must(types.NewAsset("BTC", 8))
	for amount, expected := range map[types.Amount]string{100_000_000: "1", 123_000: "0.00123", 123_400: ""} {
		if actual, err := newAmount("Amt", asset, amount); actual.getText() != expected || (err == nil) != (expected != "") {
			t.Errorf("%d minor units are %q with error %v, expected %q", amount, actual.getText(), err, expected)
		}
	}
	if _, err := EncodeNotification([]client.Entry{{Amount: types.MaxAmount, Asset: usd}}, "", sampleTime); err == nil {
		t.Error("an amount of 19 digits was encoded")
	}
}

func TestCancellationWithoutAnOutcomeOfThePaymentIsPending(t *testing.T) {
	message := chaintest.Must(ReadMessage([]byte(sampleCancellation), sampleTime))
	payer := "<Agt><FinInstnId><BICFI>AAAAGB2LXXX</BICFI></FinInstnId></Agt>"
	expectContent(t, message.EncodeResolution([]client.Result{{Status: types.StatusWithdrawn.String()}}, sampleTime),
		"<Assgnmt><Id>ID</Id><Assgnr><Pty><Nm>Zuvaro</Nm></Pty></Assgnr><Assgne>"+payer+"</Assgne><CreDtTm>T</CreDtTm></Assgnmt><Sts><Conf>PDCR</Conf></Sts>"+
			"<CxlDtls><TxInfAndSts><RslvdCase><Id>CASE-1</Id><Cretr>"+payer+"</Cretr></RslvdCase><OrgnlGrpInf><OrgnlMsgId>MSG-1</OrgnlMsgId>"+
			"<OrgnlMsgNmId>pacs.009.001.08</OrgnlMsgNmId></OrgnlGrpInf><OrgnlUETR>"+sampleUETR+"</OrgnlUETR><TxCxlSts>PDCR</TxCxlSts><CxlStsRsnInf><AddtlInf>the payment has no")
}

func TestEntryHasItsPaymentData(t *testing.T) {
	longID := strings.Repeat("x", maxIDLength+1)
	notification := chaintest.Must(EncodeNotification([]client.Entry{
		{Asset: usd, Reference: sampleUETR, EndToEndID: "<1>", MessageHash: types.Hash{1}}, {Asset: usd, Reference: "r", EndToEndID: longID, TradeID: "T 1"},
	}, "", sampleTime))
	expectContent(t, notification, "<Refs><EndToEndId>&lt;1&gt;</EndToEndId><UETR>"+sampleUETR+"</UETR></Refs>")
	expectContent(t, notification, "</RmtInf><AddtlTxInf>message_hash="+types.Hash{1}.String()+"</AddtlTxInf>")
	expectContent(t, notification, "<TxDtls><RmtInf><Ustrd>r</Ustrd></RmtInf><AddtlTxInf>trade_id=&#34;T 1&#34; end_to_end_id="+longID+"<")
}

func TestNumberedReferenceWithoutAMessageIsNoReturn(t *testing.T) {
	entry := client.Entry{Position: types.Position{Height: 7}, Asset: usd, Counterparty: new(types.AccountID(101)), Reference: sampleUETR + "/1"}
	notification := chaintest.Must(EncodeNotification([]client.Entry{entry}, "0a1b2c3d:", sampleTime))
	expectContent(t, notification, "<Cd>TRANSFER</Cd></Prtry></BkTxCd><NtryDtls><TxDtls><RltdPties>")
	expectContent(t, notification, "<NtryRef>0a1b2c3d:7:0:C<")
}
