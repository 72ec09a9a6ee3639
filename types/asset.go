package types

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
)

// Limits of an asset.
const (
	MaxAssetCodeLength = 12
	MaxAssetDecimals   = 18
)

// Asset is a code with its number of decimal places. A transfer signs both, so no node can change
// what an amount means. It is comparable, and its text form is "USD/2".
type Asset struct {
	code       [MaxAssetCodeLength]byte
	codeLength uint8
	decimals   uint8
}

// NewAsset returns the asset with code, which is 1 to 12 upper-case ASCII letters or digits.
func NewAsset[T ~string | ~[]byte](code T, decimals uint8) (Asset, error) {
	var asset Asset
	if err := setAsset(&asset, code, decimals); err != nil {
		return Asset{}, err
	}
	return asset, nil
}

// assetCodeCharacters is 1 for each character that a code may have.
var assetCodeCharacters = func() (table [256]uint8) {
	for _, character := range "ABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789" {
		table[character] = 1
	}
	return table
}()

// setAsset fills a zero asset in place, because copying the struct after bytewise stores stalls the processor.
func setAsset[T ~string | ~[]byte](asset *Asset, code T, decimals uint8) error {
	isValid := len(code) >= 1 && len(code) <= MaxAssetCodeLength && decimals <= MaxAssetDecimals
	for index := 0; isValid && index < len(code); index++ {
		isValid = assetCodeCharacters[code[index]] == 1
		asset.code[index] = code[index]
	}
	if !isValid {
		return fmt.Errorf("asset %q with %d decimals needs a code of 1 to %d upper-case letters or digits and at most %d decimals",
			string(code), decimals, MaxAssetCodeLength, MaxAssetDecimals)
	}
	asset.codeLength, asset.decimals = uint8(len(code)), decimals
	return nil
}

// GetCode returns the asset's code.
func (a Asset) GetCode() string { return string(a.code[:a.codeLength]) }

// GetDecimals returns the asset's number of decimal places.
func (a Asset) GetDecimals() uint8 { return a.decimals }

// Validate refuses the zero Asset, the only invalid value that can be constructed.
func (a Asset) Validate() error {
	if a.codeLength > 0 {
		return nil
	}
	_, err := NewAsset("", 0)
	return err
}

// FormatAmount writes amount in major units with all decimal places, such as "12.50".
func (a Asset) FormatAmount(amount Amount) string {
	digits := strconv.AppendUint(make([]byte, 0, 32), uint64(amount), 10)
	for len(digits) <= int(a.decimals) {
		digits = slices.Insert(digits, 0, '0')
	}
	if a.decimals > 0 {
		digits = slices.Insert(digits, len(digits)-int(a.decimals), '.')
	}
	return string(digits)
}

// ParseAmount reads digits with an optional decimal point as an exact amount. It never rounds.
func (a Asset) ParseAmount(text string) (Amount, error) {
	whole, fraction, hasPoint := strings.Cut(text, ".")
	if whole == "" || (hasPoint && fraction == "") || strings.Trim(whole+fraction, "0123456789") != "" {
		return 0, fmt.Errorf("amount %q is not an unsigned decimal number", text)
	}
	if fraction = strings.TrimRight(fraction, "0"); len(fraction) > int(a.decimals) {
		return 0, fmt.Errorf("amount %q has more than the %d decimal places of %s", text, a.decimals, a.GetCode())
	}
	amount, err := strconv.ParseUint(whole+fraction+strings.Repeat("0", int(a.decimals)-len(fraction)), 10, 63)
	if err != nil {
		return 0, fmt.Errorf("amount %q exceeds the maximum %s", text, a.FormatAmount(MaxAmount))
	}
	return Amount(amount), nil
}

// String returns the text form.
func (a Asset) String() string { return a.GetCode() + "/" + strconv.Itoa(int(a.decimals)) }

// MarshalText implements encoding.TextMarshaler.
func (a Asset) MarshalText() ([]byte, error) { return []byte(a.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (a *Asset) UnmarshalText(text []byte) error {
	code, decimalsText, _ := strings.Cut(string(text), "/")
	decimals, err := strconv.ParseUint(decimalsText, 10, 8)
	if err != nil || strconv.FormatUint(decimals, 10) != decimalsText {
		return fmt.Errorf("asset %.80q is not of the form CODE/DECIMALS", text)
	}
	*a, err = NewAsset(code, uint8(decimals))
	return err
}

// AppendTo appends the canonical encoding.
func (a Asset) AppendTo(buffer []byte) []byte {
	return append(append(append(buffer, a.codeLength), a.code[:a.codeLength]...), a.decimals)
}

// ReadAsset reads a valid asset.
func ReadAsset(reader *Reader) (asset Asset) {
	asset.read(reader)
	return asset
}

func (a *Asset) read(reader *codec.Reader) {
	if err := setAsset(a, reader.ReadFixed(int(reader.ReadUint8())), reader.ReadUint8()); err != nil {
		reader.Fail("%w", err)
	}
}
