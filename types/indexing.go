package types

import "slices"

// GetIndexingFirms returns the firms whose nodes keep the reference index of firm: firm itself, then
// two other genesis firms, or fewer if there are not enough. The result never changes, because it
// depends only on genesisFirmCount >= 1. The three are a third of the genesis list apart, so that the
// largest firms, which tend to be listed together, do not share index nodes.
func GetIndexingFirms(firm FirmID, genesisFirmCount int) []FirmID {
	firms := []FirmID{firm}
	stride := max(1, genesisFirmCount/3)
	for step := 1; step <= 2; step++ {
		if other := FirmID((int(firm) + step*stride) % genesisFirmCount); !slices.Contains(firms, other) {
			firms = append(firms, other)
		}
	}
	return firms
}
