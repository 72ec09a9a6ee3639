package iso20022

import (
	"context"
	"errors"
	"strings"
	"sync"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// maxUnresolvedCount transactions take about 70 MB. Each further one evicts a random one.
	maxUnresolvedCount = 200_000
	// maxVersionCount versions of one transaction count as a conflict, so no further one is kept.
	maxVersionCount = 8
)

// transactionID has all that a request needs to state of a transaction.
type transactionID struct{ reference, messageID string }

// statedTerms are the fields of a transaction that it can be rejected for.
type statedTerms struct{ amount, currency, creditAgent string }

// version is one way in which the messages with an id have stated its terms. Different texts can mean the same payment.
type version struct {
	statedTerms
	messageHash types.Hash
	// previous is nil for the first. Its count is one lower.
	previous *version
	count    int
}

type unresolvedTransaction struct {
	// latest has other terms than each of its predecessors.
	latest *version
	// endTime is when a request last ended without its result, and lookupTime when the ledger is asked next. Both are zero until then.
	endTime, lookupTime time.Time
}

// unresolvedSet has the transactions that were received, and have neither an outcome nor a conflictRecord. Such a transaction may
// share its UETR and MsgId with another payment, and the ledger does not know that.
type unresolvedSet struct {
	mutex sync.Mutex
	byID  map[transactionID]unresolvedTransaction
}

func (t *Transaction) getID() transactionID { return transactionID{t.Reference, t.originalID} }

func (t *Transaction) getStatedTerms() statedTerms {
	return statedTerms{t.amount, t.currency, t.creditAgent}
}

// isPaidBy reports whether used has the amount and the payee of every transaction that u stands for. accounts may have those of listPayeeAccounts.
func (u *unresolvedTransaction) isPaidBy(used *types.Outcome, directory *Directory, accounts map[types.AccountID]client.AccountDetails) bool {
	for v := u.latest; v != nil; v = v.previous {
		account, _, err := directory.findAccount(v.creditAgent, v.currency)
		hasSameOwner := err == nil && accounts[account].Firm != "" && accounts[account].Firm == accounts[used.Transfer.Credit].Firm
		if v.count == maxVersionCount || !hasAmount(&used.Transfer, v.amount, v.currency) ||
			(used.Transfer.Options.GetFields().MessageHash != v.messageHash && !directory.isPayee(v.creditAgent, used) && !hasSameOwner) {
			return false
		}
	}
	return true
}

// listPayeeAccounts returns the accounts that used and the versions of u credit.
func (u *unresolvedTransaction) listPayeeAccounts(used *types.Outcome, directory *Directory) []types.AccountID {
	ids := []types.AccountID{used.Transfer.Credit}
	for v := u.latest; v != nil; v = v.previous {
		if account, _, err := directory.findAccount(v.creditAgent, v.currency); err == nil {
			ids = append(ids, account)
		}
	}
	return ids
}

// addVersion reports whether u lacked the terms of t.
func (u *unresolvedTransaction) addVersion(t *Transaction, messageHash types.Hash) bool {
	count := 1
	for v := u.latest; v != nil; v, count = v.previous, count+1 {
		if v.statedTerms == t.getStatedTerms() || v.count == maxVersionCount {
			return false
		}
	}
	u.latest = &version{statedTerms{strings.Clone(t.amount), strings.Clone(t.currency), strings.Clone(t.creditAgent)}, messageHash, u.latest, count}
	return true
}

// mayHaveOtherTerms reports whether an unresolved transaction with the id of the request t may differ from used.
func (s *unresolvedSet) mayHaveOtherTerms(t *Transaction, used *types.Outcome, directory *Directory) bool {
	s.mutex.Lock()
	unresolved, isFound := s.byID[t.getID()]
	s.mutex.Unlock()
	return isFound && !unresolved.isPaidBy(used, directory, nil)
}

