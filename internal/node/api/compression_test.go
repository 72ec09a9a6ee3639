package api

import (
	"bytes"
	"io"
	"net/http"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1/zuvarov1connect"
)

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
