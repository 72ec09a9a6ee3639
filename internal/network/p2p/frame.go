package p2p

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
)

// A frame is: channel (1 byte) | bytes of the message that remain, this frame's included (4 bytes) |
// min(remaining, maxFragmentBytes) bytes of the message. Frames of different channels interleave.
const (
	frameHeaderBytes = 5
	maxFragmentBytes = 16 << 10
	// maxWriteBytes bounds one write, and so the bulk data that a vote waits for in the process.
	maxWriteBytes = 8 * (frameHeaderBytes + maxFragmentBytes)
	// maxPreallocatedBytes bounds the memory allocated on the word of a frame header.
	maxPreallocatedBytes = 1 << 20
)

var errInvalidFrame = errors.New("invalid frame")

// sendQueue holds the messages of one channel. It references the payloads and never copies them.
type sendQueue struct {
	messages    [][]byte
	queuedBytes int
	// occupiedTime is when a message last entered the empty queue.
	occupiedTime time.Time
}

// push appends payload unless the queue would exceed maxQueuedBytes. An empty queue accepts any
// message.
func (q *sendQueue) push(payload []byte, maxQueuedBytes int) bool {
	cost := len(payload) + messageOverheadBytes
	if len(q.messages) > 0 && q.queuedBytes+cost > maxQueuedBytes {
		return false
	}
	q.messages = append(q.messages, payload)
	if q.queuedBytes == 0 {
		q.occupiedTime = time.Now()
	}
	q.queuedBytes += cost
	return true
}

// popFragment removes the first fragmentBytes bytes of the first message.
func (q *sendQueue) popFragment(fragmentBytes int) {
	q.queuedBytes -= fragmentBytes
	if q.messages[0] = q.messages[0][fragmentBytes:]; len(q.messages[0]) > 0 {
		return
	}
	q.queuedBytes -= messageOverheadBytes
	q.messages[0] = nil
	if len(q.messages) == 1 {
		q.messages = q.messages[:0] // Keeps the capacity for the next message.
	} else {
		q.messages = q.messages[1:]
	}
}

// sendQueues is indexed by channel. A lower channel has strict priority, but transport.Health precedes all: behind a
// backlog, a probe would time out and a congested node would seem cut off. Its queue is smaller than one fragment.
type sendQueues [transport.ChannelCount]sendQueue

// appendFrames moves frames from the queues into the free capacity of frames.
func (queues *sendQueues) appendFrames(frames []byte) []byte {
	for rank := range transport.ChannelCount {
		channel := (transport.Health + rank) % transport.ChannelCount
		queue := &queues[channel]
		for len(queue.messages) > 0 {
			message := queue.messages[0]
			fragmentBytes := min(len(message), maxFragmentBytes)
			if len(frames)+frameHeaderBytes+fragmentBytes > cap(frames) {
				return frames
			}
			frames = append(frames, byte(channel))
			frames = binary.BigEndian.AppendUint32(frames, uint32(len(message)))
			frames = append(frames, message[:fragmentBytes]...)
			queue.popFragment(fragmentBytes)
		}
	}
	return frames
}

// frameReader reassembles the messages of one link.
type frameReader struct {
	source  io.Reader
	limits  *[transport.ChannelCount]ChannelLimits
	header  [frameHeaderBytes]byte
	partial [transport.ChannelCount]partialMessage
}

type partialMessage struct {
	payload        []byte
	remainingBytes int
}

// readMessage returns the next complete message of any channel.
func (r *frameReader) readMessage() (transport.Channel, []byte, error) {
	for {
		if _, err := io.ReadFull(r.source, r.header[:]); err != nil {
			return 0, nil, err
		}
		channel, declaredBytes := transport.Channel(r.header[0]), binary.BigEndian.Uint32(r.header[1:])
		if channel >= transport.ChannelCount {
			return 0, nil, fmt.Errorf("%w: unknown channel %d", errInvalidFrame, channel)
		}
		if limit := r.limits[channel].MaxMessageBytes; int64(declaredBytes) > int64(limit) {
			return 0, nil, fmt.Errorf("%w: message of %d bytes on channel %v, limit %d", errInvalidFrame, declaredBytes, channel, limit)
		}
		message, remainingBytes := &r.partial[channel], int(declaredBytes)
		if message.remainingBytes == 0 {
			message.payload = make([]byte, 0, min(remainingBytes, maxPreallocatedBytes))
		} else if remainingBytes != message.remainingBytes {
			return 0, nil, fmt.Errorf("%w: %d bytes remain on channel %v, expected %d", errInvalidFrame, remainingBytes, channel, message.remainingBytes)
		}
		offset, fragmentBytes := len(message.payload), min(remainingBytes, maxFragmentBytes)
		if offset+fragmentBytes > cap(message.payload) {
			message.payload = slices.Grow(message.payload, min(remainingBytes, 3*offset))
		}
		message.payload = message.payload[:offset+fragmentBytes]
		if _, err := io.ReadFull(r.source, message.payload[offset:]); err != nil {
			return 0, nil, err
		}
		if message.remainingBytes = remainingBytes - fragmentBytes; message.remainingBytes == 0 {
			payload := message.payload
			message.payload = nil
			return channel, payload, nil
		}
	}
}
