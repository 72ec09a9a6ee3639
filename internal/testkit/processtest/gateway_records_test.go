package processtest

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/devnettest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/knownissue"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	gatewayMessagesPath = "/v1/messages"
	// unprovenText is in the answer to a request whose message is not known to have made the payment.
	unprovenText = "is not known"
)

// startMessageChain returns a chain on which three firms have BICs, and the sample message, which pays the second.
func startMessageChain(t *testing.T) (c *consortium, sample string) {
	t.Parallel()
	options := devnettest.NewInitOptions(t, 4)
	options.BICs, options.DefaultAccounts = map[string]string{"firm00": "AAAAGB2LXXX", "firm01": "BBBBUS33XXX", "firm02": "CCCCDEFFXXX"}, []types.AccountID{101, 201, 301}
	content, err := os.ReadFile(gatewaySamplePath)
	requireNoError(t, err)
	return &consortium{Devnet: devnettest.Start(t, options), t: t}, string(content)
}

// waitForAnswer repeats a request until its answer has part.
func (g *gatewayProcess) waitForAnswer(body, part string) {
	g.t.Helper()
	waitUntil(g.t, "the gateway answers with "+part, func() bool {
		answer, _ := g.sendRequest(gatewayMessagesPath, body)
		return strings.Contains(answer, part)
	})
}

// formatMessageRequest returns a pacs.028 that states only uetr and the MsgId id.
func formatMessageRequest(uetr, id string) string {
	return formatStatusRequest(formatOriginal(uetr, formatMessageID(id)))
}

func TestUnansweredResendHidesNoOtherUnansweredMessage(t *testing.T) {
	c, sample := startMessageChain(t)
	flags := []string{"--devnet", c.Directory, "--firm", "firm00", "--timeout", "2s"}
	first, second := startConfiguredGateway(t, flags...), startConfiguredGateway(t, flags...)
	// The two messages of sharedUETR reach different gateways and have one MsgId.
	sharedUETR := gatewaySampleUETR[:24] + "000000000001"
	sharedSample := strings.Replace(sample, gatewaySampleUETR, sharedUETR, 1)
	// The second message of lostUETR reaches only a gateway that is killed in the outage.
	killed, lostUETR := startConfiguredGateway(t, flags...), gatewaySampleUETR[:24]+"000000000002"
	lostSample := strings.Replace(sample, gatewaySampleUETR, lostUETR, 1)
	killed.waitForAnswer(lostSample, "<TxSts>ACCC<")
	first.waitForAnswer(sample, "<TxSts>ACCC<")
	second.waitForAnswer(sharedSample, "<TxSts>ACCC<")

	// Any running node would answer a resend.
	c.stopNodes("v000", "v001", "v002", "v003")
	sendUnanswered := func(g *gatewayProcess, message string) {
		if answer, _ := g.sendRequest(gatewayMessagesPath, message); !strings.Contains(answer, "<TxSts>PDNG<") && !strings.HasPrefix(answer, "503") {
			t.Fatalf("the answer in the outage is %s, expected PDNG or HTTP 503", answer)
		}
	}
	sendUnanswered(first, sample)
	sendUnanswered(first, strings.NewReplacer("MSG-1", "OTHER", "BBBBUS33", "CCCCDEFF").Replace(sample))
	sendUnanswered(first, sharedSample)
	sendUnanswered(second, strings.ReplaceAll(sharedSample, "BBBBUS33", "CCCCDEFF"))
	sendUnanswered(killed, strings.ReplaceAll(lostSample, "BBBBUS33", "CCCCDEFF"))
	killed.killProcess()
	requireNoError(t, c.Start(t.Context(), "v000", "v001", "v002", "v003"))

	// The gateway that has seen the message knows it from its first answer on, and the others once it has reached the ledger.
	waitUntil(t, "the request is refused", func() bool {
		answer, _ := second.sendRequest(gatewayMessagesPath, formatMessageRequest(sharedUETR, "MSG-1"))
		if strings.Contains(answer, "<TxSts>ACCC<") {
			t.Fatalf("the gateway that has seen the unpaid message answers %s", answer)
		}
		return strings.Contains(answer, "is rejected")
	})
	restarted := startGateway(t, c.Directory, "firm00")
	restarted.waitForAnswer(formatMessageRequest(sharedUETR, "MSG-1"), "is rejected")
	const amount = `<OrgnlIntrBkSttlmAmt Ccy="USD">1250</OrgnlIntrBkSttlmAmt>`
	formatPayeeRequest := func(bic string) string {
		return formatStatusRequest(formatOriginal(sharedUETR, formatMessageID("MSG-1")+amount+"<InstdAgt><FinInstnId><BICFI>"+bic+"</BICFI></FinInstnId></InstdAgt>"))
	}
	for _, g := range []*gatewayProcess{restarted, first, second} {
		g.waitForAnswer(formatMessageRequest(gatewaySampleUETR, "MSG-1"), "<TxSts>ACCC<")
		g.expectAnswer(gatewayMessagesPath, formatMessageRequest(gatewaySampleUETR, "NOTPROVIDED"), "<TxSts>PDNG<", unprovenText)
		g.expectAnswer(gatewayMessagesPath, formatMessageRequest(gatewaySampleUETR, "OTHER"), "<TxSts>PDNG<", unprovenText)
		// Only the payee tells the two messages with one MsgId apart.
		g.expectAnswer(gatewayMessagesPath, formatPayeeRequest("CCCCDEFF"), "<TxSts>PDNG<", "is addressed to")
		g.expectAnswer(gatewayMessagesPath, formatPayeeRequest("BBBBUS33"), "<TxSts>ACCC<")
	}
	var violation error
	if answer, _ := restarted.sendRequest(gatewayMessagesPath, formatMessageRequest(lostUETR, "MSG-1")); strings.Contains(answer, "<TxSts>ACCC<") {
		violation = errors.New("a request without the payee gets ACCC after the gateway that had seen the unpaid message was killed")
	}
	knownissue.ExpectFailure(t, "reused-message-id-gets-other-status", violation)
}

