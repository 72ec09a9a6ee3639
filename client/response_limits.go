package client

import (
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"path"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

const (
	// maxResponseBytes bounds one message from a node, and maxResponseElements its nested messages and list elements.
	// Those are counted before decoding, which turns an empty element of 2 bytes into a struct of 100 or more.
	maxResponseBytes    = 64 << 20
	maxResponseElements = 1 << 20
	// paymentLimitDivisor lowers both for the calls of payments, which go to untrusted nodes by the hundred.
	paymentLimitDivisor = 32
	// maxErrorBytes bounds an error's body, the end of a stream, and headers. The libraries decode those without the codec.
	maxErrorBytes = 32 << 10
	// An envelope of a Connect stream starts with its flags, which are 0 for a message, and its size.
	envelopePrefixBytes = 5
)

// getResponseLimits returns the bounds of one message in the response to method.
func getResponseLimits(method string) (maxBytes, maxElements int) {
	switch method {
	case "GetStatus", "GetCommit", "GetHistoryProofs", "CheckReferences", "SubmitBatches":
		return maxResponseBytes / paymentLimitDivisor, maxResponseElements / paymentLimitDivisor
	}
	return maxResponseBytes, maxResponseElements
}

// limitResponseBody makes the body of response fail beyond the limit for its kind.
func limitResponseBody(request *http.Request, response *http.Response) {
	maxBytes, _ := getResponseLimits(path.Base(request.URL.Path))
	switch {
	case response.StatusCode != http.StatusOK:
		response.Body = http.MaxBytesReader(nil, response.Body, maxErrorBytes)
	case strings.HasPrefix(request.Header.Get("Content-Type"), "application/connect+"):
		response.Body = &limitedStream{ReadCloser: response.Body, maxMessageBytes: maxBytes}
	default:
		response.Body = http.MaxBytesReader(nil, response.Body, int64(maxBytes))
	}
}

// limitedStream fails at the prefix of an envelope that is too large.
type limitedStream struct {
	io.ReadCloser
	maxMessageBytes int
	// prefix and contentBytes are what remains of the current envelope.
	prefix       []byte
	contentBytes int
	err          error
}

func (s *limitedStream) Read(buffer []byte) (int, error) {
	if s.err == nil && len(s.prefix) == 0 && s.contentBytes == 0 {
		s.err = s.readPrefix()
	}
	if s.err != nil {
		return 0, s.err
	}
	if count := copy(buffer, s.prefix); count > 0 {
		s.prefix = s.prefix[count:]
		return count, nil
	}
	count, err := s.ReadCloser.Read(buffer[:min(len(buffer), s.contentBytes)])
	s.contentBytes -= count
	return count, err
}

func (s *limitedStream) readPrefix() error {
	prefix, maxBytes := make([]byte, envelopePrefixBytes), s.maxMessageBytes
	if _, err := io.ReadFull(s.ReadCloser, prefix); err != nil {
		return err
	}
	if prefix[0] != 0 {
		maxBytes = maxErrorBytes
	}
	size := int64(binary.BigEndian.Uint32(prefix[1:]))
	if size > int64(maxBytes) {
		return fmt.Errorf("an envelope with flags %d has %d bytes, the limit is %d", prefix[0], size, maxBytes)
	}
	s.prefix, s.contentBytes = prefix, int(size)
	return nil
}

// responseCodec is the binary connect.Codec with the element limit of getResponseLimits.
type responseCodec struct{}

func (responseCodec) Name() string { return "proto" }

func (responseCodec) Marshal(value any) ([]byte, error) {
	return proto.Marshal(value.(proto.Message)) //nolint:forcetypeassert // Generated clients pass only messages.
}

func (responseCodec) Unmarshal(data []byte, value any) error {
	message := value.(proto.Message) //nolint:forcetypeassert // Generated clients pass only messages.
	descriptor := message.ProtoReflect().Descriptor()
	_, maxElements := getResponseLimits(strings.TrimSuffix(string(descriptor.Name()), "Response"))
	if len(data) > maxElements && countElements(data, descriptor) > maxElements {
		return fmt.Errorf("the response has more than %d messages and list elements", maxElements)
	}
	return proto.Unmarshal(data, message)
}

// countElements stops once it has passed maxResponseElements. No message of the API contains itself, which bounds the depth.
func countElements(data []byte, descriptor protoreflect.MessageDescriptor) (count int) {
	for len(data) > 0 && count <= maxResponseElements {
		number, wireType, size := protowire.ConsumeField(data)
		if size < 0 {
			break // proto.Unmarshal reports it.
		}
		switch field := descriptor.Fields().ByNumber(number); {
		case field == nil:
		case field.Message() != nil && wireType == protowire.BytesType:
			_, _, tagSize := protowire.ConsumeTag(data)
			content, _ := protowire.ConsumeBytes(data[tagSize:])
			count += 1 + countElements(content, field.Message())
		case field.IsPacked() && wireType == protowire.BytesType:
			count += size // Each byte can be an element.
		case field.IsList():
			count++
		}
		data = data[size:]
	}
	return count
}
