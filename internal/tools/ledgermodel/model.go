// Package ledgermodel is a deliberately simple second implementation of the settlement rules, written from the docs. It shares no
// code with the ledger and is the oracle for benchmark runs and process-level tests.
package ledgermodel

// The statuses of an executed transfer, as results.csv spells them.
const (
	Settled            = "settled"
	UnknownAccount     = "unknown_account"
	AssetMismatch      = "asset_mismatch"
	InsufficientFunds  = "insufficient_funds"
	GroupFailed        = "group_failed"
	Waiting            = "waiting"
	Expired            = "expired"
	Withdrawn          = "withdrawn"
	QueueFull          = "queue_full"
	DebitLimitExceeded = "debit_limit_exceeded"
	KeyRevoked         = "key_revoked"
)

// Account is the owner, the asset and the balance of one account, in minor units.
type Account struct {
	Asset   string
	Balance uint64
	Firm    uint16
}

// Transfer moves Amount minor units of Asset from Debit to Credit.
type Transfer struct {
	Debit, Credit uint64
	Amount        uint64
	Asset         string
}

// Ledger holds accounts by identifier.
type Ledger map[uint64]Account

// Execute applies a single transfer or an atomic group without conditions, and returns each row's status.
func (l Ledger) Execute(group []Transfer) []string {
	rows := make([]Row, len(group))
	for index, transfer := range group {
		rows[index].Transfer = transfer
	}
	return (&Chain{Accounts: l}).Execute(rows, Conditions{})
}

// checkAccounts returns "" if both accounts exist and hold the asset.
func (l Ledger) checkAccounts(transfer Transfer) string {
	debit, hasDebit := l[transfer.Debit]
	credit, hasCredit := l[transfer.Credit]
	switch {
	case !hasDebit || !hasCredit:
		return UnknownAccount
	case debit.Asset != transfer.Asset || credit.Asset != transfer.Asset:
		return AssetMismatch
	default:
		return ""
	}
}

// sumMovements returns the debits and the credits of account in rows. A caller keeps each sum below 2^63.
func sumMovements(rows []Row, account uint64) (debits, credits uint64) {
	for _, row := range rows {
		if row.Debit == account {
			debits += row.Amount
		}
		if row.Credit == account {
			credits += row.Amount
		}
	}
	return debits, credits
}

// getNeededBalance returns the balance that the debit account of rows[index] must have before the group.
func getNeededBalance(rows []Row, index int, isNet bool) uint64 {
	debits, credits := sumMovements(rows[:index], rows[index].Debit)
	if debits += rows[index].Amount; isNet {
		debits, credits = sumMovements(rows, rows[index].Debit)
	}
	return debits - min(debits, credits)
}

// bookRows moves the amounts. In a net group a balance can wrap around between two rows.
func (l Ledger) bookRows(rows []Row) {
	for _, row := range rows {
		debit := l[row.Debit]
		debit.Balance -= row.Amount
		l[row.Debit] = debit
		credit := l[row.Credit]
		credit.Balance += row.Amount
		l[row.Credit] = credit
	}
}
