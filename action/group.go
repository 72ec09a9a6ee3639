package action

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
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

// PostGroup posts rows that settle atomically once every debited firm has approved them. Posting counts as an approval
// by the posting key. The posts of several firms with one reference and the same rows, in any order, are one trade,
// which settles once. It has their earliest deadline, and the flags that all of them set.
type PostGroup struct {
	Rows []GroupRow `json:"rows"`
	// Deadline is the block time from which the group has expired.
	Deadline types.Time `json:"deadline"`
	// WaitsForFunds makes the fully approved group wait until Deadline if it lacks funds.
	WaitsForFunds bool `json:"waits_for_funds,omitzero"`
	// IsNet checks the funds on the group's net effect on each account.
	IsNet bool `json:"is_net,omitzero"`
}

func (a *PostGroup) visitAction(v *visitor) {
	v.visitGroup(&a.Rows, &a.Deadline)
	v.visitBool(&a.WaitsForFunds)
	v.visitBool(&a.IsNet)
}

func (r *GroupRow) visitFields(v *visitor) {
	v.visitAccount(&r.Debit)
	v.visitAccount(&r.Credit)
	visitInteger(v, "amount", &r.Amount, 1, types.MaxAmount)
	v.visitAsset(&r.Asset)
}

func (v *visitor) visitGroup(rows *[]GroupRow, deadline *types.Time) {
	visitList(v, "rows", rows, 1, types.MaxGroupTransfers, (*GroupRow).visitFields)
	visitInteger(v, "deadline", deadline, 1, types.MaxExactInteger)
}

func (a *PostGroup) String() string {
	noun := "group"
	if a.IsNet {
		noun = "net group"
	}
	if a.WaitsForFunds {
		noun += " that waits for funds"
	}
	return fmt.Sprintf("post a %s until %s: %s", noun, formatTime(a.Deadline), describeList(a.Rows, GroupRow.String))
}

func formatTime(value types.Time) string { return value.ToTime().Format(time.RFC3339) }

// GetID returns the id of the group that poster posts with reference. It covers the rows, the deadline and the flags,
// so an approval cannot apply to other content.
func (a *PostGroup) GetID(poster types.FirmID, reference string) GroupID {
	return computeGroupID("zuvaro/pending-group/v2", poster, reference, a)
}

func computeGroupID(tag string, poster types.FirmID, reference string, post Action) GroupID {
	encoder := &visitor{buffer: codec.AppendBytes(binary.BigEndian.AppendUint16(nil, uint16(poster)), reference)}
	post.visitAction(encoder)
	id := GroupID(crypto.HashTagged(tag, encoder.buffer))
	binary.BigEndian.PutUint16(id[:], uint16(poster))
	return id
}

// GetTradeKey returns the hash that matching posts share. It covers reference and the rows, but not their order.
func (a *PostGroup) GetTradeKey(reference string) types.Hash {
	rows := make([][]byte, len(a.Rows))
	for index := range a.Rows {
		var encoder visitor
		a.Rows[index].visitFields(&encoder)
		rows[index] = encoder.buffer
	}
	slices.SortFunc(rows, bytes.Compare)
	return crypto.HashTagged("zuvaro/trade/v1", append(codec.AppendBytes(nil, reference), slices.Concat(rows...)...))
}

// PostGroupV1 is the post that releases up to 0.2.0 signed. It matches no other post, and its expiry has no outcome.
// Use PostGroup.
type PostGroupV1 struct {
	Rows     []GroupRow `json:"rows"`
	Deadline types.Time `json:"deadline"`
}

func (a *PostGroupV1) visitAction(v *visitor) { v.visitGroup(&a.Rows, &a.Deadline) }

func (a *PostGroupV1) String() string {
	return (&PostGroup{Rows: a.Rows, Deadline: a.Deadline}).String() + " (version 1)"
}

// AppendTo appends the canonical encoding of a valid group.
func (a *PostGroupV1) AppendTo(buffer []byte) []byte {
	encoder := &visitor{buffer: buffer}
	a.visitAction(encoder)
	return encoder.buffer
}

// readPostGroupV1 reads a valid group.
func readPostGroupV1(reader *codec.Reader) (group PostGroupV1) {
	group.visitAction(&visitor{reader: reader})
	return group
}

// GetID is PostGroup.GetID for this version.
func (a *PostGroupV1) GetID(poster types.FirmID, reference string) GroupID {
	return computeGroupID("zuvaro/pending-group/v1", poster, reference, a)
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
// row cannot settle or wait, that approval fails and the group stays pending.
type ApproveGroup struct {
	Group GroupID `json:"group"`
}

func (a *ApproveGroup) visitAction(v *visitor) { v.visitBytes(a.Group[:]) }

func (a *ApproveGroup) String() string { return "approve group " + a.Group.String() }

// WithdrawGroup ends a pending or waiting group without settlement. A poster or a debited firm may do so.
type WithdrawGroup struct {
	Group GroupID `json:"group"`
}

func (a *WithdrawGroup) visitAction(v *visitor) { v.visitBytes(a.Group[:]) }

func (a *WithdrawGroup) String() string { return "withdraw group " + a.Group.String() }

// The ledger embeds this encoding in its snapshot.
func init() { codec.Register(readPostGroupV1) }
