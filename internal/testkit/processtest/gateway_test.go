package processtest

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/devnettest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	gatewayToken      = "0123456789abcdef0123456789abcdef"
	gatewayAgentsPath = "../../../examples/gateway/agents.toml"
	gatewaySamplePath = "../../../examples/gateway/pacs.009.xml"
	gatewaySampleUETR = "3f2b8c1e-5d47-4a90-b6e3-0c9d7a51f428"
)

type gatewayProcess struct {
	t       *testing.T
	command *exec.Cmd
	url     string
}

func startGateway(t *testing.T, devnetDirectory, firm string) *gatewayProcess {
	return startConfiguredGateway(t, "--devnet", devnetDirectory, "--firm", firm)
}

func startConfiguredGateway(t *testing.T, flags ...string) *gatewayProcess {
	command := devnettest.NewCommand(t, append([]string{"gateway",
		"--token-file", writeTemporaryFile(t, "tokens", gatewayToken), "--listen", "127.0.0.1:0", "--timeout", devnettest.StartTimeout.String()}, flags...)...)
	output, err := command.StdoutPipe()
	requireNoError(t, err)
	requireNoError(t, command.Start())
	g := &gatewayProcess{t: t, command: command}
	t.Cleanup(g.killProcess)
	line, err := bufio.NewReader(output).ReadString('\n')
	requireNoError(t, err)
	g.url = strings.TrimSpace(line[strings.LastIndex(line, " "):])
	return g
}

func (g *gatewayProcess) killProcess() {
	_ = g.command.Process.Kill() // Both calls fail for a process that was killed before.
	_ = g.command.Wait()
}

// sendRequest posts body, or gets path if that is empty. It returns the status line and the body, or the error.
func (g *gatewayProcess) sendRequest(path, body string) (answer string, header http.Header) {
	method := http.MethodPost
	if body == "" {
		method = http.MethodGet
	}
	request, _ := http.NewRequestWithContext(g.t.Context(), method, g.url+path, strings.NewReader(body))
	request.Header.Set("Authorization", "Bearer "+gatewayToken)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err.Error(), nil
	}
	defer response.Body.Close()
	content, _ := io.ReadAll(response.Body)
	return response.Status + "\n" + string(content), response.Header
}

func (g *gatewayProcess) expectAnswer(path, body string, expectedParts ...string) (content string) {
	g.t.Helper()
	answer, _ := g.sendRequest(path, body)
	expectText(g.t, answer, expectedParts...)
	_, content, _ = strings.Cut(answer, "\n")
	return content
}

