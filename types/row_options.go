package types

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
)

// MaxEndToEndIDLength bounds OptionalFields.EndToEndID in bytes. The 35 characters of ISO 20022 always fit.
const MaxEndToEndIDLength = 140

// The flags of the optional fields, in encoding order.
const (
	creditFirmFlag = 1 << iota
	deadlineFlag
	waitFlag
	reserveFlag
	endToEndIDFlag
	messageHashFlag
	netFlag
	tradeIDFlag
)

// OptionalFields are the conditions and the data that a row of a version 2 batch can add to a transfer. They are no part of the
// row's content, so they never distinguish a repeat from a refusal. A zero field is absent.
type OptionalFields struct {
	// CreditFirm must own the credit account.
	CreditFirm *FirmID `json:"credit_firm,omitzero"`
	// Deadline is the block time from which the row does not settle.
	Deadline Time `json:"deadline,omitzero"`
	// CanWait keeps an unfunded row open until Deadline.
	CanWait bool `json:"wait,omitzero"`
	// Reserves holds the amount of an open row in the debit account. It needs CanWait.
	Reserves bool `json:"reserve,omitzero"`
	// EndToEndID and MessageHash identify the original payment message to the payee.
	EndToEndID  string `json:"end_to_end_id,omitzero"`
	MessageHash Hash   `json:"message_hash,omitzero"`
	// IsNet has the row's group checked on its net effect.
	IsNet bool `json:"net,omitzero"`
	// TradeID occurs only in the outcomes of a trade's legs, never in a row of a batch.
	TradeID string `json:"trade_id,omitzero"`
}

// RowOptions holds valid OptionalFields in their encoding, so that a Transfer stays small and comparable. Its zero value has none.
type RowOptions struct{ encoded string }

// NewRowOptions validates and encodes fields.
func NewRowOptions(fields OptionalFields) (RowOptions, error) {
	if err := fields.validate(); err != nil || fields == (OptionalFields{}) {
		return RowOptions{}, err
	}
	var flags uint64
	var values []byte
	addField := func(flag uint64, isPresent bool, value []byte) {
		if isPresent {
			flags, values = flags|flag, append(values, value...)
		}
	}
	if fields.CreditFirm != nil {
		addField(creditFirmFlag, true, binary.BigEndian.AppendUint16(nil, uint16(*fields.CreditFirm)))
	}
	addField(deadlineFlag, fields.Deadline != 0, binary.BigEndian.AppendUint64(nil, uint64(fields.Deadline)))
	addField(waitFlag, fields.CanWait, nil)
	addField(reserveFlag, fields.Reserves, nil)
	addField(endToEndIDFlag, fields.EndToEndID != "", codec.AppendBytes(nil, fields.EndToEndID))
	addField(messageHashFlag, !fields.MessageHash.IsZero(), fields.MessageHash[:])
	addField(netFlag, fields.IsNet, nil)
	addField(tradeIDFlag, fields.TradeID != "", codec.AppendBytes(nil, fields.TradeID))
	return RowOptions{string(append(binary.AppendUvarint(nil, flags), values...))}, nil
}

func (f *OptionalFields) validate() error {
	switch {
	case f.Deadline > MaxExactInteger:
		return fmt.Errorf("deadline %d exceeds 2^53-1", f.Deadline)
	case f.CanWait && f.Deadline == 0:
		return errors.New("a row with wait needs a deadline")
	case f.Reserves && !f.CanWait:
		return errors.New("a row with reserve needs wait")
	case len(f.EndToEndID) > MaxEndToEndIDLength || !utf8.ValidString(f.EndToEndID) || strings.ContainsFunc(f.EndToEndID, unicode.IsControl):
		return fmt.Errorf("end_to_end_id %.80q must be at most %d bytes of UTF-8 without control characters", f.EndToEndID, MaxEndToEndIDLength)
	case f.TradeID != "":
		return ValidateTradeID(f.TradeID)
	}
	return nil
}

// readOptionalFields reads the flags and the fields that they name. It checks only sizes.
func readOptionalFields(reader *codec.Reader) OptionalFields {
	flags := reader.ReadUvarint()
	fields := OptionalFields{CanWait: flags&waitFlag != 0, Reserves: flags&reserveFlag != 0, IsNet: flags&netFlag != 0}
	if flags&creditFirmFlag != 0 {
		fields.CreditFirm = new(FirmID(reader.ReadUint16()))
	}
	if flags&deadlineFlag != 0 {
		fields.Deadline = ReadTime(reader)
	}
	if flags&endToEndIDFlag != 0 {
		fields.EndToEndID = reader.ReadString(MaxEndToEndIDLength)
	}
	if flags&messageHashFlag != 0 {
		fields.MessageHash = ReadHash(reader)
	}
	if flags&tradeIDFlag != 0 {
		fields.TradeID = reader.ReadString(MaxTradeIDLength)
	}
	return fields
}

// readRowOptions reads at least one valid field in the canonical encoding.
func readRowOptions(reader *codec.Reader) RowOptions {
	start := *reader
	options, err := NewRowOptions(readOptionalFields(reader))
	if err != nil {
		reader.Fail("%w", err)
	} else if reader.GetError() == nil && options.encoded != string(start.ReadFixed(reader.GetOffset()-start.GetOffset())) {
		reader.Fail("the optional fields of a row have no flag, an unknown flag, or a flag for a zero value")
	}
	return options
}

// IsZero reports whether no field is present.
func (o RowOptions) IsZero() bool { return o.encoded == "" }

func (o RowOptions) hasTradeID() bool { return !o.IsZero() && o.encoded[0] >= tradeIDFlag }

// GetFields decodes the fields.
func (o RowOptions) GetFields() OptionalFields {
	if o.IsZero() {
		return OptionalFields{}
	}
	return readOptionalFields(codec.NewReader([]byte(o.encoded)))
}

// MarshalJSON writes the object of GetFields.
func (o RowOptions) MarshalJSON() ([]byte, error) { return json.Marshal(o.GetFields()) }

// UnmarshalJSON reads an object of valid OptionalFields.
func (o *RowOptions) UnmarshalJSON(data []byte) (err error) {
	var fields OptionalFields
	if err = DecodeJSON(data, &fields); err == nil {
		*o, err = NewRowOptions(fields)
	}
	return err
}
