package api

import (
	"context"
	"net/netip"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/sync/semaphore"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/ratelimit"
)

// Evidence calls need no credential, so each client address has a budget of work time.
const (
	// A client earns a quarter of the time that passes, and can save up maxEvidenceCredit.
	evidenceCreditDivisor = 4
	maxEvidenceCredit     = 10 * time.Second
	// minEvidenceCallCost limits a client to 250 calls a second.
	minEvidenceCallCost = time.Millisecond
	// evidenceSlotCount bounds the metered calls of all clients. One client has at most one of them.
	evidenceSlotCount  = 2
	maxEvidenceClients = 4096
	// clientPrefixBits groups IPv6 addresses by the network that one client usually holds.
	clientPrefixBits = 64
)

// evidenceLimiter bounds the CPU that anonymous callers can use, so that one cannot crowd out another.
type evidenceLimiter struct {
	slots *semaphore.Weighted
	// startTime is the origin of the times of the budgets.
	startTime time.Time

	mutex   sync.Mutex
	clients *simplelru.LRU[netip.Prefix, *evidenceClient]
}

type evidenceClient struct {
	slot   *semaphore.Weighted
	budget ratelimit.Bucket
}

func newEvidenceLimiter() *evidenceLimiter {
	clients, _ := simplelru.NewLRU[netip.Prefix, *evidenceClient](maxEvidenceClients, nil) // Fails only for a size below 1.
	return &evidenceLimiter{slots: semaphore.NewWeighted(evidenceSlotCount), startTime: time.Now(), clients: clients}
}

func (l *evidenceLimiter) getClient(peerAddress string) *evidenceClient {
	addressPort, _ := netip.ParseAddrPort(peerAddress) // Callers without an IP address share the zero prefix.
	address := addressPort.Addr().Unmap()
	prefix, _ := address.Prefix(min(address.BitLen(), clientPrefixBits))
	l.mutex.Lock()
	defer l.mutex.Unlock()
	client, isKnown := l.clients.Get(prefix)
	if !isKnown {
		client = &evidenceClient{slot: semaphore.NewWeighted(1)}
		l.clients.Add(prefix, client)
	}
	return client
}

// admitCall charges the minimum cost of a call, or refuses a client that is in debt.
func (l *evidenceLimiter) admitCall(peerAddress string) error {
	return l.admitClient(l.getClient(peerAddress))
}

func (l *evidenceLimiter) admitClient(client *evidenceClient) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := time.Since(l.startTime)
	if debt := client.budget.GetDelay(now, evidenceCreditDivisor*maxEvidenceCredit); debt > 0 {
		return &apiError{code: codeOverloaded, message: "this address has used its budget for evidence calls", retryDelay: debt + time.Millisecond}
	}
	client.budget.Spend(now, evidenceCreditDivisor*minEvidenceCallCost)
	return nil
}

// runMetered runs work in a slot, and charges its duration to the client afterwards.
func (l *evidenceLimiter) runMetered(ctx context.Context, peerAddress string, work func() error) error {
	client := l.getClient(peerAddress)
	if client.slot.Acquire(ctx, 1) != nil {
		return newError(codeOverloaded, "earlier evidence calls from this address are still running")
	}
	defer client.slot.Release(1)
	if err := l.admitClient(client); err != nil {
		return err
	}
	if l.slots.Acquire(ctx, 1) != nil {
		return newError(codeOverloaded, "evidence calls of other clients are still running")
	}
	defer l.slots.Release(1)
	startTime := time.Now()
	err := work()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	client.budget.Spend(startTime.Sub(l.startTime), evidenceCreditDivisor*time.Since(startTime))
	return err
}
