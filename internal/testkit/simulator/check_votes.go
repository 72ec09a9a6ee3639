package simulator

import (
	"bytes"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelchain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// voteAudit holds every statement that a replica has released. With the faulty keys' signatures, which
// are assumed for every statement, it tells which certificates can exist anywhere.
type voteAudit struct {
	signers map[types.Statement]keySet
	// decisions holds, for each height, the value for which a commit certificate can exist.
	decisions map[types.Height]types.Hash
}

func newVoteAudit() voteAudit {
	return voteAudit{signers: map[types.Statement]keySet{}, decisions: map[types.Height]types.Hash{}}
}

// signatureHistory is what one node has released over all its processes and disks.
type signatureHistory struct {
	statements []types.Statement
	// unreleased holds, with vote groups, the other statements of this process but its confirms, in the order of their signing.
	unreleased []types.Statement
	// countBeforeStart is the number of statements that earlier processes released.
	countBeforeStart int
	// highest is the highest position of a proposal, prevote or precommit, and highestBeforeRollback
	// its value at the latest rollback.
	highest, highestBeforeRollback consensus.Position
	// marked is the highest position of any statement since the signer mark was last lost.
	marked consensus.Position
	// wipedHeight is the highest height of a vote before the latest wipe, unless a backup was restored since.
	wipedHeight types.Height
	// lock is the latest precommit, unless a rollback may have erased it.
	lock types.Statement
}

func (h *signatureHistory) handleRestart() { h.countBeforeStart, h.unreleased = len(h.statements), nil }

func (h *signatureHistory) handleRollback() {
	h.lock, h.wipedHeight, h.highestBeforeRollback = types.Statement{}, 0, h.highest
}

func (h *signatureHistory) handleWipe() { h.wipedHeight = h.highest.Height }

// canCertify reports whether the released votes and the faulty keys are a quorum for statement.
func (c *cluster) canCertify(statement types.Statement) bool {
	validators := c.findValidators(statement)
	return validators != nil && validators.IsQuorum((c.votes.signers[statement] | c.faultyKeys).sumPower(validators))
}

// checkMessage audits a consensus message at the moment at which sender releases it.
func (c *cluster) checkMessage(sender *node, message consensus.Message) {
	switch typed := message.(type) {
	case *consensus.ProposalMessage:
		c.adversary.addManifest(typed.Manifest)
		if !typed.IsRelayed {
			c.checkStatement(sender, typed.Manifest.Header.GetStatement(types.Proposal, typed.Round))
		}
	case *consensus.VoteMessage:
		if typed.IsSum {
			c.checkSummedVote(sender, typed.Vote)
		} else {
			c.checkStatement(sender, typed.Vote.Statement)
		}
	case *consensus.CertificateMessage:
		c.checkSummedVote(sender, typed.Certificate)
	case *consensus.ComplaintMessage:
		c.checkComplaint(sender, &typed.Complaint)
	case *consensus.PositionResponse:
		c.checkDurablePosition(sender, typed.Position)
	}
}

// checkSummedVote audits a vote of sender in sum. A group's only aggregator releases its own in no other way.
func (c *cluster) checkSummedVote(sender *node, sum types.SignedStatement) {
	if !c.config.hasVoteGroups || !sender.hasKey {
		return
	}
	if validators := c.findValidators(sum.Statement); validators != nil {
		if index, isValidator := validators.FindPublicKey(sender.getKey().GetPublicKey()); isValidator && sum.Signers.Contains(index) {
			c.checkStatement(sender, sum.Statement)
		}
	}
}

// recordingKey notes the order in which a process signs.
type recordingKey struct {
	modelscheme.Key
	node *node
}

// Sign implements types.SigningKey.
func (k recordingKey) Sign(message []byte) crypto.BLSSignature {
	if encoded, isStatement := bytes.CutPrefix(message, types.NewSigningBytes("zuvaro/statement/v1", k.node.cluster.chain.ID)); isStatement {
		if statement := modelchain.Must(codec.Decode(encoded, types.ReadStatement)); statement.Type != types.Confirm {
			k.node.signatures.unreleased = append(k.node.signatures.unreleased, statement)
		}
	}
	return k.Key.Sign(message)
}

// checkStatement audits a statement that signer releases. An aggregator's own vote can wait in its tally while it releases later ones.
// So that vote counts as released with the first of those, and every check sees the order of the signing.
func (c *cluster) checkStatement(signer *node, statement types.Statement) {
	history := &signer.signatures
	count := slices.Index(history.unreleased, statement) + 1
	for count < len(history.unreleased) && getSigningPosition(history.unreleased[count]).Compare(getSigningPosition(statement)) < 0 {
		count++
	}
	earlier := history.unreleased[:count]
	history.unreleased = history.unreleased[count:]
	for _, vote := range earlier {
		c.checkReleasedStatement(signer, vote)
	}
	c.checkReleasedStatement(signer, statement)
}

func (c *cluster) checkReleasedStatement(signer *node, statement types.Statement) {
	if c.votes.signers[statement].contains(signer.identity) {
		return
	}
	c.votes.signers[statement] |= newKeySet(signer.identity)
	if signer.isHonest() {
		c.checkSelfConsistency(signer, statement)
		c.checkMark(signer, statement)
		c.checkDurableStatement(signer, statement)
		if statement.Type == types.Prevote {
			c.recordPrevote(statement)
		}
		if statement.Type <= types.Precommit && !c.canFork() {
			c.checkFence(signer, statement)
			c.checkLocking(signer, statement)
			c.checkSingleDecision(statement)
		}
	}
	if c.adversary.handleVote(signer, statement); c.config.hasVoteGroups {
		c.adversary.sendFalseSum(statement)
	}
}

// checkSelfConsistency is the promise that no evidence can name an honest validator. It restates the
// naming rules instead of calling the verifier, so that it also checks those.
func (c *cluster) checkSelfConsistency(signer *node, statement types.Statement) {
	if statement.Type == types.Timeout {
		return
	}
	for _, earlier := range signer.signatures.statements {
		lower, higher := earlier, statement
		if lower.Height > higher.Height {
			lower, higher = higher, lower
		}
		var isContradiction bool
		if lower.Height == higher.Height {
			isContradiction = lower.ContextHash != higher.ContextHash || (lower.Type == higher.Type && lower.Round == higher.Round)
		} else {
			isContradiction = lower.ParentTime >= higher.ParentTime ||
				(lower.Type == types.Confirm && lower.Height+1 == higher.Height && lower.ValueHash != higher.ContextHash)
		}
		if isContradiction {
			c.fail("honest %v signed both %s and %s", signer, describeStatement(earlier), describeStatement(statement))
		}
	}
	signer.signatures.statements = append(signer.signatures.statements, statement)
}

// checkFence catches a vote that the restart fence should have prevented, even if it happens not to
// conflict: one at or below the position of an earlier process's vote. The fence allows one exception.
// A rollback can erase a commit that no answering peer has seen, so that the validator has voted in
// round 0 of the next height. It skips that round, but may vote in further rounds of the erased height.
func (c *cluster) checkFence(signer *node, statement types.Statement) {
	history, position := &signer.signatures, consensus.Position{Height: statement.Height, Round: statement.Round}
	if position.Height <= history.wipedHeight {
		c.fail("%v signed %s; before a wipe it had signed at height %d", signer, describeStatement(statement), history.wipedHeight)
	}
	for _, earlier := range history.statements[:history.countBeforeStart] {
		signed := consensus.Position{Height: earlier.Height, Round: earlier.Round}
		followsErasedCommit := signed == history.highestBeforeRollback && signed == consensus.Position{Height: position.Height + 1}
		if earlier.Type <= types.Precommit && position.Compare(signed) <= 0 && !followsErasedCommit {
			c.fail("%v signed %s; before its restart it had signed %s", signer, describeStatement(statement), describeStatement(earlier))
		}
	}
	if position.Compare(history.highest) > 0 {
		history.highest = position
	}
}

// checkLocking checks that a precommit has a polka, and that a prevote against a lock has a later one.
func (c *cluster) checkLocking(signer *node, statement types.Statement) {
	lock, polka := signer.signatures.lock, statement
	polka.Type = types.Prevote
	switch {
	case statement.Type == types.Precommit:
		if !c.canCertify(polka) {
			c.fail("%v signed %s without a polka", signer, describeStatement(statement))
		}
		signer.signatures.lock = statement
	case statement.Type == types.Prevote && lock.Height == statement.Height && lock.ValueHash != statement.ValueHash:
		// The vote itself must not count towards the polka that justifies it.
		c.votes.signers[statement] &^= newKeySet(signer.identity)
		for polka.Round > lock.Round && !c.canCertify(polka) {
			polka.Round--
		}
		c.votes.signers[statement] |= newKeySet(signer.identity)
		if polka.Round <= lock.Round {
			c.fail("%v signed %s while locked by %s", signer, describeStatement(statement), describeStatement(lock))
		}
		c.counts["lock released by a later polka"]++
	}
}

// checkSingleDecision is agreement in its strongest form: not even the adversary can assemble two
// commit certificates for different blocks.
func (c *cluster) checkSingleDecision(statement types.Statement) {
	if statement.Type != types.Precommit || !c.canCertify(statement) {
		return
	}
	if decided, isDecided := c.votes.decisions[statement.Height]; isDecided && decided != statement.ValueHash {
		c.fail("commit certificates can be built for both value %x and %s", decided[:3], describeStatement(statement))
	}
	c.votes.decisions[statement.Height] = statement.ValueHash
}
