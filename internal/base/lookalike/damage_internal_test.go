package lookalike

import (
	"math/rand/v2"
	"strings"
	"testing"
)

func TestDatePrefilterExcludesNoDate(t *testing.T) {
	parts := []string{"1", "09", "12", "27", "2027", "00042", "-", "/", ".", ". ", " ", ":", "Mar", "мар", "a", "年", "月", "日", " 12:30", " PM"}
	const numberCount = 6
	random, dateCount := rand.New(rand.NewPCG(1, 2)), 0
	for range 300_000 {
		var builder strings.Builder
		for count := range 2 + random.IntN(5) {
			builder.WriteString(parts[random.IntN([]int{numberCount, len(parts)}[min(count, 1)])])
		}
		if text := builder.String(); len(text) <= maxDateLength && matchesDatePattern(text) {
			if dateCount++; !isFormattedDate(text) {
				t.Errorf("the prefilter excludes %q", text)
			}
		}
	}
	if dateCount < 100 {
		t.Errorf("%d of the texts are dates, expected at least 100", dateCount)
	}
}

func BenchmarkCheckDamage(b *testing.B) {
	for _, reference := range []string{"1f3a9c0b77d2e415", "2027-000123", "INV-2027-000123", "0b9e6c1e-7d0a-4c43-9f5e-3a1d2b4c6e8f"} {
		b.Run(reference, func(b *testing.B) {
			for b.Loop() {
				_ = CheckDamage(reference)
			}
		})
	}
}
