package client

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
)

func TestResponseWithTooManyNestedElementsIsNotDecoded(t *testing.T) {
	for rowCount, isAccepted := range map[int]bool{maxResponseElements - 1: true, maxResponseElements: false} {
		// One PostedGroup, in field 2, whose rows in field 6 are empty.
		body := protowire.AppendBytes([]byte{2<<3 | 2}, bytes.Repeat([]byte{6<<3 | 2, 0}, rowCount))
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Content-Type", "application/proto")
			_, _ = writer.Write(body)
		}))
		t.Cleanup(server.Close)
		n := chaintest.Must(newNode(Endpoint{URL: server.URL}, new(Config), server.Client()))
		if _, err := n.Governance.ListGroups(t.Context(), connect.NewRequest(new(zuvarov1.ListGroupsRequest))); (err == nil) != isAccepted {
			t.Errorf("%d rows: error = %v, expected acceptance = %t", rowCount, err, isAccepted)
		}
	}
}

// cannedTransport answers every request with status and body.
type cannedTransport struct {
	status int
	body   *bytes.Reader
}

func (c cannedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	contentType := "application/json"
	if c.status == http.StatusOK {
		contentType = request.Header.Get("Content-Type")
	}
	return &http.Response{StatusCode: c.status, ProtoMajor: 2, Header: http.Header{"Content-Type": {contentType}}, Body: io.NopCloser(c.body)}, nil
}

// checkCallFails expects a short, printable error for a response, after reading at most maxReadBytes of body.
func checkCallFails(t *testing.T, isStream bool, status int, body []byte, maxReadBytes int) {
	t.Helper()
	transport := cannedTransport{status, bytes.NewReader(body)}
	n := chaintest.Must(newNode(Endpoint{URL: "http://127.0.0.1:1"}, new(Config), &http.Client{Transport: transport}))
	var err error
	if isStream {
		stream := chaintest.Must(n.Ledger.SubmitBatches(t.Context(), connect.NewRequest(new(zuvarov1.SubmitBatchesRequest))))
		stream.Receive()
		err = stream.Err()
	} else {
		_, err = n.Chain.GetStatus(t.Context(), connect.NewRequest(new(zuvarov1.GetStatusRequest)))
	}
	if err == nil {
		t.Fatal("the call succeeded")
	}
	text, readBytes := n.convertError(err).Error(), len(body)-transport.body.Len()
	if len(text) > 2*maxErrorTextBytes || strings.ContainsAny(text, "\x1b\n\u202e") || readBytes > maxReadBytes+1 {
		t.Errorf("read %d bytes, expected at most %d; the error is %.2000q", readBytes, maxReadBytes, text)
	}
}

func newEnvelope(flags byte, content []byte) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{flags}, uint32(len(content))), content...)
}

func TestErrorOfAnEndpointIsBoundedAndPrintable(t *testing.T) {
	for name, fields := range map[string]string{
		"null detail":        `"details":[null]`,
		"many details":       `"details":[{}` + strings.Repeat(",{}", 1<<18) + `]`,
		"large detail":       `"details":[{"type":"zuvaro.v1.ListGroupsResponse","value":"` + strings.Repeat("EgASABIA", 1<<17) + `"}]`,
		"long message":       `"message":"` + strings.Repeat("a", 1<<14) + `"`,
		"control characters": `"message":"\u001b[2J\nsettled\u202e"`,
	} {
		t.Run(name, func(t *testing.T) {
			const endOfStreamFlag = 2
			body := fmt.Appendf(nil, `{"code":"unavailable",%s}`, fields)
			checkCallFails(t, false, http.StatusServiceUnavailable, body, maxErrorBytes)
			checkCallFails(t, true, http.StatusOK, newEnvelope(endOfStreamFlag, fmt.Appendf(nil, `{"error":%s}`, body)), maxErrorBytes)
		})
	}
}

func TestResponsesToPaymentCallsHaveLowLimits(t *testing.T) {
	const maxBytes = 2 << 20
	unknownField := protowire.AppendBytes(protowire.AppendTag(nil, 1000, protowire.BytesType), make([]byte, 2*maxBytes))
	checkCallFails(t, false, http.StatusOK, unknownField, maxBytes)
	checkCallFails(t, true, http.StatusOK, newEnvelope(0, unknownField), maxBytes)
	checkCallFails(t, true, http.StatusOK, newEnvelope(0, bytes.Repeat([]byte{1<<3 | 2, 0}, 1<<16)), maxBytes)
}
