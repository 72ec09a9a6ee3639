package bundler

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

var (
	// ErrQueueFull means that the window and the queue of a batch's firm are full.
	ErrQueueFull = errors.New("the firm's window and queue at this node are full")
	// ErrReferenceUsed is the cause of an AttestationError if the attesters refuse the batch.
	ErrReferenceUsed = errors.New("a reference is used")
)

// AttestationError means that the rows of Firm in a batch got no attestation.
type AttestationError struct {
	Firm  types.FirmID
	Cause error
}

func (e *AttestationError) Error() string {
	return fmt.Sprintf("attest the references of firm %d: %v", e.Firm, e.Cause)
}

// Unwrap returns Cause.
func (e *AttestationError) Unwrap() error { return e.Cause }

// Ticket follows one batch, for all callers that submit it while the Bundler holds it.
type Ticket struct {
	batch *types.Batch
	// checkedFirms are those whose references this node's own index has found unused.
	checkedFirms []types.FirmID
	dropCause    atomic.Pointer[error]

	// The mutex of the Bundler guards the remaining fields.
	sessions []*Session
	// bundleDigests identify the bundles in which the batch was passed to the mempool.
	bundleDigests []types.Hash
	wasPooled     bool
	// isHeld says that the batch has neither committed nor been dropped.
	isHeld bool
}

// GetDropCause returns why the Bundler has given up the batch, or nil: ErrQueueFull, an *AttestationError, or an error of
// chain.State.CheckBundle or of the mempool.
func (t *Ticket) GetDropCause() error {
	if cause := t.dropCause.Load(); cause != nil {
		return *cause
	}
	return nil
}

// removeTicket requires the mutex.
func (b *Bundler) removeTicket(id types.Hash) {
	if ticket := b.tickets[id]; ticket != nil {
		ticket.isHeld = false
		delete(b.tickets, id)
	}
}

// dropTicket requires the mutex, and a later call of scheduleAdmittedTickets.
func (b *Bundler) dropTicket(ticket *Ticket, cause error) {
	if !ticket.isHeld {
		return
	}
	b.removeTicket(ticket.batch.ID)
	b.gate.ReleaseBatch(b.getNow(), ticket.batch.ID)
	ticket.dropCause.Store(&cause)
	for _, session := range ticket.sessions {
		select {
		case session.drops <- struct{}{}:
		default:
		}
	}
}

// Session is one call's use of a Bundler.
type Session struct {
	bundler    *Bundler
	connection string
	drops      chan struct{}
	// reserved is nil once the session is closed. The mutex of the Bundler guards it.
	reserved map[*types.Batch]struct{}
}

// OpenSession returns the session of a call on connection. The caller must close it.
func (b *Bundler) OpenSession(connection string) *Session {
	return &Session{bundler: b, connection: connection, drops: make(chan struct{}, 1), reserved: map[*types.Batch]struct{}{}}
}

// WatchDrops returns a channel that has an element after a ticket of the session was dropped.
func (s *Session) WatchDrops() <-chan struct{} { return s.drops }

// ReserveBatch returns ErrQueueFull unless an unverified batch is worth checking. A batch that the Bundler holds needs no space.
func (s *Session) ReserveBatch(batch *types.Batch) error {
	s.bundler.mutex.Lock()
	defer s.bundler.mutex.Unlock()
	if s.bundler.tickets[batch.ID] != nil {
		return nil
	}
	if !s.bundler.gate.ReserveBatch(batch, s.connection) {
		return ErrQueueFull
	}
	s.reserved[batch] = struct{}{}
	return nil
}

// CancelReservation ends the reservation of batch, if it has one.
func (s *Session) CancelReservation(batch *types.Batch) {
	s.bundler.mutex.Lock()
	defer s.bundler.mutex.Unlock()
	s.cancelReservation(batch)
}

func (s *Session) cancelReservation(batch *types.Batch) {
	if _, isReserved := s.reserved[batch]; isReserved {
		delete(s.reserved, batch)
		s.bundler.gate.CancelReservation(batch, s.connection)
	}
}

// SubmitBatch queues an admissible batch with verified signatures, or returns ErrQueueFull. This node's own index has found no
// use of the references of checkedFirms up to the checked height. isNew is false if the Bundler holds the batch already.
func (s *Session) SubmitBatch(batch *types.Batch, checkedFirms []types.FirmID) (_ *Ticket, isNew bool, _ error) {
	b := s.bundler
	b.mutex.Lock()
	defer b.mutex.Unlock()
	s.cancelReservation(batch)
	if ticket := b.tickets[batch.ID]; ticket != nil {
		ticket.sessions = append(slices.DeleteFunc(ticket.sessions, func(other *Session) bool { return other == s || other.reserved == nil }), s)
		return ticket, false, nil
	}
	if !b.gate.EnqueueBatch(b.getNow(), batch, s.connection) {
		return nil, false, ErrQueueFull
	}
	ticket := &Ticket{batch: batch, checkedFirms: checkedFirms, sessions: []*Session{s}, isHeld: true}
	b.tickets[batch.ID] = ticket
	b.scheduleAdmittedTickets()
	return ticket, true, nil
}

// HasBundled reports whether bundle was built for ticket.
func (s *Session) HasBundled(ticket *Ticket, bundle *types.Bundle) bool {
	digest := bundle.GetDigest()
	s.bundler.mutex.Lock()
	defer s.bundler.mutex.Unlock()
	return slices.Contains(ticket.bundleDigests, digest)
}

// Close ends the reservations. The Bundler keeps the submitted batches.
func (s *Session) Close() {
	s.bundler.mutex.Lock()
	defer s.bundler.mutex.Unlock()
	for batch := range s.reserved {
		s.cancelReservation(batch)
	}
	s.reserved = nil
}
