package types

import (
	"fmt"
	"strconv"
)

// ProtocolVersion identifies a set of consensus rules and their formats.
type ProtocolVersion uint8

// The protocol versions. This release produces blocks of Protocol2 and Protocol3, and verifies those of all.
const (
	Protocol1 ProtocolVersion = 1
	Protocol2 ProtocolVersion = 2
	Protocol3 ProtocolVersion = 3
)

// Protocol2Upgrade is the name of the scheduled stop at which a chain of Protocol1 moves to Protocol2.
const Protocol2Upgrade = "protocol-2"

// Protocol3Upgrade is the name of the scheduled stop at which a chain moves to Protocol3.
const Protocol3Upgrade = "protocol-3"

// IsProtocolUpgrade reports whether upgrade is one that this release implements, so that no operator has to declare it.
func IsProtocolUpgrade(upgrade string) bool {
	return upgrade == Protocol2Upgrade || upgrade == Protocol3Upgrade
}

// ContextVersion is the version field of a Context.
type ContextVersion uint8

// The versions of a Context. A context of Protocol1 has no version field.
const (
	ContextVersion1 ContextVersion = 0
	ContextVersion2 ContextVersion = 2
)

// UnmarshalJSON accepts only the number 2, because version 1 is written by omitting the member.
func (v *ContextVersion) UnmarshalJSON(data []byte) error {
	if string(data) != strconv.Itoa(int(ContextVersion2)) {
		return fmt.Errorf("context version is %.20s, expected %d or no such member", data, ContextVersion2)
	}
	*v = ContextVersion2
	return nil
}
