package types

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
)

// The bits of the flags byte of a version 2 batch.
const (
	waitFlag = 1 << iota
	netFlag
)

// conditionsSize is the size of the deadline and the flags.
const conditionsSize = 9

// Conditions say when and how the rows of a batch settle. With the zero value they settle or fail in the block that
// includes them, at any time.
type Conditions struct {
	// Deadline is the block time from which no row settles, or 0 for none.
	Deadline Time `json:"deadline,omitzero"`
	// WaitsForFunds makes a row or group that lacks funds wait in the ledger until Deadline.
	WaitsForFunds bool `json:"waits_for_funds,omitzero"`
	// IsNet checks the funds of a group on its net effect on each account, and not row by row.
	IsNet bool `json:"is_net,omitzero"`
}

// Validate checks that a batch of kind can have the conditions.
func (c Conditions) Validate(kind BatchKind) error {
	switch {
	case kind == ActionBatch && c != Conditions{}:
		return errors.New("an action batch cannot have a deadline, wait for funds or be netted")
	case c.Deadline > MaxExactInteger:
		return fmt.Errorf("deadline is %d, expected at most 2^53-1 Unix milliseconds", c.Deadline)
	case c.WaitsForFunds && c.Deadline == 0:
		return errors.New("waiting for funds needs a deadline")
	case c.IsNet && kind != GroupBatch:
		return errors.New("only a group can be netted")
	}
	return nil
}

// AppendConditions appends the canonical encoding of conditions.
func AppendConditions(buffer []byte, conditions Conditions) []byte {
	var flags byte
	if conditions.WaitsForFunds {
		flags |= waitFlag
	}
	if conditions.IsNet {
		flags |= netFlag
	}
	return append(binary.BigEndian.AppendUint64(buffer, uint64(conditions.Deadline)), flags)
}

// readConditions reads what AppendConditions wrote for a batch of kind, and refuses the zero value.
func readConditions(reader *codec.Reader, kind BatchKind) Conditions {
	deadline, flags := Time(reader.ReadUint64()), reader.ReadUint8()
	conditions := Conditions{Deadline: deadline, WaitsForFunds: flags&waitFlag != 0, IsNet: flags&netFlag != 0}
	if flags > waitFlag|netFlag || conditions == (Conditions{}) {
		reader.Fail("conditions have deadline %d and flags %d, expected a deadline or a flag, and no flag above %d", deadline, flags, netFlag)
	} else if err := conditions.Validate(kind); err != nil {
		reader.Fail("%w", err)
	}
	return conditions
}
