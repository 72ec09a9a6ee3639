package gateway

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
)

const sampleToken = "0123456789abcdef0123456789abcdef"

func readTokenText(t *testing.T, text string, permissions os.FileMode) (Tokens, error) {
	path := filepath.Join(t.TempDir(), "tokens")
	chaintest.Must(0, os.WriteFile(path, []byte(text), 0o600))
	chaintest.Must(0, os.Chmod(path, permissions))
	return ReadTokens(path)
}

// sendRequest calls a gateway without a client, which would panic if the request reached the ledger.
func sendRequest(t *testing.T, requestLine, authorization, body string) *httptest.ResponseRecorder {
	method, target, _ := strings.Cut(requestLine, " ")
	request, recorder := httptest.NewRequestWithContext(t.Context(), method, target, strings.NewReader(body)), httptest.NewRecorder()
	request.Header.Set("Authorization", authorization)
	NewHandler(newOfflineConfig(t)).ServeHTTP(recorder, request)
	return recorder
}

func newOfflineConfig(t *testing.T) Config {
	return Config{Genesis: newGenesis(), Tokens: chaintest.Must(readTokenText(t, "\n"+sampleToken+"\r\n", 0o440)), Timeout: time.Hour}
}

func TestEveryRouteNeedsAToken(t *testing.T) {
	for _, r := range routes {
		for _, authorization := range []string{"", "Bearer", "Bearer ", "Basic " + sampleToken, "Bearer " + sampleToken[1:]} {
			if statusCode := sendRequest(t, r.pattern, authorization, "").Code; statusCode != http.StatusUnauthorized {
				t.Errorf("%s with %q has the status %d, expected 401", r.pattern, authorization, statusCode)
			}
		}
	}
}

func TestWeakTokenFileIsRefused(t *testing.T) {
	for text, permissions := range map[string]os.FileMode{"\n": 0o600, "short": 0o600, "# " + sampleToken: 0o600, sampleToken: 0o644} {
		if _, err := readTokenText(t, text, permissions); err == nil || strings.Contains(err.Error(), sampleToken) {
			t.Errorf("%q with permissions %04o: the error is %v, expected one without the token", text, permissions, err)
		}
	}
}

func TestInvalidRequestIsRefusedWithItsCause(t *testing.T) {
	for _, test := range []struct{ requestLine, body, expectedCause string }{
		{"POST /v1/payments", `{"amount":"1"} {}`, "not one JSON object"},
		{"POST /v1/payments", `{"amount":"1","amount":"2"}`, "unknown or repeated"},
		{"POST /v1/payments", `{"priority":"1"}`, "unknown or repeated"},
		{"POST /v1/payments", `{"amount":0.1}`, "numbers in quotes"},
		{"POST /v1/payments", "{\"reference\":\"M\xfcller\"}", "UTF-8"},
		{"POST /v1/payments", `{"amount":"1"}`, "reference is missing"},
		{"POST /v1/payments", strings.Repeat(" ", maxPaymentBytes+1), "limit of 4096 bytes"},
		{"POST /v1/payments?dry_run=1", "", "unknown or repeated"},
		{"POST /v1/messages", "<!DOCTYPE a><a/>", "DOCTYPE"},
		{"GET /v1/receipt", "", "reference"},
		{"GET /v1/statement?account=x", "", "account number"},
		{"GET /v1/statement?account=1&start=31.01.2027", "", "RFC 3339"},
		{"GET /v1/statement?account=1&start=2027-01-31&end=2027-01-31", "", "not before end"},
		{"GET /v1/statement?account=1&start=9999-01-01", "", "in the future"},
		{"GET /v1/notifications?cursor=", "", "Zuvaro-Next-Cursor"},
		{"GET /v1/notifications?format=csv", "", "xml or json"},
	} {
		if answer := sendRequest(t, test.requestLine, "Bearer "+sampleToken, test.body); answer.Code/100 != 4 || !strings.Contains(answer.Body.String(), test.expectedCause) {
			t.Errorf("%s %.40q: the answer is %d %s, expected %q", test.requestLine, test.body, answer.Code, answer.Body, test.expectedCause)
		}
	}
}

func TestOpenAPIDescribesEveryRoute(t *testing.T) {
	var description struct {
		Paths map[string]map[string]struct{ Parameters []struct{ Name string } }
	}
	chaintest.Must(0, json.Unmarshal(sendRequest(t, "GET /openapi.json", "", "").Body.Bytes(), &description))
	for _, r := range routes {
		method, path, _ := strings.Cut(r.pattern, " ")
		operation, isDescribed := description.Paths[path][strings.ToLower(method)]
		if !isDescribed || !slices.EqualFunc(operation.Parameters, r.parameters, func(parameter struct{ Name string }, name string) bool { return parameter.Name == name }) {
			t.Errorf("%s is described as %v, expected the parameters %q", r.pattern, operation, r.parameters)
		}
	}
}
