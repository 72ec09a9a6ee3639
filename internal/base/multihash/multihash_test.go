package multihash

import (
	"crypto/sha256"
	"crypto/sha512"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

// newMessages returns messages that lie next to each other in random bytes.
func newMessages(count int, getLength func(index int) int) (messages [][]byte) {
	random := rand.NewChaCha8([32]byte{byte(count)})
	for index := range count {
		data := make([]byte, getLength(index)+256)
		_, _ = random.Read(data)
		messages = append(messages, data[1:len(data)-255])
	}
	return messages
}

func requireStandardDigests(t *testing.T, messages [][]byte) {
	t.Helper()
	shortDigests, longDigests := make([][32]byte, len(messages)+1), make([][64]byte, len(messages)+1)
	HashMessages256(shortDigests, messages)
	HashMessages512(longDigests, messages)
	for index, message := range messages {
		if shortDigests[index] != sha256.Sum256(message) || longDigests[index] != sha512.Sum512(message) {
			t.Fatalf("a digest of message %d of %d, with %d bytes, differs from the standard library's", index, len(messages), len(message))
		}
	}
	if shortDigests[len(messages)] != [32]byte{} || longDigests[len(messages)] != [64]byte{} {
		t.Fatalf("hashing %d messages wrote a further digest", len(messages))
	}
}

func TestHashMessagesEqualsTheStandardLibrary(t *testing.T) {
	forEachPath(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(1, 2))
		requireStandardDigests(t, make([][]byte, 20))
		requireStandardDigests(t, newMessages(3, func(index int) int { return 150_000 + 777*index }))
		for length := range 400 {
			requireStandardDigests(t, newMessages(17, func(int) int { return length }))
		}
		for count := range 100 {
			requireStandardDigests(t, newMessages(count, func(int) int { return random.IntN(2 << random.IntN(16)) }))
		}
	})
}

func FuzzHashMessages(f *testing.F) {
	f.Add([]byte{0, 55, 56, 63, 64, 111, 112, 119, 120, 127, 128, 255}, uint8(0))
	f.Fuzz(func(t *testing.T, lengths []byte, extraLength uint8) {
		messages := newMessages(min(len(lengths), 40), func(index int) int { return int(lengths[index]) + index%3*int(extraLength) })
		forEachPath(t, func(t *testing.T) { requireStandardDigests(t, messages) })
	})
}

func TestHashPairsEqualsSHA256AndStaysInBounds(t *testing.T) {
	pairCounts := []int{511, 512, 528, 1023, 1024, 1025, 2049}
	for pairCount := range 70 {
		pairCounts = append(pairCounts, pairCount)
	}
	forEachPath(t, func(t *testing.T) {
		for _, pairCount := range pairCounts {
			children, expected := make([][32]byte, 0, 2*pairCount), make([][32]byte, pairCount+1)
			for index, pair := range newMessages(pairCount, func(int) int { return 64 }) {
				children, expected[index] = append(children, [32]byte(pair), [32]byte(pair[32:])), sha256.Sum256(pair)
			}
			parents := make([][32]byte, pairCount+1)
			HashPairs(parents[:pairCount], children)
			HashPairs(children[:pairCount], children)
			if !slices.Equal(parents, expected) || !slices.Equal(children[:pairCount], expected[:pairCount]) {
				t.Fatalf("the parents of %d pairs differ from SHA-256, or a further one was written", pairCount)
			}
		}
	})
}

func BenchmarkHashPairs(b *testing.B) {
	forEachPath(b, func(b *testing.B) {
		for _, pairCount := range []int{1, 7, 8, 16, 128} {
			b.Run(fmt.Sprint("pairs=", pairCount), func(b *testing.B) {
				parents, children := make([][32]byte, pairCount), make([][32]byte, 2*pairCount)
				for b.Loop() {
					HashPairs(parents, children)
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*pairCount), "ns/node")
			})
		}
	})
}

func BenchmarkHashMessages(b *testing.B) {
	forEachPath(b, func(b *testing.B) {
		for _, size := range []struct{ bitCount, count, length int }{
			{256, 128, 36}, {256, 128, 80}, {256, 128, 240}, {256, 7, 80}, {256, 7, 4096}, {256, 16, 4096}, {512, 2, 144}, {512, 64, 144},
		} {
			b.Run(fmt.Sprintf("sha%d/messages=%d/bytes=%d", size.bitCount, size.count, size.length), func(b *testing.B) {
				messages := newMessages(size.count, func(int) int { return size.length })
				shortDigests, longDigests := make([][32]byte, size.count), make([][64]byte, size.count)
				for b.Loop() {
					if size.bitCount == 256 {
						HashMessages256(shortDigests, messages)
					} else {
						HashMessages512(longDigests, messages)
					}
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*size.count), "ns/message")
			})
		}
	})
}