func TestRequestAfterServiceUnavailableGetsNoOtherPayment(t *testing.T) {
	c, sample := startMessageChain(t)
	flags := []string{"--devnet", c.Directory, "--firm", "firm00", "--timeout", "2s"}
	// Only the gateway stale has read the directory when the outage begins.
	stale, unused := startConfiguredGateway(t, flags...), startConfiguredGateway(t, flags...)
	secondUETR := gatewaySampleUETR[:24] + "000000000001"
	secondSample := strings.Replace(sample, gatewaySampleUETR, secondUETR, 1)
	stale.waitForAnswer(sample, "<TxSts>ACCC<")
	stale.waitForAnswer(secondSample, "<TxSts>ACCC<")

	c.stopNodes("v000", "v001", "v002", "v003")
	otherPayee := strings.NewReplacer("MSG-1", "OTHER", "BBBBUS33", "CCCCDEFF")
	stale.waitForAnswer(sample, "503 Service Unavailable")
	stale.expectAnswer(gatewayMessagesPath, otherPayee.Replace(sample), "503 Service Unavailable")
	unused.expectAnswer(gatewayMessagesPath, secondSample, "503 Service Unavailable")
	unused.expectAnswer(gatewayMessagesPath, otherPayee.Replace(secondSample), "503 Service Unavailable")
	requireNoError(t, c.Start(t.Context(), "v000", "v001", "v002", "v003"))

	restarted := startGateway(t, c.Directory, "firm00")
	for uetr, sender := range map[string]*gatewayProcess{gatewaySampleUETR: stale, secondUETR: unused} {
		for _, g := range []*gatewayProcess{sender, restarted} {
			g.waitForAnswer(formatMessageRequest(uetr, "OTHER"), unprovenText)
			g.waitForAnswer(formatMessageRequest(uetr, "MSG-1"), "<TxSts>ACCC<")
		}
	}
}

