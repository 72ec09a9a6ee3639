package ledger

import (
	"encoding/binary"
	"math"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/wire"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// seal computes the hash, in which the roster and the posts stand for their own hashes. The directory
// must not change afterwards.
func (d *Directory) seal() *Directory {
	rosterHash := d.Roster.GetHash()
	fields := d.appendFields(nil, func(group **PendingGroup, buffer []byte) []byte { return append(buffer, (*group).hash[:]...) }, (*postSet).appendHash)
	d.hash = crypto.HashTagged("zuvaro/directory/v1", append(fields, rosterHash[:]...))
	return d
}

// AppendTo appends the canonical encoding.
func (d *Directory) AppendTo(buffer []byte) []byte {
	return d.Roster.AppendTo(d.appendFields(buffer, func(group **PendingGroup, buffer []byte) []byte { return (*group).appendTo(buffer) }, (*postSet).appendTo))
}

func (d *Directory) appendFields(buffer []byte, appendGroup func(**PendingGroup, []byte) []byte, appendPosts func(*postSet, []byte) []byte) []byte {
	buffer = codec.AppendList(d.BondAsset.AppendTo(d.Parameters.AppendTo(buffer)), d.Firms, func(firm *Firm, buffer []byte) []byte {
		if buffer = codec.AppendList(firm.appendTo(buffer), firm.version1Groups, appendGroup); firm.posts.isUsed() {
			return appendPosts(&firm.posts, buffer)
		}
		return buffer
	})
	buffer = codec.AppendList(codec.AppendList(buffer, d.Assets, (*Asset).appendTo), d.Memberships, (*Membership).appendTo)
	buffer = codec.AppendList(codec.AppendList(buffer, d.Auditors, types.AppendPublicKey), d.Enacted, (*EnactedProposal).appendTo)
	return codec.AppendBytes(binary.BigEndian.AppendUint64(buffer, uint64(d.Stop.Height)), d.Stop.Upgrade)
}

// ReadDirectory reads what AppendTo wrote. Only its hash shows that the content is consistent.
func ReadDirectory(reader *codec.Reader) *Directory {
	directory := &Directory{
		Parameters: wire.ReadParameters(reader), BondAsset: wire.ReadAsset(reader),
		Firms: codec.ReadList(reader, maxFirms, readFirm), Assets: codec.ReadList(reader, MaxAssets, readAsset),
		Memberships: codec.ReadList(reader, math.MaxInt32, readMembership), Auditors: codec.ReadList(reader, math.MaxInt32, wire.ReadPublicKey),
		Enacted: codec.ReadList(reader, math.MaxInt32, readEnactedProposal),
		Stop:    action.ScheduleStop{Height: wire.ReadHeight(reader), Upgrade: reader.ReadString(types.MaxNameLength)},
		Roster:  wire.ReadValidatorSet(reader),
	}
	if reader.GetError() != nil {
		return nil
	}
	for index := range directory.Firms {
		directory.Firms[index].ID = types.FirmID(index)
	}
	return directory.seal()
}

// Each of these flags, in the status of a firm, says that its encoding has a field of protocol 2.
const (
	debitLimitsFlag = 0x80
	postsFlag       = 0x40
)

// appendTo appends all fields before the posts.
func (f *Firm) appendTo(buffer []byte) []byte {
	status := byte(f.Status)
	if f.posts.isUsed() {
		status |= postsFlag
	}
	if buffer = codec.AppendBytes(buffer, f.Name); len(f.DebitLimits) == 0 {
		buffer = append(buffer, status)
	} else {
		buffer = codec.AppendList(append(buffer, status|debitLimitsFlag), f.DebitLimits, (*DebitLimit).appendTo)
	}
	buffer = codec.AppendList(buffer, f.Keys, (*types.FirmKey).AppendTo)
	buffer = codec.AppendBool(binary.BigEndian.AppendUint64(buffer, uint64(f.Bond)), f.IsBondFrozen)
	return codec.AppendList(binary.BigEndian.AppendUint64(buffer, f.AccountAllowance), f.Thresholds, (*ApprovalThreshold).appendTo)
}

func readFirm(reader *codec.Reader) Firm {
	name, status := reader.ReadString(types.MaxNameLength), reader.ReadUint8()
	var limits []DebitLimit
	if status&debitLimitsFlag != 0 {
		if limits = codec.ReadList(reader, MaxFirmDebitLimits, readDebitLimit); len(limits) == 0 {
			reader.Fail("firm %q has an empty list of debit limits", name)
		}
	}
	firm := Firm{
		Name: name, Status: FirmStatus(status &^ (debitLimitsFlag | postsFlag)), DebitLimits: limits,
		Keys: codec.ReadList(reader, math.MaxInt32, wire.ReadFirmKey), Bond: types.Amount(reader.ReadUint64()), IsBondFrozen: reader.ReadBool(),
		AccountAllowance: reader.ReadUint64(), Thresholds: codec.ReadList(reader, MaxAssets, readApprovalThreshold),
		version1Groups: codec.ReadList(reader, MaxFirmVersion1Groups, readVersion1Group),
	}
	if status&postsFlag != 0 {
		firm.posts = readPostSet(reader)
	}
	if firm.Status > FirmRemoved {
		reader.Fail("firm %q has status %d", firm.Name, uint8(firm.Status))
	}
	return firm
}

func (a *Asset) appendTo(buffer []byte) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint16(a.Asset.AppendTo(buffer), uint16(a.Issuer)), uint64(a.Supply))
}

