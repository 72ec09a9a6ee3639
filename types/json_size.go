package types

import (
	"bytes"
	"encoding"
	"encoding/json"
	"errors"
	"reflect"
	"strings"
	"sync"
)

// The list elements and pointer targets that a JSON text decodes into may take decodedSizeFactor times its length, plus
// decodedSizeAllowance bytes. A complete element is shorter in memory than as text, and "{}" is hundreds of times longer.
const (
	decodedSizeFactor    = 2
	decodedSizeAllowance = 256 << 10
	// minElementSize also bounds the time for a list of small numbers.
	minElementSize = 16
	// A text with at most maxUncheckedValueCount values, such as a receipt, fits the allowance with elements of 1 KiB.
	maxUncheckedValueCount = decodedSizeAllowance >> 10
)

var errDecodedSize = errors.New("lists have more elements than a file of this size can hold; their members are missing or have the wrong type")

// checkDecodedSize fails if decoding data into valueType would exceed that limit. It leaves every other error to the decoder.
func checkDecodedSize(data []byte, valueType reflect.Type) error {
	if bytes.Count(data, []byte(","))+bytes.Count(data, []byte("["))+bytes.Count(data, []byte("{")) <= maxUncheckedValueCount {
		return nil
	}
	meter := sizeMeter{decoder: json.NewDecoder(bytes.NewReader(data)), remainingBytes: decodedSizeFactor*len(data) + decodedSizeAllowance}
	meter.decoder.UseNumber()
	if err := meter.chargeValue(valueType); errors.Is(err, errDecodedSize) {
		return err
	}
	return nil
}

// sizeMeter reads JSON along the type that it would be decoded into.
type sizeMeter struct {
	decoder        *json.Decoder
	remainingBytes int
}

type skippedValue struct{}

func (*skippedValue) UnmarshalJSON([]byte) error { return nil }

// chargeValue reads the next value. valueType is nil if the decoder would discard it.
func (m *sizeMeter) chargeValue(valueType reflect.Type) error {
	for valueType != nil && valueType.Kind() == reflect.Pointer {
		valueType = valueType.Elem()
		m.remainingBytes -= int(valueType.Size())
	}
	if m.remainingBytes < 0 {
		return errDecodedSize
	}
	layout := getJSONLayout(valueType)
	if layout == nil {
		return m.decoder.Decode(new(skippedValue))
	}
	opening, err := m.decoder.Token()
	if _, isContainer := opening.(json.Delim); err != nil || !isContainer {
		return err
	}
	for m.decoder.More() {
		var name json.Token
		if opening == json.Delim('{') {
			if name, err = m.decoder.Token(); err != nil {
				return err
			}
		}
		m.remainingBytes -= layout.elementCost
		if err := m.chargeValue(layout.findMemberType(name)); err != nil {
			return err
		}
	}
	_, err = m.decoder.Token()
	return err
}

// jsonLayout has the element type of a list or a map, or those members of a structure that can allocate.
type jsonLayout struct {
	elementType reflect.Type
	elementCost int
	members     []jsonMember
}

type jsonMember struct {
	name      string
	valueType reflect.Type
}

func (l *jsonLayout) findMemberType(name json.Token) reflect.Type {
	text, _ := name.(string)
	for _, member := range l.members {
		if strings.EqualFold(member.name, text) {
			return member.valueType
		}
	}
	return l.elementType
}

// jsonLayouts caches the results of newJSONLayout.
var jsonLayouts sync.Map

// getJSONLayout returns nil for a type without lists and pointers, and for one that decodes itself, with DecodeJSON if it has any.
func getJSONLayout(valueType reflect.Type) *jsonLayout {
	if valueType == nil {
		return nil
	}
	layout, isCached := jsonLayouts.Load(valueType)
	if !isCached {
		layout, _ = jsonLayouts.LoadOrStore(valueType, newJSONLayout(valueType))
	}
	return layout.(*jsonLayout)
}

// getElementCost makes a structure need nine tenths of the text of its zero value, because the check of a canonical form encodes each
// element again. So no padding lets a file decode into a much longer text than its own.
func getElementCost(elementType reflect.Type) int {
	cost := max(int(elementType.Size()), minElementSize)
	targetSize := 0 // chargeValue charges it.
	if elementType.Kind() == reflect.Pointer {
		elementType = elementType.Elem()
		targetSize = int(elementType.Size())
	}
	if elementType.Kind() == reflect.Struct {
		text, _ := json.Marshal(reflect.New(elementType).Interface()) // Without a text, the size counts.
		cost = max(cost, decodedSizeFactor*len(text)*9/10-targetSize)
	}
	return cost
}

func newJSONLayout(valueType reflect.Type) *jsonLayout {
	switch pointerType := reflect.PointerTo(valueType); {
	case pointerType.Implements(reflect.TypeFor[json.Unmarshaler]()), pointerType.Implements(reflect.TypeFor[encoding.TextUnmarshaler]()):
		return nil
	case valueType.Kind() == reflect.Slice, valueType.Kind() == reflect.Array, valueType.Kind() == reflect.Map:
		return &jsonLayout{elementType: valueType.Elem(), elementCost: getElementCost(valueType.Elem())}
	case valueType.Kind() != reflect.Struct:
		return nil
	}
	var members []jsonMember
	for _, field := range reflect.VisibleFields(valueType) {
		name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
		if name == "" && field.IsExported() && !field.Anonymous {
			name = field.Name
		}
		if name != "" && (field.Type.Kind() == reflect.Pointer || getJSONLayout(field.Type) != nil) {
			members = append(members, jsonMember{name, field.Type})
		}
	}
	if members == nil {
		return nil
	}
	return &jsonLayout{members: members}
}
