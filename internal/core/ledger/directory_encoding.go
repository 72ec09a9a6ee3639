package ledger

import (
	"encoding/binary"
	"math"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// seal computes the hash, in which the roster and each group stand for their own hashes. The directory
// must not change afterwards.
func (d *Directory) seal() *Directory {
	rosterHash := d.Roster.GetHash()
	fields := d.appendFields(nil, func(group **PendingGroup, buffer []byte) []byte { return append(buffer, (*group).hash[:]...) })
	d.hash = crypto.HashTagged("zuvaro/directory/v1", append(fields, rosterHash[:]...))
	return d
}

// AppendTo appends the canonical encoding.
func (d *Directory) AppendTo(buffer []byte) []byte {
	return d.Roster.AppendTo(d.appendFields(buffer, func(group **PendingGroup, buffer []byte) []byte { return (*group).appendTo(buffer) }))
}

func (d *Directory) appendFields(buffer []byte, appendGroup func(**PendingGroup, []byte) []byte) []byte {
	if d.Protocol >= types.Protocol3 { // An earlier encoding starts with 0, the highest byte of a parameter.
		buffer = append(buffer, byte(d.Protocol))
	}
	buffer = codec.AppendList(d.BondAsset.AppendTo(d.Parameters.AppendTo(buffer)), d.Firms, func(firm *Firm, buffer []byte) []byte {
		return codec.AppendList(firm.appendTo(buffer), firm.Groups, appendGroup)
	})
	buffer = codec.AppendList(codec.AppendList(buffer, d.Assets, (*Asset).appendTo), d.Tenures, (*Tenure).appendTo)
	buffer = codec.AppendList(codec.AppendList(buffer, d.Auditors, types.AppendPublicKey), d.Enacted, (*EnactedProposal).appendTo)
	buffer = appendStop(&d.Stop, buffer)
	for _, field := range d.getAddedFields() {
		buffer = field.appendTo(d, buffer)
	}
	return buffer
}

// ReadDirectory reads what AppendTo wrote. Only its hash shows that the content is consistent.
func ReadDirectory(reader *codec.Reader) *Directory {
	var protocol types.ProtocolVersion
	for candidate := types.Protocol3; candidate <= types.Protocol5 && protocol == 0; candidate++ {
		if reader.SkipPrefix(byte(candidate)) {
			protocol = candidate
		}
	}
	directory := &Directory{
		Protocol: protocol, Parameters: types.ReadParameters(reader), BondAsset: types.ReadAsset(reader),
		Firms: codec.ReadList(reader, maxFirms, readFirm), Assets: codec.ReadList(reader, MaxAssets, readAsset),
		Tenures: codec.ReadList(reader, math.MaxInt32, readTenure), Auditors: codec.ReadList(reader, math.MaxInt32, types.ReadPublicKey),
		Enacted: codec.ReadList(reader, math.MaxInt32, readEnactedProposal),
		Stop:    readStop(reader),
	}
	for index := range directory.Firms {
		directory.Firms[index].ID = types.FirmID(index)
	}
	for _, field := range directory.getAddedFields() {
		if reader.GetError() == nil {
			field.read(directory, reader)
		}
	}
	if directory.Roster = types.ReadValidatorSet(reader); reader.GetError() != nil {
		return nil
	}
	return directory.seal()
}

// appendTo appends all fields before Groups.
func (f *Firm) appendTo(buffer []byte) []byte {
	buffer = codec.AppendList(append(codec.AppendBytes(buffer, f.Name), byte(f.Status)), f.Keys, (*types.FirmKey).AppendTo)
	buffer = codec.AppendBool(binary.BigEndian.AppendUint64(buffer, uint64(f.Bond)), f.IsBondFrozen)
	return codec.AppendList(binary.BigEndian.AppendUint64(buffer, f.AccountAllowance), f.Thresholds, (*ApprovalThreshold).appendTo)
}

func readFirm(reader *codec.Reader) Firm {
	firm := Firm{
		Name: reader.ReadString(types.MaxNameLength), Status: FirmStatus(reader.ReadUint8()),
		Keys: codec.ReadList(reader, math.MaxInt32, types.ReadFirmKey), Bond: types.Amount(reader.ReadUint64()), IsBondFrozen: reader.ReadBool(),
		AccountAllowance: reader.ReadUint64(), Thresholds: codec.ReadList(reader, MaxAssets, readApprovalThreshold),
		Groups: codec.ReadList(reader, MaxFirmGroups, readPendingGroup),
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
	return Asset{Asset: types.ReadAsset(reader), Issuer: types.FirmID(reader.ReadUint16()), Supply: types.Amount(reader.ReadUint64())}
}

func (p *EnactedProposal) appendTo(buffer []byte) []byte {
	return binary.BigEndian.AppendUint64(append(buffer, p.Hash[:]...), uint64(p.Deadline))
}

func readEnactedProposal(reader *codec.Reader) EnactedProposal {
	return EnactedProposal{Hash: types.ReadHash(reader), Deadline: types.ReadTime(reader)}
}

// These bits are set in the encoded state of a group with areRowsChecked, with isExpiredByUpgrade and with a key generation.
const (
	checkedRowsBit        GroupState = 0x80
	upgradeExpiryBit      GroupState = 0x40
	keyGenerationStateBit GroupState = 0x20
)

func (g *PendingGroup) appendTo(buffer []byte) []byte {
	buffer = g.AppendTo(codec.AppendBytes(append(buffer, g.ID[:]...), g.Reference))
	buffer = codec.AppendList(buffer, g.Approvals, func(signer *types.Signer, buffer []byte) []byte {
		return types.AppendPublicKey(&signer.Key, binary.BigEndian.AppendUint16(buffer, uint16(signer.Firm)))
	})
	buffer = append(buffer, byte(g.state|checkedRowsBit*GroupState(toInteger(g.areRowsChecked))|upgradeExpiryBit*GroupState(toInteger(g.isExpiredByUpgrade))|
		keyGenerationStateBit*GroupState(toInteger(g.hasKeyGeneration()))))
	return g.appendKeyGeneration(appendPosition(buffer, g.End))
}

func readPendingGroup(reader *codec.Reader) *PendingGroup {
	group := &PendingGroup{
		ID: action.GroupID(types.ReadHash(reader)), Reference: reader.ReadString(types.MaxReferenceLength), PostGroup: action.ReadPostGroup(reader),
		approvalList: approvalList{Approvals: codec.ReadList(reader, math.MaxInt32, readSigner)},
		state:        GroupState(reader.ReadUint8()), End: types.Position{Height: types.ReadHeight(reader), Index: reader.ReadUint32()},
	}
	group.areRowsChecked, group.isExpiredByUpgrade = group.state&checkedRowsBit != 0, group.state&upgradeExpiryBit != 0
	if group.state&keyGenerationStateBit != 0 {
		group.readKeyGeneration(reader)
	}
	group.state &^= checkedRowsBit | upgradeExpiryBit | keyGenerationStateBit
	if group.state > GroupExpired {
		reader.Fail("group %s has state %d", group.ID, uint8(group.state))
	}
	return group.seal()
}
