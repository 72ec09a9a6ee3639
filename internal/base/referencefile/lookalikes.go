package referencefile

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// A reference file of a version below formatVersion lacks keys of lookalikes, and the genesis fixes it. Its lookalike file adds
// the missing keys. That is a reference file of formatVersion, then the SHA-256 of GenesisFirm.UsedReferencesHash and of that file.

// GetLookalikesName returns the name of the lookalike file of firm.
func GetLookalikesName(firm string) string { return firm + ".lookalikes" }

func newLookalikesHasher(firm *types.GenesisFirm) hash.Hash {
	hasher := sha256.New()
	hasher.Write(firm.UsedReferencesHash[:])
	return hasher
}

// ReadLookalikes is Read for the lookalike file of firm. It returns nil if there is none.
func ReadLookalikes(directory string, firm *types.GenesisFirm) ([]byte, error) {
	if firm.UsedReferencesHash.IsZero() {
		return nil, nil
	}
	data, err := loadFile(filepath.Join(directory, GetLookalikesName(firm.Name)))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return data, err
}

// WithLookalikes returns the file of firm with data, its lookalike file, which may be nil. It keeps data.
func (f File) WithLookalikes(data []byte, firm *types.GenesisFirm) (File, error) {
	if data == nil || !f.lacksExtendedKeys {
		return f, nil
	}
	hasher, size := newLookalikesHasher(firm), max(len(data)-sha256.Size, 0)
	if hasher.Write(data[:size]); size%entrySize != 1 || data[0] != formatVersion || !bytes.Equal(hasher.Sum(nil), data[size:]) {
		return f, fmt.Errorf("%s is damaged, or belongs to another chain; write it again with \"zuvaro founding lookalikes\"", GetLookalikesName(firm.Name))
	}
	f.lookalikes = &File{entries: data[1:size]}
	return f, nil
}

// Load reads and decodes the file of firm in directory, with its lookalike file if there is one.
func Load(directory string, firm *types.GenesisFirm) (File, error) {
	file, err := LoadWithoutLookalikes(directory, firm)
	if err != nil {
		return file, err
	}
	lookalikes, err := ReadLookalikes(directory, firm)
	if err != nil {
		return file, err
	}
	return file.WithLookalikes(lookalikes, firm)
}

// LoadWithoutLookalikes is Read and Decode.
func LoadWithoutLookalikes(directory string, firm *types.GenesisFirm) (File, error) {
	data, err := Read(directory, firm)
	if err != nil {
		return File{}, err
	}
	return Decode(data, firm)
}

// ErrLookalikesMissing means that a nil result of File.CheckUnused justifies no payment.
var ErrLookalikesMissing = errors.New("the firm's reference file lacks lookalikes, because release 0.2.0 or 0.3.0 exported its references; " +
	"write FIRM.lookalikes with \"zuvaro founding lookalikes\", and put it beside the genesis file")

// CheckCoverage returns ErrLookalikesMissing if the file needs a lookalike file and has none.
func (f File) CheckCoverage() error {
	if f.lacksExtendedKeys && f.lookalikes == nil {
		return ErrLookalikesMissing
	}
	return nil
}

// LookalikesBuilder builds the lookalike file of one reference file from the outcomes of the earlier chains.
type LookalikesBuilder struct {
	file    File
	builder Builder
	// isMatched marks the entries of file whose reference Add has seen.
	isMatched    []bool
	matchedCount int
}

// NewLookalikesBuilder returns the builder for file.
func NewLookalikesBuilder(file File) *LookalikesBuilder {
	return &LookalikesBuilder{file: file, isMatched: make([]bool, len(file.entries)/entrySize)}
}

// Add adds the lookalike keys of a use on an earlier chain, unless the reference file lacks its reference.
func (b *LookalikesBuilder) Add(query types.ReferenceQuery) {
	use, isExported := b.file.Find(query.Reference)
	if !isExported {
		return
	}
	b.builder.Add(query, use)
	for _, key := range append(listLookalikeKeys(query), getKey(query.Reference)) {
		if index, isFound := b.file.findIndex(key); isFound && !b.isMatched[index] {
			b.isMatched[index] = true
			b.matchedCount++
		}
	}
}

// CountMissingEntries returns how many entries of the reference file belong to no added use.
func (b *LookalikesBuilder) CountMissingEntries() int { return len(b.isMatched) - b.matchedCount }

// Spill is Builder.Spill.
func (b *LookalikesBuilder) Spill(spillFile *os.File) error { return b.builder.Spill(spillFile) }

// Write writes the lookalike file of firm.
func (b *LookalikesBuilder) Write(writer io.Writer, firm *types.GenesisFirm) error {
	hasher := newLookalikesHasher(firm)
	if err := b.builder.Write(io.MultiWriter(writer, hasher)); err != nil {
		return err
	}
	_, err := writer.Write(hasher.Sum(nil))
	return err
}
