package bench

import (
	"fmt"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/ledgermodel"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// minExpiryLatency is waitDuration with an allowance for the clocks, and for the two block intervals before its deadline in which a new row expires.
const minExpiryLatency = waitDuration / 2

// modelQueue checks the rows that can wait. It takes the set that each block settles from the results, because that is a heuristic's choice.
type modelQueue struct {
	workload *workload
	model    ledgermodel.Ledger
	// heights are those of settledSets that the model has not applied, in order.
	heights     []types.Height
	settledSets map[types.Height][]ledgermodel.Transfer
	ends        []result
	// queuedRows has, for each debit account, the indexes of the rows that the model has queued. Some may have ended.
	queuedRows map[types.AccountID][]int
}

// newModelQueue checks that each waiting row has one end, at a later position of its own.
func newModelQueue(w *workload, model ledgermodel.Ledger, results, ends []result) (*modelQueue, error) {
	q := &modelQueue{workload: w, model: model, settledSets: map[types.Height][]ledgermodel.Transfer{}, ends: ends, queuedRows: map[types.AccountID][]int{}}
	endRows := make(map[types.Position]int, w.waitCount)
	for index := range ends {
		if results[index].getStatus() != client.StatusWaiting {
			continue
		}
		end := &ends[index]
		if end.getPosition().Compare(results[index].getPosition()) <= 0 {
			return nil, fmt.Errorf("row %d is waiting, and has no end at a later position", index+1)
		}
		if other, isUsed := endRows[end.getPosition()]; isUsed {
			return nil, fmt.Errorf("the ends of rows %d and %d have one position", other+1, index+1)
		}
		endRows[end.getPosition()] = index
		if err := q.addEnd(index, end); err != nil {
			return nil, err
		}
	}
	return q, nil
}

func (q *modelQueue) addEnd(index int, end *result) error {
	if end.getStatus() == statusExpired && end.latencyMs >= float32(minExpiryLatency.Milliseconds()) {
		return nil
	}
	if end.getStatus() != client.StatusSettled {
		return fmt.Errorf("row %d ended as %s after %v, expected settled, or expired after %v", index+1, end.getStatus(), time.Duration(end.latencyMs)*time.Millisecond, waitDuration)
	}
	if order, isListed := slices.BinarySearch(q.heights, end.height); !isListed {
		q.heights = slices.Insert(q.heights, order, end.height)
	}
	q.settledSets[end.height] = append(q.settledSets[end.height], q.workload.getModelTransfer(index))
	return nil
}

// executeRow checks the result of a row that can wait.
func (q *modelQueue) executeRow(index int, actual *result) error {
	if actual.getStatus() == statusExpired {
		return q.addEnd(index, actual)
	}
	if debit := q.workload.rows[index].debit; actual.getStatus() == client.StatusWaiting {
		// Only protocol 5 queues such a row, and the results do not name the protocol. So it may also have settled.
		isOvertaking := q.overtakesFundedRows(index, actual.getPosition())
		if q.queuedRows[debit] = append(q.queuedRows[debit], index); isOvertaking {
			return nil
		}
	}
	expected := q.model.ExecuteOrQueue([]ledgermodel.Transfer{q.workload.getModelTransfer(index)})[0]
	switch {
	case actual.getStatus() == expected:
		return nil
	case expected == ledgermodel.Waiting && actual.hasTimedOut(): // A second submission returns the row's end.
		return q.addEnd(index, actual)
	}
	return fmt.Errorf("row %d has status %s, but the model gives %s", index+1, actual.getStatus(), expected)
}

// overtakesFundedRows reports whether the row at index is funded, and would leave its account less than the sum of the
// rows that are open at position and that each fit the balance.
func (q *modelQueue) overtakesFundedRows(index int, position types.Position) bool {
	next := &q.workload.rows[index]
	q.queuedRows[next.debit] = slices.DeleteFunc(q.queuedRows[next.debit], func(queued int) bool { return q.ends[queued].getPosition().Compare(position) < 0 })
	balance := types.Amount(q.model[uint64(next.debit)].Balance)
	if next.amount > balance {
		return false
	}
	remaining := balance - next.amount
	for _, queued := range q.queuedRows[next.debit] {
		if amount := q.workload.rows[queued].amount; amount <= balance {
			if amount > remaining {
				return true
			}
			remaining -= amount
		}
	}
	return false
}

// settleEndsBelow applies the closing step of each block below height.
func (q *modelQueue) settleEndsBelow(height types.Height) error {
	for ; len(q.heights) > 0 && q.heights[0] < height; q.heights = q.heights[1:] {
		if err := q.model.SettleSet(q.settledSets[q.heights[0]]); err != nil {
			return fmt.Errorf("height %d: %w", q.heights[0], err)
		}
	}
	return nil
}
