package client

import "github.com/zuvaro-exchange-union/zuvaro/internal/base/referencefile"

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

// GetPendingRowCount returns the number of rows of the firm with name that have no result.
func (c *Client) GetPendingRowCount(name string) int {
	return int(c.firms[name].pendingRowCount.Load())
}
