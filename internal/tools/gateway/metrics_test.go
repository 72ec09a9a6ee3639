package gateway

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/client"
)

func TestMetricsCountEachPaymentOnceByStatus(t *testing.T) {
	registerer, handler := NewMetricsHandler()
	m, recorder := newMetrics(registerer), httptest.NewRecorder()
	for _, result := range []client.Result{{Status: "settled"}, {Status: "settled", IsRepeat: true}, {Status: client.StatusUnknown, Err: client.ErrTimeout}} {
		m.recordResult(&result)
	}
	m.recordRequest("POST /v1/payments", http.StatusAccepted, time.Second)
	handler.ServeHTTP(recorder, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/metrics", nil))
	for _, expectedLine := range []string{
		`payments_total{status="settled"} 1`, `payments_total{status="unknown"} 1`, `payments_total{status="insufficient_funds"} 0`,
		`repeats_total 1`, `requests_total{code="202",route="POST /v1/payments"} 1`,
	} {
		if !strings.Contains(recorder.Body.String(), "zuvaro_gateway_"+expectedLine+"\n") {
			t.Errorf("/metrics lacks zuvaro_gateway_%s", expectedLine)
		}
	}
}
