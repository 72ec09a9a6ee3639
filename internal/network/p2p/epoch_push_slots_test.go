package p2p

import (
	"crypto/tls"
	"encoding/binary"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// countingEpochProofs counts the calls of ReceiveEpochProofs that are in progress, and records a count above maxEpochPushes.
type countingEpochProofs struct {
	testEpochProofs
	activeCount atomic.Int64
	isExceeded  atomic.Bool
	hasFullRun  atomic.Bool
}

func (p *countingEpochProofs) ReceiveEpochProofs(_ types.Epoch, reader io.Reader) error {
	defer p.activeCount.Add(-1)
	if p.activeCount.Add(1) > maxEpochPushes {
		p.isExceeded.Store(true)
	}
	data, err := io.ReadAll(reader)
	if string(data) == "0 to 9" {
		p.hasFullRun.Store(true)
	}
	return err
}

func TestIdlePushesDoNotKeepEpochProofsOut(t *testing.T) {
	for name, prefix := range map[string]string{"no byte": "", "one byte": "x"} {
		t.Run(name, func(t *testing.T) {
			proofs := new(countingEpochProofs)
			proofs.isAccepting.Store(true)
			lagging := startNode(t, 1, func(config *Config) { config.EpochProofs = proofs })
			joined := startNode(t, 2, func(config *Config) { config.EpochProofs = &testEpochProofs{lastEpoch: 9} })
			config := joined.handshaker.newTLSConfig(func(transport.PeerID) error { return nil })
			config.NextProtos = []string{joined.handshaker.pushProtocol}
			startTime := time.Now()
			for range maxEpochPushes {
				stream, err := tls.Dial("tcp", lagging.peer.Address, config)
				if err != nil {
					t.Fatal(err)
				}
				t.Cleanup(func() { _ = stream.Close() })
				if err := binary.Read(stream, binary.BigEndian, new(uint64)); err != nil {
					t.Fatal(err)
				}
				if _, err := io.WriteString(stream, prefix); err != nil {
					t.Fatal(err)
				}
			}
			waitUntil(t, "every push with data is being read", func() bool { return prefix == "" || proofs.activeCount.Load() == maxEpochPushes })
			if err := joined.pushEpochProofs(t.Context(), lagging.peer.ID, lagging.peer.Address); err != nil {
				t.Fatalf("pushEpochProofs = %v, expected nil", err)
			}
			waitUntil(t, "the proofs have arrived", proofs.hasFullRun.Load)
			if elapsed := time.Since(startTime); elapsed >= handshakeTimeout {
				t.Errorf("the proofs arrived after %v, when the idle pushes had timed out", elapsed)
			}
			if proofs.isExceeded.Load() {
				t.Errorf("more than %d runs were received at once", maxEpochPushes)
			}
		})
	}
}
