package chain

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"math"
	"math/bits"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/evidence"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const snapshotVersion = 1

// ErrOtherChain means that a snapshot names another chain id than that of the genesis.
var ErrOtherChain = errors.New("it belongs to another chain")

// Snapshot is an immutable copy of a State. It contains the secret salt seed and every balance.
type Snapshot struct {
	head   *head
	ledger *ledger.Snapshot
}

// CaptureSnapshot copies the state, at the cost of one memory copy of 8 bytes an account.
func (s *State) CaptureSnapshot() *Snapshot {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return &Snapshot{head: s.head.Load(), ledger: s.ledger.CaptureSnapshot()}
}

// GetView returns the view of the first height after the snapshot.
func (s *Snapshot) GetView() *schedule.View { return s.head.view }

// GetHeight returns the last height that the snapshot includes.
func (s *Snapshot) GetHeight() types.Height { return s.head.view.GetHeight() - 1 }

// GetAccounts returns all accounts, open and closed.
func (s *Snapshot) GetAccounts() []types.Account { return s.ledger.GetAccounts() }

// GetDirectory returns the firms, assets and validators.
func (s *Snapshot) GetDirectory() *ledger.Directory { return s.head.directory }

// DeriveSaltSeed returns a secret that every node with this snapshot derives alike, for the accounts
// file of a successor chain.
func (s *Snapshot) DeriveSaltSeed() crypto.Seed {
	return s.ledger.DeriveSaltSeed(s.head.view.Context.GetHash())
}

type countingWriter struct {
	writer    io.Writer
	byteCount int64
}

func (w *countingWriter) Write(data []byte) (int, error) {
	count, err := w.writer.Write(data)
	w.byteCount += int64(count)
	return count, err
}

// WriteTo implements io.WriterTo. Equal states give equal bytes.
func (s *Snapshot) WriteTo(writer io.Writer) (int64, error) {
	const bufferSize = 64 << 10
	counter := &countingWriter{writer: writer}
	output := bufio.NewWriterSize(counter, bufferSize)
	ledger.WriteSection(output, s.head.encode())
	s.ledger.Write(output)
	err := output.Flush()
	return counter.byteCount, err
}

func (h *head) encode() []byte {
	view := h.view
	buffer := h.parentContext.AppendTo(view.Context.AppendTo(append([]byte{snapshotVersion}, view.ChainID[:]...)))
	buffer = codec.AppendOptional(view.Validators.AppendTo(buffer), view.NextValidators)
	for _, peak := range h.history.peaks {
		buffer = append(buffer, peak[:]...)
	}
	buffer = codec.AppendBytes(buffer, view.Absent)
	if view.Context.Version != types.ContextVersion1 {
		buffer = view.Penalties.AppendTo(view.Reports.AppendTo(buffer))
	}
	if view.Context.Version >= types.ContextVersion4 {
		buffer = h.recentHashes.appendTo(buffer)
	}
	return codec.AppendBytes(buffer, h.registry.Encode())
}

func readHead(reader *codec.Reader) *head {
	reader.ExpectVersion("snapshot", snapshotVersion)
	view := &schedule.View{ChainID: types.ReadHash(reader), Context: types.ReadContext(reader)}
	decoded := &head{view: view, parentContext: types.ReadContext(reader)}
	if view.Validators = types.ReadValidatorSet(reader); reader.ReadBool() {
		view.NextValidators = types.ReadValidatorSet(reader)
	}
	if view.GetHeight() == 0 {
		reader.Fail("snapshot decides height 0")
	}
	decoded.history.blockCount = uint64(view.GetHeight() - 1)
	for range bits.OnesCount64(decoded.history.blockCount) {
		decoded.history.peaks = append(decoded.history.peaks, types.ReadHash(reader))
	}
	if absent := reader.ReadBytes(types.MaxBitmapBytes); len(absent) > 0 {
		view.Absent = slices.Clone(absent)
	}
	if view.Context.Version != types.ContextVersion1 && view.Validators != nil {
		view.Reports, view.Penalties = schedule.ReadReports(reader, view.Validators.GetCount()), schedule.ReadPenalties(reader)
	}
	if view.Context.Version >= types.ContextVersion4 {
		decoded.recentHashes = codec.ReadList(reader, types.MaxReferenceWindow, types.ReadHash)
	}
	var err error
	if decoded.registry, err = evidence.DecodeRegistry(reader.ReadBytes(math.MaxInt32)); err != nil {
		reader.Fail("%w", err)
	}
	return decoded
}

// RestoreState reads a snapshot from any source, and refuses it unless its context is expected, which
// the caller has from a certificate or from its own log.
func RestoreState(genesis *types.Genesis, reader io.Reader, scheme types.Scheme, expected types.Context) (*State, error) {
	return RestoreReplayBase(genesis, reader, scheme, expected, 0)
}

// RestoreReplayBase is RestoreState for a state that is used only after a Replay to replayHeight, unless
// that is 0. It makes the same checks, but does not prepare the reference window for lookups.
func RestoreReplayBase(genesis *types.Genesis, reader io.Reader, scheme types.Scheme, expected types.Context, replayHeight types.Height) (*State, error) {
	state, err := readSnapshot(genesis.GetChainID(), reader, scheme, replayHeight)
	if err != nil {
		return nil, err
	}
	if state.GetView().Context != expected {
		return nil, fmt.Errorf("snapshot does not have the certified context of height %d", expected.Height)
	}
	if replayHeight == 0 {
		state.ledger.IndexWindow()
	}
	return state, nil
}

// ReadSnapshot reads what Snapshot.WriteTo wrote, to the end of reader, and recomputes
// GetView().Context from it. Every byte affects that context, so the state is authentic exactly if the
// context is. It is for a trusted reader; RestoreState is for any other.
func ReadSnapshot(genesis *types.Genesis, reader io.Reader, scheme types.Scheme) (*State, error) {
	state, err := readSnapshot(genesis.GetChainID(), reader, scheme, 0)
	if err == nil {
		state.ledger.IndexWindow()
	}
	return state, err
}

func readSnapshot(chainID types.Hash, reader io.Reader, scheme types.Scheme, replayHeight types.Height) (_ *State, err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("read snapshot: %w", err)
		}
	}()
	decoded, err := ledger.DecodeSection(reader, readHead)
	if err != nil {
		return nil, err
	}
	if decoded.view.ChainID != chainID {
		return nil, fmt.Errorf("%w: %s, expected %s", ErrOtherChain, decoded.view.ChainID, chainID)
	}
	content, err := ledger.ReadSnapshot(reader, replayHeight)
	if err != nil {
		return nil, err
	}
	if err := ledger.ExpectEnd(reader); err != nil {
		return nil, err
	}
	statedContext := decoded.view.Context
	decoded.directory, decoded.view.Context.NextValidatorsHash = content.GetDirectory(), types.Hash{}
	state := assembleState(content, decoded, scheme)
	if decoded.view.Context != statedContext {
		return nil, fmt.Errorf("%w: content does not match the stated context of height %d", types.ErrMalformed, statedContext.Height)
	}
	return state, nil
}
