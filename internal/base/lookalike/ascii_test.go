package lookalike

import (
	"bytes"
	"strings"
	"testing"
)

func checkWordFunctions(t *testing.T, text string) {
	t.Helper()
	isPrintable, mayBeExtended := true, false
	for _, character := range []byte(text) {
		isPrintable, mayBeExtended = isPrintable && ' ' <= character && character <= '~', mayBeExtended || character > 0x7f || character == '`'
	}
	if IsPlainASCII(text) != (isPrintable && !mayBeExtended) || MayHaveExtendedSpelling(text) != mayBeExtended {
		t.Fatalf("%q: IsPlainASCII or MayHaveExtendedSpelling is wrong; printable %t, may be extended %t", text, isPrintable, mayBeExtended)
	}
	if folded, expected := AppendFolded([]byte("x"), text), appendReplacedForm([]byte("x"), text); !bytes.Equal(folded, expected) {
		t.Fatalf("%q folds to %q, expected %q", text, folded, expected)
	}
}

func TestWordFunctionsAgreeWithBytewiseOnesForEveryByteAtEveryOffset(t *testing.T) {
	for _, pattern := range []string{"0", "7", "Az", "~!", "'", "=", "_", "\xff"} {
		for _, length := range []int{1, 2, 7, 8, 9, 17, 63} {
			for offset := range length {
				text := []byte(strings.Repeat(pattern, length)[:length])
				for character := range 256 {
					text[offset] = byte(character)
					checkWordFunctions(t, string(text))
				}
			}
		}
	}
}

func FuzzWordFunctions(f *testing.F) {
	for _, text := range []string{"", `="0012,50"`, "+007.50", "'00001234567", "B88B28E1-cf42-408e-a48b-28e1cf4208e4"} {
		f.Add(text)
	}
	f.Fuzz(checkWordFunctions)
}
