package iso20022

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"regexp"
	"strings"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/lookalike"
)

const (
	uetrLength = 36
	// maxVerbatimIDLength is what a reference of 64 bytes has left after a UETR and a separator.
	maxVerbatimIDLength = 27
)

var uetrPattern = regexp.MustCompile(`^[a-f0-9]{8}-[a-f0-9]{4}-4[a-f0-9]{3}-[89ab][a-f0-9]{3}-[a-f0-9]{12}$`)

// getReturnReference decides the identity of returns that are already paid, so it must never change.
func getReturnReference(uetr, returnID string) string {
	if len(returnID) <= maxVerbatimIDLength {
		return uetr + "/" + returnID
	}
	digest := sha256.Sum256([]byte(returnID))
	return uetr + "#" + hex.EncodeToString(digest[:])[:maxVerbatimIDLength]
}

// IsReturn reports whether m is a pacs.004.
func (m *Message) IsReturn() bool { return strings.HasPrefix(m.Definition, returnType) }

// ListReturnIDs returns the RtrId of each return of the payment message m, by reference.
func (m *Message) ListReturnIDs() map[string]string {
	ids := map[string]string{}
	for _, transaction := range m.Transactions {
		if _, isReturn := findUETR(transaction.Reference); isReturn {
			ids[transaction.Reference] = transaction.transactionID
		}
	}
	return ids
}

// ReplaceReturnID returns the reference of the return with returnID and the UETR of reference.
func ReplaceReturnID(reference, returnID string) string {
	uetr, _ := findUETR(reference)
	return getReturnReference(uetr, returnID)
}

// AddReturnIDSpellings appends to originals the lookalikes of them and of returnID that the ledger does not find: it folds a number
// and a text marker only as a whole reference, and cannot fold an id that is hashed.
func AddReturnIDSpellings(originals []string, returnID string) []string {
	isListed := map[string]bool{returnID: true}
	for _, text := range append([]string{returnID}, originals...) {
		spellings := lookalike.ListNumberSpellings(text, maxIDLength)
		if unmarked := strings.Trim(text, `='"`); text == returnID {
			spellings = append(spellings, unmarked, "'"+unmarked, `="`+unmarked+`"`)
		}
		if len(text) > maxVerbatimIDLength {
			spellings = append(spellings, lookalike.ListCaseSpellings(text)...)
		}
		for _, spelling := range spellings {
			if spelling != "" && spelling != text && !isListed[spelling] {
				originals, isListed[spelling] = append(originals, spelling), true
			}
		}
	}
	return originals
}

// CheckReturnIDs returns, by index of the transactions of m, the refusal of each RtrId that a spreadsheet has abbreviated.
// It stands only if that return is unused. It must not advise a text marker, which would change the identity of the return.
func (m *Message) CheckReturnIDs() map[int]error {
	refusals := map[int]error{}
	for index := 0; index < len(m.Transactions) && m.IsReturn(); index++ {
		if id := m.Transactions[index].transactionID; lookalike.HasExponent(id) {
			refusals[index] = fmt.Errorf("RtrId %q has an exponent, so a spreadsheet has probably dropped digits; restore the original, or send the message to a gateway if this is the original", id)
		}
	}
	return refusals
}

// findUETR returns the UETR of the reference of a payment or a return, and "" for any other reference.
func findUETR(reference string) (uetr string, isReturn bool) {
	if len(reference) < uetrLength {
		return "", false
	}
	uetr, isReturn = strings.ToLower(reference[:uetrLength]), len(reference) > uetrLength
	if !uetrPattern.MatchString(uetr) || (isReturn && reference[uetrLength] != '/' && reference[uetrLength] != '#') {
		return "", false
	}
	return uetr, isReturn
}

// lacksReturnID reports whether reference is that of a return without RtrId.
func lacksReturnID(reference string) bool {
	_, isReturn := findUETR(reference)
	return isReturn && reference[uetrLength:] == "/"
}
