package client

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// maxResponseElements bounds the nested messages and list elements of one response. It is checked before decoding,
// which turns an empty element of 2 bytes into a struct of 100 or more.
const maxResponseElements = 1 << 20

// responseCodec is the binary connect.Codec with the bound of maxResponseElements.
type responseCodec struct{}

func (responseCodec) Name() string { return "proto" }

func (responseCodec) Marshal(value any) ([]byte, error) {
	return proto.Marshal(value.(proto.Message)) //nolint:forcetypeassert // Generated clients pass only messages.
}

func (responseCodec) Unmarshal(data []byte, value any) error {
	message := value.(proto.Message) //nolint:forcetypeassert // Generated clients pass only messages.
	if len(data) > 2*maxResponseElements && countElements(data, message.ProtoReflect().Descriptor()) > maxResponseElements {
		return fmt.Errorf("the response has more than %d messages and list elements", maxResponseElements)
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
		case field.IsList():
			count++
		}
		data = data[size:]
	}
	return count
}
