package iso20022

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// detailLinePattern splits a text into the 105 characters of AddtlInf, at a space if possible.
var detailLinePattern = regexp.MustCompile(`.{1,105}(?: |$)|.{1,105}`)

// reasonCodes has the ExternalStatusReason1Code of each final failure. docs/statuses.md lists them.
var reasonCodes = map[types.Status]string{
	types.StatusUnknownAccount:    "AC01",
	types.StatusNotAccountOwner:   "DS0H",
	types.StatusSuspended:         "AC06",
	types.StatusAssetMismatch:     "AM11",
	types.StatusApprovalRequired:  "AM14",
	types.StatusInsufficientFunds: "AM04",
	types.StatusGroupFailed:       "ED05",
	types.StatusPayeeMismatch:     "BE01",
	types.StatusExpired:           "TM01",
	types.StatusWithdrawn:         "DS02",
	types.StatusRevoked:           "DS0G",
}

// convertResult gives a final status only if the reference has a verified outcome. Any other refusal is
// pending, because an earlier submission of the same payment may have settled.
func convertResult(result *client.Result) (status, reason, detail string) {
	switch outcome := result.GetOutcome(); {
	case mayHaveSettledEarlier(result):
		return "PDNG", "", "the UETR has settled on an earlier chain with other accounts or another amount, which cannot be compared with this message here; ask that chain"
	case errors.Is(result.Err, client.ErrReferenceUsed) && result.Status == client.StatusRefused:
		return "RJCT", "AM05", result.Err.Error()
	case errors.Is(result.Err, errUncertainIdentity):
		return "PDNG", "", result.Err.Error()
	case outcome == nil:
		return "PDNG", "", fmt.Sprintf("no outcome is known; send the payment again with the same UETR: %v", result.Err)
	case outcome.Action != nil:
		return "PDNG", "", "an action or a posted instruction has the reference, with the status " + result.Status
	case outcome.Status == types.StatusSettled:
		return "ACCC", "", ""
	case outcome.Status == types.StatusWaiting:
		return "PDNG", "", "waiting for funds or an approval until " + formatTime(ConvertDeadline(outcome.Transfer.Options.GetFields().Deadline))
	case reasonCodes[outcome.Status] != "":
		return "RJCT", reasonCodes[outcome.Status], result.Status
	}
	return "PDNG", "", result.Status
}

func formatTime(value time.Time) string { return value.UTC().Format("2006-01-02T15:04:05.000Z") }

func newGroupHeader(now time.Time) *element {
	return newElement("GrpHdr", newText("MsgId", rand.Text()), newText("CreDtTm", formatTime(now)))
}

// FormatPosition returns HEIGHT:INDEX.
func FormatPosition(position types.Position) string {
	return fmt.Sprintf("%d:%d", position.Height, position.Index)
}

// EncodeStatusReport returns the pacs.002 that answers m. It takes one result for each transaction.
func (m *Message) EncodeStatusReport(results []client.Result, now time.Time) []byte {
	children := []*element{newGroupHeader(now)}
	for index := range m.Transactions {
		children = append(children, m.Transactions[index].newStatusElement(m, &results[index]))
	}
	return encodeDocument("pacs.002.001.10", newElement("FIToFIPmtStsRpt", children...))
}

// newReasonElement returns nil if reason is nil and detail is empty.
func newReasonElement(name string, reason *element, detail string) *element {
	children := []*element{reason}
	for _, line := range detailLinePattern.FindAllString(detail, -1) {
		children = append(children, newText("AddtlInf", strings.TrimSpace(line)))
	}
	return newElement(name, children...)
}

func (t *Transaction) newStatusElement(message *Message, result *client.Result) *element {
	status, reason, detail := convertResult(result)
	if earlierStatus, isEarlier := FindEarlierStatus(result); isEarlier {
		status, reason, detail = t.convertEarlierStatus(earlierStatus)
	}
	var position, amount *element
	if outcome := result.GetOutcome(); outcome != nil && outcome.Action == nil {
		position = newText("ClrSysRef", FormatPosition(types.Position{Height: result.Height, Index: result.Index}))
		amount, _ = newAmount("IntrBkSttlmAmt", outcome.Transfer.Asset, outcome.Transfer.Amount) // The element is optional.
	}
	return newElement("TxInfAndSts",
		newElement("OrgnlGrpInf", newText("OrgnlMsgId", cmp.Or(t.originalID, message.ID)), newText("OrgnlMsgNmId", cmp.Or(t.originalDefinition, message.Definition))),
		newText("OrgnlInstrId", t.instructionID), newText("OrgnlEndToEndId", t.endToEndID), newText("OrgnlTxId", t.transactionID), newText("OrgnlUETR", t.uetr),
		newText("TxSts", status), newReasonElement("StsRsnInf", newText("Rsn/Cd", reason), detail), position, newElement("OrgnlTxRef", amount))
}
