// Package ledger executes batches against accounts, the reference window and the directory of firms, assets and validators.
// It is deterministic and does no I/O of its own. docs/statuses.md has the rules of a transfer, and docs/governance.md
// those of the actions.
//
// Any number of readers and executions of a Ledger may run at once, but not during Apply.
//
// # Order of a block's outcomes
//
// First come the rows of expired groups from before protocol 4. Then come the batches: one outcome for each row, or one for
// an action followed by one for each amount that it moves. The outcomes of the closing step are last.
//
// # Instructions
//
// Every debit is limited by the available balance, which is the booked one less the reservations. An instruction is funded
// if each of its accounts has its net debit available, counting the instruction's own reservations. It is authorized once each
// debited firm has approved with one key, or with two above its threshold. In a cycle, a mandate replaces a member's keys.
//
// An authorized instruction is queued at one debit account, with the balance that it needs there. So release looks only at
// the accounts that have changed. Instructions settle in the closing step, where accounts, suspensions, mandates, keys and
// thresholds are checked again. The exception is action.PostGroup, which settles in its last approval and never waits for funds.
//
// Cycles take no part in offsetting, and what an offset set funds is released in the next block. Expiry is charged to the
// submitter or to a firm with a reservation; release and offsetting to the owner of the queue's account, or a cycle's house.
//
// # Earlier protocols
//
// Stored blocks replay under the rules of their own height. The upgrade to protocol 4 keeps the reference window, and the
// groups that are pending from protocol 3. It expires older groups, because a lookalike of one of their rows may have executed.
// Of several firms' pending groups with the same rows it keeps only one firm's, so that one trade cannot settle twice.
// It also removes each consensus key with an unexpired offense, which protocol 2 could admit again.
//
// # Stored formats
//
// Integers are big-endian, and a section is a 4-byte length and that many bytes. The accounts file is a section with the
// version, the salt seed and the assets, then a 4-byte count and the account records in ascending order of id. A snapshot has
// sections for the directory and the instructions, then the accounts, then a section of window keys for each height.
// The version constants in account_file.go and results_encoding.go say what each version adds.
package ledger
