package api

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"runtime/debug"
	"time"

	"connectrpc.com/connect"

	"github.com/zuvaro-exchange-union/zuvaro/credential"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/fairshare"
	"github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1/zuvarov1connect"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// callBytes covers the goroutine and the stream of a call, and headerFieldBytes the map entry of a header field.
	callBytes        = 16 << 10
	headerFieldBytes = 128
	// A request is read in chunks that grow with what has arrived, so a declared length reserves nothing.
	minChunkBytes, maxReadChunkBytes = 1 << 10, 256 << 10
	// envelopeBytes precede a gRPC message.
	envelopeBytes = 5
	// decodedByteFactor is the further memory for each byte of a request once it is decoded.
	decodedByteFactor = 2
)

// gate charges every request to its caller's share before anything is decoded.
type gate struct {
	*service
	next        http.Handler
	errorWriter *connect.ErrorWriter
}

func (g *gate) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	defer g.logPanic(request)
	c, ctx := beginCall(writer, request, g.identifyTenant(request))
	defer c.endCall()
	request = request.WithContext(ctx)
	if err := g.admitRequest(ctx, c, request); err != nil {
		if request.ProtoMajor == 1 {
			writer.Header().Set("Connection", "close")
		} else {
			_ = request.Body.Close() // Frees what has been received.
		}
		_ = g.errorWriter.Write(c, request, g.convertError(err)) // The caller may be gone.
	} else if encoding := request.Header.Get("Grpc-Encoding"); encoding != "" && encoding != "identity" {
		// The refusal of connect has an empty Grpc-Encoding, which gRPC clients report in its place.
		writer.Header().Set("Grpc-Accept-Encoding", "identity")
		refusal := connect.NewError(connect.CodeUnimplemented, fmt.Errorf("grpc-encoding is %.20q, expected identity; turn compression off", encoding))
		_ = g.errorWriter.Write(c, request, refusal) // The caller may be gone.
	} else {
		g.next.ServeHTTP(c, request)
	}
	// HTTP/2 would otherwise send a short response after this call, and wait for the client uncharged.
	if request.ProtoMajor == 2 {
		c.Flush()
	}
}

// logPanic reports a handler's panic as an error. net/http would log it at the level of failed handshakes.
func (g *gate) logPanic(request *http.Request) {
	value := recover()
	if value == nil {
		return
	}
	if value != http.ErrAbortHandler { //nolint:errorlint // net/http compares the value in the same way.
		g.Logger.Error("API handler panicked", "path", request.URL.Path, "panic", value, "stack", string(debug.Stack()))
	}
	panic(http.ErrAbortHandler)
}

// identifyTenant checks only the first token, because this work precedes the first turn.
func (g *gate) identifyTenant(request *http.Request) fairshare.Tenant {
	if tokens, err := credential.ParseHeader(request.Header.Get("Authorization")); err == nil && len(tokens) > 0 {
		token, err := g.tokens.verifyToken(tokens[0])
		var identified caller
		switch {
		case err != nil || g.checkClaims(request.Context(), token.claims) != nil || g.addRights(&identified, token) != nil:
		case token.claims.Firm == "":
			return fairshare.Tenant{Name: fmt.Sprintf("(auditor %.8s)", token.key)}
		case identified.firmKeys[0].initialRoles&types.RoleAdmin == 0:
			// A stolen key must not use up the share of the key that revokes it.
			return fairshare.Tenant{Name: token.claims.Firm + " (no admin role)"}
		default:
			return fairshare.Tenant{Name: token.claims.Firm}
		}
	}
	if request.URL.Path == zuvarov1connect.EvidenceServiceSubmitEvidenceProcedure {
		return evidenceTenant
	}
	return anonymousTenant
}

// admitRequest receives the whole body, so that no turn waits for a client, and then waits for the first turn.
func (g *gate) admitRequest(ctx context.Context, c *call, request *http.Request) error {
	headerBytes := len(request.RequestURI)
	for name, values := range request.Header {
		for _, value := range values {
			headerBytes += len(name) + len(value) + headerFieldBytes
		}
	}
	if err := c.chargeMemory(callBytes + headerBytes); err != nil {
		return err
	}
	c.setPhase(receivingPhase)
	chunks, err := receiveBody(c, request)
	c.receiveTime = time.Now()
	c.setPhase(workingPhase)
	if refusal := c.getRefusal(); refusal != nil {
		return refusal
	} else if err != nil {
		return err
	}
	request.Body = io.NopCloser(&chunks)
	if err := c.enterLane(ctx, getLane(request.URL.Path), c.receivedBytes+headerBytes); err != nil {
		return err
	}
	c.isAdmitted = true
	c.connection.claimBytes(callFrameBytes + streamCostBytes)
	if tokenBytes := len(request.Header.Get("Authorization")); request.ProtoMajor == 1 || tokenBytes > headerTableBytes {
		c.connection.claimBytes(tokenBytes)
	}
	return c.chargeMemory(decodedByteFactor * c.receivedBytes)
}

func receiveBody(c *call, request *http.Request) (chunks net.Buffers, err error) {
	maxBytes := getMaxRequestBytes(request.URL.Path)
	for c.receivedBytes <= maxBytes+envelopeBytes {
		size := min(max(c.receivedBytes, minChunkBytes), maxReadChunkBytes)
		if err := c.chargeMemory(size); err != nil {
			return nil, err
		}
		chunk := make([]byte, 0, size)
		for len(chunk) < size && err == nil {
			var count int
			count, err = request.Body.Read(chunk[len(chunk):size])
			chunk = chunk[:len(chunk)+count]
			c.connection.claimBytes(count + count/framingDivisor)
		}
		if chunks, c.receivedBytes = append(chunks, chunk), c.receivedBytes+len(chunk); err == io.EOF {
			return chunks, nil
		} else if err != nil {
			return nil, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("receive the request: %w", err))
		}
	}
	return nil, connect.NewError(connect.CodeResourceExhausted, fmt.Errorf("the request exceeds the limit of %d bytes", maxBytes))
}
