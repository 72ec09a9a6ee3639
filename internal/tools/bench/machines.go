package bench

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"
	"unique"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/wait"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// A run from several machines has one coordinator, which listens, and workers, which join it. Each replays the
// rows of its firms. A worker sends a joinMessage, gets a startMessage, and ends with a partReport.

const (
	// joinMessageTimeout bounds the wait for the first message of a connection.
	joinMessageTimeout = 10 * time.Second
	dialRetryDelay     = 200 * time.Millisecond
)

type joinMessage struct {
	// RunID differs between machines with another devnet, workload or reference prefix.
	RunID types.Hash
	Firms []types.FirmID
}

// startMessage starts the replay when it arrives, so the machines' clocks need not agree.
type startMessage struct {
	// Refusal is empty unless the coordinator refuses the worker.
	Refusal string
}

// partReport holds what one machine measured.
type partReport struct {
	// Results has one element for each row of the machine's firms, in row order. The coordinator leaves its own empty.
	Results []reportedResult
	// Ends has the end of each of those rows whose result is waiting.
	Ends                           []reportedResult
	SignatureCount, SignedRowCount uint64
	LoadCPUTime                    time.Duration
	FirstError                     string
	HasRepeat                      bool
}

type reportedResult struct {
	Status    string
	Height    types.Height
	Index     uint32
	LatencyMs float32
}

func newReportedResult(r *result) reportedResult {
	return reportedResult{r.getStatus(), r.height, r.index, r.latencyMs}
}

func (r *reportedResult) convertToResult() result {
	return result{unique.Make(r.Status), r.Height, r.Index, r.LatencyMs}
}

// peerLink is the connection between the coordinator and one worker.
type peerLink struct {
	connection net.Conn
	encoder    *gob.Encoder
	decoder    *gob.Decoder
	// firms are those of the worker.
	firms []types.FirmID
}

// newPeerLink closes connection when ctx ends.
func newPeerLink(ctx context.Context, connection net.Conn) *peerLink {
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	return &peerLink{connection: connection, encoder: gob.NewEncoder(connection), decoder: gob.NewDecoder(connection)}
}

func (r *runner) computeRunID() types.Hash {
	w := r.replay.workload
	return crypto.HashBytes(fmt.Appendf(nil, "%s %d %v %s", r.cluster.Genesis.GetChainID(), len(w.rows), r.replay.getDuration(), crypto.HashBytes([]byte(w.references))))
}

// acceptWorkers waits until every firm has exactly one machine. A worker that does not fit is refused, and may join again.
func (r *runner) acceptWorkers(ctx context.Context) error {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", r.ListenAddress)
	if err != nil {
		return err
	}
	defer listener.Close()
	joinContext, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	context.AfterFunc(joinContext, func() { _ = listener.Close() })
	runID, assignedFirms := r.computeRunID(), slices.Clone(r.replay.localFirms)
	for len(assignedFirms) < len(r.replay.firms) {
		r.logf("waiting on %s for the machines of %d firms", listener.Addr(), len(r.replay.firms)-len(assignedFirms))
		connection, err := listener.Accept()
		if err != nil {
			return fmt.Errorf("only %d of %d firms have a machine: %w", len(assignedFirms), len(r.replay.firms), errors.Join(joinContext.Err(), err))
		}
		worker := newPeerLink(ctx, connection)
		if err := worker.readJoinMessage(runID, r.replay.firms, assignedFirms); err != nil {
			r.logf("refused %s: %v", connection.RemoteAddr(), err)
			_ = worker.encoder.Encode(startMessage{Refusal: err.Error()}) // The refusal is logged here too.
			_ = connection.Close()
			continue
		}
		r.workers, assignedFirms = append(r.workers, worker), append(assignedFirms, worker.firms...)
	}
	return nil
}

func (l *peerLink) readJoinMessage(runID types.Hash, firmNames []string, assignedFirms []types.FirmID) error {
	var message joinMessage
	if err := errors.Join(l.connection.SetReadDeadline(time.Now().Add(joinMessageTimeout)), l.decoder.Decode(&message), l.connection.SetReadDeadline(time.Time{})); err != nil {
		return err
	}
	if message.RunID != runID {
		return errors.New("the machine has another devnet, workload or --reference-prefix")
	}
	for index, firm := range message.Firms {
		if int(firm) >= len(firmNames) {
			return fmt.Errorf("firm id %d is not in the genesis", firm)
		}
		if slices.Contains(assignedFirms, firm) || slices.Contains(message.Firms[:index], firm) {
			return fmt.Errorf("firm %s is in the --firms of another machine", firmNames[firm])
		}
	}
	l.firms = message.Firms
	return nil
}