func TestGatewaySettlesEachUETROnce(t *testing.T) {
	t.Parallel()
	options := devnettest.NewInitOptions(t, 4)
	options.Overrides = append(options.Overrides, "index.statements=true")
	options.BICs, options.DefaultAccounts = map[string]string{"firm00": "AAAAGB2LXXX", "firm01": "BBBBUS33XXX"}, []types.AccountID{101, 201}
	cluster := devnettest.Start(t, options)
	sample, err := os.ReadFile(gatewaySamplePath)
	requireNoError(t, err)
	editSample := func(replacements ...string) string {
		return strings.NewReplacer(replacements...).Replace(string(sample))
	}
	getUETR := func(index int) string { return fmt.Sprintf("%s%012d", gatewaySampleUETR[:24], index) }
	const messagesPath, paymentCount = "/v1/messages", 20

	// The first gateway is killed after one answer, while the other payments are at any stage.
	payer, answers := startGateway(t, cluster.Directory, "firm00"), make(chan string, paymentCount)
	sendPayments := func(g *gatewayProcess, count int) {
		for index := range count {
			go func() {
				answer, _ := g.sendRequest(messagesPath, editSample(gatewaySampleUETR, getUETR(index), "1250.00", "1"))
				answers <- answer
			}()
		}
	}
	sendPayments(payer, paymentCount/2)
	expectText(t, <-answers, "<TxSts>ACCC<")
	payer.killProcess()
	for range paymentCount/2 - 1 {
		<-answers
	}
	payer = startGateway(t, cluster.Directory, "firm00")
	sendPayments(payer, paymentCount)
	for range paymentCount {
		expectText(t, <-answers, "<TxSts>ACCC<")
	}

	// One UETR is on an advice, a payment, its cover, another amount and a file.
	statusRequest := editSample("pacs.009.001.08", "pacs.028.001.03", "FICdtTrf", "FIToFIPmtStsReq", "CdtTrfTxInf", "TxInf", "<PmtId>", "", "</PmtId>", "", "UETR", "OrgnlUETR")
	payer.expectAnswer(messagesPath, editSample("CLRG", "COVE"), "400 Bad", "advice")
	payer.expectAnswer(messagesPath, editSample("AAAAGB2L", "BBBBUS33", "BBBBUS33", "AAAAGB2L"), "400 Bad", "does not belong to firm00")
	payer.expectAnswer(messagesPath, statusRequest, "<TxSts>PDNG<")
	payer.expectAnswer(messagesPath, editSample("pacs.009", "pacs.008", "FICdtTrf", "FIToFICstmrCdtTrf"), "<TxSts>ACCC<")
	payer.expectAnswer(messagesPath, editSample("MSG-1", "MSG-2"), "<TxSts>ACCC<")
	payer.expectAnswer(messagesPath, editSample("MSG-1", "MSG-3", "1250.00", "1250.01"), "<TxSts>RJCT<", "AM05", "already used")
	payer.expectAnswer(messagesPath, strings.Replace(statusRequest, "</GrpHdr>", "</GrpHdr>"+formatMessageID("MSG-3"), 1), "<TxSts>PDNG<", "rejected")
	payer.expectAnswer(messagesPath, strings.Replace(statusRequest, "</GrpHdr>", "</GrpHdr>"+formatMessageID("MSG-2"), 1), "<TxSts>ACCC<")
	payer.expectAnswer(messagesPath, statusRequest, "<TxSts>PDNG<")
	const firstMessage = "</GrpHdr><OrgnlGrpInf><OrgnlMsgId>MSG-1</OrgnlMsgId><OrgnlMsgNmId>pacs.008.001.08</OrgnlMsgNmId></OrgnlGrpInf>"
	payer.expectAnswer(messagesPath, strings.Replace(statusRequest, "</GrpHdr>", firstMessage, 1), "<TxSts>ACCC<", `Ccy="USD">1250.00<`)
	devnettest.Run(t, 0, "transfer", "submit", gatewaySamplePath, "--agents", gatewayAgentsPath, "--devnet", cluster.Directory)
	payer.expectAnswer(messagesPath, editSample(gatewaySampleUETR, getUETR(paymentCount), "1250.00", "9000000"), "<TxSts>RJCT<", "AM04")

	payment := `{"reference": "INV/1", "debit_account": "101", "credit_account": "201", "amount": "5", "asset": "USD"}`
	payer.expectAnswer("/v1/payments", payment, "200 OK", `"status":"settled"`)
	payer.expectAnswer("/v1/payments", strings.Replace(payment, `"5"`, `"6"`, 1), "409 Conflict", `"status":"refused"`)
	payer.expectAnswer("/v1/payments?reference=INV%2F1", "", "200 OK", `"amount":"5.00"`)
	payer.expectAnswer("/v1/payments?reference=INV%2F2", "", "202 Accepted", `"status":"unknown"`)
	receipt := writeTemporaryFile(t, "receipt.json", payer.expectAnswer("/v1/receipt?reference="+gatewaySampleUETR, "", "200 OK"))
	devnettest.Run(t, 0, "verify", "--genesis", filepath.Join(cluster.Directory, "genesis.json"), receipt)

	checkWaitingPayments(t, payer, editSample, getUETR(paymentCount+1), getUETR(paymentCount+2))

	payee := startGateway(t, cluster.Directory, "firm01")
	for range 2 {
		payee.expectAnswer(messagesPath, editSample("pacs.009.001.08", "pacs.004.001.10", "FICdtTrf", "PmtRtr", "CdtTrfTxInf", "TxInf", "<PmtId>", "<RtrId>R-1</RtrId>", "</PmtId>", "",
			"UETR", "OrgnlUETR", "EndToEndId", "OrgnlEndToEndId", "IntrBkSttlmAmt", "RtrdIntrBkSttlmAmt", "1250.00", "250", "AAAAGB2L", "BBBBUS33", "BBBBUS33", "AAAAGB2L"), "<TxSts>ACCC<")
	}
	statement := payee.expectAnswer("/v1/statement?account=201", "", `OPBD</Cd></CdOrPrtry></Tp><Amt Ccy="USD">1000000.00<`, `CLBD</Cd></CdOrPrtry></Tp><Amt Ccy="USD">1001025.00<`)
	payee.expectAnswer("/v1/statement?account=201&format=json", "", `"closing_balance":"1001025.00"`, `"reference":"INV/1"`)
	var notifications string
	cursor := "1:0"
	waitUntil(t, "the notifications reach the return", func() bool {
		answer, header := payee.sendRequest("/v1/notifications?cursor="+cursor, "")
		if !strings.HasPrefix(answer, "20") {
			t.Fatalf("the notifications at cursor %s are %s", cursor, answer)
		}
		notifications, cursor = notifications+answer, header.Get("Zuvaro-Next-Cursor")
		return strings.Contains(notifications, "RETURN")
	})
	for _, report := range []string{statement, notifications} {
		expectText(t, report, "<EndToEndId>INV-1001<", "message_hash=")
		if entryCount, uetrCount := strings.Count(report, "<Ntry>"), strings.Count(report, "<UETR>"+gatewaySampleUETR); entryCount != paymentCount+3 || uetrCount != 2 {
			t.Errorf("the report has %d entries, %d with the UETR; expected %d and 2:\n%s", entryCount, uetrCount, paymentCount+3, report)
		}
	}

	// A message names the payee and no account, so it is still a repeat after the payee has chosen another.
	devnettest.Run(t, 0, "account", "set-default", "202", "--firm", "firm01", "--devnet", cluster.Directory)
	payer = startGateway(t, cluster.Directory, "firm00")
	payer.expectAnswer(messagesPath, string(sample), "<TxSts>ACCC<")
	payer.expectAnswer(messagesPath, editSample("MSG-1", "MSG-4"), "<TxSts>ACCC<")
	payer.expectAnswer(messagesPath, formatMessageRequest(gatewaySampleUETR, "MSG-4"), "<TxSts>ACCC<")
	payer.expectAnswer(messagesPath, editSample("1250.00", "1250.01"), "<TxSts>RJCT<", "AM05")
	devnettest.Run(t, 0, "transfer", "submit", gatewaySamplePath, "--devnet", cluster.Directory)
}

