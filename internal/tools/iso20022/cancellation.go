package iso20022

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const maxNameLength = 140

// The states of one cancellation in a camt.029.
const (
	acceptedCancellation = "ACCR"
	rejectedCancellation = "RJCR"
	pendingCancellation  = "PDCR"
)

// party is an agent with a BIC, or anybody else by name.
type party struct{ bic, name string }

// investigation is the case to which a cancellation request belongs.
type investigation struct {
	id      string
	creator party
}

func (r *messageReader) readParty(e *element) party {
	agent := r.findElement(e, "Agt/FinInstnId")
	if bic, err := types.ParseBIC(r.readText(agent, "BICFI", maxIDLength)); err == nil {
		return party{bic: bic}
	}
	return party{name: cmp.Or(r.readText(agent, "ClrSysMmbId/MmbId", maxIDLength), r.readText(e, "Pty/Nm", maxNameLength), notProvided)}
}

func (p party) newElement(name string) *element {
	return newElement(name, newText("Agt/FinInstnId/BICFI", p.bic), newText("Pty/Nm", p.name))
}

// readInvestigation keeps the case that transaction has inherited, unless parent has one.
func (r *messageReader) readInvestigation(parent *element, transaction *Transaction) {
	if id := r.readText(parent, "Case/Id", maxIDLength); id != "" {
		transaction.investigation = investigation{id, r.readParty(r.findElement(parent, "Case/Cretr"))}
	}
}

func (r *messageReader) readCancellationRequest(message *Message) {
	assignment := r.findElement(r.root, "Assgnmt")
	if message.ID = r.readText(assignment, "Id", maxIDLength); message.ID == "" {
		r.recordRefusal(r.root, "Assgnmt/Id is missing")
	}
	message.assigner, message.assignee = r.readParty(r.findElement(assignment, "Assgnr")), r.readParty(r.findElement(assignment, "Assgne"))
	messageDefaults := Transaction{assignees: r.listAgentNames(assignment, "Assgne/Agt")}
	r.readInvestigation(r.root, &messageDefaults)
	for _, underlying := range r.root.listChildren("Undrlyg") {
		defaults, group := messageDefaults, r.findElement(underlying, "OrgnlGrpInfAndCxl")
		if isWhole := r.readText(group, "GrpCxl", maxIDLength); isWhole == "true" || isWhole == "1" {
			r.recordRefusal(group, "GrpCxl is not supported; list each payment with its OrgnlUETR")
		}
		r.readInvestigation(group, &defaults)
		r.readOriginalMessage(group, &defaults)
		r.appendTransactions(message, underlying, defaults)
	}
	if len(message.Transactions) == 0 {
		r.recordRefusal(r.root, "Undrlyg is missing")
	}
}

// convertCancellation gives a final state only if the payment has a verified end.
func convertCancellation(payment *client.Result) (state, reason, detail string) {
	status := payment.Status
	switch earlierStatus, isEarlier := FindEarlierStatus(payment); {
	case isEarlier:
		status = earlierStatus.String()
	case status == client.StatusRefused:
		return rejectedCancellation, "other_payment", fmt.Sprintf("nothing is cancelled: %v", payment.Err)
	case !payment.HasReceipt():
		return pendingCancellation, "", fmt.Sprintf("the payment has no known outcome, and may still settle; send this request again: %v", payment.Err)
	case payment.IsOpen():
		return pendingCancellation, "", fmt.Sprintf("the payment is still %s, and may settle; send this request again: %v", status, payment.Err)
	}
	switch status {
	case types.StatusWithdrawn.String():
		return acceptedCancellation, "", ""
	case client.StatusSettled:
		return rejectedCancellation, status, "the payment is final; ask the payee for a return"
	}
	return rejectedCancellation, status, "the payment has failed, and will never settle"
}

// EncodeResolution returns the camt.029 that answers m. It takes the latest result of the payment of each transaction.
func (m *Message) EncodeResolution(payments []client.Result, now time.Time) []byte {
	var details []*element
	var states []string
	for index := range m.Transactions {
		t := &m.Transactions[index]
		state, reason, detail := convertCancellation(&payments[index])
		var resolvedCase, original *element
		if t.investigation.id != "" {
			resolvedCase = newElement("RslvdCase", newText("Id", t.investigation.id), t.investigation.creator.newElement("Cretr"))
		}
		if t.originalID != "" && t.originalDefinition != "" {
			original = newElement("OrgnlGrpInf", newText("OrgnlMsgId", t.originalID), newText("OrgnlMsgNmId", t.originalDefinition))
		}
		states, details = append(states, state), append(details, newElement("TxInfAndSts", resolvedCase, original,
			newText("OrgnlInstrId", t.instructionID), newText("OrgnlEndToEndId", t.endToEndID), newText("OrgnlTxId", t.transactionID), newText("OrgnlUETR", t.uetr),
			newText("TxCxlSts", state), newReasonElement("CxlStsRsnInf", newText("Rsn/Prtry", reason), detail)))
	}
	confirmation := "PECR" // Partly executed.
	switch {
	case slices.Contains(states, pendingCancellation):
		confirmation = pendingCancellation
	case !slices.Contains(states, rejectedCancellation):
		confirmation = "CNCL"
	case !slices.Contains(states, acceptedCancellation):
		confirmation = rejectedCancellation
	}
	assignment := newElement("Assgnmt", newText("Id", rand.Text()), m.assignee.newElement("Assgnr"), m.assigner.newElement("Assgne"), newText("CreDtTm", formatTime(now)))
	return encodeDocument("camt.029.001.09", newElement("RsltnOfInvstgtn", assignment, newText("Sts/Conf", confirmation), newElement("CxlDtls", details...)))
}
