package node

import (
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/zuvaro-exchange-union/zuvaro/internal/node/config"
)

func TestFullDiskIsDiagnosedUntilSpaceReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		settings, operator, runCount := config.NewDefault(), new(operatorServer), 0
		settings.DataDirectory = t.TempDir()
		err := retryOnFullDisk(t.Context(), &settings, operator, slog.New(slog.DiscardHandler), func() error {
			if runCount++; runCount == 1 {
				return fmt.Errorf("write block log: %w", syscall.ENOSPC)
			}
			for path, expected := range map[string]struct {
				code int
				text string
			}{
				"/livez": {http.StatusOK, "ok"}, "/readyz": {http.StatusServiceUnavailable, "the disk is full"},
				"/statusz": {http.StatusOK, "The data disk is full"}, "/metrics": {http.StatusOK, "zuvaro_disk_available_bytes"},
				"/metrics?alert": {http.StatusOK, "\nzuvaro_disk_full 1\n"},
			} {
				response := httptest.NewRecorder()
				operator.handler.Load().ServeHTTP(response, httptest.NewRequestWithContext(t.Context(), http.MethodGet, path, nil))
				if response.Code != expected.code || !strings.Contains(response.Body.String(), expected.text) {
					t.Errorf("%s answers %d %s, expected %+v", path, response.Code, response.Body, expected)
				}
			}
			return nil
		})
		if err != nil || runCount != 2 {
			t.Errorf("got error %v after %d runs, expected 2", err, runCount)
		}
	})
}
