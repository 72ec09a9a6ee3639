package multihash

import "testing"

// forEachPath runs test with each extension that the processor has, and with none.
func forEachPath[T interface{ Run(string, func(T)) bool }](t T, test func(T)) {
	isSHASupported, isAVX2Supported, isAVX512Supported := hasSHA, hasAVX2, hasAVX512
	hasSHA, hasAVX2, hasAVX512 = false, false, false
	t.Run("plain", test)
	if hasSHA, hasAVX2 = isSHASupported, isAVX2Supported; hasSHA || hasAVX2 {
		t.Run("sha", test)
	}
	if hasAVX512 = isAVX512Supported; hasAVX512 {
		t.Run("avx512", test)
	}
}

func TestHashMessagesAllocatesNothing(t *testing.T) {
	messages, digests := newMessages(40, func(int) int { return 100 }), make([][32]byte, 40)
	if count := testing.AllocsPerRun(10, func() { HashMessages256(digests, messages) }); count != 0 {
		t.Errorf("a call allocates %v times, expected 0", count)
	}
}
