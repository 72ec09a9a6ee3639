package client

import (
	"net/http"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/referencefile"
	"github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1/zuvarov1connect"
)

// SetConvictedFirms changes the witness rule as the end of a survey does.
func (c *Client) SetConvictedFirms(firms ...string) {
	c.witnesses.mutex.Lock()
	defer c.witnesses.mutex.Unlock()
	c.witnesses.convictedFirms, c.witnesses.validators = firms, nil
}

// GetCheckFailureCount returns the number of consecutive reference lookups of the firm with name that have failed.
func (c *Client) GetCheckFailureCount(name string) int {
	queue := &c.firms[name].checks
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	return queue.failureCount
}

// SetEarlierReferences gives the firm with name the reference file of a predecessor chain. Call it while no row is pending.
func (c *Client) SetEarlierReferences(name string, file referencefile.File) {
	c.firms[name].earlierReferences = file
}

// GetPendingRowCount returns the number of rows that have no result.
func (c *Client) GetPendingRowCount() int { return int(c.pendingRowCount.Load()) }

// SetHTTPClient makes the node at index use httpClient. Call it before the first request.
func (c *Client) SetHTTPClient(index int, httpClient *http.Client) {
	n := c.pool.nodes[index]
	n.Ledger = zuvarov1connect.NewLedgerServiceClient(httpClient, n.URL)
	n.Chain = zuvarov1connect.NewChainServiceClient(httpClient, n.URL)
	n.Evidence = zuvarov1connect.NewEvidenceServiceClient(httpClient, n.URL)
}

// EndLinger is Flush without the wait.
func (c *Client) EndLinger() { c.dispatcher.endLinger() }

// ExpectMisses makes the firm with name submit first whenever an own node is healthy, whatever that node answers.
func (c *Client) ExpectMisses(name string) {
	c.firms[name].ownChecks.missTime.advanceTo(time.Now().Add(time.Hour))
}

// AddEntry is addEntry.
func (l *StatementLine) AddEntry() { l.addEntry() }

// HasSeenChainStall reports whether the client has ever found the chain stalled.
func (c *Client) HasSeenChainStall() bool { return !c.stalls.chainStallTime.getTime().IsZero() }

// RecordStallAndFailure marks the chain as stalled, and records err as the latest failed delivery of the firm with name.
func (c *Client) RecordStallAndFailure(name string, err error) {
	c.stalls.isStalled.Store(true)
	c.firms[name].queue.latestFailure.Store(&timedError{err, time.Now()})
}
