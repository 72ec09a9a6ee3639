package codec

import "encoding/binary"

// AppendList appends the number of elements, then each element.
func AppendList[T any](buffer []byte, elements []T, appendElement func(element *T, buffer []byte) []byte) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(elements)))
	for index := range elements {
		buffer = appendElement(&elements[index], buffer)
	}
	return buffer
}

// ReadList reads what AppendList wrote, up to maxCount elements. It allocates only for elements that
// are present, and returns nil for an empty list.
func ReadList[T any](reader *Reader, maxCount int, readElement func(*Reader) T) []T {
	var elements []T
	for count := reader.ReadCount(maxCount, 1); count > 0 && reader.GetError() == nil; count-- {
		elements = append(elements, readElement(reader))
	}
	return elements
}
