package gateway

import (
	"context"
	stdcrypto "crypto"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
)

func TestStalledUploadsDelayNoSmallMessage(t *testing.T) {
	config := newOfflineConfig(t)
	synctest.Test(t, func(t *testing.T) {
		handler := NewHandler(config)
		postMessage := func(body io.Reader) int {
			request, recorder := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/v1/messages", body), httptest.NewRecorder()
			request.Header.Set("Authorization", "Bearer "+sampleToken)
			handler.ServeHTTP(recorder, request)
			return recorder.Code
		}
		stalled, writer := io.Pipe()
		defer writer.Close()
		for _, byteCount := range []int{100, maxSmallMessageBytes + 1} {
			for range 4 {
				go postMessage(io.MultiReader(strings.NewReader(strings.Repeat(" ", byteCount)), stalled))
			}
		}
		synctest.Wait()
		if statusCode := postMessage(strings.NewReader("<a/>")); statusCode != http.StatusBadRequest {
			t.Errorf("the status is %d, expected the parser's 400", statusCode)
		}
	})
}

func TestMessagesThatWaitForTheLedgerHaveBoundedTransactions(t *testing.T) {
	const transactionCount = 100
	g := &gateway{parseBudget: semaphore.NewWeighted(maxParsedBytes), transactionBudget: semaphore.NewWeighted(2 * transactionCount)}
	synctest.Test(t, func(t *testing.T) {
		readRequest := func(count int) (release func(), err error) {
			body := `<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.028.001.03"><FIToFIPmtStsReq><GrpHdr><MsgId>Q</MsgId></GrpHdr>` +
				strings.Repeat("<TxInf><OrgnlUETR>3f2b8c1e-5d47-4a90-b6e3-0c9d7a51f428</OrgnlUETR></TxInf>", count) + "</FIToFIPmtStsReq></Document>"
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			_, release, err = g.readMessage(&exchange{Request: httptest.NewRequestWithContext(ctx, http.MethodPost, "/v1/messages", strings.NewReader(body))})
			return release, err
		}
		release := chaintest.Must(readRequest(transactionCount))
		chaintest.Must(readRequest(transactionCount))
		if _, err := readRequest(transactionCount); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("the error of a message beyond the budget is %v, expected its timeout", err)
		}
		chaintest.Must(readRequest(maxUnchargedTransactions))
		release()
		chaintest.Must(readRequest(transactionCount))
	})
}

// blockedWriter is a stream whose peer takes no answer until unblock is closed.
type blockedWriter struct {
	*httptest.ResponseRecorder
	unblock chan struct{}
}

func (w blockedWriter) Flush() { <-w.unblock }

func TestConnectionHoldsFewUnsentAnswersWithoutAToken(t *testing.T) {
	config := newOfflineConfig(t)
	synctest.Test(t, func(t *testing.T) {
		handler, unblock := NewHandler(config), make(chan struct{})
		defer close(unblock)
		var heldCount, resetCount atomic.Int32
		const connectionCount, requestCount = 2, 100
		for range connectionCount {
			ctx := NewConnectionContext(t.Context(), nil)
			for index := range requestCount {
				go func() {
					heldCount.Add(1)
					defer func() {
						if heldCount.Add(-1); recover() == http.ErrAbortHandler { //nolint:errorlint // The value of a panic is not wrapped.
							resetCount.Add(1)
						}
					}()
					path := []string{"/v1/receipt", "/openapi.json", "/absent"}[index%3]
					handler.ServeHTTP(blockedWriter{httptest.NewRecorder(), unblock}, httptest.NewRequestWithContext(ctx, http.MethodGet, path, nil))
				}()
			}
		}
		synctest.Wait()
		if heldCount.Load() != connectionCount*maxAnonymousAnswers || heldCount.Load()+resetCount.Load() != connectionCount*requestCount {
			t.Errorf("%d answers are held and %d streams reset, expected %d held for each connection and the rest reset", heldCount.Load(), resetCount.Load(), maxAnonymousAnswers)
		}
	})
}

func TestOnlyLargeReportsWaitForEachOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := &gateway{reportSlots: semaphore.NewWeighted(maxLargeReports)}
		reserveReport := func(entryCount int) error {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			request := &exchange{Request: httptest.NewRequestWithContext(ctx, http.MethodGet, "/", nil)}
			return errors.Join(g.reserveReport(request, entryCount), g.reserveReport(request, entryCount))
		}
		for range maxLargeReports {
			chaintest.Must(0, reserveReport(maxStatementEntries))
		}
		if largeErr, smallErr := reserveReport(maxSmallReportEntries+1), reserveReport(maxSmallReportEntries); largeErr == nil || smallErr != nil {
			t.Errorf("the errors are %v and %v, expected one only for the large report", largeErr, smallErr)
		}
	})
}

type failingSigner struct {
	ed25519.PrivateKey
	isAbsent *atomic.Bool
}

func (s failingSigner) Sign(random io.Reader, message []byte, options stdcrypto.SignerOpts) ([]byte, error) {
	if s.isAbsent.Load() {
		return nil, errors.New("the token is absent")
	}
	return s.PrivateKey.Sign(random, message, options)
}

func TestHealthFollowsTheKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		signer := failingSigner{ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), new(atomic.Bool)}
		g := &gateway{Config: Config{Key: chaintest.Must(crypto.NewExternalEd25519Key(signer))}}
		for _, isAbsent := range []bool{false, true, false} {
			signer.isAbsent.Store(isAbsent)
			if err := g.checkKey(); (err != nil) != isAbsent {
				t.Errorf("the error is %v while the token's absence is %t", err, isAbsent)
			}
			time.Sleep(keyProbeInterval)
		}
	})
}

func TestConsumersShareAndBoundTheReadsOfTheFeed(t *testing.T) {
	for cursorCount, expectedReadCount := range map[int]int32{1: 1, 50: maxFeedReads} {
		synctest.Test(t, func(t *testing.T) {
			var readCount, answerCount atomic.Int32
			unblock := make(chan struct{})
			g := &gateway{Config: Config{Timeout: time.Hour}, feedSlots: semaphore.NewWeighted(maxFeedReads)}
			g.readFeed = func(_ context.Context, request client.FeedRequest) (*client.FeedPage, error) {
				readCount.Add(1)
				<-unblock
				return &client.FeedPage{NextCursor: request.Cursor}, nil
			}
			const consumerCount = 100
			for index := range consumerCount {
				go func() {
					cursor := fmt.Sprint("1:", index%cursorCount)
					answer, err := g.handleNotifications(&exchange{Request: httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/?cursor="+cursor, nil)})
					if err == nil && answer.nextCursor == cursor {
						answerCount.Add(1)
					}
				}()
			}
			synctest.Wait()
			concurrentCount := readCount.Load()
			close(unblock)
			if synctest.Wait(); concurrentCount != expectedReadCount || answerCount.Load() != consumerCount {
				t.Errorf("%d cursors had %d reads at once and %d right answers, expected %d and %d", cursorCount, concurrentCount, answerCount.Load(), expectedReadCount, consumerCount)
			}
		})
	}
}
