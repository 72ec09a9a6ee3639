package client

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/zuvaro-exchange-union/zuvaro/credential"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1/zuvarov1connect"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

const (
	// A node that failed, or sent an invalid proof, is avoided for at least this long.
	failurePenalty      = time.Second
	invalidProofPenalty = time.Minute
	// downMemory is longer than the time between two probes of a node that is down.
	downMemory = 5 * time.Second
	// entryPenalty applies to a node that answers, but refuses or withholds batches.
	entryPenalty = 30 * time.Second
	// returnPenalty applies to a node that was down for longer. It answers before it has its links and relay trees again.
	returnPenalty = 3 * time.Second
)

// Services are the API clients of one node.
type Services struct {
	Ledger     zuvarov1connect.LedgerServiceClient
	Chain      zuvarov1connect.ChainServiceClient
	Evidence   zuvarov1connect.EvidenceServiceClient
	Query      zuvarov1connect.QueryServiceClient
	Governance zuvarov1connect.GovernanceServiceClient
}

// node is one endpoint with what the client knows about its health.
type node struct {
	Endpoint
	Services
	audience string
	// hasAnsweredSurvey says that the node's status arrived before the latest survey ended.
	hasAnsweredSurvey atomic.Bool
	// openRequestCount submissions and reference checks are open at the node.
	openRequestCount atomic.Int64
	// needsProbe says that another node is silent, with which this one may have failed.
	needsProbe atomic.Bool
	// roundTrip is in nanoseconds.
	roundTrip atomic.Int64
	peakDelay peakDelay
	// lag is how long the node has lately been below the verified height, and claimedHeight that of its latest status.
	lag           peakDelay
	claimedHeight atomic.Uint64
	// queueDelay is how much longer than burstProcessingTime its submissions have lately waited in it, for CPU or its window.
	queueDelay peakDelay
	// convictedFirms is the claim of the node's latest status, or nil.
	convictedFirms atomic.Pointer[[]string]
	downloads      downloadMeter
	bodyLimit      bodyLimit
	// receiptTime is when the receipts of a batch that the node admitted last arrived, and receiptHeight their height.
	receiptTime   latestTime
	receiptHeight atomic.Uint64
	// checkFailureTime is when its index last failed to decide a batch that was submitted first.
	checkFailureTime latestTime

	mutex sync.Mutex
	// isDown holds from a failure until the first good probe after avoidUntil. downTime is when it was last set.
	isDown     bool
	downTime   time.Time
	avoidUntil time.Time
	statusTime time.Time
	// Until avoidAsEntryUntil the node gets batches only if too few others are healthy. avoidAsForeignEntryUntil does the same for
	// the batches of other firms than its operator, which also wait for attestations.
	avoidAsEntryUntil, avoidAsForeignEntryUntil time.Time
	// indexedFirms is valid once hasStatus is set.
	hasStatus    bool
	indexedFirms []string
	// lagTarget is a verified height that the node has been below since lagStart. usualLag is its lag at that time.
	lagTarget types.Height
	lagStart  time.Time
	usualLag  time.Duration
	tokens    map[string]token
}

// identifiedClient adds a credential to each call that has none, so that the node charges the call to the client's
// firm and not to the small share of all anonymous callers.
type identifiedClient struct {
	connect.HTTPClient
	addCredential func(http.Header) error
}

func (c identifiedClient) Do(request *http.Request) (*http.Response, error) {
	if request.Header.Get("Authorization") == "" {
		_ = c.addCredential(request.Header) // The call needs none.
	}
	return c.HTTPClient.Do(request)
}

func newNode(endpoint Endpoint, config *Config, plainClient *http.Client) (*node, error) {
	audience, err := credential.GetAudience(endpoint.URL)
	if err != nil {
		return nil, err
	}
	if !isConfidential(endpoint.URL) {
		return nil, fmt.Errorf("endpoint %s would carry transfers, credentials and reference checks beyond loopback without TLS; use https", endpoint.URL)
	}
	options := connect.WithClientOptions(connect.WithReadMaxBytes(maxResponseBytes), connect.WithCodec(responseCodec{}), connect.WithAcceptCompression("gzip", nil, nil))
	n := &node{Endpoint: endpoint, audience: audience, tokens: map[string]token{}}
	var httpClient connect.HTTPClient = limitedClient{plainClient, &n.bodyLimit}
	if len(config.Keys) > 0 {
		chainID, key := config.Genesis.GetChainID(), config.Keys[0]
		httpClient = identifiedClient{httpClient, func(header http.Header) error { return n.addCredentials(header, chainID, key) }}
	}
	n.Services = Services{
		Ledger:     zuvarov1connect.NewLedgerServiceClient(httpClient, endpoint.URL, options),
		Chain:      zuvarov1connect.NewChainServiceClient(httpClient, endpoint.URL, options),
		Query:      zuvarov1connect.NewQueryServiceClient(httpClient, endpoint.URL, options),
		Evidence:   zuvarov1connect.NewEvidenceServiceClient(httpClient, endpoint.URL, options),
		Governance: zuvarov1connect.NewGovernanceServiceClient(httpClient, endpoint.URL, options),
	}
	return n, nil
}

