package ledger

// EncodeWithClosingIndex returns what a faulty peer serves: r, which it changes, with the closing step at index.
func (r *Results) EncodeWithClosingIndex(index int) []byte {
	r.setClosingIndex(index)
	return r.Encode()
}

// GetVisitedAccountCount returns the number of accounts that the execution has loaded in its last step.
func (e *Execution) GetVisitedAccountCount() int { return e.accounts.usedCount }
