package api

import (
	"cmp"
	"fmt"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// maxRequestElements is above the count limit of every call. It is checked before decoding, which turns an empty
// element of 2 bytes into up to 64.
const maxRequestElements = 1 << 16

// jsonCodec is a connect.Codec named after its content subtype. Unlike the default codec, it writes
// the field names of the .proto files, writes zero values such as index 0, and refuses unknown
// fields, so that a misspelled field is not silently ignored.
type jsonCodec string

func (c jsonCodec) Name() string { return string(c) }

func (jsonCodec) Marshal(value any) ([]byte, error) {
	message, err := toMessage(value)
	if err != nil {
		return nil, err
	}
	return appendJSONMessage(make([]byte, 0, 512), message.ProtoReflect()), nil
}

func (jsonCodec) Unmarshal(data []byte, value any) error {
	message, err := toMessage(value)
	if err = cmp.Or(err, checkElementCount(countJSONElements(data))); err != nil || len(data) == 0 {
		return err
	}
	if readPlainJSON(data, message.ProtoReflect()) {
		return nil
	}
	if err := protojson.Unmarshal(data, message); err != nil { // It resets message.
		return fmt.Errorf("%.300s", err.Error()) // It quotes a token of any length.
	}
	return nil
}

// protoCodec is the default binary codec with the bound of maxRequestElements.
type protoCodec struct{}

func (protoCodec) Name() string { return "proto" }

func (protoCodec) Marshal(value any) ([]byte, error) {
	message, err := toMessage(value)
	if err != nil {
		return nil, err
	}
	return proto.Marshal(message)
}

func (protoCodec) Unmarshal(data []byte, value any) error {
	message, err := toMessage(value)
	if err = cmp.Or(err, checkElementCount(countProtoFields(data))); err != nil {
		return err
	}
	return proto.Unmarshal(data, message)
}

func toMessage(value any) (proto.Message, error) {
	message, isMessage := value.(proto.Message)
	if !isMessage {
		return nil, fmt.Errorf("%T is not a protobuf message", value)
	}
	return message, nil
}

func checkElementCount(count int) error {
	if count > maxRequestElements {
		return fmt.Errorf("the request has more than %d fields and list elements", maxRequestElements)
	}
	return nil
}

// countProtoFields counts the top-level fields, which include the elements of every list of a request that is not packed.
func countProtoFields(data []byte) (count int) {
	for ; len(data) > 0 && count <= maxRequestElements; count++ {
		_, _, size := protowire.ConsumeField(data)
		if size < 0 {
			break // proto.Unmarshal reports it.
		}
		data = data[size:]
	}
	return count
}

// countJSONElements counts the commas outside strings.
func countJSONElements(data []byte) (count int) {
	for index, isInString := 0, false; index < len(data); index++ {
		switch character := data[index]; {
		case character == '\\':
			index++
		case character == '"':
			isInString = !isInString
		case character == ',' && !isInString:
			count++
		}
	}
	return count
}