func TestRequestForAMessageThatTimedOutGetsNoOtherPayment(t *testing.T) {
	c, sample := startMessageChain(t)
	flags := []string{"--devnet", c.Directory, "--firm", "firm00", "--timeout", "2s"}
	surviving, killed := startConfiguredGateway(t, flags...), startConfiguredGateway(t, flags...)
	formatRequest := func(id string) string { return formatMessageRequest(gatewaySampleUETR, id) }
	surviving.waitForAnswer(sample, "<TxSts>ACCC<")
	killed.waitForAnswer(sample, "<TxSts>ACCC<")

	c.stopNodes("v002", "v003")
	surviving.expectAnswer(gatewayMessagesPath, strings.NewReplacer("MSG-1", "OTHER", "BBBBUS33", "CCCCDEFF").Replace(sample), "<TxSts>PDNG<")
	delayed := strings.NewReplacer(gatewaySampleUETR, gatewaySampleUETR[:24]+"000000000001")
	surviving.expectAnswer(gatewayMessagesPath, delayed.Replace(sample), "<TxSts>PDNG<")
	killed.expectAnswer(gatewayMessagesPath, strings.NewReplacer("MSG-1", "LOST", "BBBBUS33", "CCCCDEFF").Replace(sample), "<TxSts>PDNG<")
	killed.killProcess()
	requireNoError(t, c.Start(t.Context(), "v002", "v003"))

	surviving.waitForAnswer(formatRequest("MSG-1"), "<TxSts>ACCC<")
	if answer := surviving.expectAnswer(gatewayMessagesPath, formatRequest("OTHER")); strings.Contains(answer, "<TxSts>ACCC<") {
		t.Errorf("the message for another payee has the status of the payment: %s", answer)
	}
	restarted := startGateway(t, c.Directory, "firm00")
	restarted.waitForAnswer(formatRequest("OTHER"), unprovenText)
	// A message that has paid after its timeout has its status.
	surviving.waitForAnswer(delayed.Replace(sample), "<TxSts>ACCC<")
	surviving.waitForAnswer(delayed.Replace(formatRequest("MSG-1")), "<TxSts>ACCC<")

	for _, id := range []string{"LOST", "NEVER-SENT", ""} {
		restarted.expectAnswer(gatewayMessagesPath, formatRequest(id), "<TxSts>PDNG<", unprovenText)
	}
}

// No failure of the sender can then leave a payment without its record, and no reader takes a record for a payment.
func TestMessageIsRecordedBeforeItsPayment(t *testing.T) {
	c, sample := startMessageChain(t)
	g, sample := startGateway(t, c.Directory, "firm00"), strings.Replace(sample, "<Cdtr><FinInstnId><BICFI>BBBBUS33", "<Cdtr><FinInstnId><BICFI>CCCCDEFF", 1)
	findPosition := func(reference string) (position types.Position) {
		_, _ = fmt.Sscanf(findText(t, `"position":"(\d+:\d+)`, g.expectAnswer("/v1/payments?reference="+reference, "", "position")), "%d:%d", &position.Height, &position.Index) // The pattern matches only digits.
		return position
	}
	fileUETR := gatewaySampleUETR[:24] + "000000000001"
	g.expectAnswer(gatewayMessagesPath, sample, "<TxSts>ACCC<")
	c.runOnline(0, "transfer submit %s", writeTemporaryFile(t, "message.xml", strings.Replace(sample, gatewaySampleUETR, fileUETR, 1)))
	chainID := c.Genesis.GetChainID()
	for _, uetr := range []string{gatewaySampleUETR, fileUETR} {
		digest := sha256.Sum256(fmt.Appendf(chainID[:], "101/201/125000\x00%s\x00MSG-1", uetr))
		if record, payment := findPosition(fmt.Sprintf("uetr-terms/%x", digest[:16])), findPosition(uetr); record.Compare(payment) >= 0 {
			t.Errorf("the record of %s is at %v, expected a position before the payment's %v", uetr, record, payment)
		}
		g.expectAnswer(gatewayMessagesPath, formatMessageRequest(uetr, "MSG-1"), "<TxSts>ACCC<")
	}
	if feed := c.runOnline(0, "feed --firm firm00 --unbooked"); !strings.Contains(feed, fileUETR) || strings.Contains(feed, "uetr-") {
		t.Errorf("the feed is %s, expected the payments and no record", feed)
	}
}

