package apiproxy

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httputil"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
)

const (
	// envelopeHeaderBytes is the flag byte and the length that precede each message of a Connect stream.
	envelopeHeaderBytes = 5
	// Of all requests, errorShare get a random error and silenceShare no answer.
	errorShare   = 0.1
	silenceShare = 0.03
	// In every second period, the only change is to hide used references. A client cannot detect that in one answer,
	// so it does not avoid the firm, and it is the change that can cause a second payment.
	hidingPeriod = 4700 * time.Millisecond
)

// Falsifier is the API of a faulty firm. It serves the Connect protocol with binary messages, and needs no
// change for a new call or field. Some answers stay true, so that clients keep asking.
type Falsifier struct {
	startTime time.Time
	mutex     sync.Mutex
	random    *rand.Rand
	// earlierResponses holds one true response of each type.
	earlierResponses map[protoreflect.FullName][]byte
	changeCounts     map[string]int
}

// NewFalsifier returns a Falsifier whose choices come from seed.
func NewFalsifier(seed uint64) *Falsifier {
	return &Falsifier{
		startTime: time.Now(), random: rand.New(rand.NewPCG(seed, 0)), earlierResponses: map[protoreflect.FullName][]byte{}, changeCounts: map[string]int{},
	}
}

// GetChangeCounts returns how often each field was changed, by its full name.
func (f *Falsifier) GetChangeCounts() map[string]int {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return maps.Clone(f.changeCounts)
}

// WrapProxy is a Middleware.
func (f *Falsifier) WrapProxy(proxy *httputil.ReverseProxy) http.Handler {
	proxy.ModifyResponse = f.falsifyResponse
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		f.mutex.Lock()
		draw, isForwarded, err := f.random.Float64(), f.random.IntN(2) == 0, f.drawError()
		f.mutex.Unlock()
		if draw >= errorShare+silenceShare || f.isHiding() {
			proxy.ServeHTTP(writer, request)
			return
		}
		if isForwarded { // A batch may execute although its answer is an error.
			proxy.ServeHTTP(discardingWriter{}, request)
		}
		if draw < errorShare {
			_ = connect.NewErrorWriter().Write(writer, request, err) // The client may have left.
		} else {
			<-request.Context().Done()
		}
	})
}

func (f *Falsifier) isHiding() bool { return time.Since(f.startTime)/hidingPeriod%2 == 1 }

type discardingWriter struct{}

func (discardingWriter) Header() http.Header            { return http.Header{} }
func (discardingWriter) Write(data []byte) (int, error) { return len(data), nil }
func (discardingWriter) WriteHeader(int)                {}

func (f *Falsifier) drawError() error {
	detail := new(zuvarov1.Error)
	mutator{f.random, func(protoreflect.FieldDescriptor) {}}.mutateEveryField(detail.ProtoReflect())
	err := connect.NewError(connect.Code(1+f.random.IntN(int(connect.CodeUnauthenticated))), errors.New("false error"))
	if encoded, encodeErr := connect.NewErrorDetail(detail); encodeErr == nil {
		err.AddDetail(encoded)
	}
	return err
}

func (f *Falsifier) falsifyResponse(response *http.Response) error {
	name := strings.ReplaceAll(strings.TrimPrefix(response.Request.URL.Path, "/"), "/", ".")
	descriptor, _ := protoregistry.GlobalFiles.FindDescriptorByName(protoreflect.FullName(name))
	method, isMethod := descriptor.(protoreflect.MethodDescriptor)
	if !isMethod || response.StatusCode != http.StatusOK {
		return nil
	}
	messageType, err := protoregistry.GlobalTypes.FindMessageByName(method.Output().FullName())
	if err != nil {
		return err
	}
	response.Header.Del("Content-Length")
	response.ContentLength = -1
	response.Body = &falsifiedBody{ReadCloser: response.Body, falsifier: f, messageType: messageType, isStream: method.IsStreamingServer()}
	return nil
}

// falsifyMessage returns data unchanged, an earlier message of its type, or data with one, two or all fields changed.
func (f *Falsifier) falsifyMessage(messageType protoreflect.MessageType, data []byte) ([]byte, error) {
	message, name := messageType.New(), messageType.Descriptor().FullName()
	if err := proto.Unmarshal(data, message.Interface()); err != nil {
		return nil, err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.earlierResponses[name] == nil || f.random.IntN(16) == 0 {
		f.earlierResponses[name] = data
	}
	m := mutator{f.random, func(field protoreflect.FieldDescriptor) { f.changeCounts[string(field.FullName())]++ }}
	if f.isHiding() {
		if checked, isCheck := message.Interface().(*zuvarov1.CheckReferencesResponse); isCheck && len(checked.UsedReferences) > 0 {
			checked.UsedReferences = nil
			f.changeCounts[string(name)+".used_references"]++
		}
		return proto.Marshal(message.Interface())
	}
	switch f.random.IntN(10) {
	case 0, 1:
	case 2:
		return f.earlierResponses[name], nil
	case 3:
		m.mutateEveryField(message)
	case 4:
		m.mutateOneField(message)
		m.mutateOneField(message)
	default:
		m.mutateOneField(message)
	}
	return proto.Marshal(message.Interface())
}

// falsifiedBody falsifies each message of a response as it is read.
type falsifiedBody struct {
	io.ReadCloser
	falsifier       *Falsifier
	messageType     protoreflect.MessageType
	isStream, isEnd bool
	pending         bytes.Buffer
}

func (b *falsifiedBody) Read(buffer []byte) (int, error) {
	if b.pending.Len() == 0 && !b.isEnd {
		if err := b.readMessage(); err != nil {
			return 0, err
		}
	}
	return b.pending.Read(buffer)
}

func (b *falsifiedBody) readMessage() error {
	var header [envelopeHeaderBytes]byte
	var source io.Reader = b.ReadCloser
	if b.isEnd = !b.isStream; b.isStream {
		if _, err := io.ReadFull(source, header[:]); err != nil {
			return err
		}
		source = io.LimitReader(source, int64(binary.BigEndian.Uint32(header[1:])))
	}
	data, err := io.ReadAll(source)
	if err == nil && header[0] == 0 { // Other flags mark the stream's final status.
		data, err = b.falsifier.falsifyMessage(b.messageType, data)
	}
	if b.isStream {
		b.pending.Write(binary.BigEndian.AppendUint32(header[:1], uint32(len(data))))
	}
	b.pending.Write(data)
	return err
}
