package action

import (
	"encoding/binary"
	"errors"
	"fmt"
	"reflect"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// visitor encodes or decodes fields. Each type lists its fields and their rules once, so the two
// directions cannot disagree.
type visitor struct {
	// reader is nil while encoding.
	reader *codec.Reader
	buffer []byte
	err    error
}

func decodeWith[T any](data []byte, visit func(*visitor) T) (T, error) {
	return codec.Decode(data, func(reader *codec.Reader) T { return visit(&visitor{reader: reader}) })
}

// recordError records the first broken rule.
func (v *visitor) recordError(err error) {
	switch {
	case err == nil:
	case v.reader != nil:
		v.reader.Fail("%w", err)
	case v.err == nil:
		v.err = err
	}
}

// hasUnreadBytes reports whether the optional last field of a payload is present. It is false while encoding.
func (v *visitor) hasUnreadBytes() bool { return v.reader != nil && v.reader.GetRemainingCount() > 0 }

// visitField visits a value that has its own encoding.
func visitField[T any](v *visitor, value *T, appendValue func(*T, []byte) []byte, readValue func(*codec.Reader) T) {
	if v.reader == nil {
		v.buffer = appendValue(value, v.buffer)
	} else {
		*value = readValue(v.reader)
	}
}

// visitInteger visits 8 big-endian bytes with a value from minimum to maximum.
func visitInteger[T ~uint64](v *visitor, name string, value *T, minimum, maximum T) {
	if v.reader == nil {
		v.buffer = binary.BigEndian.AppendUint64(v.buffer, uint64(*value))
	} else {
		*value = T(v.reader.ReadUint64())
	}
	if *value < minimum || *value > maximum {
		v.recordError(fmt.Errorf("%s is %d, expected %d to %d", name, *value, minimum, maximum))
	}
}

// visitList visits a count from minCount to maxCount, then each element.
func visitList[T any](v *visitor, name string, elements *[]T, minCount, maxCount int, visitElement func(*T, *visitor)) {
	if v.reader == nil {
		v.buffer = binary.AppendUvarint(v.buffer, uint64(len(*elements)))
		for index := range *elements {
			visitElement(&(*elements)[index], v)
		}
	} else {
		*elements = codec.ReadList(v.reader, maxCount, func(*codec.Reader) (element T) {
			visitElement(&element, v)
			return element
		})
	}
	if len(*elements) < minCount || len(*elements) > maxCount {
		v.recordError(fmt.Errorf("%s has %d entries, expected %d to %d", name, len(*elements), minCount, maxCount))
	}
}

func (v *visitor) visitBytes(value []byte) {
	if v.reader == nil {
		v.buffer = append(v.buffer, value...)
	} else {
		v.reader.ReadInto(value)
	}
}

func (v *visitor) visitBool(value *bool) {
	visitField(v, value, func(value *bool, buffer []byte) []byte { return codec.AppendBool(buffer, *value) }, (*codec.Reader).ReadBool)
}

func (v *visitor) visitText(value *string, validate func(string) error) {
	if v.reader == nil {
		v.buffer = codec.AppendBytes(v.buffer, *value)
	} else {
		*value = v.reader.ReadString(MaxTitleLength)
	}
	v.recordError(validate(*value))
}

func (v *visitor) visitName(value *string) { v.visitText(value, types.ValidateName) }

func (v *visitor) visitAccount(value *types.AccountID) {
	visitInteger(v, "account", value, 0, ^types.AccountID(0))
}

func (v *visitor) visitFirm(value *types.FirmID) {
	visitField(v, value,
		func(value *types.FirmID, buffer []byte) []byte {
			return binary.BigEndian.AppendUint16(buffer, uint16(*value))
		},
		func(reader *codec.Reader) types.FirmID { return types.FirmID(reader.ReadUint16()) })
}

func (v *visitor) visitAsset(value *types.Asset) {
	visitField(v, value, (*types.Asset).AppendTo, types.ReadAsset)
	v.recordError(value.Validate())
}

func (v *visitor) visitValidator(value *types.Validator) {
	visitField(v, value, (*types.Validator).AppendTo, types.ReadValidator)
	v.recordError(errors.Join(value.Validate(), validatePrintable("address", value.Address, types.MaxAddressLength)))
}

func (v *visitor) visitKeys(keys *[]types.FirmKey) {
	visitList(v, "keys", keys, 1, MaxFirmKeys, func(key *types.FirmKey, v *visitor) {
		visitField(v, key, (*types.FirmKey).AppendTo, types.ReadFirmKey)
	})
	for index, key := range *keys {
		if key.Roles > types.KnownRoles || slices.ContainsFunc((*keys)[:index], func(earlier types.FirmKey) bool { return earlier.PublicKey == key.PublicKey }) {
			v.recordError(fmt.Errorf("key %s is listed twice or has unknown roles", key.PublicKey))
		}
	}
}

// validatePrintable accepts printable ASCII only, so that text which a person reviews before signing
// cannot hide or reorder anything.
func validatePrintable(name, text string, maxLength int) error {
	if len(text) < 1 || len(text) > maxLength || slices.ContainsFunc([]byte(text), func(value byte) bool { return value < ' ' || value > '~' }) {
		return fmt.Errorf("%s %.80q must be 1 to %d printable ASCII characters", name, text, maxLength)
	}
	return nil
}

// kind describes one implementation of the interface T.
type kind[T any] struct {
	name   string
	roles  types.Roles
	create func() T
}

type kindTable[T any] []kind[T]

// newValue returns a new Value as the interface T, which *Value implements.
func newValue[Value, T any]() T { return any(new(Value)).(T) }

func (t kindTable[T]) hasKind(number byte) bool { return number > 0 && int(number) < len(t) }

// findKind returns the number of the kind of value, or 0 for nil.
func (t kindTable[T]) findKind(value T) byte {
	return byte(1 + slices.IndexFunc(t[1:], func(entry kind[T]) bool { return reflect.TypeOf(entry.create()) == reflect.TypeOf(value) }))
}

// visitValue visits the kind byte, then the fields.
func (t kindTable[T]) visitValue(v *visitor, value *T, visitFields func(T, *visitor)) {
	var number [1]byte
	if v.reader == nil {
		number[0] = t.findKind(*value)
	}
	if v.visitBytes(number[:]); !t.hasKind(number[0]) {
		v.recordError(fmt.Errorf("unknown kind %d", number[0]))
		return
	}
	if v.reader != nil {
		*value = t[number[0]].create()
	}
	visitFields(*value, v)
}
