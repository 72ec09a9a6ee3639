package founding

import (
	"bytes"
	"encoding/json"
	"fmt"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// OpenInstructionsFileName is the file of an export that has the result of EncodeOpenInstructions.
const OpenInstructionsFileName = "open-instructions.jsonl"

type openInstruction struct {
	Kind         string     `json:"kind"`
	Firm         string     `json:"firm"`
	Reference    string     `json:"reference"`
	Deadline     types.Time `json:"deadline"`
	TradeID      string     `json:"trade_id,omitempty"`
	Counterparty string     `json:"counterparty,omitempty"`
	// CounterpartyReference is that of the side that has matched a trade.
	CounterpartyReference string    `json:"counterparty_reference,omitempty"`
	Legs                  []openLeg `json:"legs,omitempty"`
	// Rows replaces Legs in a group that was posted before protocol 4.
	Rows []action.GroupRow `json:"rows,omitempty"`
}

type openLeg struct {
	Kind types.OutcomeKind `json:"kind"`
	// Firm owns the leg's reference.
	Firm string `json:"firm"`
	types.Transfer
}

// EncodeOpenInstructions returns one line of JSON for each instruction that a successor of snapshot drops, oldest first.
func EncodeOpenInstructions(snapshot *chain.Snapshot) []byte {
	var lines bytes.Buffer
	firms, encoder := snapshot.GetDirectory().Firms, json.NewEncoder(&lines)
	for _, firm := range firms {
		for _, group := range firm.Groups {
			if group.GetState(snapshot.GetView().Context.ParentTime) == ledger.GroupPending {
				_ = encoder.Encode(openInstruction{Kind: "pending_group", Firm: firm.Name, Reference: group.Reference, Deadline: group.Deadline, Rows: group.Rows})
			}
		}
	}
	for instruction := range snapshot.GetInstructions().GetOpenInstructions() {
		line := openInstruction{
			Kind: instruction.Kind.String(), Firm: firms[instruction.Firm].Name, Reference: instruction.Reference,
			Deadline: instruction.GetEffectiveDeadline(), TradeID: instruction.TradeID,
		}
		if instruction.TradeID != "" {
			line.Counterparty = firms[instruction.Counterparty].Name
		}
		if instruction.Match != nil {
			line.CounterpartyReference = instruction.Match.Reference
		}
		for _, leg := range instruction.Legs {
			line.Legs = append(line.Legs, openLeg{leg.Kind, firms[leg.Firm].Name, leg.Transfer})
		}
		_ = encoder.Encode(line) // Neither these types nor the buffer can fail.
	}
	return lines.Bytes()
}

// describeOpenInstructions returns a note for each firm whose references open instructions hold.
func describeOpenInstructions(snapshot *chain.Snapshot) (notes []string) {
	firms := snapshot.GetDirectory().Firms
	counts := make([]int, len(firms))
	for instruction := range snapshot.GetInstructions().GetOpenInstructions() {
		holders := map[types.FirmID]bool{}
		if instruction.Match != nil {
			holders[instruction.Counterparty] = true
		}
		for _, leg := range instruction.Legs {
			holders[leg.Firm] = true
		}
		for firm := range holders {
			counts[firm]++
		}
	}
	for firm, count := range counts {
		if count > 0 {
			notes = append(notes, fmt.Sprintf("%d open instructions of firm %s are dropped, and can be submitted again under their references; %s lists them",
				count, firms[firm].Name, OpenInstructionsFileName))
		}
	}
	return notes
}
