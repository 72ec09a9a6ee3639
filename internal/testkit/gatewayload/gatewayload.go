// Package gatewayload sends messages of one payment to a gateway in an open loop. A second stream, of the same rate,
// goes through the SDK into the same blocks, so the difference of the latencies is what the gateway adds.
package gatewayload

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"math"
	mathrand "math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// The accounts are a devnet's sample accounts, and the agents those of examples/gateway/agents.toml.
const (
	firm            = "firm00"
	debitAccount    = 101
	creditAccount   = 201
	jsonTemplate    = `{"reference":"%s","debit_account":"101","credit_account":"201","amount":"0.01","asset":"USD"}`
	pacs009Template = `<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.009.001.08">
  <FICdtTrf>
    <GrpHdr>
      <MsgId>LOAD</MsgId><CreDtTm>2026-01-05T09:00:00Z</CreDtTm><NbOfTxs>1</NbOfTxs>
      <SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf>
    </GrpHdr>
    <CdtTrfTxInf>
      <PmtId><InstrId>LOAD</InstrId><EndToEndId>INV-1001</EndToEndId><UETR>%s</UETR></PmtId>
      <IntrBkSttlmAmt Ccy="USD">0.01</IntrBkSttlmAmt>
      <IntrBkSttlmDt>2026-01-05</IntrBkSttlmDt>
      <InstgAgt><FinInstnId><BICFI>AAAAGB2L</BICFI></FinInstnId></InstgAgt>
      <InstdAgt><FinInstnId><BICFI>BBBBUS33</BICFI></FinInstnId></InstdAgt>
      <Dbtr><FinInstnId><BICFI>AAAAGB2L</BICFI></FinInstnId></Dbtr>
      <Cdtr><FinInstnId><BICFI>BBBBUS33</BICFI></FinInstnId></Cdtr>
    </CdtTrfTxInf>
  </FICdtTrf>
</Document>
`
)

const transportCount, maxConnectionCount = 8, 16_000

type messageFormat struct{ path, template, settledMarker string }

var formats = map[string]messageFormat{
	"pacs.009": {"/v1/messages", pacs009Template, "<TxSts>ACCC</TxSts>"},
	"json":     {"/v1/payments", jsonTemplate, `"status":"settled"`},
}

// Options describe a run.
type Options struct {
	// Client holds the key of firm00.
	Client     *client.Client
	URL, Token string
	// Format is pacs.009 or json.
	Format string
	// Rate is in messages a second. It rises from 0 during the first half of WarmUp, which opens the connections.
	Rate             int
	WarmUp, Duration time.Duration

	transports []*http.Transport
}

// Stream describes the payments of one path. Latency runs from the scheduled time, and leaves out the warm-up.
type Stream struct {
	PaymentCount, FailureCount int
	P50, P99, Max              time.Duration
	FirstError                 error
}

// Report is the result of Run.
type Report struct{ Gateway, SDK Stream }

func (r *Report) String() string {
	var text strings.Builder
	for index, s := range []Stream{r.Gateway, r.SDK} {
		fmt.Fprintf(&text, "%-7s %d payments, %d not settled, p50 %s, p99 %s, max %s\n", []string{"gateway", "sdk"}[index],
			s.PaymentCount, s.FailureCount, s.P50.Round(time.Millisecond), s.P99.Round(time.Millisecond), s.Max.Round(time.Millisecond))
	}
	return text.String() + fmt.Sprintf("added to the p99: %s\n", (r.Gateway.P99-r.SDK.P99).Round(time.Millisecond))
}

