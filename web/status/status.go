// Package status serves a node's read-only status page. Its files are embedded as they are, so building
// it needs no Node.js. docs/operations.md describes the page.
package status

import (
	"bytes"
	"context"
	"embed"
	"html/template"
	"net/http"
	"sync"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/network/health"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// The node's work does not grow with the number of viewers, and is zero without one.
const (
	// pageLifetime is how long all requests share one rendered page.
	pageLifetime = 2 * time.Second
	// evidenceLifetime is longer, because the list is read from disk on the evidence loop.
	evidenceLifetime = 10 * time.Second
	evidenceTimeout  = time.Second
	maxCaseCount     = 20
)

const securityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src data:; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'"

//go:embed page.gohtml refresh.js style.css
var files embed.FS

var pageTemplate = template.Must(template.New("page.gohtml").Funcs(template.FuncMap{
	"formatDuration": formatDuration, "formatCulprits": formatCulprits,
}).ParseFS(files, "page.gohtml"))

// Verdict is the result of the diagnosis that zuvaro status prints.
type Verdict = health.Verdict

// Snapshot is all that the page shows besides evidence. Every field is public.
type Snapshot struct {
	ChainName, NodeName string
	ChainID             types.Hash
	// Verdict, Explanation, Alarms and Notices are those of zuvaro status.
	Verdict         Verdict
	Explanation     string
	Alarms, Notices []string
	// IsStopped says that governance has stopped the chain for an upgrade.
	IsStopped bool
	Height    types.Height
	BlockAge  time.Duration
	// MeanInterval is the mean time between recent blocks, or zero if it is unknown.
	MeanInterval, TargetInterval time.Duration
	// Participation has height 0 if it comes from a probe of the validators instead of a block.
	Participation *zuvarov1.Participation
	// MissingCauses holds the probe's cause for each missing validator, by name. It is nil for a block.
	MissingCauses map[string]string
	ForkCount     int
}

// Source supplies the data of the page. Its functions are never called concurrently.
type Source struct {
	GetSnapshot func() Snapshot
	// ListLatestEvidence returns at most maxCount cases, the latest first.
	ListLatestEvidence func(ctx context.Context, maxCount int) (*zuvarov1.ListEvidenceResponse, error)
}

type pageCache struct {
	source Source

	mutex                  sync.Mutex
	page                   []byte
	pageTime, evidenceTime time.Time
	// evidence is nil if the last attempt to list it failed.
	evidence *zuvarov1.ListEvidenceResponse
	// forkCount is the number of fork proofs when evidence was listed.
	forkCount int
}

// RegisterHandlers adds the page at "/" and its two files to mux, which must also serve the EvidenceService.
func RegisterHandlers(mux *http.ServeMux, source Source) {
	register := func(pattern string, handler http.Handler) {
		mux.HandleFunc("GET "+pattern, func(writer http.ResponseWriter, request *http.Request) {
			writer.Header().Set("Content-Security-Policy", securityPolicy)
			writer.Header().Set("X-Content-Type-Options", "nosniff")
			writer.Header().Set("Cache-Control", "no-store")
			handler.ServeHTTP(writer, request)
		})
	}
	register("/{$}", &pageCache{source: source})
	register("/style.css", http.FileServerFS(files))
	register("/refresh.js", http.FileServerFS(files))
}

func (c *pageCache) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	// The result is shared, so one viewer's disconnection must not cancel it.
	page, err := c.getPage(context.WithoutCancel(request.Context()))
	if err != nil {
		http.Error(writer, "render status page: "+err.Error(), http.StatusInternalServerError)
		return
	}
	writer.Header().Set("Content-Type", "text/html; charset=utf-8")
	_, _ = writer.Write(page) // Fails only if the client has gone.
}

func (c *pageCache) getPage(ctx context.Context) ([]byte, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if time.Since(c.pageTime) < pageLifetime {
		return c.page, nil
	}
	snapshot := c.source.GetSnapshot()
	if time.Since(c.evidenceTime) >= evidenceLifetime || snapshot.ForkCount != c.forkCount {
		c.evidence, c.evidenceTime, c.forkCount = c.listEvidence(ctx), time.Now(), snapshot.ForkCount
	}
	var page bytes.Buffer
	if err := pageTemplate.Execute(&page, newPageData(snapshot, c.evidence)); err != nil {
		return nil, err
	}
	c.page, c.pageTime = page.Bytes(), time.Now()
	return c.page, nil
}

// listEvidence returns nil after an error, whose text may name files of the node and is not public.
func (c *pageCache) listEvidence(ctx context.Context) *zuvarov1.ListEvidenceResponse {
	ctx, cancel := context.WithTimeout(ctx, evidenceTimeout)
	defer cancel()
	evidence, err := c.source.ListLatestEvidence(ctx, maxCaseCount)
	if err != nil {
		return nil
	}
	return evidence
}
