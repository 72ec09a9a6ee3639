package apiproxy

import (
	"math"
	"math/rand/v2"
	"slices"
	"strconv"

	"google.golang.org/protobuf/reflect/protoreflect"
)

// mutator changes protobuf messages of any type. It is not safe for concurrent use.
type mutator struct {
	random *rand.Rand
	// onChange receives each field that is set, cleared or reordered.
	onChange func(protoreflect.FieldDescriptor)
}

// mutateOneField changes a random field of message, or of a message within it.
func (m mutator) mutateOneField(message protoreflect.Message) {
	if fields := message.Descriptor().Fields(); fields.Len() > 0 {
		field := fields.Get(m.random.IntN(fields.Len()))
		if message.Has(field) && m.random.IntN(4) == 0 {
			m.onChange(field)
			message.Clear(field)
		} else if !field.IsList() || !m.reshapeList(message, field) {
			m.mutateField(message, field, m.mutateOneField)
		}
	}
}

// mutateEveryField changes each field of message and of the messages within it; in a list, those of one element.
func (m mutator) mutateEveryField(message protoreflect.Message) {
	fields := message.Descriptor().Fields()
	for index := range fields.Len() {
		m.mutateField(message, fields.Get(index), m.mutateEveryField)
	}
}

// mutateField changes a scalar, and applies mutateMessage to a message. It invents what is absent.
func (m mutator) mutateField(message protoreflect.Message, field protoreflect.FieldDescriptor, mutateMessage func(protoreflect.Message)) {
	mutateValue := func(descriptor protoreflect.FieldDescriptor, value protoreflect.Value) protoreflect.Value {
		if descriptor.Message() == nil {
			return m.mutateScalar(descriptor, value)
		}
		mutateMessage(value.Message())
		return value
	}
	m.onChange(field)
	switch {
	case field.IsMap():
		entries := message.Mutable(field).Map()
		key := m.mutateScalar(field.MapKey(), field.MapKey().Default()).MapKey()
		entries.Range(func(existing protoreflect.MapKey, _ protoreflect.Value) bool { key = existing; return false })
		entries.Set(key, mutateValue(field.MapValue(), entries.NewValue()))
	case field.IsList():
		list := message.Mutable(field).List()
		if list.Len() == 0 {
			list.Append(list.NewElement())
		}
		index := m.random.IntN(list.Len())
		list.Set(index, mutateValue(field, list.Get(index)))
	case field.Message() != nil:
		mutateMessage(message.Mutable(field).Message())
	default:
		message.Set(field, m.mutateScalar(field, message.Get(field)))
	}
}

// reshapeList omits, repeats or swaps an element of the list in field, or returns false.
func (m mutator) reshapeList(message protoreflect.Message, field protoreflect.FieldDescriptor) bool {
	if !message.Has(field) || m.random.IntN(2) == 0 {
		return false
	}
	m.onChange(field)
	list := message.Mutable(field).List()
	index, lastIndex := m.random.IntN(list.Len()), list.Len()-1
	switch element := list.Get(index); m.random.IntN(3) {
	case 0:
		for ; index < lastIndex; index++ {
			list.Set(index, list.Get(index+1))
		}
		list.Truncate(lastIndex)
	case 1:
		list.Append(element)
	default:
		list.Set(index, list.Get(lastIndex))
		list.Set(lastIndex, element)
	}
	return true
}

func (m mutator) mutateScalar(field protoreflect.FieldDescriptor, value protoreflect.Value) protoreflect.Value {
	switch typed := value.Interface().(type) {
	case bool:
		return protoreflect.ValueOf(!typed)
	case protoreflect.EnumNumber:
		return protoreflect.ValueOf(protoreflect.EnumNumber(m.random.IntN(field.Enum().Values().Len() + 1)))
	case int32:
		return protoreflect.ValueOf(int32(m.mutateNumber(uint64(typed))))
	case uint32:
		return protoreflect.ValueOf(uint32(m.mutateNumber(uint64(typed))))
	case int64:
		return protoreflect.ValueOf(int64(m.mutateNumber(uint64(typed))))
	case uint64:
		return protoreflect.ValueOf(m.mutateNumber(typed))
	case float32:
		return protoreflect.ValueOf(typed + 1)
	case float64:
		return protoreflect.ValueOf(typed + 1)
	case string:
		plausibleTexts := []string{"USD", "EUR", "debit", "credit", "settled", "firm00", "firm01", typed + strconv.Itoa(m.random.IntN(10))}
		return protoreflect.ValueOf(plausibleTexts[m.random.IntN(len(plausibleTexts))])
	}
	data := slices.Clone(value.Bytes())
	if len(data) == 0 || m.random.IntN(4) == 0 {
		return protoreflect.ValueOf(append(data[:m.random.IntN(len(data)+1)], byte(m.random.Uint32())))
	}
	data[m.random.IntN(len(data))] ^= 1 << m.random.IntN(8)
	return protoreflect.ValueOf(data)
}

func (m mutator) mutateNumber(number uint64) uint64 {
	numbers := []uint64{number + 1, number - 1, number + 2 + m.random.Uint64N(200), number / 2, number + 1<<20, math.MaxInt64, math.MaxUint64}
	return numbers[m.random.IntN(len(numbers))]
}
