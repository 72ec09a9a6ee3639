package api

import (
	"bytes"
	"encoding/base64"
	"strconv"

	"google.golang.org/protobuf/reflect/protoreflect"
)

// plainJSONReader decodes the JSON that programs send in bulk, several times as fast as protojson: the field names of the .proto
// files, ASCII strings without escapes, and unsigned integers in digits. Every method returns false for anything else, valid or not.
// No request type contains itself, which bounds the recursion.
type plainJSONReader struct{ rest []byte }

// readPlainJSON fills the empty message from data. After a result of false, message must be reset.
func readPlainJSON(data []byte, message protoreflect.Message) bool {
	reader := plainJSONReader{data}
	isRead := reader.readMessage(message)
	reader.skipSpace()
	return isRead && len(reader.rest) == 0
}

func (r *plainJSONReader) skipSpace() {
	for len(r.rest) > 0 && (r.rest[0] == ' ' || r.rest[0] == '\n' || r.rest[0] == '\t' || r.rest[0] == '\r') {
		r.rest = r.rest[1:]
	}
}

// skipToken consumes token if it is next.
func (r *plainJSONReader) skipToken(token string) bool {
	r.skipSpace()
	if len(r.rest) < len(token) || string(r.rest[:len(token)]) != token {
		return false
	}
	r.rest = r.rest[len(token):]
	return true
}

// readElements calls readElement for each element of a container with the delimiters opening and closing.
func (r *plainJSONReader) readElements(opening, closing string, readElement func() bool) bool {
	if !r.skipToken(opening) {
		return false
	}
	for isFirst := true; !r.skipToken(closing); isFirst = false {
		if (!isFirst && !r.skipToken(",")) || !readElement() {
			return false
		}
	}
	return true
}

func (r *plainJSONReader) readMessage(message protoreflect.Message) bool {
	fields := message.Descriptor().Fields()
	var seenFields uint64
	return r.readElements("{", "}", func() bool {
		name, isRead := r.readString()
		index := 0
		for index < fields.Len() && string(fields.Get(index).Name()) != string(name) {
			index++
		}
		if !isRead || index >= min(fields.Len(), 64) || seenFields&(1<<index) != 0 || !r.skipToken(":") {
			return false
		}
		seenFields |= 1 << index
		return r.readField(message, fields.Get(index))
	})
}

func (r *plainJSONReader) readField(message protoreflect.Message, field protoreflect.FieldDescriptor) bool {
	switch oneof := field.ContainingOneof(); {
	case field.IsMap() || (oneof != nil && !oneof.IsSynthetic()):
		return false
	case field.IsList():
		list := message.Mutable(field).List()
		return r.readElements("[", "]", func() bool {
			if field.Kind() == protoreflect.MessageKind {
				return r.readMessage(list.AppendMutable().Message())
			}
			value, isRead := r.readScalar(field.Kind())
			if isRead {
				list.Append(value)
			}
			return isRead
		})
	case field.Kind() == protoreflect.MessageKind:
		return r.readMessage(message.Mutable(field).Message())
	}
	value, isRead := r.readScalar(field.Kind())
	if isRead {
		message.Set(field, value)
	}
	return isRead
}

func (r *plainJSONReader) readScalar(kind protoreflect.Kind) (protoreflect.Value, bool) {
	switch kind {
	case protoreflect.StringKind:
		text, isRead := r.readString()
		return protoreflect.ValueOfString(string(text)), isRead
	case protoreflect.BytesKind:
		text, isRead := r.readString()
		data, err := base64.StdEncoding.AppendDecode(nil, text)
		return protoreflect.ValueOfBytes(data), isRead && err == nil
	case protoreflect.BoolKind:
		isTrue := r.skipToken("true")
		return protoreflect.ValueOfBool(isTrue), isTrue || r.skipToken("false")
	case protoreflect.Uint32Kind:
		number, isRead := r.readUnsigned(32)
		return protoreflect.ValueOfUint32(uint32(number)), isRead
	case protoreflect.Uint64Kind, protoreflect.Fixed64Kind:
		number, isRead := r.readUnsigned(64)
		return protoreflect.ValueOfUint64(number), isRead
	default:
		return protoreflect.Value{}, false
	}
}

func (r *plainJSONReader) readString() (text []byte, isRead bool) {
	if !r.skipToken(`"`) {
		return nil, false
	}
	length := getPlainJSONLength(r.rest)
	text = r.rest[:length]
	r.rest, isRead = bytes.CutPrefix(r.rest[length:], []byte{'"'})
	return text, isRead
}

// readUnsigned reads digits without a leading zero, in quotes or not.
func (r *plainJSONReader) readUnsigned(bitCount int) (uint64, bool) {
	isQuoted, length := r.skipToken(`"`), 0
	for length < len(r.rest) && r.rest[length]-'0' <= 9 {
		length++
	}
	digits, isClosed := r.rest[:length], true
	if r.rest = r.rest[length:]; isQuoted {
		r.rest, isClosed = bytes.CutPrefix(r.rest, []byte{'"'})
	}
	number, err := strconv.ParseUint(string(digits), 10, bitCount)
	return number, err == nil && isClosed && (length == 1 || digits[0] != '0')
}
