package evidencenet

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/evidence"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// Errors of the calls that the API exposes.
var (
	ErrCaseNotFound      = errors.New("no evidence has this id")
	ErrInvalidSubmission = errors.New("invalid evidence submission")
	ErrOverloaded        = errors.New("evidence queue is full")
	ErrNotStored         = errors.New("this node cannot write its evidence directory")
	ErrNotCompared       = errors.New("this node cannot compare it with its chain")
	ErrIncomplete        = errors.New("this node has not read every block yet")
	ErrUnverifiedProofs  = errors.New("this node has a fork alarm, and is still verifying its stored fork proofs")
)

// MaxListedCases bounds the cases of one result.
const MaxListedCases = 256

// CaseState is where evidence is in its life cycle.
type CaseState string

// The states of a case.
const (
	// Pending evidence has an identity that waits for a block.
	Pending CaseState = "pending"
	// Committed evidence is in a block, or all its identities were committed through other evidence.
	Committed CaseState = "committed"
	// Throttled evidence was not kept: its offenders have a full quota of offenses pending already.
	Throttled CaseState = "throttled"
	// Expired evidence is too old for a block. It still verifies offline.
	Expired CaseState = "expired"
	// Unconfirmed evidence is too old for a block, but a block that the node has not read may hold it. The SDK gives the same
	// value to a state on which too few firms agree.
	Unconfirmed CaseState = "verified"
	// Reported evidence cannot enter a block: a broken parent link, or statements under a validator set
	// of another branch. It verifies offline.
	Reported CaseState = "reported"
	// Invalid evidence is in a block, but its signatures do not verify. It names nobody, and has no file.
	Invalid CaseState = "invalid"
)

// Case is one piece of evidence as users see it.
type Case struct {
	ID      string
	Verdict verify.Verdict
	State   CaseState
	// CommittedHeight is the height of the block that holds this very evidence, or 0.
	CommittedHeight types.Height
	// File is nil in the result of ListCases.
	File *verify.EvidenceFile

	evidence *types.Evidence
}

type caseID [16]byte

func newCaseID(pair *types.Evidence) caseID { return caseID(pair.GetCaseID()) }

// Status counts what the node holds.
type Status struct {
	// PendingCount is the number of identities in the pool.
	PendingCount int
	// ForkCount is the number of stored fork proofs, damaged ones included. The fork alarm is raised if it is not 0.
	ForkCount int
}

// GetStatus returns the current counts without waiting for the loop.
func (s *Service) GetStatus() (status Status) {
	s.withPool(func(pool *evidence.Pool, _ *evidence.Section) { status.PendingCount = pool.GetIdentityCount() })
	status.ForkCount = int(s.forks.fileCount.Load())
	return status
}

// callOnLoop runs function on the loop, and waits for its result or the end of ctx.
func callOnLoop[T any](ctx context.Context, s *Service, function func() (T, error)) (T, error) {
	var value, zero T
	done := make(chan error, 1)
	if !s.config.Loop.TryPost(func() {
		var err error
		value, err = function()
		done <- err
	}) {
		return zero, ErrOverloaded
	}
	select {
	case err := <-done:
		return value, err
	case <-ctx.Done():
		return zero, ctx.Err()
	}
}

// CaseList is one page of the cases that a node holds.
type CaseList struct {
	Cases      []Case
	TotalCount int
	// DamagedCount is the number of damaged pending records and fork proofs, found since the start, whose cases may be missing.
	DamagedCount int
	// MissingHeightCount is the number of blocks whose evidence is not listed, because the node has yet to fetch or to read them.
	MissingHeightCount types.Height
}

// ListCases returns up to MaxListedCases cases after the first offset. Committed evidence comes first,
// in order of commit, then pending offenses, and then the pending or stored forks.
func (s *Service) ListCases(ctx context.Context, offset int) (CaseList, error) {
	list, err := callOnLoop(ctx, s, func() (CaseList, error) { return s.listCases(max(offset, 0)) })
	s.markInvalidCases(list.Cases)
	return list, err
}

func (s *Service) listCases(offset int) (CaseList, error) {
	if err := s.forks.checkAllVerified(); err != nil {
		return CaseList{}, err
	}
	uncommitted := s.listUncommitted()
	list := CaseList{TotalCount: s.committed.entryCount + len(uncommitted), DamagedCount: s.getDamagedCount(), MissingHeightCount: s.countUncoveredHeights()}
	for number := offset; number < list.TotalCount && len(list.Cases) < MaxListedCases; number++ {
		if number >= s.committed.entryCount {
			list.Cases = append(list.Cases, uncommitted[number-s.committed.entryCount]())
			continue
		}
		committed, err := s.committed.readEntry(number)
		if err != nil {
			return CaseList{}, err
		}
		list.Cases = append(list.Cases, s.describeOwnEvidence(committed))
	}
	return list, nil
}