// checkWaitingPayments settles nothing. The sample payment must have settled.
func checkWaitingPayments(t *testing.T, payer *gatewayProcess, editSample func(...string) string, waitingUETR, lateUETR string) {
	const messagesPath = "/v1/messages"
	sample, err := os.ReadFile("../../../examples/gateway/camt.056.xml")
	requireNoError(t, err)
	cancellation := strings.Replace(string(sample), gatewaySampleUETR, waitingUETR, 1)
	// The offset keeps the time in the future at any time of today.
	addRejectTime := func(date time.Time, uetr, amount string) string {
		return editSample(gatewaySampleUETR, uetr, "1250.00", amount, "<InstgAgt>",
			"<IntrBkSttlmDt>"+date.Format(time.DateOnly)+"</IntrBkSttlmDt><SttlmTmReq><RjctTm>23:59:59-14:00</RjctTm></SttlmTmReq><InstgAgt>")
	}
	waiting, lastWeek := addRejectTime(time.Now(), waitingUETR, "9000000"), time.Now().AddDate(0, 0, -7)
	payer.expectAnswer(messagesPath, cancellation, "<Conf>PDCR<")
	payer.expectAnswer(messagesPath, waiting, "<TxSts>PDNG<", "waiting for funds")
	payer.expectAnswer(messagesPath, cancellation, "<Conf>CNCL<", "<TxCxlSts>ACCR<")
	payer.expectAnswer(messagesPath, cancellation, "<Conf>CNCL<")
	payer.expectAnswer(messagesPath, waiting, "<TxSts>RJCT<", "DS02")
	payer.expectAnswer(messagesPath, string(sample), "<Conf>RJCR<", "<Prtry>settled<")
	payer.expectAnswer(messagesPath, addRejectTime(lastWeek, lateUETR, "1"), "<TxSts>RJCT<", "TM01")
	payer.expectAnswer(messagesPath, addRejectTime(lastWeek, gatewaySampleUETR, "1250"), "<TxSts>ACCC<")

	payment := `{"reference": "INV/3", "debit_account": "101", "credit_account": "201", "amount": "9000000", "asset": "USD", "credit_firm": "firm01",
		"wait": true, "deadline": "` + time.Now().Add(time.Hour).Format(time.RFC3339) + `"}`
	payer.expectAnswer("/v1/payments", payment, "202 Accepted", `"status":"waiting"`, `"deadline":"`)
	payer.expectAnswer("/v1/cancellations?reference=INV%2F3", " ", "200 OK", `"status":"withdrawn"`)
	payer.expectAnswer("/v1/payments", strings.NewReplacer("INV/3", "INV/4", "firm01", "firm02").Replace(payment), "200 OK", `"status":"payee_mismatch"`)
	payer.expectAnswer("/v1/payments", strings.Replace(payment, "firm01", "nobody", 1), "400 Bad", "no such firm")
}
