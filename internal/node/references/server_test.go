package references

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/ratelimit"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/referencefile"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/history"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/referencetable"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// testHeight is the height of a test server. It never reaches a higher one.
const testHeight = 2

// responseChannel is a transport.Network that collects what is sent.
type responseChannel chan []byte

func (c responseChannel) Send(_ transport.PeerID, _ transport.Channel, payload []byte) { c <- payload }
func (responseChannel) IsConnected(transport.PeerID) bool                              { return true }

// startServer indexes firms 0 to 2. Firm 0 used "a" at height 1, "b" at height 2 and "old" on a predecessor.
// The reference file of firm 1 is missing, and that of firm 2 is damaged.
func startServer(t *testing.T) (*Service, responseChannel) {
	fixture, directory, builder := chaintest.NewFixture(chaintest.Options{}), t.TempDir(), new(referencefile.Builder)
	builder.Add(types.ReferenceQuery{Reference: "old"}, referencefile.Use{Position: types.Position{Height: 99}, Status: types.StatusSettled})
	file := builder.Encode()
	for firm := range 3 {
		fixture.Genesis.Firms[firm].UsedReferencesHash = crypto.HashBytes(file)
	}
	fixture.ChainID = fixture.Genesis.GetChainID()
	state, log := fixture.NewState(), chaintest.Must(store.Open(crashfs.New(), "store", store.Options{}))
	referenceIndex := chaintest.Must(referencetable.Open(referencetable.Config{
		FS: crashfs.New(), Directory: "references", Store: log, State: state, History: history.New(history.Config{Store: log}),
		Scope: referencetable.Scope{ExtraFirms: []types.FirmID{0, 1, 2}},
	}))
	for _, reference := range []string{"a", "b"} {
		referenceIndex.HandleCommit(chaintest.CommitBatches(state, fixture.SignTransfers(0, 0, chaintest.NewTransfer(0, 1, 1, reference))))
	}
	if err := errors.Join(os.WriteFile(filepath.Join(directory, "firm00.references"), file, 0o600),
		os.WriteFile(filepath.Join(directory, "firm02.references"), file[:1], 0o600)); err != nil {
		t.Fatal(err)
	}
	files, responses := NewPredecessorFiles(fixture.Genesis), make(responseChannel, 64)
	files.LoadFiles(fixture.Genesis, directory, referenceIndex.IndexesFirm, slog.New(slog.DiscardHandler))
	service := NewService(Config{
		Local: Local{State: state, Index: referenceIndex, PredecessorFiles: files}, Network: responses, NodeKey: chaintest.GetNodeKey(0),
		WaitForHeight: func(ctx context.Context, height types.Height) error {
			if height > testHeight {
				<-ctx.Done()
			}
			return ctx.Err()
		},
	})
	t.Cleanup(func() {
		service.Close()
		if err := errors.Join(referenceIndex.Close(), log.Close()); err != nil {
			t.Error(err)
		}
	})
	return service, responses
}

func TestServerAnswersUpToTheHeightAndForPredecessors(t *testing.T) {
	service, responses := startServer(t)
	sent := &request{firm: 0, height: 1, queries: []types.ReferenceQuery{{Reference: "a"}, {Reference: "b"}, {Reference: "old"}, {Reference: "new"}}}
	service.HandleMessage(transport.PeerID{}, sent.appendTo(encodeHeader(requestKind, 7)))
	message, expected := <-responses, []Use{{Position: types.Position{Height: 1}}, {}, {IsOnPredecessor: true}, {}}
	if uses, err := codec.Decode(message[headerSize:], sent.readAnswer); !slices.Equal(message[:headerSize], encodeHeader(answerKind, 7)) || !slices.Equal(uses, expected) {
		t.Errorf("response %x has the uses %v and error %v, expected %v", message, uses, err, expected)
	}
}

func TestServerDeclinesWhatItCannotVouchFor(t *testing.T) {
	service, responses := startServer(t)
	for name, sent := range map[string]request{
		"missing reference file": {firm: 1, queries: testQueries}, "damaged reference file": {firm: 2, queries: testQueries},
		"firm that is not indexed": {firm: 3, queries: testQueries}, "unknown firm": {firm: 999, queries: testQueries},
		"empty reference": {queries: make([]types.ReferenceQuery, 1)}, "too many queries": {queries: slices.Repeat(testQueries, maxRequestQueries+1)},
	} {
		service.HandleMessage(transport.PeerID{}, sent.appendTo(encodeHeader(requestKind, 7)))
		if message := <-responses; !slices.Equal(message, encodeHeader(declineKind, 7)) {
			t.Errorf("%s: response = %x, expected a decline", name, message)
		}
	}
}

