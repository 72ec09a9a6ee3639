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
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// A reference file of a version below formatVersion lacks keys of lookalikes, and the genesis fixes it. Its lookalike file adds
// the missing keys. That is a reference file of formatVersion, then the SHA-256 of GenesisFirm.UsedReferencesHash and of that file.
// Those releases could also omit the references below a height, and thus a firm's whole file. The lookalike file has them too.

// GetLookalikesName returns the name of the lookalike file of firm.
func GetLookalikesName(firm string) string { return firm + ".lookalikes" }

func (f File) newLookalikesHasher(firm *types.GenesisFirm) hash.Hash {
	hasher := sha256.New()
	if f.chainID.IsZero() {
		hasher.Write(firm.UsedReferencesHash[:])
	} else {
		hasher.Write(append(f.chainID[:], firm.Name...))
	}
	return hasher
}

// MayOmitFiles reports whether genesis is of a release whose export could omit the file of a firm that had used references.
func MayOmitFiles(genesis *types.Genesis) bool { return genesis.Version < uint8(types.Protocol3) }

// DecodeForChain is Decode for a firm of genesis. If genesis may omit that firm's file, the result accepts a lookalike file,
// and needs one if the file of another firm shows that the chain is a successor.
func DecodeForChain(data []byte, genesis *types.Genesis, firm *types.GenesisFirm) (File, error) {
	if !firm.UsedReferencesHash.IsZero() || firm.Name == "" || !MayOmitFiles(genesis) {
		return Decode(data, firm)
	}
	return File{chainID: genesis.GetChainID(), lacksExtendedKeys: HasFiles(genesis)}, nil
}

// HasFiles reports whether genesis names the reference file of any firm.
func HasFiles(genesis *types.Genesis) bool {
	return slices.ContainsFunc(genesis.Firms, func(firm types.GenesisFirm) bool { return !firm.UsedReferencesHash.IsZero() })
}

// AcceptsLookalikes reports whether a lookalike file can add anything to the file.
func (f File) AcceptsLookalikes() bool { return f.lacksExtendedKeys || !f.chainID.IsZero() }

// HasLookalikes reports whether the file has a lookalike file.
func (f File) HasLookalikes() bool { return f.lookalikes != nil }

// ReadLookalikes is Read for the lookalike file of firm. It returns nil if there is none.
func ReadLookalikes(directory string, firm *types.GenesisFirm) ([]byte, error) {
	if firm.Name == "" {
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
	if data == nil || !f.AcceptsLookalikes() {
		return f, nil
	}
	hasher, size := f.newLookalikesHasher(firm), max(len(data)-sha256.Size, 0)
	version, entries, err := readEntries(GetLookalikesName(firm.Name), data[:size], hasher)
	if err != nil {
		return f, err
	}
	var checksum [sha256.Size]byte
	if catchFault(func() { copy(checksum[:], data[size:]) }) != nil || size%entrySize != 1 || version != formatVersion || !bytes.Equal(hasher.Sum(nil), checksum[:]) {
		return f, fmt.Errorf("%s is damaged, or belongs to another chain; write it again with \"zuvaro founding lookalikes\"", GetLookalikesName(firm.Name))
	}
	f.lookalikes = &File{entries: entries}
	return f, nil
}

// Load reads and decodes the file of firm in directory, with its lookalike file if there is one.
func Load(directory string, genesis *types.Genesis, firm *types.GenesisFirm) (File, error) {
	file, err := LoadWithoutLookalikes(directory, genesis, firm)
	if err != nil {
		return file, err
	}
	lookalikes, err := ReadLookalikes(directory, firm)
	if err != nil {
		return file, err
	}
	return file.WithLookalikes(lookalikes, firm)
}

// LoadWithoutLookalikes is Read and DecodeForChain.
func LoadWithoutLookalikes(directory string, genesis *types.Genesis, firm *types.GenesisFirm) (File, error) {
	data, err := Read(directory, firm)
	if err != nil {
		return File{}, err
	}
	return DecodeForChain(data, genesis, firm)
}

// ErrLookalikesMissing means that a nil result of File.CheckUnused justifies no payment.
var ErrLookalikesMissing = errors.New("the firm's reference file lacks lookalikes, because release 0.2.0 or 0.3.0 exported its references; " +
	"write FIRM.lookalikes with \"zuvaro founding lookalikes\", and put it beside the genesis file")

// CheckCoverage returns ErrLookalikesMissing if the file needs a lookalike file and has none, and otherwise the result of CheckIntegrity.
func (f File) CheckCoverage() error {
	if f.lacksExtendedKeys && f.lookalikes == nil {
		return ErrLookalikesMissing
	}
	return f.CheckIntegrity()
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
	return &LookalikesBuilder{file: file, isMatched: make([]bool, file.entries.getSize()/entrySize)}
}

// Add adds the lookalike keys of a use on an earlier chain, unless the reference file lacks its reference.
func (b *LookalikesBuilder) Add(query types.ReferenceQuery) {
	use, isExported := b.file.Find(query.Reference)
	if !isExported {
		return
	}
	b.builder.Add(query, use)
	for _, key := range append(listLookalikeKeys(query), getKey(query.Reference)) {
		if _, index, isFound := b.file.entries.findEntry(key); isFound && !b.isMatched[index] {
			b.isMatched[index] = true
			b.matchedCount++
		}
	}
}

// MergeFile adds the entries of the lookalike file that directory has for firm, if any. genesis is that of the builder's
// chain or of a predecessor. The file's checksum binds it to genesis, so the reference file is not required.
func (b *LookalikesBuilder) MergeFile(directory string, genesis *types.Genesis, firm *types.GenesisFirm) error {
	data, err := ReadLookalikes(directory, firm)
	if err != nil {
		return err
	}
	file := File{lacksExtendedKeys: true}
	if firm.UsedReferencesHash.IsZero() {
		file.chainID = genesis.GetChainID()
	}
	if file, err = file.WithLookalikes(data, firm); file.HasLookalikes() {
		b.builder.AddFile(*file.lookalikes)
	}
	return err
}

// IsOmitted reports whether the reference file lacks reference or, if maySettle is set, lacks a settled use of it.
func (b *LookalikesBuilder) IsOmitted(reference string, maySettle bool) bool {
	use, isExported := b.file.Find(reference)
	return !isExported || (maySettle && use.Status != types.StatusSettled)
}

// GetBuilder returns the builder of the lookalike file, for the uses that the export omitted.
func (b *LookalikesBuilder) GetBuilder() *Builder { return &b.builder }

// CountMissingEntries returns how many entries of the reference file belong to no added use.
func (b *LookalikesBuilder) CountMissingEntries() int { return len(b.isMatched) - b.matchedCount }

// Spill is Builder.Spill.
func (b *LookalikesBuilder) Spill(spillFile *os.File) error { return b.builder.Spill(spillFile) }

// Write writes the lookalike file of firm.
func (b *LookalikesBuilder) Write(writer io.Writer, firm *types.GenesisFirm) error {
	if err := b.file.CheckIntegrity(); err != nil {
		return err
	}
	hasher := b.file.newLookalikesHasher(firm)
	if err := b.builder.Write(io.MultiWriter(writer, hasher)); err != nil {
		return err
	}
	_, err := writer.Write(hasher.Sum(nil))
	return err
}
