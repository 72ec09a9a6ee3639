package blackbox

import (
	"encoding/json"
	"errors"
	"fmt"
	"runtime"
	"sync"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// receiptCollector builds and decodes the receipt file of every acknowledged row, and checks its outcome
// and Merkle proof. Receipts of one block share their certificates, so it keeps one file for each distinct
// pair, whose signatures Check verifies.
type receiptCollector struct {
	record  *Record
	workers sync.WaitGroup

	mutex             sync.Mutex
	hasWork           *sync.Cond
	queue             []acknowledgement
	isFinished        bool
	seenConfirmations map[string]bool
	receipts          []Receipt
	checkedCount      int
}

type acknowledgement struct {
	submission      *Submission
	submissionIndex int
	results         []client.Result
}

// startReceiptCollector leaves half of the cores to the clients; the queue absorbs any backlog.
func startReceiptCollector(record *Record) *receiptCollector {
	c := &receiptCollector{record: record, seenConfirmations: map[string]bool{}}
	c.hasWork = sync.NewCond(&c.mutex)
	for range max(1, runtime.GOMAXPROCS(0)/2) {
		c.workers.Go(func() {
			for next, isFound := c.takeNext(); isFound; next, isFound = c.takeNext() {
				for rowIndex := range next.results {
					c.collectReceipt(next, rowIndex)
				}
			}
		})
	}
	return c
}

// add never blocks.
func (c *receiptCollector) add(submission *Submission, submissionIndex int, results []client.Result) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.queue = append(c.queue, acknowledgement{submission, submissionIndex, results})
	c.hasWork.Signal()
}

func (c *receiptCollector) takeNext() (next acknowledgement, isFound bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for len(c.queue) == 0 {
		if c.isFinished {
			return next, false
		}
		c.hasWork.Wait()
	}
	next, c.queue[0], c.queue = c.queue[0], acknowledgement{}, c.queue[1:]
	return next, true
}

func (c *receiptCollector) collectReceipt(source acknowledgement, rowIndex int) {
	data, _ := source.results[rowIndex].BuildReceiptFile() // After an error, the empty file is kept and rejected.
	file, err := c.record.decodeReceipt(data, source.submission, rowIndex)
	var confirmation []byte
	if err == nil {
		confirmation = file.GetConfirmation().AppendTo(nil)
		for _, proof := range file.EpochProofs {
			confirmation = proof.AppendTo(confirmation)
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.checkedCount++
	if err != nil || !c.seenConfirmations[string(confirmation)] {
		c.seenConfirmations[string(confirmation)] = true
		c.receipts = append(c.receipts, Receipt{source.submissionIndex, rowIndex, data})
	}
}

// finish waits for the backlog, and returns the kept files and the number of all checked ones.
func (c *receiptCollector) finish() ([]Receipt, int) {
	c.mutex.Lock()
	c.isFinished = true
	c.hasWork.Broadcast()
	c.mutex.Unlock()
	c.workers.Wait()
	return c.receipts, c.checkedCount
}

// decodeReceipt checks that data places the row, with its answer, under the file's results root. It
// verifies no signature, and leaves the strict parser, which is eight times slower, to the kept files.
func (r *Record) decodeReceipt(data []byte, submission *Submission, rowIndex int) (*verify.ProofFile, error) {
	file := new(verify.ProofFile)
	err := json.Unmarshal(data, file)
	if err != nil || file.Receipt == nil {
		return nil, errors.Join(errors.New("the file is no receipt"), err)
	}
	receipt, row, answer := file.Receipt, submission.Rows[rowIndex], submission.Answers[rowIndex]
	outcome := &receipt.Outcome
	expected := types.Transfer{
		Debit: row.Debit, Credit: row.Credit, Amount: row.Amount, Asset: outcome.Transfer.Asset, Reference: r.getReference(row),
	}
	isRow := outcome.Transfer == expected && outcome.Firm == row.Firm && expected.Asset.GetCode() == r.AssetCodes[row.AssetIndex]
	isInGroup := int(max(outcome.GroupSize, 1)) == len(submission.Rows) && int(outcome.GroupIndex) == rowIndex
	if !isRow || !isInGroup || outcome.Status.String() != answer.Status || file.GetHeight() != answer.Height || receipt.Index != answer.Index {
		return nil, fmt.Errorf("it proves %+v at height %d, index %d; expected %+v with %+v", *outcome, file.GetHeight(), receipt.Index, row, answer)
	}
	_, err = file.GetConfirmation().VerifyOutcomes([]types.Outcome{*outcome},
		verify.RangeProof{FirstIndex: receipt.Index, OutcomeCount: receipt.OutcomeCount, Hashes: receipt.Proof})
	return file, err
}
