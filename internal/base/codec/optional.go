package codec

// AppendOptional appends whether value is set, and then its encoding if it is.
func AppendOptional[T any, Pointer interface {
	*T
	AppendTo(buffer []byte) []byte
}](buffer []byte, value Pointer) []byte {
	if buffer = AppendBool(buffer, value != nil); value == nil {
		return buffer
	}
	return value.AppendTo(buffer)
}

// ReadOptional reads what AppendOptional wrote.
func ReadOptional[T any](reader *Reader, read func(*Reader) T) *T {
	if !reader.ReadBool() {
		return nil
	}
	return new(read(reader))
}
