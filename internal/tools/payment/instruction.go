package payment

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/zuvaro-exchange-union/zuvaro/client"
)

// SupersededDetail explains types.StatusSuperseded.
const SupersededDetail = "the firm has affirmed the counterparty's terms, which may have settled or still may; zuvaro trade affirm prints their status"

// DescribeStage says what an open instruction waits for. It returns "" for one that has ended.
func DescribeStage(instruction *client.Instruction) string {
	switch instruction.Stage {
	case client.StageUnmatched:
		if instruction.OtherReference == "" {
			return fmt.Sprintf("unmatched: %s has no open side of trade %q", instruction.Counterparty, instruction.TradeID)
		}
		return fmt.Sprintf("unmatched: the sides of trade %q differ in %s", instruction.TradeID, instruction.DifferingField)
	case client.StageUnapproved:
		return "needs an approval of " + cmp.Or(strings.Join(instruction.MissingFirms, ", "), "another firm") // A mere payee gets no names.
	case client.StageQueued:
		var parts []string
		for _, shortfall := range instruction.Shortfalls {
			part := fmt.Sprintf("account %d of %s is short", shortfall.Account, shortfall.Firm)
			if shortfall.Amount > 0 {
				part += fmt.Sprintf(" by %s %s", shortfall.Asset.FormatAmount(shortfall.Amount), shortfall.Asset.GetCode())
			}
			parts = append(parts, part)
		}
		return strings.TrimSuffix("queued: "+strings.Join(parts, "; "), ": ")
	}
	return ""
}
