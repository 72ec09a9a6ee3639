package types

import (
	"fmt"
	"strings"
)

// ProtocolVersion identifies a set of consensus rules and their formats.
type ProtocolVersion uint8

// The protocol versions. This release votes in Protocol4 and Protocol5, and verifies the blocks of all.
const (
	Protocol1 ProtocolVersion = 1
	Protocol2 ProtocolVersion = 2
	Protocol3 ProtocolVersion = 3
	Protocol4 ProtocolVersion = 4
	Protocol5 ProtocolVersion = 5
)

// Protocol2Upgrade is the name of the scheduled stop at which a chain of Protocol1 moves to Protocol2.
const Protocol2Upgrade = "protocol-2"

// Protocol3Upgrade is the name of the scheduled stop at which a chain moves to Protocol3.
const Protocol3Upgrade = "protocol-3"

// Protocol4Upgrade starts the name of each scheduled stop at which a chain of Protocol3 can move to Protocol4. A name serves
// once, and a quorum of the earlier release can pass a stop, so one reserved name would not suffice.
const Protocol4Upgrade = "protocol-4"

// IsProtocol4Upgrade reports whether upgrade starts with Protocol4Upgrade.
func IsProtocol4Upgrade(upgrade string) bool { return strings.HasPrefix(upgrade, Protocol4Upgrade) }

// Protocol5Upgrade starts the name of each scheduled stop at which a chain of Protocol4 can move to Protocol5.
const Protocol5Upgrade = "protocol-5"

// IsProtocol5Upgrade reports whether upgrade starts with Protocol5Upgrade.
func IsProtocol5Upgrade(upgrade string) bool { return strings.HasPrefix(upgrade, Protocol5Upgrade) }

// IsProtocolUpgrade reports whether upgrade is one that this release implements, so that no operator has to declare it.
func IsProtocolUpgrade(upgrade string) bool {
	return upgrade == Protocol2Upgrade || upgrade == Protocol3Upgrade || IsProtocol4Upgrade(upgrade) || IsProtocol5Upgrade(upgrade)
}

// ContextVersion is the version field of a Context.
type ContextVersion uint8

// The versions of a Context. A context of Protocol1 has no version field, and Protocol3 has version 2. Version 4 shows
// Protocol4 or Protocol5, and has the fields of version 2.
const (
	ContextVersion1 ContextVersion = 0
	ContextVersion2 ContextVersion = 2
	ContextVersion4 ContextVersion = 4
)

// UnmarshalJSON accepts only the numbers 2 and 4, because version 1 is written by omitting the member.
func (v *ContextVersion) UnmarshalJSON(data []byte) error {
	switch string(data) {
	case "2":
		*v = ContextVersion2
	case "4":
		*v = ContextVersion4
	default:
		return fmt.Errorf("context version is %.20s, expected 2, 4 or no such member", data)
	}
	return nil
}
