package api

import "google.golang.org/protobuf/proto"

const (
	// maxPageBytes ends a page below the 4 MiB that gRPC libraries accept by default. Its last element may pass it.
	maxPageBytes = 3 << 20
	// fieldBytes covers the tag and the length of a field.
	fieldBytes = 4
)

// appendCounted appends message to a repeated field, and adds its size there to byteCount.
func appendCounted[T proto.Message](field []T, message T, byteCount *int) []T {
	*byteCount += fieldBytes + proto.Size(message)
	return append(field, message)
}

// limitPageBytes returns the first of messages, as many as one page takes.
func limitPageBytes[T proto.Message](messages []T) (page []T) {
	for byteCount := 0; len(page) < len(messages) && byteCount < maxPageBytes; {
		page = appendCounted(page, messages[len(page)], &byteCount)
	}
	return page
}
