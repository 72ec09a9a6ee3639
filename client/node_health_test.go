package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/zuvaro-exchange-union/zuvaro/credential"
	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/wait"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/proofchain"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1/zuvarov1connect"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestReadsReturnToANodeThatNoProbeFindsDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		own, other := new(node), new(node)
		pool := &nodePool{nodes: []*node{own, other}, minHedgeDelay: time.Second}
		read := request[*node]{getCandidates: pool.getAllNodes, send: func(_ context.Context, n *node) (*node, error) { return n, nil }}
		expectAnswerAfter := func(delay time.Duration, expected *node) {
			t.Helper()
			time.Sleep(delay)
			if answering, err := read.runPass(t.Context(), pool); answering != expected || err != nil {
				t.Errorf("the own node answered: %t, expected %t; error %v", answering == own, expected == own, err)
			}
		}
		own.markDown(failurePenalty)
		expectAnswerAfter(2*failurePenalty, other)
		expectAnswerAfter(10*time.Second, own)
		own.recordStatus(&zuvarov1.GetStatusResponse{IsReady: false}, 0, time.Second)
		expectAnswerAfter(time.Second, other)
		own.markDown(invalidProofPenalty)
		expectAnswerAfter(invalidProofPenalty, other)
		expectAnswerAfter(10*time.Second, own)
	})
}

func TestTokenIsRenewedAfterTheClockIsSetBack(t *testing.T) {
	n, header := &node{audience: "127.0.0.1:1", tokens: map[string]token{}}, http.Header{}
	key := FirmKey{Firm: "firm00", PrivateKey: crypto.NewEd25519PrivateKey(crypto.Seed{1})}
	// A clock that was an hour ahead has signed this token.
	n.tokens[key.Firm] = token{text: "future", renewalAt: time.Now().Add(time.Hour).Round(0)}
	if err := n.addCredentials(header, types.Hash{}, key); err != nil || header.Get("Authorization") == credential.FormatHeader("future") {
		t.Errorf("the header is %q with the error %v, expected a new token", header.Get("Authorization"), err)
	}
}

func TestPermanentErrorEndsACheckThatWasUndecided(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		refusal, lookupCount := &NodeError{Code: zuvarov1.ErrorCode_ERROR_CODE_PERMISSION_DENIED}, 0
		queue := &checkQueue{lookUp: func(context.Context, []types.Transfer, types.Height) (*indexAnswer, error) {
			time.Sleep(time.Millisecond)
			if lookupCount++; lookupCount == 1 {
				return &indexAnswer{firstUses: make([]types.Position, 1), isUndecided: []bool{true}}, nil
			}
			return nil, refusal
		}}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := queue.fetchAnswer(ctx, ctx, make([]types.Transfer, 1), 0)
		if time.Sleep(time.Second); !isPermanent(err) || lookupCount != 2 {
			t.Errorf("the check ended with %v after %d lookups, expected the refusal after 2", err, lookupCount)
		}
	})
}

func TestFailedLookupDoesNotHideARefusalOfAnOpenOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := new(checkQueue)
		queue.lookUp = func(ctx context.Context, _ []types.Transfer, minHeight types.Height) (*indexAnswer, error) {
			if minHeight == 1 {
				time.Sleep(100 * time.Millisecond)
				return nil, errors.New("connection reset")
			}
			queue.recordRefusal(ctx, errors.New("invalid_credential"))
			<-ctx.Done()
			return nil, ctx.Err()
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		go func() { _, _ = queue.fetchAnswer(ctx, t.Context(), make([]types.Transfer, 1), 1) }()
		time.Sleep(time.Millisecond)
		if _, err := queue.fetchAnswer(ctx, t.Context(), make([]types.Transfer, 1), 2); !strings.Contains(err.Error(), "invalid_credential") {
			t.Errorf("the check ended with %v, expected the refusal", err)
		}
	})
}

func TestLookupThatTheClientCancelsDoesNotHideTheLastError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lookupCount := 0
		queue := &checkQueue{lookUp: func(ctx context.Context, _ []types.Transfer, _ types.Height) (*indexAnswer, error) {
			if lookupCount++; lookupCount == 1 {
				return nil, errors.New("invalid_credential")
			}
			<-ctx.Done()
			return nil, ctx.Err()
		}}
		lifetime, cancelLifetime := context.WithTimeout(t.Context(), time.Second)
		defer cancelLifetime()
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		if _, err := queue.fetchAnswer(ctx, lifetime, make([]types.Transfer, 1), 0); !strings.Contains(err.Error(), "invalid_credential") {
			t.Errorf("the check ended with %v, expected the error of the first lookup", err)
		}
	})
}

