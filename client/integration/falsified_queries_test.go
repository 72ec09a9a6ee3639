package integration_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/credential"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// startProxy returns the URL of a server that forwards to the validator at nodeIndex with the credential of key.
// A request for which intercept, if set, returns true is not forwarded. rewrite changes each successful response of method.
func (c *cluster) startProxy(nodeIndex int, key client.FirmKey, method string, intercept func(http.ResponseWriter, *http.Request) bool,
	rewrite func(body []byte) ([]byte, error),
) string {
	address := c.Nodes[nodeIndex].APIAddress
	token, err := credential.SignToken(key.PrivateKey,
		credential.Claims{ChainID: c.Genesis.GetChainID(), Firm: key.Firm, Audience: address, ExpiresAt: time.Now().Add(credential.RecommendedLifetime)})
	c.requireSuccess(err)
	proxy := &httputil.ReverseProxy{
		Rewrite: func(request *httputil.ProxyRequest) {
			request.SetURL(&url.URL{Scheme: "http", Host: address})
			request.Out.Header.Set("Authorization", credential.FormatHeader(token))
		},
		ModifyResponse: func(response *http.Response) error {
			if rewrite == nil || path.Base(response.Request.URL.Path) != method || response.StatusCode != http.StatusOK {
				return nil
			}
			body, err := io.ReadAll(response.Body)
			if err := errors.Join(err, response.Body.Close()); err != nil {
				return err
			}
			body, err = rewrite(body)
			response.Header.Del("Content-Length")
			response.Body = io.NopCloser(bytes.NewReader(body))
			return err
		},
		ErrorHandler: func(writer http.ResponseWriter, _ *http.Request, _ error) { writer.WriteHeader(http.StatusBadGateway) },
	}
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if intercept == nil || path.Base(request.URL.Path) != method || !intercept(writer, request) {
			proxy.ServeHTTP(writer, request)
		}
	}))
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	c.t.Cleanup(func() { _ = server.Config.Close() })
	return server.URL
}

// newFalsifiedClient returns a client of firm 0 whose only endpoint forwards to v0, and applies falsify
// to each response of type M.
func newFalsifiedClient[M any, P interface {
	*M
	proto.Message
}](c *cluster, falsify func(P)) *client.Client {
	config := c.loadFirmConfig()
	method := strings.TrimSuffix(string(P(new(M)).ProtoReflect().Descriptor().Name()), "Response")
	proxyURL := c.startProxy(0, config.Keys[0], method, nil, func(body []byte) ([]byte, error) {
		message := P(new(M))
		if err := proto.Unmarshal(body, message); err != nil {
			return nil, err
		}
		falsify(message)
		return proto.Marshal(message)
	})
	config.Endpoints = []client.Endpoint{{URL: proxyURL, Firm: getFirmName(0)}}
	falsified, err := client.New(config, client.Options{Timeout: 3 * time.Second})
	c.requireSuccess(err)
	c.t.Cleanup(func() { _ = falsified.Close() })
	return falsified
}

func TestFalsifiedQueryAnswersAreRejected(t *testing.T) {
	c, ctx := startCluster(t), t.Context()
	payer := c.newClient(0)
	results, err := settleRows(ctx, payer, "row-", 3, 0)
	c.requireSuccess(err)
	other, err := client.RunAuthorizedRead(ctx, payer, 0, &zuvarov1.GetTransferRequest{Firm: getFirmName(0), Reference: "row-1"}, readTransfer)
	c.requireSuccess(err)

	readFeed := func(falsify func(*zuvarov1.ReadFeedResponse)) func() error {
		reader := newFalsifiedClient(c, falsify)
		return func() error {
			_, err := reader.ReadFeed(ctx, client.FeedRequest{Firm: getFirmName(0), Cursor: types.Position{Height: results[0].Height}})
			return err
		}
	}
	substitutingReader := newFalsifiedClient(c, func(r *zuvarov1.GetTransferResponse) { r.Block, r.Proof = other.Block, other.Proof })
	inflatingReader := newFalsifiedClient(c, func(r *zuvarov1.GetBalanceResponse) {
		r.ProofFile = strings.Replace(r.ProofFile, `"balance": "997"`, `"balance": "998"`, 1)
	})
	omittingReader := newFalsifiedClient(c, func(r *zuvarov1.GetStatementResponse) { r.Entries = r.Entries[1:] })
	for name, read := range map[string]func() error{
		"feed entry without a receipt": readFeed(func(r *zuvarov1.ReadFeedResponse) { r.FeedBlocks[0].Outcomes = r.FeedBlocks[0].Outcomes[1:] }),
		"altered feed outcome":         readFeed(func(r *zuvarov1.ReadFeedResponse) { r.FeedBlocks[0].Outcomes[0][0]++ }),
		"feed cursor that goes back": readFeed(func(r *zuvarov1.ReadFeedResponse) {
			r.NextCursor = &zuvarov1.Position{Height: r.FeedBlocks[0].Block.Height, Index: r.FeedBlocks[0].Indexes[0]}
		}),
		"feed entry at another index": readFeed(func(r *zuvarov1.ReadFeedResponse) { r.FeedBlocks[0].Indexes[0]++ }),
		"feed outcome without a side": readFeed(func(r *zuvarov1.ReadFeedResponse) { r.FeedBlocks[0].Sides[0] = 0 }),
		"feed block without an outcome": readFeed(func(r *zuvarov1.ReadFeedResponse) {
			r.FeedBlocks[0] = &zuvarov1.FeedBlock{Block: r.FeedBlocks[0].Block}
		}),
		"feed entry without an outcome": readFeed(func(r *zuvarov1.ReadFeedResponse) { r.FeedBlocks, r.Entries = nil, []*zuvarov1.Entry{{}} }),
		"repeated feed entry": readFeed(func(r *zuvarov1.ReadFeedResponse) {
			r.FeedBlocks = append(r.FeedBlocks, r.FeedBlocks[len(r.FeedBlocks)-1])
		}),
		"receipt of another reference": func() error {
			_, err := substitutingReader.GetTransfer(ctx, getFirmName(0), "row-0")
			return err
		},
		"altered balance": func() error {
			_, _, err := inflatingReader.ProveBalance(ctx, 0, 0)
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			// The client retries until its timeout, and reports the last cause as text.
			if err := read(); err == nil || !strings.Contains(err.Error(), verify.ErrInvalid.Error()) {
				t.Errorf("error = %v, expected %v", err, verify.ErrInvalid)
			}
		})
	}
	statement, err := omittingReader.GetStatement(ctx, 0, client.StatementRange{}, 0)
	c.requireSuccess(err)
	for _, lineErr := range statement.ReadLines(ctx) {
		err = lineErr
	}
	if !errors.Is(err, client.ErrInconsistentStatement) {
		t.Errorf("error of a statement without its first entry = %v", err)
	}
}

func readTransfer(ctx context.Context, services client.Services, call *connect.Request[zuvarov1.GetTransferRequest]) (*zuvarov1.GetTransferResponse, error) {
	response, err := services.Ledger.GetTransfer(ctx, call)
	if err != nil {
		return nil, err
	}
	return response.Msg, nil
}
