package ledger

import (
	"bufio"
	"crypto/sha256"
	"encoding/binary"
	"io"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// sectionInstructionCount is the number of instructions in each section of a snapshot but the last, which has fewer.
const sectionInstructionCount = 1024

// keyGenerationKindBit is set in the encoded kind if a key generation follows the approvals.
const keyGenerationKindBit InstructionKind = 0x80

func (i *Instruction) getHash(buffer *[]byte) *types.Hash {
	if i.hash.IsZero() {
		*buffer = i.appendTo((*buffer)[:0])
		i.hash = sha256.Sum256(*buffer)
	}
	return &i.hash
}

func appendFirmID(buffer []byte, firm types.FirmID) []byte {
	return binary.BigEndian.AppendUint16(buffer, uint16(firm))
}

func appendPosition(buffer []byte, position types.Position) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(buffer, uint64(position.Height)), position.Index)
}

func readPosition(reader *codec.Reader) types.Position {
	return types.Position{Height: types.ReadHeight(reader), Index: reader.ReadUint32()}
}

func appendSigner(signer *types.Signer, buffer []byte) []byte {
	return types.AppendPublicKey(&signer.Key, appendFirmID(buffer, signer.Firm))
}

func readSigner(reader *codec.Reader) types.Signer {
	return types.Signer{Firm: types.FirmID(reader.ReadUint16()), Key: types.ReadPublicKey(reader)}
}

func (l *Leg) appendTo(buffer []byte) []byte {
	buffer = appendFirmID(appendFirmID(appendFirmID(append(buffer, byte(l.Kind)), l.Firm), l.DebitFirm), l.CreditFirm)
	return l.AppendTo(codec.AppendBool(buffer, l.IsReserved))
}

func readLeg(reader *codec.Reader) Leg {
	return Leg{
		Kind: types.OutcomeKind(reader.ReadUint8()), Firm: types.FirmID(reader.ReadUint16()), DebitFirm: types.FirmID(reader.ReadUint16()),
		CreditFirm: types.FirmID(reader.ReadUint16()), IsReserved: reader.ReadBool(), Transfer: types.ReadTransfer(reader),
	}
}

// appendTo omits Firm and Reference, which are those of the first leg.
func (i *Instruction) appendTo(buffer []byte) []byte {
	buffer = append(buffer, byte(i.Kind|keyGenerationKindBit*InstructionKind(toInteger(i.hasKeyGeneration()))))
	buffer = appendPosition(binary.AppendUvarint(buffer, i.sequence), i.Position)
	buffer = codec.AppendList(binary.BigEndian.AppendUint64(buffer, uint64(i.Deadline)), i.Legs, (*Leg).appendTo)
	buffer = i.appendKeyGeneration(codec.AppendBool(codec.AppendList(buffer, i.Approvals, appendSigner), i.hasID))
	if i.Kind == TradeInstruction {
		buffer = append(appendFirmID(codec.AppendBytes(buffer, i.TradeID), i.Counterparty), i.payloadHash[:]...)
		if buffer = codec.AppendBool(buffer, i.Match != nil); i.Match != nil {
			buffer = codec.AppendBytes(codec.AppendBytes(buffer, i.Match.Reference), i.Match.tradeID)
			buffer = append(binary.BigEndian.AppendUint64(buffer, uint64(i.Match.Deadline)), i.Match.payloadHash[:]...)
			buffer = append(buffer, i.Match.id[:]...)
		}
	}
	if buffer = append(buffer, byte(i.EndStatus)); !i.IsOpen() {
		return appendPosition(buffer, i.End)
	}
	if buffer = codec.AppendBool(buffer, i.queue.isQueued); i.queue.isQueued {
		buffer = binary.AppendUvarint(binary.BigEndian.AppendUint16(buffer, i.queue.leg), i.queue.need)
	}
	return buffer
}

