package iso20022

import (
	"cmp"
	"fmt"
	"math/big"
	"regexp"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const maxIDLength = 35

// Purpose is what a message asks for.
type Purpose int

// The purposes. Only the transactions of a payment message have more than identifiers.
const (
	PaymentPurpose Purpose = iota
	StatusPurpose
	CancellationPurpose
)

// messageKind names the elements that differ among the supported messages.
type messageKind struct {
	purpose               Purpose
	rootName, transaction string
	// idPrefix precedes InstrId, EndToEndId, TxId and UETR.
	idPrefix string
	// amount and total are empty for a message that pays nothing.
	amount, total string
}

const returnType = "pacs.004"

var (
	messageKinds = map[string]messageKind{
		"pacs.008": {PaymentPurpose, "FIToFICstmrCdtTrf", "CdtTrfTxInf", "PmtId/", "IntrBkSttlmAmt", "TtlIntrBkSttlmAmt"},
		"pacs.009": {PaymentPurpose, "FICdtTrf", "CdtTrfTxInf", "PmtId/", "IntrBkSttlmAmt", "TtlIntrBkSttlmAmt"},
		returnType: {PaymentPurpose, "PmtRtr", "TxInf", "Orgnl", "RtrdIntrBkSttlmAmt", "TtlRtrdIntrBkSttlmAmt"},
		"pacs.028": {StatusPurpose, "FIToFIPmtStsReq", "TxInf", "Orgnl", "", ""},
		"camt.056": {CancellationPurpose, "FIToFIPmtCxlReq", "TxInf", "Orgnl", "", ""},
	}
	definitionPattern = regexp.MustCompile(`^([a-z]{4}\.\d{3})\.\d{3}\.\d{2}$`)
	// wrapperPattern matches the namespaces of ISO's own headers and envelopes.
	wrapperPattern = regexp.MustCompile(`^` + namespacePrefix + `(DRAFT\d*)?(head|nvlp)\.`)
	decimalPattern = regexp.MustCompile(`^\d{1,30}(\.\d{1,30})?$`)
)

// Message is a pacs.008, pacs.009, pacs.004, pacs.028 or camt.056 that has been read.
type Message struct {
	ID string
	// Definition is the type and version, such as pacs.009.001.08.
	Definition   string
	Purpose      Purpose
	Transactions []Transaction

	// hash is the SHA-256 of the bytes that were read.
	hash types.Hash
	// assigner and assignee are the parties of a request.
	assigner, assignee party
}

// Transaction is one payment, return or request of a message.
type Transaction struct {
	Line int
	// Reference is the ledger's identity of the transaction.
	Reference string

	uetr, instructionID, endToEndID, transactionID string
	// originalID and originalDefinition identify the message that carried the payment. A status request may omit them.
	originalID, originalDefinition string
	debitAgent, creditAgent        string
	// debitMember and creditMember are the agents' clearing member ids, and settlementAccount is SttlmAcct. Each may be empty.
	debitMember, creditMember, settlementAccount string
	// amount and currency may be empty in a request.
	amount, currency string
	// date is IntrBkSttlmDt, and deadline the earliest of the expiry and the times of SttlmTmReq. Either may be zero.
	date     string
	deadline time.Time
	// assignees are the agents to which the transaction of a request is addressed.
	assignees []string
	// investigation is the case of a cancellation request, or zero.
	investigation investigation
}

// messageReader keeps the first refusal, so that its methods need no error results.
type messageReader struct {
	messageKind
	root, header *element
	isReturn     bool
	now          time.Time
	err          error
}

func (r *messageReader) recordRefusal(e *element, format string, arguments ...any) {
	if r.err == nil {
		r.err = fmt.Errorf("line %d: %.40s: %s", e.line, e.name.Local, fmt.Sprintf(format, arguments...))
	}
}

// findElement returns nil if parent is nil or has no element at path. It refuses a repeated element.
func (r *messageReader) findElement(parent *element, path string) *element {
	for name := range strings.SplitSeq(path, "/") {
		if parent == nil {
			return nil
		}
		matches := parent.listChildren(name)
		if parent = nil; len(matches) > 1 {
			r.recordRefusal(matches[1], "the element is repeated")
		} else if len(matches) == 1 {
			parent = matches[0]
		}
	}
	return parent
}

func (r *messageReader) readText(parent *element, path string, maxLength int) string {
	e := r.findElement(parent, path)
	text := e.getText()
	if e != nil && (len(e.children) > 0 || utf8.RuneCountInString(text) > maxLength) {
		r.recordRefusal(e, "expected a text of at most %d characters", maxLength)
	}
	return text
}

// ReadMessage reads one message, alone or in any envelope. It refuses a settlement date that begins after now.
// An error names the line, the element and the cause.
func ReadMessage(data []byte, now time.Time) (*Message, error) {
	document, err := parseDocument(data)
	if err != nil {
		return nil, err
	}
	roots := document.listOutermost(func(e *element) bool {
		return strings.HasPrefix(e.name.Space, namespacePrefix) && !wrapperPattern.MatchString(e.name.Space) && e.name.Local != "Document"
	})
	if len(roots) != 1 {
		return nil, fmt.Errorf("the input has %d messages in a namespace that starts with %s, expected 1", len(roots), namespacePrefix)
	}
	message := &Message{Definition: strings.TrimPrefix(roots[0].name.Space, namespacePrefix), hash: crypto.HashBytes(data)}
	messageType := definitionPattern.ReplaceAllString(message.Definition, "$1")
	r := &messageReader{messageKind: messageKinds[messageType], root: roots[0], isReturn: messageType == returnType, now: now}
	if r.rootName != r.root.name.Local {
		return nil, fmt.Errorf("line %d: %.40s: the message %.40q is not supported; expected pacs.008, pacs.009, pacs.004, pacs.028 or camt.056",
			r.root.line, r.root.name.Local, message.Definition)
	}
	if message.Purpose = r.purpose; r.purpose != StatusPurpose {
		r.checkCopyMark(document)
	}
	if r.purpose == CancellationPurpose {
		r.readCancellationRequest(message)
	} else {
		r.readTransactions(message)
	}
	if r.err != nil {
		return nil, r.err
	}
	return message, nil
}

// checkSettlementMethod refuses a message that describes a payment without asking for its settlement.
func (r *messageReader) checkSettlementMethod() {
	switch method := r.readText(r.header, "SttlmInf/SttlmMtd", maxIDLength); method {
	case "CLRG", "INDA", "INGA":
	case "COVE":
		r.recordRefusal(r.header, "SttlmMtd is COVE, so the message is an advice and moves no money; send its cover, a pacs.009")
	default:
		r.recordRefusal(r.root, "GrpHdr/SttlmInf/SttlmMtd is %q, expected CLRG, INDA or INGA", method)
	}
	if isGroupReturn := r.readText(r.header, "GrpRtr", maxIDLength); isGroupReturn == "true" || isGroupReturn == "1" {
		r.recordRefusal(r.header, "GrpRtr is not supported; list each returned payment")
	}
}

func (r *messageReader) checkCopyMark(document *element) {
	for _, header := range document.listOutermost(func(e *element) bool { return e.name.Local == "AppHdr" }) {
		if mark := r.readText(header, "CpyDplct", maxIDLength); mark != "" && mark != "DUPL" {
			r.recordRefusal(header, "CpyDplct is %q, expected DUPL or none; a copy is for information and moves no money", mark)
		}
	}
}

func (r *messageReader) readTransactions(message *Message) {
	r.header = r.findElement(r.root, "GrpHdr")
	if message.ID = r.readText(r.header, "MsgId", maxIDLength); message.ID == "" {
		r.recordRefusal(r.root, "GrpHdr/MsgId is missing")
		return
	}
	// What each transaction inherits is read once, so that the time stays linear in the size of the message.
	var defaults Transaction
	if r.purpose == StatusPurpose {
		r.readOriginalMessage(r.findElement(r.root, "OrgnlGrpInf"), &defaults)
		defaults.assignees = r.listAgentNames(r.header, "InstdAgt")
	} else {
		defaults.originalID, defaults.originalDefinition = message.ID, message.Definition
		r.checkSettlementMethod()
		r.readSharedFields(r.header, &defaults)
		r.readDeadline(r.findElement(r.header, "XpryDtTm"), "", &defaults)
		if account := r.findElement(r.header, "SttlmInf/SttlmAcct"); account != nil {
			if defaults.settlementAccount = r.readText(account, "Id/Othr/Id", maxIDLength); defaults.settlementAccount == "" {
				r.recordRefusal(account, "Id/Othr/Id is missing, expected the ledger account of InstgAgt or InstdAgt")
			}
		}
	}
	if r.appendTransactions(message, r.root, defaults); r.err == nil && r.purpose == PaymentPurpose {
		r.checkElements(r.root, []string{"GrpHdr", "OrgnlGrpInf", "SplmtryData"}, r.transaction)
		r.checkTotals(message.Transactions)
	}
}

// appendTransactions adds those of parent to message.
func (r *messageReader) appendTransactions(message *Message, parent *element, defaults Transaction) {
	elements := parent.listChildren(r.transaction)
	if count := len(message.Transactions) + len(elements); len(elements) == 0 || count > maxTransactionCount {
		r.recordRefusal(parent, "it has %d %s, expected 1 to %d in the whole message", len(elements), r.transaction, maxTransactionCount)
	}
	lineByReference := map[string]int{}
	for _, e := range elements {
		if r.err != nil {
			return
		}
		transaction := defaults
		if r.readIdentifiers(e, &transaction); r.purpose != PaymentPurpose {
			r.readRequest(e, &transaction)
		} else {
			r.readPayment(e, &transaction)
			if firstLine, isRepeated := lineByReference[transaction.Reference]; isRepeated {
				r.recordRefusal(e, "the reference %q is repeated from line %d", transaction.Reference, firstLine)
			}
			lineByReference[transaction.Reference] = e.line
		}
		if err := types.ValidateReference(transaction.Reference); err != nil {
			r.recordRefusal(e, "%v", err)
		}
		message.Transactions = append(message.Transactions, transaction)
	}
}

func (r *messageReader) readIdentifiers(e *element, transaction *Transaction) {
	transaction.Line, transaction.instructionID = e.line, r.readText(e, r.idPrefix+"InstrId", maxIDLength)
	transaction.endToEndID, transaction.transactionID = r.readText(e, r.idPrefix+"EndToEndId", maxIDLength), r.readText(e, r.idPrefix+"TxId", maxIDLength)
	if transaction.uetr = strings.ToLower(r.readText(e, r.idPrefix+"UETR", uetrLength)); !uetrPattern.MatchString(transaction.uetr) {
		r.recordRefusal(e, "%sUETR is %.40q, expected a UUID of version 4, which identifies the payment on the ledger", r.idPrefix, transaction.uetr)
	}
	transaction.Reference = transaction.uetr
}

func (r *messageReader) readOriginalMessage(original *element, transaction *Transaction) {
	if original != nil {
		transaction.originalID, transaction.originalDefinition = r.readText(original, "OrgnlMsgId", maxIDLength), r.readText(original, "OrgnlMsgNmId", maxIDLength)
	}
}

// readRequest reads a request for the status or the cancellation of a payment or a return.
func (r *messageReader) readRequest(e *element, transaction *Transaction) {
	r.readInvestigation(e, transaction)
	if r.readOriginalMessage(r.findElement(e, "OrgnlGrpInf"), transaction); strings.HasPrefix(strings.ToLower(transaction.originalDefinition), returnType) {
		transaction.Reference = getReturnReference(transaction.uetr, transaction.transactionID)
	}
	if assignees := r.listAgentNames(e, "InstdAgt", "Assgne/Agt"); len(assignees) > 0 { // The header has only the default.
		transaction.assignees = assignees
	}
	for _, path := range []string{"OrgnlTxRef/IntrBkSttlmAmt", "OrgnlIntrBkSttlmAmt"} {
		if r.findElement(e, path) != nil {
			transaction.amount, transaction.currency = r.readAmount(e, path)
		}
	}
}

func (r *messageReader) readPayment(e *element, transaction *Transaction) {
	if r.isReturn {
		transaction.instructionID, transaction.transactionID = "", r.readText(e, "RtrId", maxIDLength)
		transaction.Reference = getReturnReference(transaction.uetr, transaction.transactionID)
	}
	if r.readSharedFields(e, transaction); transaction.debitAgent == "" || transaction.creditAgent == "" {
		r.recordRefusal(e, "InstgAgt or InstdAgt is missing, here and in GrpHdr; they select the debit and the credit account")
	}
	r.readDeadlines(e, transaction)
	transaction.amount, transaction.currency = r.readAmount(e, r.amount)
	if !currencyPattern.MatchString(transaction.currency) {
		r.recordRefusal(e, "Ccy of %s is %.20q, expected a currency of three upper-case letters", r.amount, transaction.currency)
	}
}

// readSharedFields reads the elements that either the group header or a transaction can have.
func (r *messageReader) readSharedFields(parent *element, transaction *Transaction) {
	mergeName := func(elementName, name, inherited string) string {
		if name != "" && inherited != "" && name != inherited {
			r.recordRefusal(parent, "%s is %q, but that of GrpHdr is %q", elementName, name, inherited)
		}
		return cmp.Or(name, inherited)
	}
	readSharedAgent := func(elementName string, agent, member *string) {
		bic, memberID := r.readAgent(r.findElement(parent, elementName))
		*agent, *member = mergeName(elementName, cmp.Or(bic, memberID), *agent), mergeName(elementName, memberID, *member)
	}
	readSharedAgent("InstgAgt", &transaction.debitAgent, &transaction.debitMember)
	readSharedAgent("InstdAgt", &transaction.creditAgent, &transaction.creditMember)
	r.readDate(r.findElement(parent, "IntrBkSttlmDt"), transaction)
}

// readAgent returns at least one of the two names, unless agent is nil.
func (r *messageReader) readAgent(agent *element) (bic, memberID string) {
	if bic, memberID = r.readAgentNames(agent); agent != nil && bic == "" && memberID == "" {
		r.recordRefusal(agent, "FinInstnId has neither BICFI nor ClrSysMmbId/MmbId")
	}
	return bic, memberID
}

// listAgentNames returns the BIC, or else the member id, of each agent at paths that has one.
func (r *messageReader) listAgentNames(parent *element, paths ...string) (names []string) {
	for _, path := range paths {
		if bic, memberID := r.readAgentNames(r.findElement(parent, path)); bic != "" || memberID != "" {
			names = append(names, cmp.Or(bic, memberID))
		}
	}
	return names
}

func (r *messageReader) readAgentNames(agent *element) (bic, memberID string) {
	member := r.findElement(agent, "FinInstnId/ClrSysMmbId")
	bic, memberID = r.readText(agent, "FinInstnId/BICFI", maxIDLength), r.readText(member, "MmbId", maxIDLength)
	if system := cmp.Or(r.readText(member, "ClrSysId/Cd", maxIDLength), r.readText(member, "ClrSysId/Prtry", maxIDLength)); system != "" && memberID != "" {
		memberID = system + "/" + memberID
	}
	return normalizeAgent(bic), normalizeAgent(memberID)
}

func (r *messageReader) readAmount(parent *element, name string) (amount, currency string) {
	e := r.findElement(parent, name)
	if e == nil {
		r.recordRefusal(parent, "%s is missing", name)
		return "", ""
	}
	if amount = e.getText(); len(e.children) > 0 || !decimalPattern.MatchString(amount) {
		r.recordRefusal(e, "%.40q is not an unsigned decimal number, such as 1250.00", amount)
	}
	return amount, e.currency
}

// checkTotals compares the control fields of the group header with transactions, whose amounts are valid.
func (r *messageReader) checkTotals(transactions []Transaction) {
	text := r.readText(r.header, "NbOfTxs", maxIDLength)
	if count, err := strconv.Atoi(text); err != nil || count != len(transactions) {
		r.recordRefusal(r.header, "NbOfTxs is %q, but the message has %d transactions", text, len(transactions))
	}
	for _, name := range []string{"CtrlSum", r.total} {
		if r.findElement(r.header, name) == nil {
			continue
		}
		total, currency := r.readAmount(r.header, name)
		if r.err != nil {
			return
		}
		difference, _ := new(big.Rat).SetString(total)
		for _, transaction := range transactions {
			amount, _ := new(big.Rat).SetString(transaction.amount)
			if difference.Sub(difference, amount); name == r.total && transaction.currency != currency {
				r.recordRefusal(r.header, "%s is in %.20q, but the transaction on line %d is in %s", name, currency, transaction.Line, transaction.currency)
			}
		}
		if difference.Sign() != 0 {
			r.recordRefusal(r.header, "%s is %s, which is not the sum of the transactions", name, total)
		}
	}
}
