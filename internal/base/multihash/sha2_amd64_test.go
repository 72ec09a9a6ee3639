package multihash

import "testing"

// forEachPath runs test without AVX-512, and with it if the processor has it.
func forEachPath[T interface{ Run(string, func(T)) bool }](t T, test func(T)) {
	isSupported := hasAVX512
	defer func() { hasAVX512 = isSupported }()
	hasAVX512 = false
	t.Run("plain", test)
	if hasAVX512 = isSupported; isSupported {
		t.Run("avx512", test)
	}
}

func TestHashMessagesAllocatesNothing(t *testing.T) {
	messages, digests := newMessages(40, func(int) int { return 100 }), make([][32]byte, 40)
	if count := testing.AllocsPerRun(10, func() { HashMessages256(digests, messages) }); count != 0 {
		t.Errorf("a call allocates %v times, expected 0", count)
	}
}
