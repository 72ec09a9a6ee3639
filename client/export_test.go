package client

// TreatTimeoutAsDefault makes Options.Timeout, which a test has shortened, act as the default does.
func (c *Client) TreatTimeoutAsDefault() { c.hasExplicitTimeout = false }
