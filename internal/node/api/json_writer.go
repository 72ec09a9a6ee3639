package api

import (
	"encoding/base64"
	"encoding/json"
	"maps"
	"slices"
	"strconv"

	"google.golang.org/protobuf/reflect/protoreflect"
)

// appendJSONMessage appends the JSON of protojson with UseProtoNames and EmitDefaultValues, for the field kinds of the API.
// protojson sorts the fields of every message, which was a third of a node's CPU under a JSON load; see journal/json-codec.md.
func appendJSONMessage(buffer []byte, message protoreflect.Message) []byte {
	buffer = append(buffer, '{')
	fields := message.Descriptor().Fields()
	for index := range fields.Len() {
		field := fields.Get(index)
		if field.HasPresence() && !message.Has(field) {
			continue
		}
		buffer = append(append(append(buffer, '"'), field.Name()...), '"', ':')
		switch value := message.Get(field); {
		case field.IsList():
			buffer = appendJSONList(buffer, field, value.List())
		case field.IsMap():
			buffer = appendJSONMap(buffer, field.MapValue(), value.Map())
		default:
			buffer = appendJSONValue(buffer, field, value)
		}
		buffer = append(buffer, ',')
	}
	return closeJSONContainer(buffer, '}')
}

// closeJSONContainer appends delimiter, in place of the comma after the last element if there is one.
func closeJSONContainer(buffer []byte, delimiter byte) []byte {
	if buffer[len(buffer)-1] == ',' {
		buffer = buffer[:len(buffer)-1]
	}
	return append(buffer, delimiter)
}

func appendJSONList(buffer []byte, field protoreflect.FieldDescriptor, list protoreflect.List) []byte {
	buffer = append(buffer, '[')
	for index := range list.Len() {
		buffer = append(appendJSONValue(buffer, field, list.Get(index)), ',')
	}
	return closeJSONContainer(buffer, ']')
}

func appendJSONMap(buffer []byte, valueField protoreflect.FieldDescriptor, entries protoreflect.Map) []byte {
	values := map[string]protoreflect.Value{}
	for key, value := range entries.Range {
		values[key.String()] = value
	}
	buffer = append(buffer, '{')
	for _, key := range slices.Sorted(maps.Keys(values)) {
		buffer = append(appendJSONValue(append(appendJSONString(buffer, key), ':'), valueField, values[key]), ',')
	}
	return closeJSONContainer(buffer, '}')
}

func appendJSONValue(buffer []byte, field protoreflect.FieldDescriptor, value protoreflect.Value) []byte {
	switch field.Kind() {
	case protoreflect.MessageKind:
		return appendJSONMessage(buffer, value.Message())
	case protoreflect.StringKind:
		return appendJSONString(buffer, value.String())
	case protoreflect.BytesKind:
		return append(base64.StdEncoding.AppendEncode(append(buffer, '"'), value.Bytes()), '"')
	case protoreflect.BoolKind:
		return strconv.AppendBool(buffer, value.Bool())
	case protoreflect.Uint32Kind:
		return strconv.AppendUint(buffer, value.Uint(), 10)
	case protoreflect.Uint64Kind, protoreflect.Fixed64Kind:
		return append(strconv.AppendUint(append(buffer, '"'), value.Uint(), 10), '"')
	case protoreflect.Int64Kind:
		return append(strconv.AppendInt(append(buffer, '"'), value.Int(), 10), '"')
	case protoreflect.EnumKind:
		if name := field.Enum().Values().ByNumber(value.Enum()); name != nil {
			return appendJSONString(buffer, string(name.Name()))
		}
		return strconv.AppendInt(buffer, int64(value.Enum()), 10)
	default:
		panic("api: field " + field.FullName() + " has a kind without a JSON form") // A test writes every field of the API.
	}
}

func appendJSONString(buffer []byte, text string) []byte {
	if getPlainJSONLength(text) == len(text) {
		return append(append(append(buffer, '"'), text...), '"')
	}
	escaped, _ := json.Marshal(text) //nolint:errchkjson // A string always encodes.
	return append(buffer, escaped...)
}

// getPlainJSONLength returns the length of the prefix of text that is ASCII and needs no escape in a JSON string.
func getPlainJSONLength[T string | []byte](text T) int {
	for index := range len(text) {
		if character := text[index]; character < ' ' || character > '~' || character == '"' || character == '\\' {
			return index
		}
	}
	return len(text)
}