func readInstruction(reader *codec.Reader) *Instruction {
	i := &Instruction{
		Kind: InstructionKind(reader.ReadUint8()), sequence: reader.ReadUvarint(), Position: readPosition(reader), Deadline: types.ReadTime(reader),
		Legs:         codec.ReadList(reader, types.MaxLegs, readLeg),
		approvalList: approvalList{Approvals: codec.ReadList(reader, 2*types.MaxGroupTransfers, readSigner)}, hasID: reader.ReadBool(),
	}
	if i.Kind&keyGenerationKindBit != 0 {
		i.Kind &^= keyGenerationKindBit
		i.readKeyGeneration(reader)
	}
	if i.Kind == TradeInstruction {
		i.TradeID, i.Counterparty, i.payloadHash = reader.ReadString(types.MaxTradeIDLength), types.FirmID(reader.ReadUint16()), types.ReadHash(reader)
		if reader.ReadBool() {
			i.Match = &TradeSide{
				Reference: reader.ReadString(types.MaxReferenceLength), tradeID: reader.ReadString(types.MaxTradeIDLength),
				Deadline: types.ReadTime(reader), payloadHash: types.ReadHash(reader), id: action.GroupID(types.ReadHash(reader)),
			}
		}
	}
	if i.EndStatus = types.Status(reader.ReadUint8()); !i.IsOpen() {
		i.End = readPosition(reader)
	} else if reader.ReadBool() {
		i.queue = queuePosition{isQueued: true, leg: reader.ReadUint16(), need: reader.ReadUvarint()}
	}
	if int(i.queue.leg) >= len(i.Legs) {
		reader.Fail("instruction %d has %d legs, and is queued at leg %d", i.sequence, len(i.Legs), i.queue.leg)
		return i
	}
	i.Firm, i.Reference = i.Legs[0].Firm, i.Legs[0].Reference
	return i
}

// appendHeader appends the state outside the table.
func (s *InstructionSet) appendHeader(buffer []byte) []byte {
	return codec.AppendList(binary.BigEndian.AppendUint64(buffer, s.openedCount), s.firms, func(firm *firmInstructions, buffer []byte) []byte {
		return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer, firm.offsetCursor.high), firm.offsetCursor.low)
	})
}

// appendHash appends nothing before the first instruction, so the state roots of the earlier protocols stay.
func (s *InstructionSet) appendHash(buffer []byte) []byte {
	if s.openedCount == 0 {
		return buffer
	}
	root := s.table.getRoot()
	hash := crypto.HashTagged("zuvaro/instructions/v1", s.appendHeader(root[:]))
	return append(buffer, hash[:]...)
}

// write writes the header, and then sections of instructions. The caller's Flush reports errors.
func (s *InstructionSet) write(writer *bufio.Writer) {
	WriteSection(writer, s.appendHeader(nil))
	var section []byte
	count := 0
	for instruction := range s.table.getInstructionsFrom(0) {
		if section, count = instruction.appendTo(section), count+1; count%sectionInstructionCount == 0 {
			WriteSection(writer, section)
			section = section[:0]
		}
	}
	WriteSection(writer, section)
}

// readInstructionSet reads what write wrote. Only its hash shows that the content is consistent.
func readInstructionSet(reader io.Reader, directory *Directory) (*InstructionSet, error) {
	firmCount := len(directory.Firms)
	set, err := DecodeSection(reader, func(reader *codec.Reader) *InstructionSet {
		set := &InstructionSet{editor: new(editor), openedCount: reader.ReadUint64(), hasCycleQueues: directory.Protocol >= types.Protocol5}
		maxFirmCount := firmCount * toInteger(set.openedCount > 0)
		set.firms = codec.ReadList(reader, maxFirmCount, func(reader *codec.Reader) firmInstructions {
			return firmInstructions{offsetCursor: indexKey{reader.ReadUint64(), reader.ReadUint64()}}
		})
		return set
	})
	nextSequence := uint64(firstSequence)
	for count := sectionInstructionCount; err == nil && count == sectionInstructionCount; {
		count, err = DecodeSection(reader, func(reader *codec.Reader) (count int) {
			for ; count < sectionInstructionCount && reader.GetRemainingCount() > 0; count++ {
				instruction := readInstruction(reader)
				if reader.GetError() != nil {
					break
				}
				if instruction.sequence < nextSequence || instruction.sequence > sequenceMask || instruction.sequence-firstSequence >= set.openedCount ||
					int(instruction.Firm) >= len(set.firms) || int(slices.Max(instruction.appendParties(nil))) >= firmCount {
					reader.Fail("instruction %d is out of order, or names an unknown firm", instruction.sequence)
					break
				}
				set.addInstruction(instruction)
				nextSequence = instruction.sequence + 1
			}
			return count
		})
	}
	if err != nil {
		return nil, err
	}
	set.uncheckedAccounts = set.listQueueAccounts()
	return set.seal(), nil
}
