package action

import (
	"errors"
	"fmt"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// PostInstruction posts legs that settle atomically once every debit is authorized and funded. With TradeID it is the firm's side
// of a trade, which only the counterparty's equal side or affirmation authorizes.
type PostInstruction struct {
	Rows []GroupRow `json:"rows"`
	// Deadline is the block time from which the instruction does not settle.
	Deadline types.Time `json:"deadline"`
	// Reserves holds the poster's debits until the instruction ends.
	Reserves bool   `json:"reserve,omitzero"`
	TradeID  string `json:"trade_id,omitzero"`
	// Counterparty is 0 without TradeID.
	Counterparty types.FirmID `json:"counterparty,omitzero"`
	EndToEndID   string       `json:"end_to_end_id,omitzero"`
	MessageHash  types.Hash   `json:"message_hash,omitzero"`
}

func (a *PostInstruction) visitAction(v *visitor) {
	v.visitRows(&a.Rows, &a.Deadline)
	v.visitBool(&a.Reserves)
	v.visitText(&a.TradeID, acceptText)
	v.visitFirm(&a.Counterparty)
	v.visitText(&a.EndToEndID, acceptText)
	v.visitBytes(a.MessageHash[:])
	if _, err := a.getLegOptions(); err != nil {
		v.recordError(err)
	} else if a.TradeID == "" && a.Counterparty != 0 {
		v.recordError(errors.New("an instruction with a counterparty needs a trade_id"))
	}
}

func acceptText(string) error { return nil }

func (a *PostInstruction) getLegOptions() (types.RowOptions, error) {
	return types.NewRowOptions(types.OptionalFields{TradeID: a.TradeID, EndToEndID: a.EndToEndID, MessageHash: a.MessageHash})
}

func (a *PostInstruction) String() string {
	text := "post an instruction"
	if a.TradeID != "" {
		text = fmt.Sprintf("post trade %+q with firm number %d", a.TradeID, a.Counterparty)
	}
	if a.Reserves {
		text += ", reserving its debits,"
	}
	text += fmt.Sprintf(" until %s: %s", formatTime(a.Deadline), describeList(a.Rows, GroupRow.String))
	if a.EndToEndID != "" {
		text += fmt.Sprintf("; end-to-end id %+q", a.EndToEndID)
	}
	if !a.MessageHash.IsZero() {
		text += "; message hash " + a.MessageHash.String()
	}
	return text
}

// ListTransfers returns the legs of a valid instruction that is posted with reference.
func (a *PostInstruction) ListTransfers(reference string) []types.Transfer {
	options, _ := a.getLegOptions()
	return listTransfers(a.Rows, reference, options)
}

// GetID returns the id by which the instruction that poster posts with reference is approved or affirmed.
func (a *PostInstruction) GetID(poster types.FirmID, reference string) GroupID {
	return GetInstructionID(poster, reference, a.Rows, a.Deadline, a.TradeID)
}

// CancelInstruction ends the open instruction that holds Reference of Firm, which can be a trade reference.
// The reference of a superseded side holds none: the affirmed trade needs its trade reference.
type CancelInstruction struct {
	Firm      types.FirmID `json:"firm"`
	Reference string       `json:"reference"`
}

func (a *CancelInstruction) visitAction(v *visitor) {
	v.visitFirm(&a.Firm)
	v.visitText(&a.Reference, types.ValidateReference)
}

func (a *CancelInstruction) String() string {
	return fmt.Sprintf("cancel instruction %+q of firm number %d", a.Reference, a.Firm)
}
