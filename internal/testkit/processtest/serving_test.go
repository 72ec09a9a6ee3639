package processtest

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"
)

func TestNodeWithAClosedIndexIsNotServing(t *testing.T) {
	c := startConsortium(t)
	c.stopNodes("v000")
	indexPath := filepath.Join(c.getDataDirectory("v000"), "index")
	requireNoError(t, os.RemoveAll(indexPath))
	requireNoError(t, os.WriteFile(indexPath, nil, 0o600))
	startProcess(t, c.GetHomeDirectory("v000"))
	c.waitForOperatorPage(0, "/metrics", http.StatusOK, "\nzuvaro_voting 1\n")
	c.waitForOperatorPage(0, "/servingz", http.StatusServiceUnavailable, "the index is closed")
	requireNoError(t, os.Remove(indexPath))
	c.waitForOperatorPage(0, "/servingz", http.StatusOK, "ok")
}
