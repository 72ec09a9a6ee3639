package schedule

// GetCommittee returns count distinct validators, or all of them if there are fewer, that collect the votes of a large
// set. Within an epoch it changes only with who is available, so their links stay in use.
func (v *View) GetCommittee(count int) []int {
	return v.extendCollectors(nil, uint64(v.Parameters.EpochLength.GetEpoch(v.GetHeight()))*heightStep, count)
}
