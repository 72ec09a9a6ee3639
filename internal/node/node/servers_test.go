package node

import (
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestProfilesAreServedOnlyToLoopbackClients(t *testing.T) {
	mux := http.NewServeMux()
	registerProfileHandlers(mux)
	for address, expectedStatus := range map[string]int{"127.0.0.1:1": http.StatusOK, "[::1]:1": http.StatusOK, "192.0.2.1:1": http.StatusForbidden} {
		request, response := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/debug/pprof/goroutine", nil), httptest.NewRecorder()
		request.RemoteAddr = address
		if mux.ServeHTTP(response, request); response.Code != expectedStatus {
			t.Errorf("client at %s got status %d, expected %d", address, response.Code, expectedStatus)
		}
	}
}
