package evidencenet

import (
	"fmt"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/evidence"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// maxArchivedHeights bounds the pruned heights that the votes of one submission make the node read from its archive.
const maxArchivedHeights = 64

// compareWithOwnChain compares branch with the node's cutoffs, and with its commit of the same height or of its tip. It
// fails with ErrNotCompared if it finds no fork and cannot read a commit that it needs. It reads the archive only with mayReadArchive.
func (c *fileComparison) compareWithOwnChain(branch *verify.Branch, mayReadArchive bool) (isFork bool, err error) {
	var strongest, committable *verifiedFile
	compare := func(context *types.Context, certificates []types.SignedStatement) {
		own, err := c.config.LightClient.NewBranch(context, certificates...)
		if err != nil {
			return
		}
		proof, admissible := c.compareBranches(own, branch)
		strongest, committable = c.selectStronger(strongest, proof), c.selectStronger(committable, admissible)
	}
	tip := c.section.GetView().GetHeight() - 1
	firstHeight, hasConfirm := min(branch.GetHeight(), tip), false
	// The next commit contradicts false results if there is no confirm certificate, and shares the set of a successor's commit.
	for height := max(firstHeight, 1); height <= min(firstHeight+1, tip) && err == nil; height++ {
		if height > firstHeight && (c.isConclusive(strongest) || (strongest == nil && hasConfirm)) {
			break
		}
		var context *types.Context
		var certificates []types.SignedStatement
		if context, certificates, err = c.readVerifiedCertificates(c.config.Store, height); err != nil {
			// The archive can be slow, and is not needed if a cutoff decides.
			if compare(&types.Context{}, nil); c.isConclusive(strongest) || !mayReadArchive || !c.config.Store.GetFullHistory().GetRanges().Contains(height) {
				break
			}
			context, certificates, err = c.readArchivedCertificates(c.open, height)
		}
		if hasConfirm = len(certificates) > 1; err == nil {
			compare(context, certificates)
		}
	}
	if tip == 0 {
		compare(&types.Context{}, nil)
	}
	if strongest == nil {
		return false, err
	}
	if c.open.proofs = append(c.open.proofs, strongest); committable != nil && !c.isCommittable(strongest.file) {
		c.open.proofs = append(c.open.proofs, committable)
	}
	return true, nil
}

// selectStronger returns found unless it is nil, or is not conclusive and there is a held one.
func (c *fileComparison) selectStronger(held, found *verifiedFile) *verifiedFile {
	if held == nil || c.isConclusive(found) {
		return found
	}
	return held
}

// readVerifiedCertificates returns the node's own certificates of height that verify, or ErrNotCompared. Earlier releases
// stored the participation data of backfilled blocks unchecked. It is safe for concurrent use.
func (s *Service) readVerifiedCertificates(history commitReader, height types.Height) (*types.Context, []types.SignedStatement, error) {
	commit, certificates, err := readCertificates(history, height)
	var validators *types.ValidatorSet
	if err == nil {
		validators, err = s.config.LightClient.GetContextValidators(&commit.Header.Context)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("%w: it lacks its commit of height %d: %w", ErrNotCompared, height, err)
	}
	return &commit.Header.Context, slices.DeleteFunc(certificates, func(certificate types.SignedStatement) bool {
		return certificate.VerifyQuorum(s.anchor.GetScheme(), s.anchor.GetChainID(), validators) != nil
	}), nil
}

// readArchivedCertificates is readVerifiedCertificates for a pruned height. It waits only as long as the caller of open allows.
func (s *Service) readArchivedCertificates(open *openSubmission, height types.Height) (*types.Context, []types.SignedStatement, error) {
	var context *types.Context
	var certificates []types.SignedStatement
	var readErr error
	read := func() {
		context, certificates, readErr = s.readVerifiedCertificates(s.config.Store.GetFullHistory(), height)
	}
	if open.runArchiveRead == nil {
		read()
	} else if err := open.runArchiveRead(read); err != nil {
		return nil, nil, fmt.Errorf("%w: height %d is pruned: %w", ErrNotCompared, height, err)
	}
	return context, certificates, readErr
}

// readPrunedCertificates adds to open the node's archived certificates of the unexpired heights of its votes. The statement
// log lacks those of a height that the node obtained by backfill.
func (s *Service) readPrunedCertificates(section *evidence.Section, open *openSubmission) {
	stored, archived := s.config.Store.GetRanges(), s.config.Store.GetFullHistory().GetRanges()
	errs := map[types.Height]error{}
	var firstErr error
	for _, vote := range open.votes {
		if stored.Contains(vote.Height) || !archived.Contains(vote.Height) || isExpired(section, vote.Height) {
			continue
		}
		err, isRead := errs[vote.Height]
		if !isRead {
			if err = firstErr; err == nil && len(errs) >= maxArchivedHeights {
				err = fmt.Errorf("%w: the votes of one call may have %d pruned heights", ErrNotCompared, maxArchivedHeights)
			} else if err == nil {
				err = s.addArchivedCertificates(open, vote.Height)
			}
			errs[vote.Height], firstErr = err, err
		}
		if err != nil {
			open.refuseItems(1, fmt.Errorf("vote of height %d: %w", vote.Height, err))
		}
	}
}

func (s *Service) addArchivedCertificates(open *openSubmission, height types.Height) error {
	context, certificates, err := s.readArchivedCertificates(open, height)
	for _, certificate := range certificates {
		open.ownCertificates = append(open.ownCertificates, types.EvidenceStatement{SignedStatement: certificate, ValidatorsHash: context.ValidatorsHash})
	}
	return err
}
