package crypto

/*
#cgo noescape hashtree_sha256_avx512_x16
#cgo nocallback hashtree_sha256_avx512_x16
#include <stdint.h>

// From hashtree.h. The bindings link the library, but always select its SHA-NI function.
void hashtree_sha256_avx512_x16(unsigned char *output, const unsigned char *input, uint64_t count);
*/
import "C"

import "github.com/klauspost/cpuid/v2"

const (
	avx512LaneCount = 16
	zen5Family      = 0x1a
	// maxPairsPerCall keeps a call below 20 us, after which the runtime may hand its processor to another thread.
	maxPairsPerCall = 32 * avx512LaneCount
)

// On Zen 5, AVX-512 is up to twice as fast as SHA-NI (journal/hashing.md). No other processor was measured:
// Zen 4 has half the vector width, and Intel's would need a VZEROUPPER that the function lacks.
var isAVX512Preferred = cpuid.CPU.VendorID == cpuid.AMD && cpuid.CPU.Family >= zen5Family &&
	cpuid.CPU.Supports(cpuid.AVX512F, cpuid.AVX512VL, cpuid.AVX512BW, cpuid.AVX512DQ)

// hashLeadingPairs is HashPairs for as many pairs as fill all AVX-512 lanes. It returns their number.
func hashLeadingPairs(parents, children []Hash) int {
	if !isAVX512Preferred {
		return 0
	}
	pairCount := min(len(parents), len(children)/2) / avx512LaneCount * avx512LaneCount
	for first := 0; first < pairCount; first += maxPairsPerCall {
		C.hashtree_sha256_avx512_x16((*C.uchar)(&parents[first][0]), (*C.uchar)(&children[2*first][0]), C.uint64_t(min(pairCount-first, maxPairsPerCall)))
	}
	return pairCount
}