// The request's timeout includes its upload, so it ends before that of the SDK.
func TestTimeoutOfASlowlyUploadedMessageNamesItsCause(t *testing.T) {
	c, sample := startMessageChain(t)
	g := startConfiguredGateway(t, "--devnet", c.Directory, "--firm", "firm00", "--timeout", "3s")
	g.waitForAnswer(sample, "<TxSts>ACCC<")
	c.stopNodes("v002", "v003")
	reader, writer := io.Pipe()
	go func() {
		time.Sleep(time.Second)
		_, err := io.WriteString(writer, strings.Replace(sample, gatewaySampleUETR, gatewaySampleUETR[:24]+"000000000001", 1))
		writer.CloseWithError(err)
	}()
	request := chaintest.Must(http.NewRequestWithContext(t.Context(), http.MethodPost, g.url+gatewayMessagesPath, reader))
	request.Header.Set("Authorization", "Bearer "+gatewayToken)
	response, err := http.DefaultClient.Do(request)
	requireNoError(t, err)
	defer func() { _ = response.Body.Close() }()
	// A busy machine can outlast the cached directory, whose read has its own error.
	answer := strings.ReplaceAll(string(chaintest.Must(io.ReadAll(response.Body))), "</AddtlInf><AddtlInf>", "")
	if response.StatusCode != http.StatusServiceUnavailable && !strings.Contains(answer, "rows") {
		t.Errorf("the answer is %s, expected the rows that wait", answer)
	}
}

func TestMessageDoesNotPayItsUpperCaseUETRAgainToAnotherAccount(t *testing.T) {
	c, sample := startMessageChain(t)
	c.submitRows(0, "", "101,202,1250,USD,"+strings.ToUpper(gatewaySampleUETR))
	transaction := sample[strings.Index(sample, "<CdtTrfTxInf>"):strings.Index(sample, "</FICdtTrf>")]
	other := strings.Replace(transaction, gatewaySampleUETR, gatewaySampleUETR[:24]+"000000000001", 1)
	g := startGateway(t, c.Directory, "firm00")
	g.expectAnswer(gatewayMessagesPath, strings.NewReplacer(transaction, transaction+other, "<NbOfTxs>1", "<NbOfTxs>2").Replace(sample), "AM05", "lookalike", "<TxSts>ACCC<")
	expectBalance(t, c.Directory, "101", "997500.00")
	// A lookalike for another firm is another payment.
	g.expectAnswer(gatewayMessagesPath, strings.ReplaceAll(sample, "BBBBUS33", "CCCCDEFF"), "<TxSts>ACCC<")

	uetr := gatewaySampleUETR[:24] + "00000000000a"
	c.submitRows(0, "", "101,202,1250,USD,"+uetr[:24]+strings.ToUpper(uetr[24:]))
	var violation error
	if strings.Contains(g.expectAnswer(gatewayMessagesPath, strings.Replace(sample, gatewaySampleUETR, uetr, 1), "<TxSts>"), "<TxSts>ACCC<") {
		violation = errors.New("a message pays again the UETR that a file has paid in mixed case")
	}
	knownissue.ExpectFailure(t, "other-uetr-spelling-pays-twice", violation)
}

func TestTimedOutRepeatOfAPaymentToAnotherAccountIsNoConflict(t *testing.T) {
	c, sample := startMessageChain(t)
	c.submitRows(0, "", "101,202,1250,USD,"+gatewaySampleUETR)
	g := startConfiguredGateway(t, "--devnet", c.Directory, "--firm", "firm00", "--timeout", "2s")
	c.stopNodes("v000", "v001", "v002", "v003")
	g.expectAnswer(gatewayMessagesPath, sample, "503 Service Unavailable")
	requireNoError(t, c.Start(t.Context(), "v000", "v001", "v002", "v003"))
	// The gateway has resolved the message once it no longer doubts it, and misses only its record.
	g.waitForAnswer(formatMessageRequest(gatewaySampleUETR, "MSG-1"), "OrgnlMsgId is missing")
	g.waitForAnswer(sample, "<TxSts>ACCC<")
	g.waitForAnswer(formatMessageRequest(gatewaySampleUETR, "MSG-1"), "<TxSts>ACCC<")
}