func TestPeerWithAFullQueueDelaysNoOther(t *testing.T) {
	service, responses := startServer(t)
	large := &request{height: testHeight + 1, queries: slices.Repeat([]types.ReferenceQuery{{Reference: strings.Repeat("x", 64)}}, maxRequestQueries)}
	const excessID = maxQueuedBytes / (maxRequestQueries * 73)
	for id := range uint64(excessID + 1) {
		service.HandleMessage(transport.PeerID{1}, large.appendTo(encodeHeader(requestKind, id)))
	}
	service.HandleMessage(transport.PeerID{2}, (&request{queries: testQueries}).appendTo(encodeHeader(requestKind, 99)))
	for _, expected := range [][]byte{encodeHeader(declineKind, excessID), encodeHeader(answerKind, 99)} {
		if message := <-responses; !slices.Equal(message, expected) {
			t.Errorf("response = %x, expected %x", message, expected)
		}
	}
}

func TestFirmWithAFullQueueDelaysNoOtherFirmOfThePeer(t *testing.T) {
	service, responses := startServer(t)
	large := &request{firm: 1, height: testHeight + 1, queries: slices.Repeat([]types.ReferenceQuery{{Reference: strings.Repeat("x", 64)}}, maxRequestQueries)}
	const excessID = maxQueuedBytes / (maxRequestQueries * 73)
	for id := range uint64(excessID + 1) {
		service.HandleMessage(transport.PeerID{1}, large.appendTo(encodeHeader(requestKind, id)))
	}
	service.HandleMessage(transport.PeerID{1}, (&request{queries: testQueries}).appendTo(encodeHeader(requestKind, 99)))
	for _, expected := range [][]byte{encodeHeader(declineKind, excessID), encodeHeader(answerKind, 99)} {
		if message := <-responses; !slices.Equal(message, expected) {
			t.Errorf("response = %x, expected %x", message, expected)
		}
	}
}

func TestPeerIsChargedForItsQueries(t *testing.T) {
	service, _ := startServer(t)
	body, budget := (&request{queries: slices.Repeat(testQueries, maxRequestQueries)}).appendTo(nil), new(ratelimit.Bucket)
	service.buildResponse(queuedRequest{body: body, deadline: time.Now().Add(time.Minute)}, budget)
	if charge, expected := budget.GetRefillTime(0), ratelimit.GetCost(maxRequestQueries, queriesPerSecond); charge < expected {
		t.Errorf("the request cost %v, expected at least %v", charge, expected)
	}
	budget.Spend(0, time.Hour)
	if message := service.buildResponse(queuedRequest{body: body, deadline: time.Now().Add(50 * time.Millisecond)}, budget); !slices.Equal(message, encodeHeader(declineKind, 0)) {
		t.Errorf("response beyond the budget = %x, expected a decline", message)
	}
}

func (responseChannel) GetRoundTrip(transport.PeerID) (time.Duration, bool) { return 0, true }

func TestDamagedReferenceFileMakesAnswersIncomplete(t *testing.T) {
	for _, isScrubbed := range []bool{false, true} {
		service, _ := startServer(t)
		local, builder := service.config.Local, new(referencefile.Builder)
		builder.Add(types.ReferenceQuery{Reference: "old"}, referencefile.Use{Position: types.Position{Height: 99}, Status: types.StatusSettled})
		data := builder.Encode()
		local.PredecessorFiles[0].Store(new(chaintest.Must(referencefile.Decode(data, &types.GenesisFirm{UsedReferencesHash: crypto.HashBytes(data)}))))
		clear(data)
		if isScrubbed {
			if err := local.PredecessorFiles.ScrubFiles(t.Context(), 1<<30); !errors.Is(err, referencefile.ErrDamaged) {
				t.Errorf("the scrub returns %v, expected ErrDamaged", err)
			}
		} else if uses, isComplete := local.FindUses(t.Context(), 0, []types.ReferenceQuery{{Reference: "old"}}, 1); isComplete || uses[0].IsOnPredecessor {
			t.Errorf("FindUses = %+v, %t; expected no use and an incomplete answer", uses, isComplete)
		}
		if _, isMissing := local.PredecessorFiles.GetFile(0); !isMissing {
			t.Errorf("isScrubbed = %t: the damaged file counts as usable", isScrubbed)
		}
	}
}
