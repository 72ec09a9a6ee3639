package client

import (
	"context"
	"io"
	"net"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
)

// pipeListener accepts the connections of dialPipe, which a synctest bubble can wait for.
type pipeListener struct {
	net.Listener
	connections chan net.Conn
}

func (l pipeListener) dialPipe(context.Context, string, string) (net.Conn, error) {
	client, server := net.Pipe()
	l.connections <- server
	return client, nil
}

func (l pipeListener) Accept() (net.Conn, error) {
	if connection, isOpen := <-l.connections; isOpen {
		return connection, nil
	}
	return nil, io.EOF
}

func (l pipeListener) Close() error {
	close(l.connections)
	return nil
}

// listRequestTimes reads from four nodes whose responses take transferTime, and returns when each was asked.
func listRequestTimes(t *testing.T, transferTime time.Duration) (requestTimes []time.Duration) {
	const partCount = 50
	body, _ := proto.Marshal(&zuvarov1.GetReceiptsResponse{Proofs: []*zuvarov1.OutcomeProof{{Proof: make([]byte, 1000)}}})
	startTime, requests := time.Now(), make(chan time.Duration, 16)
	server := &http.Server{Protocols: new(http.Protocols), Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		requests <- time.Since(startTime)
		writer.Header().Set("Content-Type", "application/proto")
		for part := 0; part < partCount && request.Context().Err() == nil; part++ {
			_, _ = writer.Write(body[len(body)*part/partCount : len(body)*(part+1)/partCount])
			_ = http.NewResponseController(writer).Flush()
			time.Sleep(transferTime / partCount)
		}
	})}
	server.Protocols.SetUnencryptedHTTP2(true)
	listener := pipeListener{connections: make(chan net.Conn)}
	go func() { _ = server.Serve(listener) }()
	pool, err := newNodePool(Config{Endpoints: []Endpoint{
		{URL: "http://localhost:1", Firm: "first"}, {URL: "http://localhost:2"}, {URL: "http://localhost:3"}, {URL: "http://localhost:4"},
	}}, time.Second)
	if err != nil {
		t.Fatal(err)
	}
	pool.http2.DialContext = listener.dialPipe
	_, err = request[any]{getCandidates: pool.getAllNodes, isCostly: true, send: func(ctx context.Context, n *node) (any, error) {
		return n.Ledger.GetReceipts(ctx, connect.NewRequest(new(zuvarov1.GetReceiptsRequest)))
	}}.fetchAnswer(t.Context(), pool)
	if err != nil {
		t.Error(err)
	}
	_ = server.Close()
	time.Sleep(transferTime) // The handlers end.
	for len(requests) > 0 {
		requestTimes = append(requestTimes, <-requests)
	}
	return requestTimes
}

func TestResponseThatIsStillArrivingIsNotRequestedAgain(t *testing.T) {
	for transferTime, expectedTimes := range map[time.Duration][]time.Duration{
		4 * time.Second:         {0},
		7900 * time.Millisecond: {0},
		20 * time.Second:        {0, downloadHedgeDelay, 2 * downloadHedgeDelay},
	} {
		synctest.Test(t, func(t *testing.T) {
			if requestTimes := listRequestTimes(t, transferTime); !slices.Equal(requestTimes, expectedTimes) {
				t.Errorf("a response of %s was requested after %v, expected %v", transferTime, requestTimes, expectedTimes)
			}
		})
	}
}
