package zuvarov1

// GetFeedSide returns the bit of an entry in its byte of FeedBlock.Sides.
func GetFeedSide(isDebit bool) byte {
	if isDebit {
		return 1
	}
	return 2
}
