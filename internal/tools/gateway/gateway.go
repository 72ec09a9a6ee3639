// Package gateway serves a firm's back office over HTTP, in ISO 20022 and in plain JSON. It signs, fails over and
// verifies receipts through the SDK, and stores nothing: a payment's identity is its reference on the ledger.
package gateway

import (
	"context"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/iso20022"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	jsonType = "application/json"
	xmlType  = "application/xml; charset=utf-8"
	// TransferTimeout bounds the upload of a request, and the download of its answer.
	TransferTimeout = time.Minute
)

//go:embed openapi.json
var openAPIDescription []byte

// Config describes a gateway.
type Config struct {
	Client *client.Client
	// Genesis is that of Client.
	Genesis *types.Genesis
	// Firm signs every payment. Client must hold its key.
	Firm string
	// Key is that key, which the health check tests if it is external.
	Key    *crypto.Ed25519PrivateKey
	Agents iso20022.Agents
	Tokens Tokens
	// Timeout bounds the wait for the ledger in one request.
	Timeout time.Duration
	// QueueTime, unless it is 0, is how long a payment without a deadline of its own waits for funds.
	QueueTime time.Duration
	// Registerer receives the metrics, unless it is nil.
	Registerer prometheus.Registerer
}

type gateway struct {
	Config
	metrics           *metrics
	answers           *answerQueue
	requestCount      atomic.Uint64
	parseBudget       *semaphore.Weighted
	transactionBudget *semaphore.Weighted
	reportSlots       *semaphore.Weighted
	chainTag          chainTag
	feedSlots         *semaphore.Weighted
	feedReads         singleflight.Group
	// readFeed is that of Client.
	readFeed  func(context.Context, client.FeedRequest) (*client.FeedPage, error)
	keyProbe  keyProbe
	directory directoryCache
	recorder  *iso20022.Recorder
	// unresolvedMessageCount is not 0 while resolveTransactions runs.
	unresolvedMessageCount atomic.Uint64
	upperCaseLookups       upperCaseLookups
	// ownAccounts caches an account's owner, which never changes.
	ownAccounts sync.Map
}

// response is the answer of a route. A zero statusCode stands for 200.
type response struct {
	statusCode  int
	contentType string
	body        []byte
	nextCursor  string
}

// requestError refuses a request. Any other error of a route means that the ledger gave no answer.
type requestError struct {
	statusCode int
	error
}

func newBadRequestError(format string, arguments ...any) error {
	return &requestError{http.StatusBadRequest, fmt.Errorf(format, arguments...)}
}

type route struct {
	pattern string
	// parameters are the names that the query may have.
	parameters []string
	handle     func(*gateway, *exchange) (response, error)
}

var routes = []route{
	{"POST /v1/messages", nil, (*gateway).handleMessage},
	{"POST /v1/payments", nil, (*gateway).handlePayment},
	{"GET /v1/payments", []string{"reference"}, (*gateway).handlePaymentLookup},
	{"POST /v1/cancellations", []string{"reference"}, (*gateway).handleCancellation},
	{"GET /v1/receipt", []string{"reference"}, (*gateway).handleReceipt},
	{"GET /v1/statement", []string{"account", "start", "end", "format"}, (*gateway).handleStatement},
	{"GET /v1/notifications", []string{"cursor", "format"}, (*gateway).handleNotifications},
}

// NewHandler returns the HTTP interface that openapi.json describes.
func NewHandler(config Config) http.Handler {
	g, mux := &gateway{
		Config: config, answers: newAnswerQueue(), metrics: newMetrics(config.Registerer),
		parseBudget: semaphore.NewWeighted(maxParsedBytes), reportSlots: semaphore.NewWeighted(maxLargeReports), feedSlots: semaphore.NewWeighted(maxFeedReads),
		transactionBudget: semaphore.NewWeighted(maxOpenTransactions),
		chainTag:          newChainTag(config.Genesis), readFeed: config.Client.ReadFeed, recorder: iso20022.NewRecorder(config.Client, config.Genesis),
	}, http.NewServeMux()
	for _, r := range routes {
		mux.HandleFunc(r.pattern, func(writer http.ResponseWriter, request *http.Request) {
			startTime, current := time.Now(), &exchange{Request: request, writer: writer}
			defer func() {
				if current.holdsReportSlot {
					g.reportSlots.Release(1)
				}
			}()
			answer, err := g.serveRoute(r, current)
			if err != nil {
				answer = newErrorResponse(err)
			}
			g.metrics.recordRequest(r.pattern, answer.getStatusCode(), time.Since(startTime))
			answer.writeTo(writer)
		})
	}
	mux.HandleFunc("GET /healthz", g.handleHealthCheck)
	mux.HandleFunc("GET /openapi.json", func(writer http.ResponseWriter, _ *http.Request) {
		response{contentType: jsonType, body: openAPIDescription}.writeTo(writer)
	})
	return g.limitAnonymousRequests(mux)
}

func (g *gateway) serveRoute(r route, request *exchange) (response, error) {
	if !g.Tokens.isAccepted(request.Header.Get("Authorization")) {
		return response{}, &requestError{http.StatusUnauthorized, errors.New(`expected the header "Authorization: Bearer TOKEN" with a token of the gateway`)}
	}
	query, err := url.ParseQuery(request.URL.RawQuery)
	if err != nil {
		return response{}, newBadRequestError("query: %w", err)
	}
	for name, values := range query {
		if !slices.Contains(r.parameters, name) || len(values) > 1 {
			return response{}, newBadRequestError("the query parameter %.40q is unknown or repeated; expected only %q", name, r.parameters)
		}
	}
	ctx, cancel := context.WithTimeout(request.Context(), g.Timeout)
	defer cancel()
	request.Request = request.WithContext(ctx)
	return r.handle(g, request)
}

func newJSONResponse(statusCode int, value any) response {
	body, err := json.Marshal(value)
	if err != nil {
		return newErrorResponse(&requestError{http.StatusInternalServerError, fmt.Errorf("encode the answer: %w", err)})
	}
	return response{statusCode: statusCode, contentType: jsonType, body: append(body, '\n')}
}

func newErrorResponse(err error) response {
	statusCode := http.StatusServiceUnavailable
	if refusal, isRefusal := errors.AsType[*requestError](err); isRefusal {
		statusCode = refusal.statusCode
	} else if errors.Is(err, client.ErrNotFound) {
		statusCode = http.StatusNotFound
	}
	return newJSONResponse(statusCode, map[string]string{"error": err.Error()})
}

func (r response) getStatusCode() int { return max(r.statusCode, http.StatusOK) }

func (r response) writeTo(writer http.ResponseWriter) {
	header := writer.Header()
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Cache-Control", "no-store")
	if r.contentType != "" {
		header.Set("Content-Type", r.contentType)
	}
	if r.nextCursor != "" {
		header.Set("Zuvaro-Next-Cursor", r.nextCursor)
	}
	if r.statusCode == http.StatusUnauthorized {
		header.Set("WWW-Authenticate", "Bearer")
	}
	writer.WriteHeader(r.getStatusCode())
	_, _ = writer.Write(r.body) // A caller that gets no answer sends the request again.
}
