package integration_test

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httputil"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/apiproxy"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/devnet"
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

	config, err := client.LoadConfig(filepath.Join(c.Directory, devnet.ClientConfigFileName))
	c.requireSuccess(err)
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	proxies := apiproxy.NewGroup(transport)
	defer proxies.Close()
	for _, key := range config.Keys {
		proxies.AddKey(key.PrivateKey)
	}
	var lookupCount atomic.Int64
	for index := range config.Endpoints {
		config.Endpoints[index].URL, err = proxies.StartProxy(config.Endpoints[index].URL, func(proxy *httputil.ReverseProxy) http.Handler {
			return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if strings.HasSuffix(request.URL.Path, "/GetTransfer") {
					lookupCount.Add(1)
				}
				proxy.ServeHTTP(writer, request)
			})
		})
		c.requireSuccess(err)
	}
	reader, err := client.New(config, client.Options{})
	c.requireSuccess(err)
	defer reader.Close()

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