// isConfidential reports whether endpointURL uses TLS or stays on loopback.
func isConfidential(endpointURL string) bool {
	parsed, err := url.Parse(endpointURL)
	return err == nil && (parsed.Scheme == "https" || strings.EqualFold(parsed.Hostname(), "localhost") || net.ParseIP(parsed.Hostname()).IsLoopback())
}

func (n *node) isHealthy() bool { return !n.isDownFor(0) }

func (n *node) isDownFor(duration time.Duration) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.isDown && time.Since(n.downTime) >= duration
}

// mayBeHealthy also holds if nothing has confirmed for downMemory that the node is down. A client that only reads sends no probes.
func (n *node) mayBeHealthy() bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return !n.isDown || min(time.Since(n.avoidUntil), time.Since(n.statusTime)) > downMemory
}

// hasJustAnswered holds at any time for a healthy node that is probed.
func (n *node) hasJustAnswered() bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return time.Since(n.statusTime) <= n.getRoundTrip()+probeInterval
}

func (n *node) avoidAsEntry() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.avoidAsEntryUntil = time.Now().Add(entryPenalty)
}

func (n *node) avoidAsForeignEntry() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.avoidAsForeignEntryUntil = time.Now().Add(entryPenalty)
}

// endOwnEntryPenalty lets the node have the batches of its operator again.
func (n *node) endOwnEntryPenalty() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if now := time.Now(); n.avoidAsEntryUntil.After(now) {
		n.avoidAsEntryUntil, n.avoidAsForeignEntryUntil = now, now.Add(entryPenalty)
	}
}

func (n *node) getEntryPenaltyEnd() time.Time {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.avoidAsForeignEntryUntil.After(n.avoidAsEntryUntil) {
		return n.avoidAsForeignEntryUntil
	}
	return n.avoidAsEntryUntil
}

func (n *node) isAvoidedAsOwnEntry() bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return time.Now().Before(n.avoidAsEntryUntil)
}

func (n *node) isAvoidedAsEntry() bool { return time.Now().Before(n.getEntryPenaltyEnd()) }

// mayIndex reports whether the node indexes the firm with name, or has not said yet.
func (n *node) mayIndex(name string) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return !n.hasStatus || slices.Contains(n.indexedFirms, name)
}

func (n *node) markDown(penalty time.Duration) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.setDown(true)
	if until := time.Now().Add(penalty); until.After(n.avoidUntil) {
		n.avoidUntil = until
	}
}

// recordFailure marks the node down unless err is an orderly answer about the request.
func (n *node) recordFailure(err error) {
	switch code := getErrorCode(err); {
	case errors.Is(err, errUnprovenRefusal), errors.Is(err, errBodyTooLarge):
	case errors.Is(err, verify.ErrInvalid) || errors.Is(err, types.ErrMalformed):
		n.markDown(invalidProofPenalty)
	case code == zuvarov1.ErrorCode_ERROR_CODE_UNSPECIFIED || code == zuvarov1.ErrorCode_ERROR_CODE_INTERNAL:
		n.markDown(failurePenalty)
	}
}

// recordStatus applies a probe's answer. A node that stays below a verified height for maxLag longer than
// twice its usual lag is cut off or has stalled.
func (n *node) recordStatus(status *zuvarov1.GetStatusResponse, verifiedHeight types.Height, maxLag time.Duration) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	now, height := time.Now(), types.Height(status.GetHeight())
	n.hasStatus, n.statusTime, n.indexedFirms = true, now, status.GetIndexedFirms()
	n.convictedFirms.Store(&status.ConvictedFirms)
	if height >= n.lagTarget {
		n.lagTarget, n.lagStart, n.usualLag = verifiedHeight, now, n.lag.getDelay()
	}
	isLagging := height < n.lagTarget && now.Sub(n.lagStart) >= maxLag+2*n.usualLag
	isDown := !status.GetIsReady() || isLagging || now.Before(n.avoidUntil)
	if n.isDown && !isDown && now.Sub(n.downTime) > returnPenalty && n.avoidAsEntryUntil.Before(now.Add(returnPenalty)) {
		n.avoidAsEntryUntil = now.Add(returnPenalty)
	}
	n.setDown(isDown)
}

// setDown requires the mutex.
func (n *node) setDown(isDown bool) {
	if isDown && !n.isDown {
		n.downTime = time.Now()
	}
	n.isDown = isDown
}
