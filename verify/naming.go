package verify

import "github.com/zuvaro-exchange-union/zuvaro/types"

// Conflict is the rule that two statements break, and the height at which they break it.
type Conflict struct {
	Class types.EvidenceClass
	// Height is the lowest height whose contexts differ for a lunatic pair, and otherwise the lower
	// of the two statements' heights.
	Height types.Height
}

// IsAttributable reports whether no honest validator signs both statements, so that the signers of
// both are named.
func (c Conflict) IsAttributable() bool {
	return c.Class == types.Lunatic || c.Class == types.Equivocation || c.Class == types.ForwardLunatic
}

// ClassifyStatements returns the first class that fits two valid statements, in either order. It
// looks at nothing but the statements: disagreement with a chain is never a conflict, because honest
// validators on the other branch of a fork disagree with it too.
//
// The class Amnesia holds only if both statements carry a quorum, which the caller checks. An honest
// validator may precommit different values in different rounds.
func ClassifyStatements(first, second types.Statement) (conflict Conflict, isConflict bool) {
	if first.Type == types.Timeout || second.Type == types.Timeout || first == second {
		return Conflict{}, false
	}
	if first.Height > second.Height {
		first, second = second, first
	}
	if first.Height == second.Height {
		return classifySameHeight(first, second)
	}
	if first.Type == types.Confirm && first.Height+1 == second.Height && first.ValueHash != second.ContextHash {
		return Conflict{Class: types.Lunatic, Height: second.Height}, true
	}
	if first.ParentTime >= second.ParentTime {
		return Conflict{Class: types.ForwardLunatic, Height: first.Height}, true
	}
	return Conflict{}, false
}

// ClassifyEvidence is ClassifyStatements with the rule that needs the evidence's contexts. Contexts that are not
// those of the statements make any pair no conflict.
func ClassifyEvidence(evidence *types.Evidence, length types.EpochLength) (conflict Conflict, isConflict bool) {
	first, second := &verifiedStatement{SignedStatement: evidence.First.SignedStatement}, &verifiedStatement{SignedStatement: evidence.Second.SignedStatement}
	if contexts := evidence.Contexts; contexts != nil {
		if first.context, second.context = &contexts[0], &contexts[1]; !first.hasOwnContext() || !second.hasOwnContext() {
			return Conflict{}, false
		}
	}
	conflict, isConflict = ClassifyStatements(first.Statement, second.Statement)
	if !isConflict && (isHandoverDenied(first, second, length) || isHandoverDenied(second, first, length)) {
		return Conflict{Class: types.Lunatic, Height: min(first.Height, second.Height)}, true
	}
	return conflict, isConflict
}

// isHandoverDenied reports whether lower precommits a cutoff that changes the validator set, and higher a later cutoff
// which states that the set has not changed since. It is what makes an epoch proof that skips a handover attributable.
func isHandoverDenied(lower, higher *verifiedStatement, length types.EpochLength) bool {
	return lower.Height < higher.Height && lower.isCutoffPrecommit(length) && higher.isCutoffPrecommit(length) &&
		lower.context.IsHandover() && higher.context.ClaimsValidatorsSince(length.GetEpoch(lower.Height))
}

// classifySameHeight classifies two different statements of one height.
func classifySameHeight(first, second types.Statement) (Conflict, bool) {
	switch {
	// The parent time is a field of the context, so one context has one parent time.
	case first.ContextHash != second.ContextHash || first.ParentTime != second.ParentTime:
		return Conflict{Class: types.Lunatic, Height: first.Height}, true
	case first.Type != second.Type || first.ValueHash == second.ValueHash:
		return Conflict{}, false
	case first.Type == types.Confirm:
		return Conflict{Class: types.Lunatic, Height: first.Height + 1}, true
	case first.Round == second.Round:
		return Conflict{Class: types.Equivocation, Height: first.Height}, true
	case first.Type == types.Precommit:
		return Conflict{Class: types.Amnesia, Height: first.Height}, true
	}
	return Conflict{}, false
}

// Signers is a bitmap with the validator set that it indexes.
type Signers struct {
	Validators *types.ValidatorSet
	Bitmap     types.Bitmap
}

// FindCommonSigners returns the validators whose public key is among both s and other, as ascending
// indexes into s.Validators. Bit positions are never compared across sets.
func (s Signers) FindCommonSigners(other Signers) []int {
	var common []int
	isSameSet := s.Validators.GetHash() == other.Validators.GetHash()
	for index := range s.Bitmap.GetIndexes() {
		if index >= s.Validators.GetCount() {
			break
		}
		otherIndex, isMember := index, true
		if !isSameSet {
			otherIndex, isMember = other.Validators.FindPublicKey(s.Validators.GetValidator(index).PublicKey)
		}
		if isMember && other.Bitmap.Contains(otherIndex) {
			common = append(common, index)
		}
	}
	return common
}

// IsFinalityCertificate reports whether statement is a precommit or a confirm whose signers are a
// quorum of validators. Two such statements that conflict are a fork. It checks no signature.
func IsFinalityCertificate(statement types.SignedStatement, validators *types.ValidatorSet) bool {
	return (statement.Type == types.Precommit || statement.Type == types.Confirm) &&
		validators.IsQuorum(validators.SumPower(statement.Signers))
}
