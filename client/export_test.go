package client

// SetConvictedFirms changes the witness rule as the end of a survey does.
func (c *Client) SetConvictedFirms(firms ...string) {
	c.witnesses.mutex.Lock()
	defer c.witnesses.mutex.Unlock()
	c.witnesses.convictedFirms, c.witnesses.validators = firms, nil
}
