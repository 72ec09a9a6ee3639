package api

import (
	"context"
	"crypto/tls"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/wait"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/fairshare"
)

const (
	// connectionBytes covers the goroutines and the TLS and frame buffers of a connection.
	connectionBytes = 64 << 10
	// headerByteFactor is the memory that one received byte of an incomplete HTTP/1.1 header can take.
	headerByteFactor = 16
	// addressPrefixBits groups IPv6 addresses by the network that one client usually holds.
	addressPrefixBits = 64

	// handshakeCost is the slot time of a TLS handshake.
	handshakeCost = time.Millisecond
	// Received bytes that no call claims, such as control frames and reset streams, are charged in connectionLane once
	// there are maxUnclaimedBytes. A call claims its body, callFrameBytes, and 1/framingDivisor of both bodies.
	maxUnclaimedBytes = 8 << 10
	callFrameBytes    = 512
	// streamCostBytes stand for the goroutine of a call, until the call has had a turn.
	streamCostBytes = 2 << 10
	framingDivisor  = 128

	// A refusal costs refusalCost, and refusedByteCost for each byte that was received. A tenant may run up
	// refusalBurst. Beyond that the connection of a refused call is not read until the debt is paid, and at
	// maxRefusalDebt it is closed. So a client that ignores refusals cannot make the node spin.
	refusalCost     = 250 * time.Microsecond
	refusedByteCost = 20 * time.Nanosecond
	refusalBurst    = time.Second
	maxRefusalDebt  = 4 * time.Second
)

// sharedListener accepts every connection, and makes room by closing one of the tenant that has most.
type sharedListener struct {
	net.Listener
	shares *shares
}

func (l sharedListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	address := getAddressPort(socket.RemoteAddr()).Addr()
	prefix, _ := address.Prefix(min(address.BitLen(), addressPrefixBits)) // Callers without an IP address share the zero prefix.
	c := &connection{Conn: socket, shares: l.shares, address: prefix.String(), name: socket.RemoteAddr().String()}
	c.lifetime, c.endLifetime = context.WithCancel(context.Background())
	c.assignTenant(anonymousTenant)
	return c, nil
}

// connection is charged to the anonymous tenant until it carries a credential, and then to that of the first.
type connection struct {
	net.Conn
	shares        *shares
	address, name string
	lifetime      context.Context
	endLifetime   context.CancelFunc
	// pauseNanoseconds is how long the next Read waits.
	pauseNanoseconds atomic.Int64

	mutex     sync.Mutex
	tenant    fairshare.Tenant
	leases    [fairshare.ResourceCount]*fairshare.Lease
	callCount int
	// headerBytes are charged for what was received while no call was open.
	headerBytes int64
	// unclaimedBytes is negative if calls have claimed bytes that were charged already, or never sent.
	unclaimedBytes int
}

type connectionKey struct{}

// addConnection is the ConnContext of a server on a sharedListener.
func addConnection(ctx context.Context, socket net.Conn) context.Context {
	if secured, isTLS := socket.(*tls.Conn); isTLS {
		socket = secured.NetConn()
	}
	return context.WithValue(ctx, connectionKey{}, socket)
}

func (c *connection) openAccount(tenant fairshare.Tenant) *fairshare.Account {
	return c.shares.OpenAccount(tenant, c.address, c.name)
}

// assignTenant requires the mutex, once the connection is shared.
func (c *connection) assignTenant(tenant fairshare.Tenant) {
	c.releaseLeases()
	account := c.openAccount(tenant)
	defer account.Close()
	c.tenant = tenant
	for resource, amount := range [fairshare.ResourceCount]int64{fairshare.Memory: connectionBytes, fairshare.Connections: 1} {
		c.leases[resource] = account.NewLease(fairshare.Resource(resource), func() {
			c.shares.reportRefusal(tenant.Name, c.address, fairshare.Resource(resource).String())
			c.closeSocket()
		})
		c.leases[resource].SetStalled(c.callCount == 0)
		c.leases[resource].Grow(amount)
	}
}

func (c *connection) releaseLeases() {
	for _, lease := range c.leases {
		if lease != nil {
			lease.Release()
		}
	}
}

