package action

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// GroupRow is a transfer of a pending group. When it settles, it carries the reference of the PostGroup.
type GroupRow struct {
	Debit  types.AccountID `json:"debit_account,string"`
	Credit types.AccountID `json:"credit_account,string"`
	Amount types.Amount    `json:"amount,string"`
	Asset  types.Asset     `json:"asset"`
}

func (r GroupRow) String() string {
	return fmt.Sprintf("%s from account %d to account %d", describeAmount(r.Amount, r.Asset), r.Debit, r.Credit)
}

// PostGroup posts rows that settle atomically once every debited firm has approved them. Posting
// counts as an approval by the posting key.
type PostGroup struct {
	Rows []GroupRow `json:"rows"`
	// Deadline is the block time from which the group has expired for all later blocks.
	Deadline types.Time `json:"deadline"`
}

func (a *PostGroup) visitAction(v *visitor) {
	v.visitRows(&a.Rows, &a.Deadline)
}

func (v *visitor) visitRows(rows *[]GroupRow, deadline *types.Time) {
	visitList(v, "rows", rows, 1, types.MaxGroupTransfers, func(row *GroupRow, v *visitor) {
		v.visitAccount(&row.Debit)
		v.visitAccount(&row.Credit)
		visitInteger(v, "amount", &row.Amount, 1, types.MaxAmount)
		v.visitAsset(&row.Asset)
	})
	visitInteger(v, "deadline", deadline, 1, types.MaxExactInteger)
}

func (a *PostGroup) String() string {
	return fmt.Sprintf("post a group until %s: %s", formatTime(a.Deadline), describeList(a.Rows, GroupRow.String))
}

func formatTime(value types.Time) string { return value.ToTime().Format(time.RFC3339) }

// AppendTo appends the canonical encoding of a valid group.
func (a *PostGroup) AppendTo(buffer []byte) []byte {
	encoder := &visitor{buffer: buffer}
	a.visitAction(encoder)
	return encoder.buffer
}

// ReadPostGroup reads a valid group.
func ReadPostGroup(reader *types.Reader) (group PostGroup) {
	group.visitAction(&visitor{reader: reader})
	return group
}

// GetID returns the id of the group that poster posts with reference. It covers the rows and the
// deadline, so an approval cannot apply to other content.
func (a *PostGroup) GetID(poster types.FirmID, reference string) GroupID {
	return GetInstructionID(poster, reference, a.Rows, a.Deadline, "")
}

// GetInstructionID is PostGroup.GetID for any instruction of firm, with any number of rows. tradeID is empty outside a trade.
func GetInstructionID(firm types.FirmID, reference string, rows []GroupRow, deadline types.Time, tradeID string) GroupID {
	encoder := &visitor{buffer: codec.AppendBytes(binary.BigEndian.AppendUint16(nil, uint16(firm)), reference)}
	if encoder.visitRows(&rows, &deadline); tradeID != "" {
		encoder.buffer = codec.AppendBytes(encoder.buffer, tradeID)
	}
	id := GroupID(crypto.HashTagged("zuvaro/pending-group/v1", encoder.buffer))
	binary.BigEndian.PutUint16(id[:], uint16(firm))
	return id
}

// GroupID is the poster's firm id followed by 30 bytes of a hash of the group.
type GroupID types.Hash

// GetPoster returns the firm that posted the group.
func (id GroupID) GetPoster() types.FirmID { return types.FirmID(binary.BigEndian.Uint16(id[:])) }

// String returns the id in lower-case hexadecimal.
func (id GroupID) String() string { return types.Hash(id).String() }

// MarshalText implements encoding.TextMarshaler.
func (id GroupID) MarshalText() ([]byte, error) { return types.Hash(id).MarshalText() }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *GroupID) UnmarshalText(text []byte) error { return crypto.DecodeHex(id[:], text) }

// ApproveGroup approves a pending group for a debited firm. The last approval settles the group; if a
// row cannot settle, that approval fails and the group stays pending.
type ApproveGroup struct {
	Group GroupID `json:"group"`
}

func (a *ApproveGroup) visitAction(v *visitor) { v.visitBytes(a.Group[:]) }

func (a *ApproveGroup) String() string { return "approve group " + a.Group.String() }

// WithdrawGroup ends a pending group without settlement. Its poster or a debited firm may do so.
type WithdrawGroup struct {
	Group GroupID `json:"group"`
}

func (a *WithdrawGroup) visitAction(v *visitor) { v.visitBytes(a.Group[:]) }

func (a *WithdrawGroup) String() string { return "withdraw group " + a.Group.String() }