// Run returns a report, if it could start, and an error unless every payment settled exactly once.
func Run(ctx context.Context, options Options) (*Report, error) {
	format, isKnown := formats[options.Format]
	if !isKnown || options.Rate < 1 || options.Duration < time.Second || options.WarmUp < 0 {
		return nil, errors.New("expected the format pacs.009 or json, a positive rate and a duration of at least 1s")
	}
	opening, _, err := options.Client.ProveBalance(ctx, debitAccount, 0)
	if err != nil {
		return nil, err
	}
	connectionCount := maxConnectionCount / transportCount
	if strings.HasPrefix(options.URL, "https:") {
		connectionCount = 1 // HTTP/2 multiplexes the requests.
	}
	for range transportCount {
		transport := &http.Transport{MaxConnsPerHost: connectionCount, MaxIdleConnsPerHost: connectionCount, ForceAttemptHTTP2: true}
		defer transport.CloseIdleConnections()
		options.transports = append(options.transports, transport)
	}
	var report Report
	var streams sync.WaitGroup
	streams.Go(func() {
		report.Gateway = options.runStream(ctx, func() error { return options.postMessage(ctx, format) })
	})
	streams.Go(func() {
		report.SDK = options.runStream(ctx, func() error { return options.settleDirectly(ctx, opening.Asset) })
	})
	streams.Wait()
	if err := errors.Join(report.Gateway.FirstError, report.SDK.FirstError, ctx.Err()); err != nil {
		return &report, err
	}
	// This payment puts the client's height above that of every other.
	if err := options.settleDirectly(ctx, opening.Asset); err != nil {
		return &report, err
	}
	closing, err := options.Client.GetAccount(ctx, debitAccount)
	if expectedDebit := types.Amount(report.Gateway.PaymentCount + report.SDK.PaymentCount + 1); err == nil && opening.Balance-closing.Balance != expectedDebit {
		err = fmt.Errorf("account %d fell by %d minor units, expected %d", debitAccount, opening.Balance-closing.Balance, expectedDebit)
	}
	return &report, err
}

func (o *Options) runStream(ctx context.Context, sendPayment func() error) (stream Stream) {
	var mutex sync.Mutex
	var latencies []time.Duration
	var payments sync.WaitGroup
	rampSeconds, startTime := o.WarmUp.Seconds()/2, time.Now()
	for ; ctx.Err() == nil; stream.PaymentCount++ {
		seconds := float64(stream.PaymentCount) / float64(o.Rate)
		if seconds < rampSeconds/2 {
			seconds = math.Sqrt(2 * rampSeconds * seconds)
		} else {
			seconds += rampSeconds / 2
		}
		offset := time.Duration(seconds * float64(time.Second))
		if offset >= o.WarmUp+o.Duration {
			break
		}
		time.Sleep(offset - time.Since(startTime))
		payments.Go(func() {
			err := sendPayment()
			latency := time.Since(startTime) - offset
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				if latency, stream.FailureCount = math.MaxInt64, stream.FailureCount+1; stream.FirstError == nil {
					stream.FirstError = err
				}
			}
			if offset >= o.WarmUp {
				latencies = append(latencies, latency)
			}
		})
	}
	payments.Wait()
	if slices.Sort(latencies); len(latencies) > 0 {
		stream.P50, stream.P99, stream.Max = latencies[len(latencies)/2], latencies[len(latencies)*99/100], latencies[len(latencies)-1]
	}
	return stream
}

func generateUETR() string {
	var b [16]byte
	rand.Read(b[:])
	b[6], b[8] = b[6]&0x0f|0x40, b[8]&0x3f|0x80
	return fmt.Sprintf("%x-%x-%x-%x-%x", b[:4], b[4:6], b[6:8], b[8:10], b[10:])
}

func (o *Options) postMessage(ctx context.Context, format messageFormat) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, o.URL+format.path, bytes.NewReader(fmt.Appendf(nil, format.template, generateUETR())))
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+o.Token)
	response, err := o.transports[mathrand.IntN(transportCount)].RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && !bytes.Contains(body, []byte(format.settledMarker)) {
		err = fmt.Errorf("the gateway answered %s: %s", response.Status, body)
	}
	return err
}

func (o *Options) settleDirectly(ctx context.Context, asset types.Asset) error {
	transfer := types.Transfer{Debit: debitAccount, Credit: creditAccount, Amount: 1, Asset: asset, Reference: generateUETR()}
	results, err := o.Client.Settle(ctx, client.Transfer{Firm: firm, Transfer: transfer})
	if err == nil && results[0].Status != types.StatusSettled.String() {
		err = errors.Join(fmt.Errorf("a payment through the SDK is %s", results[0].Status), results[0].Err)
	}
	return err
}