// beginCall and endCall bracket each call of tenant.
func (c *connection) beginCall(tenant fairshare.Tenant) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.headerBytes > 0 {
		c.leases[fairshare.Memory].Grow(-c.headerBytes)
	}
	c.callCount, c.headerBytes, c.unclaimedBytes = c.callCount+1, 0, c.unclaimedBytes+streamCostBytes
	if c.tenant.IsAnonymous && !tenant.IsAnonymous && c.lifetime.Err() == nil {
		c.assignTenant(tenant)
	}
	c.markActivity()
}

func (c *connection) endCall() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.callCount--; c.callCount == 0 {
		c.markActivity()
	}
}

func (c *connection) markActivity() {
	for _, lease := range c.leases {
		lease.SetStalled(c.callCount == 0)
	}
}

// chargeRefusal charges account for a refused call of which byteCount bytes were received.
func (c *connection) chargeRefusal(account *fairshare.Account, byteCount int64) {
	if debt := account.ChargeRefusal(refusalCost+time.Duration(byteCount)*refusedByteCost, maxRefusalDebt); debt >= maxRefusalDebt {
		c.closeSocket()
	} else if debt > refusalBurst {
		c.pauseNanoseconds.Store(int64(debt - refusalBurst))
	}
}

// claimBytes records that a call has been charged for byteCount received bytes.
func (c *connection) claimBytes(byteCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.unclaimedBytes = max(c.unclaimedBytes-byteCount, -receiveWindowBytes)
}

// chargeWork waits for a turn of connectionLane, and occupies its slot for cost.
func (c *connection) chargeWork(cost time.Duration) error {
	c.mutex.Lock()
	account := c.openAccount(c.tenant)
	c.mutex.Unlock()
	defer account.Close()
	turn, err := account.WaitForTurn(c.lifetime, connectionLane, cost, false)
	if err != nil {
		return net.ErrClosed
	}
	turn.End(cost)
	return nil
}

// chargeHandshake is the GetConfigForClient of a server on a sharedListener. It precedes the key exchange.
func chargeHandshake(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	return nil, hello.Conn.(*connection).chargeWork(handshakeCost) //nolint:forcetypeassert // Accept returns it.
}

// chargeUnclaimedBytes charges in short turns, between which calls claim what was buffered for them.
func (c *connection) chargeUnclaimedBytes() error {
	for c.isChargeDue() {
		if runtime.Gosched(); !c.isChargeDue() {
			break
		}
		if err := c.chargeWork(maxUnclaimedBytes * lanePolicies[connectionLane].byteCost); err != nil {
			return err
		}
		c.claimBytes(maxUnclaimedBytes)
	}
	return nil
}

func (c *connection) isChargeDue() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.unclaimedBytes >= maxUnclaimedBytes
}

// Read implements net.Conn.
func (c *connection) Read(buffer []byte) (int, error) {
	if pause := time.Duration(c.pauseNanoseconds.Swap(0)); pause > 0 && wait.ForDelay(c.lifetime, pause) != nil {
		return 0, net.ErrClosed
	}
	if err := c.chargeUnclaimedBytes(); err != nil {
		return 0, err
	}
	count, err := c.Conn.Read(buffer)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.unclaimedBytes += count
	if charge := min(int64(count)*headerByteFactor, maxHeaderBytes*headerByteFactor-c.headerBytes); c.callCount == 0 && charge > 0 {
		c.headerBytes += charge
		c.leases[fairshare.Memory].Grow(charge)
	}
	return count, err
}

// CloseWrite lets net/http end its response before it closes a connection with an unread request.
func (c *connection) CloseWrite() error {
	if socket, isTCP := c.Conn.(*net.TCPConn); isTCP {
		return socket.CloseWrite()
	}
	return nil
}

// closeSocket takes no lock. net/http notices it, and calls Close.
func (c *connection) closeSocket() {
	c.endLifetime()
	_ = c.Conn.Close() // It may be closed already.
}

// Close implements net.Conn.
func (c *connection) Close() error {
	c.closeSocket()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.releaseLeases()
	return nil
}