func TestPassWithoutCandidatesFails(t *testing.T) {
	pool := new(nodePool)
	if _, err := (request[*node]{getCandidates: pool.getAllNodes}).runPass(t.Context(), pool); err == nil {
		t.Error("a pass without candidates succeeded")
	}
}

// surveyedNode answers GetStatus after latency.
type surveyedNode struct {
	zuvarov1connect.ChainServiceClient
	chainID types.Hash
	latency time.Duration
}

func (n surveyedNode) GetStatus(ctx context.Context, _ *connect.Request[zuvarov1.GetStatusRequest]) (*connect.Response[zuvarov1.GetStatusResponse], error) {
	return connect.NewResponse(&zuvarov1.GetStatusResponse{ChainId: n.chainID.String()}), wait.ForDelay(ctx, n.latency)
}

const slowEntryTime = 1900 * time.Microsecond

// nodeLink describes one node of a comparison. Without a statusLatency, a status waits behind a page.
type nodeLink struct {
	entryTime, statusLatency time.Duration
	isOwn                    bool
}

func TestFirstComparisonLeavesASlowOwnNodeBesideAPausedNode(t *testing.T) {
	for pausedIndex := 1; pausedIndex < proofchain.FirmCount; pausedIndex++ {
		for _, isOwn := range []bool{false, true} {
			checkFirstComparison(t, map[int]nodeLink{0: {entryTime: slowEntryTime}, pausedIndex: {entryTime: time.Hour, isOwn: isOwn}})
		}
	}
}

func TestFirstComparisonAsksAnOwnNodeThatMissedTheSurvey(t *testing.T) {
	nearLink := nodeLink{entryTime: slowEntryTime, statusLatency: time.Millisecond}
	checkFirstComparison(t, map[int]nodeLink{0: nearLink, 1: {statusLatency: 50 * time.Millisecond, isOwn: true}, 2: nearLink, 3: nearLink})
}

// checkFirstComparison fails unless a statement of firm 0 ends before the second comparison.
func checkFirstComparison(t *testing.T, links map[int]nodeLink) {
	synctest.Test(t, func(t *testing.T) {
		ownFirm := proofchain.GetFirmName(0)
		config := Config{Genesis: proofchain.New(types.NewDefaultParameters(), 1, 1, 1, 1).Genesis}
		for firm := range types.FirmID(proofchain.FirmCount) {
			config.Endpoints = append(config.Endpoints,
				Endpoint{URL: fmt.Sprint("http://127.0.0.1:", 1+int(firm)), Firm: proofchain.GetFirmName(firm), TrustedBy: []string{AnyFirm}})
		}
		c, err := New(config, Options{Logger: slog.New(slog.DiscardHandler)})
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		slices.SortFunc(c.pool.nodes, func(a, b *node) int { return strings.Compare(a.URL, b.URL) })
		for index, n := range c.pool.nodes {
			// Concurrent timers of duration 0 in a synctest bubble crash the race detector.
			entryTime := time.Microsecond + links[index].entryTime
			n.IsOwn = links[index].isOwn
			n.Query = pagingNode{downloads: &c.pool.downloads, nodeDownloads: &n.downloads, entryTime: entryTime}
			n.Chain = surveyedNode{chainID: c.chainID, latency: cmp.Or(links[index].statusLatency, initialPageSize*entryTime)}
		}
		startTime := time.Now()
		for entryCount := 0; entryCount < 20_000; {
			page, err := c.readStatementPage(t.Context(), ownFirm, new(zuvarov1.GetStatementRequest))
			if entryCount += len(page.GetEntries()); err != nil {
				t.Fatal(err)
			}
		}
		if duration := time.Since(startTime); duration > 2*downloadHedgeDelay {
			t.Errorf("the read took %v with the links %+v, expected at most %v", duration, links, 2*downloadHedgeDelay)
		}
	})
}

func TestRefusalOfOneNodeEndsOnlyARequestThatTrustsIt(t *testing.T) {
	for _, trustsRefusals := range []bool{false, true} {
		faulty, honest := new(node), new(node)
		pool := &nodePool{nodes: []*node{faulty, honest}, minHedgeDelay: time.Hour}
		read := request[*node]{getCandidates: pool.getAllNodes, trustsRefusals: trustsRefusals, send: func(_ context.Context, n *node) (*node, error) {
			if n == faulty {
				return nil, fmt.Errorf("follow the epochs: %w", &NodeError{Code: zuvarov1.ErrorCode_ERROR_CODE_NOT_FOUND})
			}
			return n, nil
		}}
		if answering, err := read.fetchAnswer(t.Context(), pool); (answering == honest) == trustsRefusals || errors.Is(err, ErrNotFound) != trustsRefusals {
			t.Errorf("with trustsRefusals %t, the honest node answered: %t, and the error is %v", trustsRefusals, answering == honest, err)
		}
	}
}
