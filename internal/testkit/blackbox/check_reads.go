package blackbox

// checkReads checks that no read is older than an acknowledgement or a read that ended before its start,
// and that lookups agree with the acknowledgements.
func (c *checker) checkReads() {
	for _, read := range c.record.Reads {
		known := c.progress.getHeightBefore(read.Start)
		if read.ReferenceNumber == 0 {
			if c.Counts["balance_reads"]++; read.Height < known {
				c.addViolation(CurrentReads, "%s answered with height %d at %v, after height %d was final", read.Validator, read.Height, read.Start, known)
			}
			continue
		}
		c.Counts["lookups"]++
		var expected Answer
		if history := c.references[read.ReferenceNumber]; history != nil && history.execution != nil {
			expected = history.getAnswer()
		}
		switch {
		case read.Answer == expected:
		case read.Answer.Height != 0:
			c.addViolation(ExactlyOnce, "%s found reference %d as %+v, its submitter got %+v", read.Validator, read.ReferenceNumber, read.Answer, expected)
		case expected.Height <= known:
			c.addViolation(CurrentReads, "%s did not find reference %d of height %d at %v, after height %d was final",
				read.Validator, read.ReferenceNumber, expected.Height, read.Start, known)
		}
	}
}
