package verify

import (
	"fmt"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// verifiedStatement is a statement whose signature is valid under a set derived from the anchor.
type verifiedStatement struct {
	types.SignedStatement
	validators *storedSet
	// isOwnEpoch is set if validators was derived for the epoch of the statement's height.
	isOwnEpoch bool
	// isCutoffCommit is set for the commit of a followed epoch proof, which is a finality certificate.
	isCutoffCommit bool
	// context is the preimage of ContextHash, if it is known.
	context *types.Context
}

func (s *verifiedStatement) isFinalityCertificate() bool {
	return s.isCutoffCommit || (s.isOwnEpoch && IsFinalityCertificate(s.SignedStatement, s.validators.getSet()))
}

// hasOwnContext reports whether context, if it is known, is the preimage of ContextHash.
func (s *verifiedStatement) hasOwnContext() bool {
	return s.context == nil || s.context.GetHash() == s.ContextHash
}

func (s *verifiedStatement) isCutoffPrecommit(length types.EpochLength) bool {
	return s.Type == types.Precommit && s.context != nil && length.IsCutoffHeight(s.Height)
}

// isParentLinkBroken reports whether child's context names another parent than the block of s.
func (s *verifiedStatement) isParentLinkBroken(child *verifiedStatement) bool {
	return s.Type == types.Precommit && child.context != nil && child.Height == s.Height+1 &&
		child.context.ParentHash != types.HashBlock(s.ContextHash, s.ValueHash)
}

// judgment is the result of the naming rules for two verified statements.
type judgment struct {
	first, second *verifiedStatement
	result        Result
	conflict      Conflict
	// isHandoverDenied is set for the lunatic pair whose evidence needs both contexts.
	isHandoverDenied bool
	// validators is the set of the lower statement, or of the first at equal heights. culprits are
	// indexes into it, and culpritPower is their part of its totalPower, which is set only with them.
	validators               *storedSet
	culprits                 []int
	culpritPower, totalPower types.Power
}

func judgePair(first, second *verifiedStatement, length types.EpochLength) judgment {
	lower, higher := first, second
	if first.Height > second.Height {
		lower, higher = second, first
	}
	pair := judgment{first: first, second: second, result: NoConflict, validators: lower.validators}
	conflict, isConflict := ClassifyStatements(first.Statement, second.Statement)
	if pair.isHandoverDenied = !isConflict && isHandoverDenied(lower, higher, length); pair.isHandoverDenied {
		conflict, isConflict = Conflict{Class: types.Lunatic, Height: lower.Height}, true
	}
	if conflict.IsAttributable() {
		pair.findCulprits(lower, higher)
	}
	isFinal := func() bool { return first.isFinalityCertificate() && second.isFinalityCertificate() }
	switch {
	case len(pair.culprits) > 0:
		pair.result, pair.conflict = CulpritsNamed, conflict
	case isConflict && isFinal():
		pair.result, pair.conflict = ForkUnattributed, conflict
	case first.isParentLinkBroken(second) && isFinal():
		pair.result, pair.conflict = ForkUnattributed, Conflict{Class: types.BrokenParentLink, Height: first.Height}
	}
	return pair
}

// findCulprits is Signers.FindCommonSigners without whole sets, because a forger can supply thousands of conflicting pairs.
func (j *judgment) findCulprits(lower, higher *verifiedStatement) {
	higherKeys := map[crypto.BLSPublicKey]bool{}
	for index, validator := range higher.validators.listMembers() {
		if higher.Signers.Contains(index) {
			higherKeys[validator.PublicKey] = true
		}
	}
	for index, validator := range lower.validators.listMembers() {
		if j.totalPower += validator.Power; lower.Signers.Contains(index) && higherKeys[validator.PublicKey] {
			j.culprits, j.culpritPower = append(j.culprits, index), j.culpritPower+validator.Power
		}
	}
}

func (j judgment) newVerdict(anchor *Anchor) Verdict {
	validators := j.validators.getSet()
	verdict := Verdict{
		Result: j.result, Height: j.conflict.Height, CulpritPower: j.culpritPower, TotalPower: validators.GetTotalPower(),
		Reason: j.describeRule(), Statements: []types.SignedStatement{j.first.SignedStatement, j.second.SignedStatement},
	}
	if j.result != NoConflict {
		verdict.Class, verdict.IsFork = j.conflict.Class.String(), j.first.isFinalityCertificate() && j.second.isFinalityCertificate()
	}
	for _, index := range j.culprits {
		verdict.Culprits = append(verdict.Culprits, anchor.NewCulprit(validators.GetValidator(index)))
	}
	return verdict
}

func (j judgment) describeRule() string {
	height := j.conflict.Height
	var rule string
	switch j.conflict.Class {
	case types.Lunatic:
		rule = fmt.Sprintf("the statements give different contexts for height %d; a validator has one committed prefix", height)
		if height > min(j.first.Height, j.second.Height) {
			rule = fmt.Sprintf("the value of a confirm of height %d is the context of height %d, and the statements give different ones; "+
				"a validator has one committed prefix", height-1, height)
		}
		if j.isHandoverDenied {
			rule = fmt.Sprintf("height %d changes the validator set, and height %d states that it has not changed since; a validator has one committed prefix",
				height, max(j.first.Height, j.second.Height))
		}
	case types.Equivocation:
		rule = fmt.Sprintf("both statements are a %s of height %d, round %d, with different values; a validator signs once in a step",
			j.first.Type, height, j.first.Round)
	case types.ForwardLunatic:
		rule = fmt.Sprintf("height %d has no later parent time than height %d; time rises along a validator's chain",
			max(j.first.Height, j.second.Height), height)
	case types.Amnesia:
		return fmt.Sprintf("quorums committed different blocks at height %d in different rounds; nobody is named, "+
			"because an honest validator may have unlocked on a polka that this proof omits", height)
	case types.BrokenParentLink:
		return fmt.Sprintf("the committed header of height %d does not extend the committed block of height %d; "+
			"nobody is named, because no signer is shown to contradict itself", height+1, height)
	default:
		return "no validator is shown to contradict itself, and the statements are not conflicting finality certificates"
	}
	if len(j.culprits) == 0 {
		rule += "; nobody is named, because no key signed both"
	}
	return rule
}

// DescribeEvidence returns the verdict for evidence whose signatures the caller has verified under
// validator sets that the light client knows.
func (c *LightClient) DescribeEvidence(evidence *types.Evidence) Verdict {
	var statements [2]*verifiedStatement
	for index, statement := range []*types.EvidenceStatement{&evidence.First, &evidence.Second} {
		validators, isFound := c.FindValidators(statement.ValidatorsHash)
		if !isFound {
			return NewErrorVerdict(newUntrustedError("no known epoch has validator set %s", statement.ValidatorsHash))
		}
		own, err := c.GetValidators(statement.Height)
		statements[index] = &verifiedStatement{
			SignedStatement: statement.SignedStatement, validators: newStoredSet(validators),
			isOwnEpoch: err == nil && own.GetHash() == statement.ValidatorsHash,
		}
		if evidence.Contexts != nil {
			statements[index].context = &evidence.Contexts[index]
		}
	}
	return judgePair(statements[0], statements[1], c.anchor.GetEpochLength()).newVerdict(c.anchor)
}