// listUncommitted returns, for each case that no block holds, a function that describes it. Their relative order never changes,
// so a client can continue after a case that it has. A fork can enter and leave the pool, so forks are in order of id.
func (s *Service) listUncommitted() (describers []func() Case) {
	entries, forks := s.listPendingEntries(), map[caseID]func() Case{}
	for _, proof := range s.forks.list() {
		forks[proof.id] = func() Case { return s.newCase(new(proof.file.GetEvidence()), proof.verdict) }
	}
	for _, entry := range entries {
		describe := func() Case { return s.describeOwnEvidence(&entry.Claim.Evidence) }
		if id := newCaseID(&entry.Claim.Evidence); entry.Claim.IsFork() || forks[id] != nil {
			forks[id] = describe
		} else if s.committed.heightByID[id] == 0 {
			describers = append(describers, describe)
		}
	}
	for _, id := range slices.SortedFunc(maps.Keys(forks), func(left, right caseID) int { return bytes.Compare(left[:], right[:]) }) {
		if s.committed.heightByID[id] == 0 {
			describers = append(describers, forks[id])
		}
	}
	return describers
}

// ExportCase returns the self-contained file of the case with id.
func (s *Service) ExportCase(ctx context.Context, id string) (*verify.EvidenceFile, error) {
	var key caseID
	if err := crypto.DecodeHex(key[:], []byte(id)); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrCaseNotFound, err)
	}
	file, err := callOnLoop(ctx, s, func() (*verify.EvidenceFile, error) { return s.exportCase(key) })
	if err != nil {
		return nil, err
	}
	if err := s.checkFile(file); err != nil {
		return nil, fmt.Errorf("%w: %x is no evidence: %w", ErrCaseNotFound, key, err)
	}
	return file, nil
}

func (s *Service) exportCase(id caseID) (*verify.EvidenceFile, error) {
	entries := s.listPendingEntries()
	for _, proof := range s.forks.list() {
		if proof.id == id {
			return proof.file, nil
		}
	}
	if committed, err := s.committed.findEntry(id); err != nil {
		return nil, err
	} else if committed != nil {
		return s.config.LightClient.NewEvidenceFile(committed)
	}
	for _, entry := range entries {
		if newCaseID(&entry.Claim.Evidence) == id {
			return s.config.LightClient.NewEvidenceFile(&entry.Claim.Evidence)
		}
	}
	if err := s.forks.checkAllVerified(); err != nil {
		return nil, err
	}
	if count := s.getDamagedCount(); count > 0 {
		return nil, fmt.Errorf("%w: %x; it may be in one of %d records that are %w", ErrCaseNotFound, id, count, errDamaged)
	}
	if count := s.countUncoveredHeights(); count > 0 {
		return nil, fmt.Errorf("%w: case %x may be in one of the other %d", ErrIncomplete, id, count)
	}
	return nil, fmt.Errorf("%w: %x", ErrCaseNotFound, id)
}

func (s *Service) getDamagedCount() int {
	return s.pending.damagedCount + len(s.forks.damagedPaths)
}

func (s *Service) countUncoveredHeights() (count types.Height) {
	for _, heights := range s.committed.getUncoveredHeights() {
		count += heights.Last - heights.First + 1
	}
	return count
}

// describeOwnEvidence returns the case of verified evidence under sets of the node's own chain.
func (s *Service) describeOwnEvidence(verified *types.Evidence) Case {
	return s.newCase(verified, s.config.LightClient.DescribeEvidence(verified))
}

func (s *Service) newCase(verified *types.Evidence, verdict verify.Verdict) Case {
	id := newCaseID(verified)
	described := Case{ID: hex.EncodeToString(id[:]), Verdict: verdict, State: Committed, evidence: verified}
	if height, isCommitted := s.committed.heightByID[id]; isCommitted {
		described.CommittedHeight = height
		return described
	}
	s.withPool(func(pool *evidence.Pool, section *evidence.Section) {
		described.State = getState(pool, section, verified, verdict.Height)
	})
	if described.State == Expired { // The state has forgotten which offenses of that height are committed.
		if isCommitted, err := s.committed.hasOffenses(&verdict); isCommitted {
			described.State = Committed
		} else if err != nil || s.countUncoveredHeights() > 0 {
			described.State = Unconfirmed
		}
	}
	return described
}

func getState(pool *evidence.Pool, section *evidence.Section, verified *types.Evidence, height types.Height) CaseState {
	if height < section.GetFirstUnexpiredHeight() {
		return Expired
	}
	claim, err := section.Analyze(verified)
	if err != nil {
		return Reported
	}
	state := Committed
	for _, identity := range claim.Identities {
		if err := pool.CheckIdentity(section, identity); errors.Is(err, evidence.ErrPending) {
			return Pending
		} else if !errors.Is(err, evidence.ErrCommitted) {
			state = Throttled
		}
	}
	return state
}

// ListPending returns the identities that wait for a block, in order of arrival.
func (s *Service) ListPending() (identities []types.Offense) {
	s.withPool(func(pool *evidence.Pool, _ *evidence.Section) {
		for _, entry := range pool.GetEntries() {
			identities = append(identities, entry.Identities...)
		}
	})
	return identities
}

// ListForkProofs returns the stored fork proofs.
func (s *Service) ListForkProofs() (files []*verify.EvidenceFile) {
	for _, proof := range s.forks.list() {
		files = append(files, proof.file)
	}
	return files
}
