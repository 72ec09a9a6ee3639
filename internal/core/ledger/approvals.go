package ledger

import (
	"encoding/binary"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const approvingRoles = types.RoleSubmit | types.RoleApprove

// approvalList holds the approvals of an instruction or a PendingGroup.
type approvalList struct {
	// Approvals holds at most two keys of each firm.
	Approvals []types.Signer
	// keyGeneration is that of the directory at the last approval, which has removed the void ones. So an approval is void if its
	// key has got its role in a later generation.
	keyGeneration uint64
}

// keyGrant says in which Directory.keyGeneration a key has got one of approvingRoles, after having none.
type keyGrant struct {
	key        crypto.Ed25519PublicKey
	generation uint64
}

// recordKeyGrants runs after the keys of firm have changed. grantedKeys had none of approvingRoles before.
func (d *Directory) recordKeyGrants(firm *Firm, grantedKeys []crypto.Ed25519PublicKey) {
	if d.Protocol < types.Protocol5 {
		return
	}
	grants := slices.DeleteFunc(slices.Clone(firm.keyGrants), func(grant keyGrant) bool { return slices.Contains(grantedKeys, grant.key) })
	d.keyGeneration += uint64(toInteger(len(grantedKeys) > 0))
	for _, key := range grantedKeys {
		grants = append(grants, keyGrant{key, d.keyGeneration})
	}
	firm.keyGrants = slices.DeleteFunc(grants, func(grant keyGrant) bool { return d.GetKeyRoles(firm.ID, grant.key)&approvingRoles == 0 })
}

// isApprovalValid reports whether the key of signer, which is in list, has had its role ever since it approved.
func (d *Directory) isApprovalValid(list approvalList, signer types.Signer) bool {
	return d.GetKeyRoles(signer.Firm, signer.Key)&approvingRoles != 0 && (list.keyGeneration == d.keyGeneration ||
		!slices.ContainsFunc(d.Firms[signer.Firm].keyGrants, func(grant keyGrant) bool { return grant.generation > list.keyGeneration && grant.key == signer.Key }))
}

func (d *Directory) countApprovals(list approvalList, firm types.FirmID) (count int) {
	for _, signer := range list.Approvals {
		if signer.Firm == firm && d.isApprovalValid(list, signer) {
			count++
		}
	}
	return count
}

// addApproval returns a copy of list without void approvals, and with signer if isApprover and its firm has fewer than two.
func (d *Directory) addApproval(list approvalList, signer types.Signer, isApprover bool) approvalList {
	updated := approvalList{keyGeneration: d.keyGeneration}
	updated.Approvals = slices.DeleteFunc(slices.Clone(list.Approvals), func(other types.Signer) bool { return other == signer || !d.isApprovalValid(list, other) })
	if isApprover && d.countApprovals(updated, signer.Firm) < 2 {
		updated.Approvals = append(updated.Approvals, signer)
	}
	return updated
}

// FindRevivedInstruction returns an open instruction with an approval by firm that is void now and valid under next, or nil.
// From types.Protocol5 on there is none.
func (l *Ledger) FindRevivedInstruction(next *Directory, firm types.FirmID, parentTime types.Time) *Instruction {
	isGranted := func(key types.FirmKey) bool {
		return key.Roles&approvingRoles != 0 && l.directory.GetKeyRoles(firm, key.PublicKey)&approvingRoles == 0
	}
	if next.Protocol >= types.Protocol5 || int(firm) >= len(next.Firms) || !slices.ContainsFunc(next.Firms[firm].Keys, isGranted) {
		return nil
	}
	for instruction := range l.getInstructionsFrom(&firm, 0, parentTime) {
		if list := instruction.approvalList; instruction.IsOpen() && slices.ContainsFunc(list.Approvals, func(signer types.Signer) bool {
			return signer.Firm == firm && !l.directory.isApprovalValid(list, signer) && next.isApprovalValid(list, signer)
		}) {
			return instruction
		}
	}
	return nil
}

// appendKeyGeneration appends nothing for 0. The caller encodes hasKeyGeneration as a flag.
func (l approvalList) appendKeyGeneration(buffer []byte) []byte {
	if !l.hasKeyGeneration() {
		return buffer
	}
	return binary.AppendUvarint(buffer, l.keyGeneration)
}

func (l approvalList) hasKeyGeneration() bool { return l.keyGeneration != 0 }

func (l *approvalList) readKeyGeneration(reader *codec.Reader) {
	if l.keyGeneration = reader.ReadUvarint(); l.keyGeneration == 0 {
		reader.Fail("approvals have the flag of a key generation, and the generation 0")
	}
}

func (d *Directory) appendKeyGrants(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint64(buffer, d.keyGeneration)
	for index := range d.Firms {
		buffer = codec.AppendList(buffer, d.Firms[index].keyGrants, func(grant *keyGrant, buffer []byte) []byte {
			return binary.BigEndian.AppendUint64(types.AppendPublicKey(&grant.key, buffer), grant.generation)
		})
	}
	return buffer
}

func (d *Directory) readKeyGrants(reader *codec.Reader) {
	d.keyGeneration = reader.ReadUint64()
	for index := range d.Firms {
		d.Firms[index].keyGrants = codec.ReadList(reader, action.MaxFirmKeys, func(reader *codec.Reader) keyGrant {
			return keyGrant{types.ReadPublicKey(reader), reader.ReadUint64()}
		})
	}
}