// TrackMessage keeps the transactions of the payment message m in memory. The caller passes to finishMessage the results that
// WriteConflictRecords has left, or nil, and whether m was refused as a whole. If that returns true, ResolveTransactions has work.
func (r *Recorder) TrackMessage(m *Message) (finishMessage func(results []client.Result, isRefused bool) bool) {
	s, isAdded := &r.unresolved, make([]bool, len(m.Transactions))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index := range m.Transactions {
		t := &m.Transactions[index]
		known, isKnown := s.byID[t.getID()]
		if isAdded[index] = !isKnown; !isKnown {
			s.evictIfFull()
		}
		if known.addVersion(t, m.hash) {
			s.byID[t.getID().cloneID()] = known
		}
	}
	return func(results []client.Result, isRefused bool) (hasUnresolved bool) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		now := time.Now()
		for index := range m.Transactions {
			t := &m.Transactions[index]
			known, isKnown := s.byID[t.getID()]
			isResolved := (isRefused && isAdded[index]) || (results != nil && (results[index].HasReceipt() || findRejectingPayment(&results[index]) != nil))
			if isResolved && isKnown && known.latest.count == 1 && known.latest.statedTerms == t.getStatedTerms() {
				delete(s.byID, t.getID())
			} else if isKnown {
				known.endTime, known.lookupTime, hasUnresolved = now, now, true
				s.byID[t.getID().cloneID()] = known
			}
		}
		return hasUnresolved
	}
}

// cloneID returns a key that retains no text of a message.
func (id transactionID) cloneID() transactionID {
	return transactionID{strings.Clone(id.reference), strings.Clone(id.messageID)}
}

func (s *unresolvedSet) evictIfFull() {
	if len(s.byID) >= maxUnresolvedCount {
		for id := range s.byID {
			delete(s.byID, id)
			break
		}
	}
}

// listDueTransactions returns as many as one message has of those whose lookupTime has passed.
func (s *unresolvedSet) listDueTransactions() (ids []transactionID, due []unresolvedTransaction, hasUnresolved bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	for id, unresolved := range s.byID {
		if unresolved.lookupTime.IsZero() {
			continue
		}
		if hasUnresolved = true; unresolved.lookupTime.Before(now) {
			if ids, due = append(ids, id), append(due, unresolved); len(ids) == maxTransactionCount {
				break
			}
		}
	}
	return ids, due, hasUnresolved
}

// ResolveTransactions looks up some of the firm's transactions that had no result, and stores a conflictRecord for each whose UETR has
// another payment, so that every gateway knows it. It pays nothing. An unused UETR is looked up again at doubling intervals.
// A later call repeats what has failed. hasUnresolved is false if there was no such transaction.
func (r *Recorder) ResolveTransactions(ctx context.Context, firm string, getDirectory func() (*Directory, error)) (hasUnresolved bool) {
	s := &r.unresolved
	ids, due, hasUnresolved := s.listDueTransactions()
	if len(ids) == 0 {
		return hasUnresolved
	}
	queries := make([]types.Transfer, len(ids))
	for index, id := range ids {
		queries[index].Reference = id.reference
	}
	directory, err := getDirectory()
	if err != nil {
		return true
	}
	uses, err := r.client.FindFirstUses(ctx, firm, queries)
	if err != nil {
		return true
	}
	var accountIDs []types.AccountID
	for index := range uses {
		if used := uses[index].GetOutcome(); used != nil && !due[index].isPaidBy(used, directory, nil) {
			accountIDs = append(accountIDs, due[index].listPayeeAccounts(used, directory)...)
		}
	}
	accounts, err := r.client.LookUpAccounts(ctx, accountIDs)
	if err != nil {
		return true
	}
	var records []client.Transfer
	for index, id := range ids {
		if used := uses[index].GetOutcome(); used != nil && used.Action == nil && !due[index].isPaidBy(used, directory, accounts) {
			records = append(records, client.Transfer{Firm: firm, Transfer: r.newRecord(conflictRecord, id, &used.Transfer)})
		}
	}
	err = r.SubmitRecords(ctx, records)()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index, id := range ids {
		switch unresolved := due[index]; {
		case s.byID[id] != unresolved: // A further message has changed it.
		case err == nil && uses[index].HasReceipt():
			delete(s.byID, id)
		default:
			unresolved.lookupTime = time.Now().Add(time.Since(unresolved.endTime))
			s.byID[id] = unresolved
		}
	}
	return true
}

// findRejectingPayment returns the outcome of the other payment that has the reference of result, or nil.
func findRejectingPayment(result *client.Result) *types.Outcome {
	if conflict, isConflict := errors.AsType[*client.ConflictError](result.Err); isConflict && conflict.First.HasReceipt() && conflict.First.GetOutcome().Action == nil {
		return conflict.First.GetOutcome()
	}
	return nil
}
