package lookalike

import "encoding/binary"

// These functions examine eight bytes at once. A sum has its high bit set in each byte that has reached a bound. Only a
// byte above ASCII can carry into its neighbour, and that byte decides the result by itself.
const (
	wordSize = 8
	lowBits  = 0x0101010101010101
	highBits = 0x80 * lowBits
)

// loadWord returns the eight bytes of text from offset, or its last eight if fewer remain. It compiles to one load.
func loadWord(text string, offset int) uint64 {
	text = text[min(offset, len(text)-wordSize):]
	_ = text[wordSize-1]
	return uint64(text[0]) | uint64(text[1])<<8 | uint64(text[2])<<16 | uint64(text[3])<<24 |
		uint64(text[4])<<32 | uint64(text[5])<<40 | uint64(text[6])<<48 | uint64(text[7])<<56
}

// loadShortWord returns text, of less than eight bytes, padded with the digit 0.
func loadShortWord(text string) uint64 {
	word := uint64('0' * lowBits)
	for index := len(text) - 1; index >= 0; index-- {
		word = word<<8 | uint64(text[index])
	}
	return word
}

// markAtLeast sets the high bit of each ASCII byte of word that is at least bound.
func markAtLeast(word, bound uint64) uint64 { return word + (0x80-bound)*lowBits }

// markOutside sets the high bit of a byte if word has one that is not from first to '~'.
func markOutside(word, first uint64) uint64 {
	return word | markAtLeast(word, '~'+1) | ^markAtLeast(word, first)
}

func markExtended(word uint64) uint64 {
	return word | markAtLeast(word, '`')&^markAtLeast(word, '`'+1)
}

// MayHaveExtendedSpelling reports false only if text has no extended spelling: it is ASCII without a backquote.
func MayHaveExtendedSpelling(text string) bool {
	if len(text) < wordSize {
		return markExtended(loadShortWord(text))&highBits != 0
	}
	var marks uint64
	for offset := 0; offset < len(text); offset += wordSize {
		marks |= markExtended(loadWord(text, offset))
	}
	return marks&highBits != 0
}

// IsPlainASCII reports whether every byte of text is from ' ' to '~', and none is a backquote. Such a text has no
// control character and no extended spelling.
func IsPlainASCII(text string) bool {
	if len(text) < wordSize {
		word := loadShortWord(text)
		return (markOutside(word, ' ')|markExtended(word))&highBits == 0
	}
	var marks uint64
	for offset := 0; offset < len(text); offset += wordSize {
		word := loadWord(text, offset)
		marks |= markOutside(word, ' ') | markExtended(word)
	}
	return marks&highBits == 0
}

func lowerWord(word uint64) uint64 {
	return word | (markAtLeast(word, 'A')&^markAtLeast(word, 'Z'+1)&highBits)>>2
}

// lowerVisibleASCII writes text in lower case to destination, which has its length. The other results are arbitrary unless
// isVisible says that every byte is from '!' to '~'. hasNonNumeric says that one is above '9'.
func lowerVisibleASCII(destination []byte, text string) (isVisible, hasNonNumeric bool) {
	var outside, nonNumeric uint64
	if len(text) < wordSize {
		word := loadShortWord(text)
		outside, nonNumeric, word = markOutside(word, '!'), markAtLeast(word, '9'+1), lowerWord(word)
		for index := range destination {
			destination[index] = byte(word >> (8 * index))
		}
	} else {
		for offset := 0; offset < len(text); offset += wordSize {
			word := loadWord(text, offset)
			outside, nonNumeric = outside|markOutside(word, '!'), nonNumeric|markAtLeast(word, '9'+1)
			binary.LittleEndian.PutUint64(destination[min(offset, len(text)-wordSize):], lowerWord(word))
		}
	}
	return outside&highBits == 0, nonNumeric&highBits != 0
}
