package types

import (
	"encoding/binary"
	"fmt"
	"math"
	"strings"
	"unicode"
	"unicode/utf8"
	"unsafe"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/lookalike"
)

// Transfer moves Amount from Debit to Credit. Its identity is the signing firm and Reference.
type Transfer struct {
	Debit     AccountID `json:"debit_account,string"`
	Credit    AccountID `json:"credit_account,string"`
	Amount    Amount    `json:"amount,string"`
	Asset     Asset     `json:"asset"`
	Reference string    `json:"reference"`
	// Options needs a batch of version 2.
	Options RowOptions `json:"options,omitzero"`
}

// minTransferSize is the size of a row with one-byte integers, code and reference.
const minTransferSize = 8

// optionsBit is set in the length byte of a reference that RowOptions follow, so a row without them has no byte for them.
const optionsBit = 0x80

// ValidateReference accepts 1 to 64 bytes of UTF-8 without control characters.
func ValidateReference(reference string) error {
	if len(reference) < 1 || len(reference) > MaxReferenceLength ||
		(!lookalike.IsPlainASCII(reference) && (!utf8.ValidString(reference) || strings.ContainsFunc(reference, unicode.IsControl))) {
		return fmt.Errorf("reference %.80q must be 1 to %d bytes of UTF-8 without control characters", reference, MaxReferenceLength)
	}
	return nil
}

// Validate checks the amount, the asset and the reference. Debit may equal Credit.
func (t *Transfer) Validate() error {
	if t.Amount < 1 || t.Amount > MaxAmount {
		return fmt.Errorf("amount is %d minor units, expected 1 to 2^63-1", t.Amount)
	}
	if t.Asset.codeLength == 0 {
		return t.Asset.Validate()
	}
	return ValidateReference(t.Reference)
}

// AppendTo appends the canonical encoding.
func (t *Transfer) AppendTo(buffer []byte) []byte {
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(t.Debit)), uint64(t.Credit))
	buffer = t.Asset.AppendTo(binary.AppendUvarint(buffer, uint64(t.Amount)))
	if t.Options.IsZero() {
		return codec.AppendBytes(buffer, t.Reference)
	}
	return append(append(append(buffer, optionsBit|byte(len(t.Reference))), t.Reference...), t.Options.encoded...)
}

// getEncodedSize returns the number of bytes that AppendTo appends.
func (t *Transfer) getEncodedSize() int {
	const lengthAndDecimalsSize = 3
	return codec.GetUvarintSize(uint64(t.Debit)) + codec.GetUvarintSize(uint64(t.Credit)) + codec.GetUvarintSize(uint64(t.Amount)) +
		int(t.Asset.codeLength) + len(t.Reference) + len(t.Options.encoded) + lengthAndDecimalsSize
}

// ReadTransfer reads a valid transfer.
func ReadTransfer(reader *Reader) (transfer Transfer) {
	transfer.readFields(reader)
	transfer.Reference = strings.Clone(transfer.Reference)
	return transfer
}

// readFields decodes into t. The reference aliases the reader's bytes.
func (t *Transfer) readFields(reader *codec.Reader) {
	t.Debit, t.Credit = AccountID(reader.ReadUvarint()), AccountID(reader.ReadUvarint())
	t.Amount = Amount(reader.ReadUvarint())
	t.Asset.read(reader)
	length := reader.ReadUint8()
	reference := reader.ReadFixed(int(length &^ optionsBit))
	if length&optionsBit != 0 {
		t.Options = readRowOptions(reader)
	}
	t.Reference = unsafe.String(unsafe.SliceData(reference), len(reference)) //nolint:gosec // A batch's bytes are immutable.
	if err := t.Validate(); err != nil {
		reader.Fail("%w", err)
	}
}

// commonRowPrefixSize covers the fields before the reference in readCommonRow.
const commonRowPrefixSize = 3*binary.MaxVarintLen64 + 8 + 3

// readCommonRow is readFields, about three times as fast, for a valid row at the start of data that has
// a code of at most 8 characters, a lookalike.IsPlainASCII reference and no options. It returns the row's size, or 0 and leaves t unchanged.
func (t *Transfer) readCommonRow(data []byte) int {
	if len(data) < commonRowPrefixSize {
		return 0
	}
	debit, debitSize := codec.DecodeUvarint((*[binary.MaxVarintLen64]byte)(data))
	credit, creditSize := codec.DecodeUvarint((*[binary.MaxVarintLen64]byte)(data[debitSize:]))
	amount, amountSize := codec.DecodeUvarint((*[binary.MaxVarintLen64]byte)(data[debitSize+creditSize:]))
	asset := data[debitSize+creditSize+amountSize:]
	codeLength := int(asset[0])
	if debitSize == 0 || creditSize == 0 || amountSize == 0 || amount-1 >= uint64(MaxAmount) || codeLength < 1 || codeLength > 8 {
		return 0
	}
	isValid := uint8(1)
	for _, character := range asset[1 : 1+codeLength] {
		isValid &= assetCodeCharacters[character]
	}
	decimals, length, rest := asset[1+codeLength], int(asset[2+codeLength]), asset[3+codeLength:]
	if isValid == 0 || decimals > MaxAssetDecimals || length < 1 || length > min(MaxReferenceLength, len(rest)) {
		return 0
	}
	reference := unsafe.String(&rest[0], length) //nolint:gosec // A batch's bytes are immutable.
	if !lookalike.IsPlainASCII(reference) {
		return 0
	}
	t.Debit, t.Credit, t.Amount, t.Reference = AccountID(debit), AccountID(credit), Amount(amount), reference
	binary.LittleEndian.PutUint64(t.Asset.code[:], binary.LittleEndian.Uint64(asset[1:])&(math.MaxUint64>>(64-8*codeLength)))
	t.Asset.codeLength, t.Asset.decimals = uint8(codeLength), decimals
	return len(data) - len(rest) + length
}
