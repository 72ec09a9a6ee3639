//go:build !linux || !amd64

package crypto

func hashLeadingPairs(_, _ []Hash) int { return 0 }