func readAsset(reader *codec.Reader) Asset {
	return Asset{Asset: wire.ReadAsset(reader), Issuer: types.FirmID(reader.ReadUint16()), Supply: types.Amount(reader.ReadUint64())}
}

func (t *ApprovalThreshold) appendTo(buffer []byte) []byte {
	return binary.BigEndian.AppendUint64(t.Asset.AppendTo(buffer), uint64(t.Amount))
}

func readApprovalThreshold(reader *codec.Reader) ApprovalThreshold {
	return ApprovalThreshold{Asset: wire.ReadAsset(reader), Amount: types.Amount(reader.ReadUint64())}
}

func (p *EnactedProposal) appendTo(buffer []byte) []byte {
	return binary.BigEndian.AppendUint64(append(buffer, p.Hash[:]...), uint64(p.Deadline))
}

func readEnactedProposal(reader *codec.Reader) EnactedProposal {
	return EnactedProposal{Hash: wire.ReadHash(reader), Deadline: wire.ReadTime(reader)}
}

func (l *DebitLimit) appendTo(buffer []byte) []byte {
	buffer = l.Asset.AppendTo(binary.BigEndian.AppendUint64(types.AppendPublicKey(&l.Key, buffer), uint64(l.Amount)))
	return codec.AppendList(binary.BigEndian.AppendUint64(buffer, l.PeriodMs), l.usage, func(record *usageRecord, buffer []byte) []byte {
		return binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(record.time)), uint64(record.amount))
	})
}

func readDebitLimit(reader *codec.Reader) DebitLimit {
	return DebitLimit{
		SetDebitLimit: action.SetDebitLimit{
			Key: wire.ReadPublicKey(reader), Amount: types.Amount(reader.ReadUint64()), Asset: wire.ReadAsset(reader), PeriodMs: reader.ReadUint64(),
		},
		usage: codec.ReadList(reader, math.MaxInt32, func(reader *codec.Reader) usageRecord {
			return usageRecord{types.Time(reader.ReadUvarint()), types.Amount(reader.ReadUvarint())}
		}),
	}
}

func appendSigner(signer *types.Signer, buffer []byte) []byte {
	return types.AppendPublicKey(&signer.Key, binary.BigEndian.AppendUint16(buffer, uint16(signer.Firm)))
}

func readSigner(reader *codec.Reader) types.Signer {
	return types.Signer{Firm: types.FirmID(reader.ReadUint16()), Key: wire.ReadPublicKey(reader)}
}

func appendPosition(buffer []byte, position types.Position) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(buffer, uint64(position.Height)), position.Index)
}

func readPosition(reader *codec.Reader) types.Position {
	return types.Position{Height: wire.ReadHeight(reader), Index: reader.ReadUint32()}
}

// appendTo appends the fields that both versions of a post have.
func (g *PendingGroup) appendTo(buffer []byte) []byte {
	buffer = g.getVersion1Fields().AppendTo(codec.AppendBytes(append(buffer, g.ID[:]...), g.Reference))
	return appendPosition(append(codec.AppendList(buffer, g.Approvals, appendSigner), byte(g.state)), g.End)
}

// readPendingGroup reads what appendTo wrote for a post whose state is at most maxState.
func readPendingGroup(reader *codec.Reader, maxState GroupState) *PendingGroup {
	group := &PendingGroup{ID: action.GroupID(wire.ReadHash(reader)), Reference: reader.ReadString(types.MaxReferenceLength)}
	post := readPostGroupV1(reader)
	group.Rows, group.Deadline, group.Approvals = post.Rows, post.Deadline, codec.ReadList(reader, math.MaxInt32, readSigner)
	if group.state, group.End = GroupState(reader.ReadUint8()), readPosition(reader); group.state > maxState {
		reader.Fail("group %s has state %d", group.ID, uint8(group.state))
	}
	return group
}

func readVersion1Group(reader *codec.Reader) *PendingGroup {
	group := readPendingGroup(reader, GroupWithdrawn)
	group.IsVersion1, group.Trade, group.EffectiveDeadline = true, group.ID, group.Deadline
	return group.seal()
}

// appendPost appends a post of version 2.
func (g *PendingGroup) appendPost(buffer []byte) []byte {
	buffer = codec.AppendBool(codec.AppendBool(g.appendTo(buffer), g.WaitsForFunds), g.IsNet)
	buffer = appendPosition(types.AppendConditions(append(buffer, g.Trade[:]...), g.getConditions()), g.firstRow)
	return binary.AppendUvarint(binary.AppendUvarint(buffer, g.Sequence), g.endSequence)
}

func readPost(reader *codec.Reader) *PendingGroup {
	group := readPendingGroup(reader, GroupFailed)
	group.WaitsForFunds, group.IsNet, group.Trade = reader.ReadBool(), reader.ReadBool(), action.GroupID(wire.ReadHash(reader))
	conditions := wire.ReadConditions(reader, types.GroupBatch)
	group.EffectiveDeadline, group.canWait, group.canNet, group.firstRow = conditions.Deadline, conditions.WaitsForFunds, conditions.IsNet, readPosition(reader)
	group.Sequence, group.endSequence = reader.ReadUvarint(), reader.ReadUvarint()
	return group
}

var readPostGroupV1 = codec.MustFind[func(*codec.Reader) action.PostGroupV1]()
