package client

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/credential"
	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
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
