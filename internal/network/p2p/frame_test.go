package p2p

import (
	"bytes"
	"errors"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/fuzzbounds"
)

const testMaxMessageBytes = 4 * maxPreallocatedBytes

func newTestReader(encoded []byte) *frameReader {
	var limits [transport.ChannelCount]ChannelLimits
	for channel := range limits {
		limits[channel].MaxMessageBytes = testMaxMessageBytes
	}
	return &frameReader{source: bytes.NewReader(encoded), limits: &limits}
}

func encodeFrames(channel transport.Channel, payload []byte) []byte {
	var queues sendQueues
	queues[channel].push(payload, 0)
	return queues.appendFrames(make([]byte, 0, 2*len(payload)+frameHeaderBytes))
}

func TestMessageAboveThePreallocationIsReassembled(t *testing.T) {
	expected := bytes.Repeat([]byte("0123456"), testMaxMessageBytes/7)
	channel, payload, err := newTestReader(encodeFrames(transport.Sync, expected)).readMessage()
	if err != nil || channel != transport.Sync || !bytes.Equal(payload, expected) {
		t.Fatalf("read %d bytes on channel %d with error %v", len(payload), channel, err)
	}
}

func TestInvalidFramesAreRefused(t *testing.T) {
	firstFragment := encodeFrames(transport.Sync, make([]byte, 2*maxFragmentBytes))[:frameHeaderBytes+maxFragmentBytes]
	for name, encoded := range map[string][]byte{
		"unknown channel":    {byte(transport.ChannelCount), 0, 0, 0, 0},
		"oversized message":  {0, 0xff, 0xff, 0xff, 0xff},
		"wrong continuation": append(bytes.Clone(firstFragment), encodeFrames(transport.Sync, []byte("x"))...),
	} {
		if _, _, err := newTestReader(encoded).readMessage(); !errors.Is(err, errInvalidFrame) {
			t.Errorf("%s: error is %v", name, err)
		}
	}
}

func FuzzFrameReader(f *testing.F) {
	f.Add(encodeFrames(transport.Consensus, []byte("vote")))
	f.Add(encodeFrames(transport.Evidence, make([]byte, maxFragmentBytes+1)))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		fuzzbounds.Enforce(t, len(encoded))
		for reader, remainingBytes := newTestReader(encoded), len(encoded); ; {
			channel, payload, err := reader.readMessage()
			if err != nil {
				return
			}
			if remainingBytes -= len(payload) + frameHeaderBytes; remainingBytes < 0 || channel >= transport.ChannelCount {
				t.Fatalf("read %d bytes on channel %d that the input does not hold", len(payload), channel)
			}
		}
	})
}
