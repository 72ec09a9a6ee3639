package client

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