func (r *runner) startWorkers() error {
	for _, worker := range r.workers {
		if err := worker.encoder.Encode(startMessage{}); err != nil {
			return fmt.Errorf("start the machine at %s: %w", worker.connection.RemoteAddr(), err)
		}
	}
	return nil
}

// mergeWorkerReports waits for every worker, and adds its results to those of the replay.
func (r *runner) mergeWorkerReports() ([]partReport, error) {
	reports := make([]partReport, len(r.workers))
	for index, worker := range r.workers {
		report, address := &reports[index], worker.connection.RemoteAddr()
		if err := worker.decoder.Decode(report); err != nil {
			return nil, fmt.Errorf("read the results of the machine at %s: %w", address, err)
		}
		rows := r.replay.listRows(worker.firms)
		if len(report.Results) != len(rows) {
			return nil, fmt.Errorf("the machine at %s sent %d results for %d rows", address, len(report.Results), len(rows))
		}
		for offset, reported := range report.Results {
			r.replay.results[rows[offset]] = reported.convertToResult()
			if reported.Status == client.StatusWaiting && len(report.Ends) > 0 && r.replay.ends != nil {
				r.replay.ends[rows[offset]], report.Ends = report.Ends[0].convertToResult(), report.Ends[1:]
			}
		}
		if report.HasRepeat {
			r.replay.firstError.CompareAndSwap(nil, new(fmt.Errorf("machine at %s: %w", address, errRepeat)))
		} else if report.FirstError != "" {
			r.replay.firstError.CompareAndSwap(nil, new(fmt.Errorf("machine at %s: %s", address, report.FirstError)))
		}
	}
	return reports, nil
}

// runWorker replays the rows of the machine's firms, and sends their results to the coordinator.
func (r *runner) runWorker(ctx context.Context) error {
	coordinator, err := r.dialCoordinator(ctx)
	if err != nil {
		return err
	}
	var start startMessage
	if err := errors.Join(coordinator.encoder.Encode(joinMessage{r.computeRunID(), r.replay.localFirms}), coordinator.decoder.Decode(&start)); err != nil {
		return fmt.Errorf("wait for the start at %s: %w", r.JoinAddress, err)
	}
	if start.Refusal != "" {
		return fmt.Errorf("%s refused this machine: %s", r.JoinAddress, start.Refusal)
	}
	r.logf("replaying the rows of %d firms", len(r.replay.localFirms))
	report, err := r.replayLocalRows(ctx, time.Now())
	if err == nil {
		err = r.submitter.resolveUnknownRows(ctx)
	}
	if err != nil {
		return err
	}
	for _, row := range r.replay.listRows(r.replay.localFirms) {
		answer := &r.replay.results[row]
		report.Results = append(report.Results, newReportedResult(answer))
		if answer.getStatus() == client.StatusWaiting {
			report.Ends = append(report.Ends, newReportedResult(&r.replay.ends[row]))
		}
	}
	if cause := r.replay.firstError.Load(); cause != nil {
		report.FirstError, report.HasRepeat = (*cause).Error(), errors.Is(*cause, errRepeat)
	}
	if err := coordinator.encoder.Encode(report); err != nil {
		return fmt.Errorf("send the results to %s: %w", r.JoinAddress, err)
	}
	r.logf("sent %d results to %s, which checks them", len(report.Results), r.JoinAddress)
	return nil
}

func (r *runner) dialCoordinator(ctx context.Context) (*peerLink, error) {
	r.logf("joining %s", r.JoinAddress)
	dialContext, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for {
		connection, err := new(net.Dialer).DialContext(dialContext, "tcp", r.JoinAddress)
		if err == nil {
			return newPeerLink(ctx, connection), nil
		}
		if wait.ForDelay(dialContext, dialRetryDelay) != nil {
			return nil, fmt.Errorf("join %s: %w", r.JoinAddress, err)
		}
	}
}

// summarizeMachines returns the latencies of each machine's rows, or nil for a run from one machine.
func (r *runner) summarizeMachines() []PartSummary {
	if len(r.workers) == 0 {
		return nil
	}
	firmLists := [][]types.FirmID{r.replay.localFirms}
	for _, worker := range r.workers {
		firmLists = append(firmLists, worker.firms)
	}
	slices.SortFunc(firmLists, slices.Compare)
	return r.replay.summarizeParts(firmLists)
}
