package types

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
)

// Parameters are the consensus parameters.
type Parameters struct {
	// BlockIntervalMs is the target time between block times.
	BlockIntervalMs uint64 `json:"block_interval_ms"`
	// MaxClockDriftMs is how far a new block's time may be ahead of a voter's clock.
	MaxClockDriftMs uint64 `json:"max_clock_drift_ms"`
	// EpochLength never changes after genesis.
	EpochLength EpochLength `json:"epoch_length"`
	// ReferenceWindow is the number of heights after its checked height in which a batch may execute.
	// It never changes after genesis.
	ReferenceWindow uint64 `json:"reference_window"`
	// MaxBlockBytes bounds the total size of a block's slices.
	MaxBlockBytes uint64 `json:"max_block_bytes"`
	// MaxBlockSignatures bounds the batch signatures of a block.
	MaxBlockSignatures uint64 `json:"max_block_signatures"`
	// An offense expires when both its age in heights and its age in chain time exceed these.
	EvidenceMaxAgeHeights uint64 `json:"evidence_max_age_heights"`
	EvidenceMaxAgeMs      uint64 `json:"evidence_max_age_ms"`
	// BondPerPower is the bond, in minor units of the bond asset, that each unit of power requires.
	BondPerPower uint64 `json:"bond_per_power"`
	// MaxBlockWork bounds the work of a block. It is 0 before Protocol4. A genesis may omit it for DefaultMaxBlockWork.
	MaxBlockWork Work `json:"max_block_work,omitzero"`
}

const (
	// MaxBlockWorkName is the JSON name of Parameters.MaxBlockWork.
	MaxBlockWorkName = "max_block_work"
	// DefaultMaxBlockWork is the value with which a chain enters Protocol4, unless its genesis has one.
	DefaultMaxBlockWork Work = 1_200_000
	// blockWorkPrefix precedes an encoded MaxBlockWork. The other parameters follow, and start with a zero byte.
	blockWorkPrefix = 0x80
)

// MaxBlockBytesLimit is the largest permitted value of Parameters.MaxBlockBytes.
const MaxBlockBytesLimit = 128 << 20

// MaxReferenceWindow is the largest permitted value of Parameters.ReferenceWindow.
const MaxReferenceWindow = 4096

// NewDefaultParameters returns one block a second, one epoch a day and two weeks of evidence age.
func NewDefaultParameters() Parameters {
	const day = 86_400
	return Parameters{
		BlockIntervalMs: 1000, MaxClockDriftMs: 2000, EpochLength: day, ReferenceWindow: 120,
		MaxBlockBytes: 64 << 20, MaxBlockSignatures: 65_536,
		EvidenceMaxAgeHeights: 14 * day, EvidenceMaxAgeMs: 14 * day * 1000, BondPerPower: 100,
	}
}

// GetBlockInterval returns BlockIntervalMs as a duration.
func (p *Parameters) GetBlockInterval() time.Duration {
	return time.Duration(p.BlockIntervalMs) * time.Millisecond
}

type parameterField struct {
	name             string
	value            *uint64
	minimum, maximum uint64
}

// getFields lists the parameters that are present.
func (p *Parameters) getFields() []parameterField {
	if p.MaxBlockWork == 0 {
		return p.getRequiredFields()
	}
	return p.getAllFields()
}

func (p *Parameters) getAllFields() []parameterField {
	return append(p.getRequiredFields(), parameterField{MaxBlockWorkName, (*uint64)(&p.MaxBlockWork), uint64(MaxBundleWork), 1 << 23})
}

func (f *parameterField) validate() error {
	if *f.value < f.minimum || *f.value > f.maximum {
		return fmt.Errorf("parameter %s is %d, expected %d to %d", f.name, *f.value, f.minimum, f.maximum)
	}
	return nil
}

// getRequiredFields lists the parameters of every protocol in encoding order.
func (p *Parameters) getRequiredFields() []parameterField {
	return []parameterField{
		{"block_interval_ms", &p.BlockIntervalMs, 10, 60_000},
		{"max_clock_drift_ms", &p.MaxClockDriftMs, 10, 600_000},
		{"epoch_length", (*uint64)(&p.EpochLength), uint64(MinEpochLength), 1 << 32},
		{"reference_window", &p.ReferenceWindow, 4, MaxReferenceWindow},
		{"max_block_bytes", &p.MaxBlockBytes, MaxSliceBytes, MaxBlockBytesLimit},
		{"max_block_signatures", &p.MaxBlockSignatures, MaxBatchSigners, 1 << 20},
		{"evidence_max_age_heights", &p.EvidenceMaxAgeHeights, 1, 1 << 32},
		{"evidence_max_age_ms", &p.EvidenceMaxAgeMs, 1, 1 << 42},
		{"bond_per_power", &p.BondPerPower, 0, MaxExactInteger},
	}
}

// Validate checks the range of every parameter.
func (p *Parameters) Validate() error {
	for _, field := range p.getFields() {
		if err := field.validate(); err != nil {
			return err
		}
	}
	return nil
}

// GetValues returns the parameters by their JSON names.
func (p *Parameters) GetValues() map[string]uint64 {
	values := map[string]uint64{}
	for _, field := range p.getFields() {
		values[field.name] = *field.value
	}
	return values
}

// SetValue sets the parameter whose JSON name is name, and validates the result.
func (p *Parameters) SetValue(name string, value uint64) error {
	var names []string
	for _, field := range p.getAllFields() {
		if field.name == name {
			*field.value = value
			return cmp.Or(field.validate(), p.Validate())
		}
		names = append(names, field.name)
	}
	return fmt.Errorf("parameter %q is not one of %v", name, names)
}

// AppendTo appends the canonical encoding.
func (p *Parameters) AppendTo(buffer []byte) []byte {
	if p.MaxBlockWork != 0 {
		buffer = binary.BigEndian.AppendUint64(append(buffer, blockWorkPrefix), uint64(p.MaxBlockWork))
	}
	for _, field := range p.getRequiredFields() {
		buffer = binary.BigEndian.AppendUint64(buffer, *field.value)
	}
	return buffer
}

// ReadParameters reads valid parameters.
func ReadParameters(reader *Reader) Parameters {
	var parameters Parameters
	if reader.SkipPrefix(blockWorkPrefix) {
		if parameters.MaxBlockWork = Work(reader.ReadUint64()); parameters.MaxBlockWork == 0 {
			reader.Fail("parameter %s is present and 0", MaxBlockWorkName)
		}
	}
	for _, field := range parameters.getRequiredFields() {
		*field.value = reader.ReadUint64()
	}
	if err := parameters.Validate(); err != nil {
		reader.Fail("%w", err)
	}
	return parameters
}

// GetHash returns the hash by which contexts name the parameters.
func (p *Parameters) GetHash() Hash {
	return crypto.HashTagged("zuvaro/parameters/v1", p.AppendTo(nil))
}
