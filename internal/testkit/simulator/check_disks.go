package simulator

import (
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/signermark"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelchain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// openDurableStore returns what the node would recover if it lost power and all unsynced data now.
func (n *node) openDurableStore() *store.Store {
	return modelchain.Must(store.Open(n.disk.Clone().CrashLosingUnsynced(), dataDirectory, store.Options{LogID: 1}))
}

func holdsConfirmedBlock(durable *store.Store, confirm types.Statement) bool {
	committed, err := durable.ReadCommitted(confirm.Height)
	return err == nil && committed.NextContext.GetHash() == confirm.ValueHash
}

func getSigningPosition(statement types.Statement) consensus.Position {
	position := consensus.Position{Height: statement.Height, Round: statement.Round}
	if statement.Type == types.Confirm {
		position.Height++
	}
	return position
}

// checkMark checks that only a confirm is ever signed below a position that the signer mark must remember.
func (c *cluster) checkMark(signer *node, statement types.Statement) {
	if marked, position := signer.signatures.marked, getSigningPosition(statement); position.Compare(marked) >= 0 {
		signer.signatures.marked = position
	} else if statement.Type != types.Confirm {
		c.fail("%v signed %s below its signer mark %v", signer, describeStatement(statement), marked)
	}
}

// readDurableMark returns the signer mark that would survive a power loss now, or nil.
func (n *node) readDurableMark() *consensus.VotingState {
	_, mark, err := signermark.Open(n.markDisk.Clone().CrashLosingUnsynced(), markPath, n.cluster.chain.ID)
	return modelchain.Must(mark, err)
}

// checkDurableStatement is "sync, then send", for a sample of the statements.
func (c *cluster) checkDurableStatement(signer *node, statement types.Statement) {
	if !c.drawChance(c.config.diskAuditRate) {
		return
	}
	if mark := signer.readDurableMark(); mark == nil || mark.Position.Compare(signer.signatures.marked) < 0 {
		c.fail("%v sent %s before its signer mark was durable", signer, describeStatement(statement))
	}
	durable := signer.openDurableStore()
	if statement.Type == types.Confirm {
		// Damage to an old block goes unnoticed until the block is read.
		if !holdsConfirmedBlock(durable, statement) && (!signer.wasEverDamaged || !durable.GetRanges().Contains(statement.Height) && durable.GetDamageCount() == 0) {
			c.fail("%v sent %s before the block was durable", signer, describeStatement(statement))
		}
		return
	}
	record := c.checkRecord(signer, durable, consensus.Position{Height: statement.Height, Round: statement.Round})
	if record == nil || statement.Type != types.Precommit || record.Position.Height > statement.Height {
		return
	}
	_, err := durable.ReadCandidate(types.HashBlock(statement.ContextHash, statement.ValueHash))
	if lock := record.Lock; lock == nil || lock.Round < statement.Round || (err != nil && durable.GetTip() < statement.Height) {
		c.fail("%v sent %s before its lock and block were durable", signer, describeStatement(statement))
	}
}

func (c *cluster) checkDurablePosition(sender *node, position consensus.Position) {
	if sender.isHonest() && c.drawChance(c.config.diskAuditRate) {
		c.checkRecord(sender, sender.openDurableStore(), position)
	}
}

// checkRecord returns the durable signer record, which must be at or above position and hold the
// certificate that admits it.
func (c *cluster) checkRecord(sender *node, durable *store.Store, position consensus.Position) *consensus.VotingState {
	record, err := consensus.DecodeVotingState(durable.GetVotingState())
	if err != nil || record.Position.Compare(position) < 0 {
		c.fail("%v sent a message for position %v before that was durable: record %+v, error %v", sender, position, record, err)
		return nil
	}
	admission := record.Admission
	if admission == nil {
		if record.Position != (consensus.Position{Height: 1}) {
			c.fail("%v stored position %v without its admitting certificate", sender, record.Position)
		}
		return record
	}
	admitted := consensus.Position{Height: admission.Height, Round: admission.Round}
	switch admission.Type {
	case types.Precommit:
		admitted = consensus.Position{Height: admission.Height + 1}
	case types.Timeout:
		admitted.Round++
	default:
	}
	validators := c.findValidators(admission.Statement)
	if admitted != record.Position || (validators != nil && !c.canFork() && admission.VerifyQuorum(modelscheme.Scheme{}, c.chain.ID, validators) != nil) {
		c.fail("%v stored position %v with %s, which does not admit it", sender, record.Position, describeStatement(admission.Statement))
	}
	return record
}

// checkDurableAcknowledgement checks, for a sample of the heights, that an acknowledged block is on a
// quorum's disks. Faulty validators can lie about theirs, and a damaged disk may have lost it since.
func (c *cluster) checkDurableAcknowledgement(confirm types.Statement, validators *types.ValidatorSet) {
	if !c.drawChance(c.config.diskAuditRate) {
		return
	}
	holders := c.faultyKeys
	for _, holder := range c.nodes {
		if !holder.isHonest() || holder.wasEverDamaged || holdsConfirmedBlock(holder.openDurableStore(), confirm) {
			holders |= newKeySet(holder.identity)
		}
	}
	if power := holders.sumPower(validators); 3*power <= 2*validators.GetTotalPower() {
		c.fail("height %d was acknowledged while durable on power %d of %d", confirm.Height, power, validators.GetTotalPower())
	}
}
