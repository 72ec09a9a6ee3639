package api

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/credential"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/fuzzbounds"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1/zuvarov1connect"
)

// postJSON calls procedure over HTTP/1.1, and returns the response with its body free of white space.
func (n *testNode) postJSON(procedure, body string, tokens ...string) (statusCode int, header http.Header, responseBody string) {
	request := chaintest.Must(http.NewRequestWithContext(n.t.Context(), http.MethodPost, n.url+procedure, strings.NewReader(body)))
	request.Header.Set("Content-Type", "application/json")
	if len(tokens) > 0 {
		request.Header.Set("Authorization", credential.FormatHeader(tokens...))
	}
	response, err := http.DefaultClient.Do(request)
	n.check(err)
	defer response.Body.Close()
	return response.StatusCode, response.Header, strings.Join(strings.Fields(string(chaintest.Must(io.ReadAll(response.Body)))), "")
}

func TestJSONHasStringAmountsZeroValuesAndSpecificErrors(t *testing.T) {
	node := startTestNode(t)
	node.commitBatches(node.SignTransfers(0, 0, newTransfer(0, 1, 10, "a")))
	const procedure = zuvarov1connect.LedgerServiceGetTransferProcedure
	statusCode, _, body := node.postJSON(procedure, `{"position":{"height":1}}`, node.signFirmToken(0))
	for _, expected := range []string{`"position":{"height":"1","index":0}`, `"debit_account":"0"`, `"amount":"10"`, `"status":"settled"`} {
		if statusCode != http.StatusOK || !strings.Contains(body, expected) {
			t.Errorf("response %d %s lacks %s", statusCode, body, expected)
		}
	}
	if statusCode, _, body := node.postJSON(procedure, `{"referenz":"a"}`, node.signFirmToken(0)); statusCode != http.StatusBadRequest || !strings.Contains(body, "referenz") {
		t.Errorf("response to a misspelled field = %d %s", statusCode, body)
	}
	statusCode, header, _ := node.postJSON(procedure, `{"position":{"height":9}}`, node.signFirmToken(0))
	if statusCode != http.StatusServiceUnavailable || header.Get(zuvarov1.ErrorCodeHeader) != codeNodeBehind.String() || header.Get("Retry-After") != "1" {
		t.Errorf("response for a future height = %d %v", statusCode, header)
	}
}

func FuzzJSONRequestCausesNoServerError(f *testing.F) {
	procedures := []string{
		zuvarov1connect.LedgerServiceSubmitBatchProcedure, zuvarov1connect.LedgerServiceGetTransferProcedure,
		zuvarov1connect.LedgerServiceGetReceiptsProcedure, zuvarov1connect.LedgerServiceCheckReferencesProcedure,
		zuvarov1connect.ChainServiceGetValidatorSetProcedure, zuvarov1connect.ChainServiceListEpochProofsProcedure,
	}
	for _, body := range []string{
		``, `[`, `{"batch":"AQE="}`, `{"position":{"height":1,"index":4294967295}}`, `{"positions":[{}]}`,
		`{"firm":"firm00","references":["a"]}`, `{"height":"18446744073709551615"}`, `{"offset":"18446744073709551615"}`,
	} {
		f.Add(body)
	}
	node := startTestNode(f, func(_ *testNode, d *Dependencies) { d.CatchUpTimeout = time.Millisecond })
	node.commitBatches(node.SignTransfers(0, 0, newTransfer(0, 1, 10, "a")))
	f.Fuzz(func(t *testing.T, body string) {
		fuzzbounds.Enforce(t, len(body))
		client := &testNode{Fixture: node.Fixture, t: t, url: node.url}
		for _, procedure := range procedures {
			if statusCode, _, response := client.postJSON(procedure, body, client.signAuditorToken()); statusCode == http.StatusInternalServerError {
				t.Errorf("%s answered %s", procedure, response)
			}
		}
	})
}

// writeCertificate writes a self-signed certificate for node.test and 127.0.0.1.
func writeCertificate(t *testing.T) (ServerConfig, *x509.Certificate) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	template := &x509.Certificate{DNSNames: []string{"node.test"}, IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}, NotAfter: time.Now().Add(time.Hour)}
	encoded := chaintest.Must(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key))
	path := filepath.Join(t.TempDir(), "server.pem")
	content := append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: chaintest.Must(x509.MarshalPKCS8PrivateKey(key))})...)
	if err := os.WriteFile(path, content, 0o600); err != nil {
		t.Fatal(err)
	}
	return ServerConfig{Certificate: chaintest.Must(LoadCertificate(path, path))}, chaintest.Must(x509.ParseCertificate(encoded))
}

func TestServeSpeaksHTTP2OverTLS(t *testing.T) {
	config, certificate := writeCertificate(t)
	address := startServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		fmt.Fprint(writer, request.Proto, " ", isOwnAudience(request.Context(), request.Host))
	}), config)
	roots := x509.NewCertPool()
	roots.AddCert(certificate)
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, ForceAttemptHTTP2: true}
	defer transport.CloseIdleConnections()
	response, err := (&http.Client{Transport: transport}).Get("https://" + address)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if body := string(chaintest.Must(io.ReadAll(response.Body))); body != "HTTP/2.0 true" {
		t.Errorf("body = %q", body)
	}
}

func TestPlainTextIsRefusedBeyondLoopback(t *testing.T) {
	for _, address := range []string{"0.0.0.0:7401", "[::]:7401", "192.0.2.1:7401"} {
		if _, err := newServer(t.Context(), net.TCPAddrFromAddrPort(netip.MustParseAddrPort(address)), nil, ServerConfig{}); err == nil {
			t.Errorf("a server without TLS was created for %s", address)
		}
	}
}

func TestAudienceMustNameThisListener(t *testing.T) {
	config, _ := writeCertificate(t)
	identity := &serverIdentity{publicAddresses: []string{"Proxy.test:443"}, certificate: config.Certificate}
	ctx := context.WithValue(t.Context(), serverIdentityKey{}, identity)
	ctx = context.WithValue(ctx, http.LocalAddrContextKey, net.TCPAddrFromAddrPort(netip.MustParseAddrPort("192.0.2.1:7401")))
	for audience, expected := range map[string]bool{
		"192.0.2.1:7401": true, "node.test:7401": true, "proxy.test:443": true,
		"192.0.2.2:7401": false, "node.test:7402": false, "other.test:7401": false, "127.0.0.1:7401": false, "localhost:7401": false, "": false,
	} {
		if isOwnAudience(ctx, audience) != expected {
			t.Errorf("isOwnAudience(%q) = %t", audience, !expected)
		}
	}
}

func TestCompressedGRPCCallIsRefusedWithValidHeaders(t *testing.T) {
	node := startTestNode(t)
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	defer transport.CloseIdleConnections()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, node.url+zuvarov1connect.ChainServiceGetStatusProcedure, bytes.NewReader(make([]byte, 5)))
	node.check(err)
	request.Header = http.Header{"Content-Type": {"application/grpc"}, "Grpc-Encoding": {"gzip"}}
	response, err := transport.RoundTrip(request)
	node.check(err)
	defer response.Body.Close()
	_, err = io.Copy(io.Discard, response.Body)
	node.check(err)
	const unimplemented = "12"
	if response.Trailer.Get("Grpc-Status") != unimplemented || response.Header["Grpc-Encoding"] != nil || response.Header.Get("Grpc-Accept-Encoding") != "identity" {
		t.Errorf("headers %q and trailers %q, expected the status %s, no encoding, and identity as the accepted one", response.Header, response.Trailer, unimplemented)
	}
}
