package action

import (
	"bytes"
	"slices"
)

// HaveSameContent reports whether one of two payloads with the same reference repeats the other. The content of a PostInstruction is
// its rows and its trade, and that of a PostCycle its positions, so a rerun may have another deadline. Any other action is all content.
func HaveSameContent(payload, otherPayload []byte) bool {
	value, _ := Decode(payload) // A payload that does not decode is compared as bytes.
	otherValue, _ := Decode(otherPayload)
	switch post := value.(type) {
	case *PostInstruction:
		other, isPost := otherValue.(*PostInstruction)
		return isPost && slices.Equal(post.Rows, other.Rows) && post.TradeID == other.TradeID && post.Counterparty == other.Counterparty
	case *PostCycle:
		other, isCycle := otherValue.(*PostCycle)
		return isCycle && slices.Equal(post.Positions, other.Positions)
	}
	return bytes.Equal(payload, otherPayload)
}
