package archive

import (
	"errors"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// outline is the headers of a segment without their bodies. It lets a node compare a segment with its branch, and find the
// blocks with evidence, at about 200 bytes a height. It is stored with the commit certificate of the last header.
type outline struct {
	heights store.Range
	headers []types.Header
}

func (o *outline) getLastBlockHash() types.Hash { return o.headers[len(o.headers)-1].GetHash() }

// readOutline returns the authenticated outline, or nil for a segment of version 1.
func (s *segmentReader) readOutline(lightClient *verify.LightClient) (*outline, error) {
	if s.outlineFrame.length == 0 {
		return nil, nil
	}
	return decodeFrame(s, s.outlineFrame, func(reader *codec.Reader, _ []byte) *outline {
		read := &outline{heights: s.heights, headers: make([]types.Header, s.heights.Last-s.heights.First+1)}
		for index := range read.headers {
			read.headers[index] = types.ReadHeader(reader)
			context, height := &read.headers[index].Context, s.heights.First+types.Height(index)
			if context.Height != height || (index > 0 && context.ParentHash != read.headers[index-1].GetHash()) {
				reader.Fail("header %d of the outline does not follow the previous one", height)
			}
		}
		if certificate := types.ReadCertificate(reader); reader.GetError() == nil {
			if err := lightClient.VerifyCommit(&read.headers[len(read.headers)-1], certificate); err != nil {
				reader.Fail("the outline: %w", err)
			}
		}
		return read
	})
}

// checkOutline fails if the segment has an outline that does not lead to lastHeader, which is that of its last entry.
func (s *segmentReader) checkOutline(lightClient *verify.LightClient, lastHeader *types.Header) error {
	read, err := s.readOutline(lightClient)
	if err == nil && read != nil && read.getLastBlockHash() != lastHeader.GetHash() {
		return newSegmentError(s.heights, s.heights.Last, newInvalidError(errors.New("the outline ends with another block")))
	}
	return err
}
