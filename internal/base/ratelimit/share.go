package ratelimit

// FitsFairShare reports whether an owner that holds ownerBytes may add cost bytes to a shared buffer. An owner may hold
// as much as stays free, so n busy owners get 1/(n+1) of limit each, and a further owner always finds space.
func FitsFairShare(cost, ownerBytes, totalBytes, limit int) bool {
	freeBytes := limit - totalBytes
	return cost <= freeBytes && ownerBytes < freeBytes
}
