package iso20022

import (
	"crypto/rand"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// The limits of an amount in the schemas.
const (
	maxFractionDigits = 5
	maxTotalDigits    = 18
)

// getCurrency returns XXX, the ISO 4217 code for "no currency", for an asset such as a security.
func getCurrency(asset types.Asset) string {
	if currencyPattern.MatchString(asset.GetCode()) {
		return asset.GetCode()
	}
	return "XXX"
}

// newAmount never rounds.
func newAmount(name string, asset types.Asset, amount types.Amount) (*element, error) {
	text := asset.FormatAmount(amount)
	whole, fraction, _ := strings.Cut(text, ".")
	if significant := strings.TrimRight(fraction, "0"); len(significant) > maxFractionDigits || len(whole)+len(significant) > maxTotalDigits {
		return nil, fmt.Errorf("the amount %s %s exceeds the %d digits or %d decimal places of ISO 20022", text, asset.GetCode(), maxTotalDigits, maxFractionDigits)
	} else if len(fraction) > maxFractionDigits || len(whole)+len(fraction) > maxTotalDigits {
		text = strings.TrimSuffix(whole+"."+significant, ".")
	}
	return nestElement(name, &element{text: []byte(text), currency: getCurrency(asset)}), nil
}

func newAccount(id types.AccountID, asset types.Asset) *element {
	return newElement("Acct", newText("Id/Othr/Id", fmt.Sprint(id)), newText("Ccy", getCurrency(asset)), newText("Nm", asset.GetCode()))
}

// newEntry returns the element already encoded, which takes a fraction of the memory of its tree.
func newEntry(entry *client.Entry, prefix string) (*element, error) {
	amount, err := newAmount("Amt", entry.Asset, entry.Amount)
	direction, counterpartyName := "CRDT", "DbtrAcct"
	if entry.IsDebit {
		direction, counterpartyName = "DBIT", "CdtrAcct"
	}
	uetr, isReturn := findUETR(entry.Reference)
	if isReturn && entry.MessageHash.IsZero() { // Every pacs.004 sets the hash, so the reference only resembles that of a return.
		uetr, isReturn = "", false
	}
	code := "ADJUSTMENT"
	var counterparty *element
	if entry.Counterparty != nil {
		if code, counterparty = "TRANSFER", newText("RltdPties/"+counterpartyName+"/Id/Othr/Id", fmt.Sprint(*entry.Counterparty)); isReturn {
			code = "RETURN"
		}
	}
	position, endToEndID := FormatPosition(entry.Position), entry.EndToEndID
	var details []string
	if !entry.MessageHash.IsZero() {
		details = append(details, "message_hash="+entry.MessageHash.String())
	}
	if entry.TradeID != "" {
		details = append(details, "trade_id="+strconv.Quote(entry.TradeID))
	}
	if utf8.RuneCountInString(endToEndID) > maxIDLength {
		details, endToEndID = append(details, "end_to_end_id="+endToEndID), ""
	}
	return newElement("Ntry",
		newText("NtryRef", prefix+position+":"+direction[:1]), amount, newText("CdtDbtInd", direction), newText("Sts/Cd", "BOOK"),
		newText("BookgDt/DtTm", formatTime(entry.Time)), newText("ValDt/DtTm", formatTime(entry.Time)), newText("AcctSvcrRef", position),
		newText("BkTxCd/Prtry/Cd", code),
		newElement("NtryDtls/TxDtls", newElement("Refs", newText("EndToEndId", endToEndID), newText("UETR", uetr)), counterparty,
			newText("RmtInf/Ustrd", entry.Reference), newText("AddtlTxInf", strings.Join(details, " "))),
		newText("AddtlNtryInf", entry.Firm)).encodeElement(), err
}

// Statement is the content of a camt.053.
type Statement struct {
	Opening, Closing   client.Account
	StartTime, EndTime time.Time
	// IsProvisional says that the period has not ended.
	IsProvisional bool
	Entries       []client.Entry
	// EntryPrefix starts each NtryRef.
	EntryPrefix string
}

func newBalance(code string, account client.Account, balanceTime time.Time) (*element, error) {
	amount, err := newAmount("Amt", account.Asset, account.Balance)
	return newElement("Bal", newText("Tp/CdOrPrtry/Cd", code), amount, newText("CdtDbtInd", "CRDT"), newText("Dt/DtTm", formatTime(balanceTime))), err
}

// Encode returns the camt.053. It fails for an amount that the schema cannot hold.
func (s *Statement) Encode(now time.Time) ([]byte, error) {
	closingCode := "CLBD"
	if s.IsProvisional {
		closingCode = "ITBD"
	}
	opening, openingErr := newBalance("OPBD", s.Opening, s.StartTime)
	closing, closingErr := newBalance(closingCode, s.Closing, s.EndTime)
	if err := errors.Join(openingErr, closingErr); err != nil {
		return nil, err
	}
	children := []*element{
		newText("Id", rand.Text()), newElement("FrToDt", newText("FrDtTm", formatTime(s.StartTime)), newText("ToDtTm", formatTime(s.EndTime))),
		newAccount(s.Closing.ID, s.Closing.Asset), opening, closing,
	}
	for index := range s.Entries {
		entry, err := newEntry(&s.Entries[index], s.EntryPrefix)
		if err != nil {
			return nil, err
		}
		children = append(children, entry)
	}
	return encodeDocument("camt.053.001.08", newElement("BkToCstmrStmt", newGroupHeader(now), newElement("Stmt", children...))), nil
}

// EncodeNotification returns a camt.054 with one notification for each account of entries, which must not be empty.
// entryPrefix starts each NtryRef. It fails for an amount that the schema cannot hold.
func EncodeNotification(entries []client.Entry, entryPrefix string, now time.Time) ([]byte, error) {
	children, notifications := []*element{newGroupHeader(now)}, map[types.AccountID]*element{}
	for index := range entries {
		id := entries[index].Account
		if notifications[id] == nil {
			notifications[id] = newElement("Ntfctn", newText("Id", rand.Text()), newAccount(id, entries[index].Asset))
			children = append(children, notifications[id])
		}
		entry, err := newEntry(&entries[index], entryPrefix)
		if err != nil {
			return nil, err
		}
		notifications[id].children = append(notifications[id].children, entry)
	}
	return encodeDocument("camt.054.001.08", newElement("BkToCstmrDbtCdtNtfctn", children...)), nil
}
