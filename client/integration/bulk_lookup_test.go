package integration_test

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httputil"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/apiproxy"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/devnet"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/tablefile"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestManyReferencesNeedNoLookupEach(t *testing.T) {
	c := startCluster(t)
	const rowCount = 100
	payer := c.newClient(0)
	expected, err := settleRows(t.Context(), payer, "row-", rowCount, 0)
	c.requireSuccess(err)
	opened, err := payer.ExecuteAction(t.Context(), getFirmName(0), fmt.Sprint("row-", rowCount), &action.OpenAccounts{Accounts: []action.NewAccount{{ID: 9001, Asset: usd}}})
	c.requireSuccess(err)
	expected = append(expected, opened)

	reader, lookupCount := c.newCountingClient("/GetTransfer", client.Options{}, func(*client.Config) {})
	references := make([]string, len(expected)+1)
	for index := range references {
		references[index] = fmt.Sprint("row-", index)
	}
	results := reader.GetTransfers(t.Context(), getFirmName(0), references)
	for index, first := range expected {
		if result := results[index]; result.Status != first.Status || result.Height != first.Height || result.Index != first.Index {
			t.Errorf("reference %d has the result %+v, expected %+v", index, result, first)
		}
	}
	if unused := results[len(expected)]; !errors.Is(unused.Err, client.ErrNotFound) || lookupCount.Load() > rowCount/2 {
		t.Errorf("the unused reference has the error %v after %d single lookups, expected ErrNotFound and only those for the action", unused.Err, lookupCount.Load())
	}
}

// newCountingClient returns a client, and the number of its calls whose path ends with pathSuffix.
func (c *cluster) newCountingClient(pathSuffix string, options client.Options, changeConfig func(*client.Config)) (*client.Client, *atomic.Int64) {
	config, err := client.LoadConfig(filepath.Join(c.Directory, devnet.ClientConfigFileName))
	c.requireSuccess(err)
	changeConfig(&config)
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	proxies := apiproxy.NewGroup(transport)
	c.t.Cleanup(func() { _ = proxies.Close() })
	for _, key := range config.Keys {
		proxies.AddKey(key.PrivateKey)
	}
	callCount := new(atomic.Int64)
	for index := range config.Endpoints {
		config.Endpoints[index].URL, err = proxies.StartProxy(config.Endpoints[index].URL, func(proxy *httputil.ReverseProxy) http.Handler {
			return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if strings.HasSuffix(request.URL.Path, pathSuffix) {
					callCount.Add(1)
				}
				proxy.ServeHTTP(writer, request)
			})
		})
		c.requireSuccess(err)
	}
	reader, err := client.New(config, options)
	c.requireSuccess(err)
	c.t.Cleanup(func() { _ = reader.Close() })
	return reader, callCount
}

func TestManyAccountsNeedOneCurrentCopyWithoutAnOwnNode(t *testing.T) {
	const chunkCount = 4
	ids := []types.AccountID{0}
	c := startConfiguredCluster(t, func(options *devnet.InitOptions) {
		for id := types.AccountID(firmCount); len(ids) < chunkCount*zuvarov1.MaxAccounts; id++ {
			ids, options.Accounts = append(ids, id), append(options.Accounts, tablefile.Account{ID: id, Firm: getFirmName(0), Asset: usd})
		}
	})
	// On a busy machine, a hedge would count like a second copy.
	reader, readCount := c.newCountingClient("/GetAccounts", client.Options{HedgeDelay: time.Minute}, func(config *client.Config) {
		config.Keys = config.Keys[:1]
		config.Endpoints = slices.DeleteFunc(config.Endpoints, func(endpoint client.Endpoint) bool { return endpoint.Firm == getFirmName(0) })
	})
	_, err := c.newClient(0).Settle(t.Context(), newRow(0, "row"))
	c.requireSuccess(err)
	accounts, err := reader.GetAccounts(t.Context(), ids)
	c.requireSuccess(err)
	if len(accounts) != len(ids) || accounts[0].Balance != openingBalance-1 || readCount.Load() >= 2*chunkCount {
		t.Errorf("%d calls gave %d of %d accounts and the balance %d, expected under %d calls and the balance %d",
			readCount.Load(), len(accounts), len(ids), accounts[0].Balance, 2*chunkCount, openingBalance-1)
	}
	if accounts, err = reader.GetAccounts(t.Context(), append(ids, 1)); err != nil || len(accounts) != len(ids) {
		t.Errorf("with another firm's account, the read gave %d accounts and the error %v, expected %d", len(accounts), err, len(ids))
	}
}
