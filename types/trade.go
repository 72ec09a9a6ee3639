package types

import (
	"fmt"
	"strconv"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/lookalike"
)

const tradeReferencePrefix = "trade/"

// MaxTradeIDLength bounds a trade id in bytes, so that its trade reference is a valid reference.
const MaxTradeIDLength = MaxReferenceLength - len(tradeReferencePrefix+"65535/")

// ValidateTradeID accepts 1 to 52 bytes of UTF-8 without control characters.
func ValidateTradeID(tradeID string) error {
	if len(tradeID) > MaxTradeIDLength || ValidateReference(tradeID) != nil {
		return fmt.Errorf("trade_id %.80q must be 1 to %d bytes of UTF-8 without control characters", tradeID, MaxTradeIDLength)
	}
	return nil
}

// GetTradeReference returns the second reference that a firm uses, with ActionTerms, by posting its side of a trade with counterparty.
// Trade ids that are lookalikes, such as 000123 and 123, give lookalike references.
func GetTradeReference(counterparty FirmID, tradeID string) string {
	if trimmed := lookalike.TrimText(tradeID); len(trimmed) <= MaxTradeIDLength {
		tradeID = trimmed
	}
	return tradeReferencePrefix + strconv.Itoa(int(counterparty)) + "/" + tradeID
}
