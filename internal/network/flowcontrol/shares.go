package flowcontrol

import (
	"slices"
	"sync"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/ratelimit"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// Resource is what peers use up at a node. Both are counted in bytes.
type Resource int

const (
	// Intake is the reading, queueing and handling of a peer's messages. What turns out to be needed is refunded.
	Intake Resource = iota
	// Answers is the upload of the batches and parts that a peer requests.
	Answers
	resourceCount
)

// MessageOverheadBytes is charged for each received message.
const MessageOverheadBytes = 512

// A resource's rate is baseRates plus loadFactors times the bytes a second of recent blocks, because honest peers repeat and
// repair a part of those. An account may owe burstSeconds of the whole rate.
var (
	baseRates   = [resourceCount]int{Intake: 4 << 20, Answers: 2 << 20}
	loadFactors = [resourceCount]int{Intake: 1, Answers: 3}
)

const (
	// minLoadPeriod keeps one large block from raising the rates far when blocks are frequent.
	minLoadPeriod     = 250 * time.Millisecond
	burstSeconds      = 2
	repaymentInterval = 10 * time.Millisecond
	// Every account may hold ownBufferBytes of incomplete messages, and more only from sharedBufferBytes.
	ownBufferBytes, sharedBufferBytes = 8 << 20, 64 << 20
	// otherPeersName is the account name of every peer that is no validator.
	otherPeersName = "(followers)"
)

// Account is the usage of a firm's validators, or of one other peer.
type Account struct {
	usage       *Usage
	debts       [resourceCount]int
	bufferBytes int
}

// Usage holds the totals of the accounts with one name.
type Usage struct {
	// ChargedBytes is net of refunds. RefusalCounts counts delayed messages and unanswered requests.
	ChargedBytes, RefusalCounts [resourceCount]int64
}

// Shares charges every peer's use of the node to its firm, before the work. The accounts that have a debt repay it at equal
// parts of the resource's rate, so one busy firm gets all of it. A firm that owes too much waits, and nobody else does.
// It is thread-safe. A nil *Shares sets no limit.
type Shares struct {
	getTime func() time.Duration

	mutex        sync.Mutex
	firmAccounts map[string]*Account
	accounts     map[transport.PeerID]*Account
	usages       map[string]*Usage
	// debtors lists the accounts with a debt, which was last reduced at repaymentTime.
	debtors        [resourceCount][]*Account
	repaymentTime  time.Duration
	validatorsHash types.Hash
	// loadRate is in bytes a second.
	loadRate, bufferBytes int
}

// NewShares returns accounts on the monotonic clock getTime.
func NewShares(getTime func() time.Duration) *Shares {
	return &Shares{getTime: getTime, firmAccounts: map[string]*Account{}, accounts: map[transport.PeerID]*Account{}, usages: map[string]*Usage{}}
}

// SetValidators gives the validators of each firm one account.
func (s *Shares) SetValidators(validators *types.ValidatorSet) {
	if s == nil {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.validatorsHash == validators.GetHash() {
		return
	}
	s.validatorsHash = validators.GetHash()
	for _, validator := range validators.GetValidators() {
		if s.firmAccounts[validator.Firm] == nil {
			s.firmAccounts[validator.Firm] = s.newAccount(validator.Firm)
		}
		s.accounts[validator.NodeKey] = s.firmAccounts[validator.Firm]
	}
}

// RecordLoad reports the bytes of a committed block. The rates follow a rise at once, and a fall over some heights.
func (s *Shares) RecordLoad(byteCount int, interval time.Duration) {
	if s == nil {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.loadRate = max(int(float64(byteCount)/max(interval, minLoadPeriod).Seconds()), s.loadRate*7/8)
}

func (s *Shares) newAccount(name string) *Account {
	if s.usages[name] == nil {
		s.usages[name] = new(Usage)
	}
	return &Account{usage: s.usages[name]}
}

// getAccount requires s.mutex. Only keys that the chain authorizes become peers, which bounds the accounts.
func (s *Shares) getAccount(peer transport.PeerID) *Account {
	if s.accounts[peer] == nil {
		s.accounts[peer] = s.newAccount(otherPeersName)
	}
	return s.accounts[peer]
}

// GetOwner returns a comparable value that is the same for the peers of one account.
func (s *Shares) GetOwner(peer transport.PeerID) any {
	if s == nil {
		return peer
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.getAccount(peer)
}

func (s *Shares) getRate(resource Resource) int {
	return baseRates[resource] + loadFactors[resource]*s.loadRate
}

// repayDebts divides what the rates have given since the last call equally between the debtors.
func (s *Shares) repayDebts() {
	now := s.getTime()
	if now-s.repaymentTime < repaymentInterval {
		return
	}
	for resource := range resourceCount {
		debtors, credit := s.debtors[resource], int(float64(s.getRate(resource))*(now-s.repaymentTime).Seconds())
		slices.SortStableFunc(debtors, func(left, right *Account) int { return left.debts[resource] - right.debts[resource] })
		for index, debtor := range debtors {
			repaid := min(debtor.debts[resource], credit/(len(debtors)-index))
			debtor.debts[resource], credit = debtor.debts[resource]-repaid, credit-repaid
		}
		s.debtors[resource] = slices.DeleteFunc(debtors, func(debtor *Account) bool { return debtor.debts[resource] == 0 })
	}
	s.repaymentTime = now
}

// isOverdrawn requires s.mutex.
func (s *Shares) isOverdrawn(account *Account, resource Resource) bool {
	s.repayDebts()
	return account.debts[resource] > burstSeconds*s.getRate(resource)
}

// addDebt requires s.mutex. A refund leaves 1 byte, so that an account is in debtors exactly while it has a debt.
func (s *Shares) addDebt(account *Account, resource Resource, byteCount int) {
	s.repayDebts()
	if account.debts[resource] == 0 {
		s.debtors[resource] = append(s.debtors[resource], account)
	}
	account.debts[resource] = max(account.debts[resource]+byteCount, 1)
	account.usage.ChargedBytes[resource] += int64(byteCount)
}

// TryCharge charges byteCount of resource to peer, unless its account is overdrawn, and reports whether it did.
func (s *Shares) TryCharge(peer transport.PeerID, resource Resource, byteCount int) bool {
	if s == nil {
		return true
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	account := s.getAccount(peer)
	if s.isOverdrawn(account, resource) {
		account.usage.RefusalCounts[resource]++
		return false
	}
	s.addDebt(account, resource, byteCount)
	return true
}

// AdmitMessage charges a received message to peer. While it returns false, the caller reads no more from that peer.
func (s *Shares) AdmitMessage(peer transport.PeerID, byteCount int) bool {
	return s.TryCharge(peer, Intake, byteCount+MessageOverheadBytes)
}

// Refund returns the Intake of byteCount bytes from peer that this node needed.
func (s *Shares) Refund(peer transport.PeerID, byteCount int) {
	if s == nil || byteCount == 0 {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.addDebt(s.getAccount(peer), Intake, -byteCount)
}

// ReserveBuffer charges the memory of an incomplete message to peer, or returns nil if its share is full.
func (s *Shares) ReserveBuffer(peer transport.PeerID, byteCount int) (release func()) {
	if s == nil {
		return func() {}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	account := s.getAccount(peer)
	if account.bufferBytes+byteCount > ownBufferBytes && !ratelimit.FitsFairShare(byteCount, account.bufferBytes, s.bufferBytes, sharedBufferBytes) {
		account.usage.RefusalCounts[Intake]++
		return nil
	}
	account.bufferBytes, s.bufferBytes = account.bufferBytes+byteCount, s.bufferBytes+byteCount
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		account.bufferBytes, s.bufferBytes = account.bufferBytes-byteCount, s.bufferBytes-byteCount
	}
}

// GetUsages returns the totals by firm.
func (s *Shares) GetUsages() map[string]Usage {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	usages := make(map[string]Usage, len(s.usages))
	for name, usage := range s.usages {
		usages[name] = *usage
	}
	return usages
}

// CountRefusals returns the sum of RefusalCounts for each firm that has any.
func (s *Shares) CountRefusals() map[string]int {
	counts := map[string]int{}
	for firm, usage := range s.GetUsages() {
		if count := usage.RefusalCounts[Intake] + usage.RefusalCounts[Answers]; count > 0 {
			counts[firm] = int(count)
		}
	}
	return counts
}
