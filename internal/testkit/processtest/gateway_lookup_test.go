package processtest

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/devnettest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/gateway"
)

func TestGatewayShowsNoLegOfACycleOrTradeAsAPayment(t *testing.T) {
	c := startConsortium(t)
	c.runOnline(0, "cycle submit %s --firm firm00 --reference CYCLE --deadline 1h", writeTemporaryFile(t, "cycle.csv", "account,firm,direction,amount,asset\n101,firm00,pay,5.00,USD\n201,firm01,receive,5.00,USD\n\n"))
	for firm, other := range map[string]string{"firm00": "firm01", "firm01": "firm00"} {
		text := "reference,trade_id,counterparty,debit_account,credit_account,amount,asset\nTRADE,FX-1," + other + ",101,201,10,USD\nTRADE,FX-1," + other + ",203,103,9,EUR\n\n"
		_ = devnettest.NewCommand(t, "trade", "post", writeTemporaryFile(t, "trade.csv", text), "--firm", firm, "--deadline", "1h", "--devnet", c.Directory).Run() // The first side exits with 3.
	}
	c.runOnline(0, "instruction post 101:201:3:USD 101:301:4:USD --reference POST --deadline 1h --firm firm00")
	c.submitRows(0, "", "101,201,3,USD,ROW-1,,g", "101,301,4,USD,ROW-2,,g")
	startGateway(t, c.Directory, "firm00").expectAnswer("/v1/payments?reference=ROW-1", "", `"amount":"3.00"`)
	for firm, references := range map[string][]string{"firm00": {"CYCLE", "TRADE", "POST"}, "firm01": {"TRADE"}} {
		g := startGateway(t, c.Directory, firm)
		for _, reference := range references {
			if answer := g.expectAnswer("/v1/payments?reference="+reference, "", "200 OK", `"status":"settled"`); strings.Contains(answer, "debit_account") {
				t.Errorf("the answer to %s is %s, expected no accounts", firm, answer)
			}
		}
	}
}

func TestGatewayRefusesAShortQueueTimeAndHonoursAPastExpiry(t *testing.T) {
	c, sample := startMessageChain(t)
	tokenPath := writeTemporaryFile(t, "tokens", gatewayToken)
	expectText(t, c.runOnline(2, "gateway --firm firm00 --listen 127.0.0.1:0 --token-file %s --queue-time 1ms", tokenPath), "three block intervals")
	g := startGateway(t, c.Directory, "firm00")
	g.expectAnswer(gatewayMessagesPath, strings.Replace(sample, "<NbOfTxs>", "<XpryDtTm>"+time.Now().Add(-time.Hour).Format(time.RFC3339)+"</XpryDtTm><NbOfTxs>", 1), "TM01")
	g.expectAnswer(gatewayMessagesPath, sample, "TM01")
}

func TestPaymentThatGetsServiceUnavailableCountsAsUnknown(t *testing.T) {
	c, sample := startMessageChain(t)
	sdk := chaintest.Must(c.NewClient(client.Options{}))
	requireNoError(t, sdk.Close())
	registerer, metricsHandler := gateway.NewMetricsHandler()
	tokens := chaintest.Must(gateway.ReadTokens(writeTemporaryFile(t, "tokens", gatewayToken)))
	handler := gateway.NewHandler(gateway.Config{Client: sdk, Genesis: c.Genesis, Firm: "firm00", Tokens: tokens, Timeout: time.Second, Registerer: registerer})
	for path, body := range map[string]string{gatewayMessagesPath: sample, "/v1/payments": `{"reference": "A", "debit_account": "101", "credit_account": "201", "amount": "1", "asset": "USD"}`} {
		request, recorder := httptest.NewRequestWithContext(t.Context(), http.MethodPost, path, strings.NewReader(body)), httptest.NewRecorder()
		request.Header.Set("Authorization", "Bearer "+gatewayToken)
		if handler.ServeHTTP(recorder, request); recorder.Code != http.StatusServiceUnavailable {
			t.Errorf("%s has the status %d, expected 503", path, recorder.Code)
		}
	}
	recorder := httptest.NewRecorder()
	metricsHandler.ServeHTTP(recorder, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/metrics", nil))
	expectText(t, recorder.Body.String(), `payments_total{status="unknown"} 2`)
}

func TestGatewayNamesTheRefusalOfAKeyThatCannotSubmit(t *testing.T) {
	c := startConsortium(t)
	keyPath := filepath.Join(t.TempDir(), "read.key")
	c.runOnline(0, "firm set-keys %s=read --firm firm00", strings.TrimSpace(runCommand(t, 0, "key generate %s", keyPath)))
	config := string(chaintest.Must(os.ReadFile(c.writeFirmConfig("firm00", c.getGenesisPath(), c.Nodes))))
	g := startConfiguredGateway(t, "--config", writeTemporaryFile(t, "client.toml", strings.Replace(config, c.getKeyPath("firm00"), keyPath, 1)), "--timeout", "3s")
	waitUntil(t, "the answer names the role", func() bool {
		answer, _ := g.sendRequest("/v1/payments", `{"reference": "A", "debit_account": "101", "credit_account": "201", "amount": "1", "asset": "USD"}`)
		return strings.Contains(answer, "role")
	})
}
