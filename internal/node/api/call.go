package api

import (
	"context"
	"net/http"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/zuvaro-exchange-union/zuvaro/internal/node/fairshare"
)

const (
	// callCost is the work of net/http for one call, which is done outside its turns.
	callCost = 50 * time.Microsecond
	// estimatedByteCost predicts the work for a byte of a request, so that small requests pass large ones.
	estimatedByteCost = 50 * time.Nanosecond
	// turnQuantum is the time after which long work lets others go first.
	turnQuantum = 5 * time.Millisecond
	// responseByteFactor is the memory for each byte of a response: the message, its encoding and a copy of that.
	responseByteFactor = 3
	// refusalTimeout is the time that a refused call has to end, after which its connection is closed.
	refusalTimeout = time.Second
)

type callPhase uint8

const (
	workingPhase callPhase = iota
	receivingPhase
	sendingPhase
	endedPhase
)

// call is one request's share of the node, and its http.ResponseWriter. It holds a turn exactly while it computes,
// and gives it up to wait for the chain or for its client. Only refuse may run on another goroutine than the handler's.
type call struct {
	http.ResponseWriter
	connection *connection
	tenant     fairshare.Tenant
	account    *fairshare.Account
	memory     *fairshare.Lease
	cancel     context.CancelCauseFunc

	lane          fairshare.Lane
	turn          *fairshare.Turn
	turnStartTime time.Time
	// outsideCost is charged when the turn ends.
	outsideCost time.Duration
	// workTime is the duration of the ended turns.
	workTime      time.Duration
	receivedBytes int
	// receiveTime is when the whole request had arrived.
	receiveTime time.Time
	// isAdmitted is set once the call has had a turn. One that ends earlier, for any cause, is charged as a refusal.
	isAdmitted bool
	// responseBytes is the memory that is charged for the message being sent.
	responseBytes int
	// requiredCaller is the result of requireCaller.
	requiredCaller *caller
	// signerBarrier is the one read barrier of a submission with unknown signers.
	signerBarrier barrierResult

	mutex   sync.Mutex
	phase   callPhase
	refusal error
}

type callKey struct{}

func beginCall(writer http.ResponseWriter, request *http.Request, tenant fairshare.Tenant) (*call, context.Context) {
	link := request.Context().Value(connectionKey{}).(*connection) //nolint:forcetypeassert // Serve sets it.
	link.beginCall(tenant)
	ctx, cancel := context.WithCancelCause(request.Context())
	c := &call{ResponseWriter: writer, connection: link, tenant: tenant, account: link.openAccount(tenant), cancel: cancel, outsideCost: callCost}
	c.memory = c.account.NewLease(fairshare.Memory, func() { c.refuse(fairshare.Memory.String()) })
	return c, context.WithValue(ctx, callKey{}, c)
}

func getCall(ctx context.Context) *call {
	return ctx.Value(callKey{}).(*call) //nolint:forcetypeassert // The gate sets it.
}

func (c *call) endCall() {
	c.releaseTurn()
	c.setPhase(endedPhase)
	if c.getRefusal() != nil || !c.isAdmitted {
		c.connection.chargeRefusal(c.account, int64(c.receivedBytes))
	}
	c.cancel(nil)
	c.memory.Release()
	c.account.Close()
	c.connection.endCall()
}

func (c *call) setPhase(phase callPhase) {
	c.mutex.Lock()
	c.phase = phase
	c.mutex.Unlock()
	c.memory.SetStalled(phase != workingPhase)
}

// refuse ends the call because its tenant has exceeded its share of resource.
func (c *call) refuse(resource string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.refusal != nil || c.phase == endedPhase {
		return
	}
	advice := "send fewer or smaller calls at a time, and read every response"
	if c.tenant.IsAnonymous {
		advice = "send a valid credential to use your firm's own share"
	}
	c.refusal = newError(codeOverloaded, "%s has exceeded its share of this node's %s; %s", c.tenant.Name, resource, advice)
	c.cancel(c.refusal)
	c.connection.shares.reportRefusal(c.tenant.Name, c.connection.address, resource)
	switch c.phase {
	case sendingPhase: // Only this frees a write to a client that does not read.
		c.connection.closeSocket()
	case receivingPhase:
		_ = http.NewResponseController(c.ResponseWriter).SetReadDeadline(time.Unix(1, 0)) // The timer covers a failure.
	default:
	}
	time.AfterFunc(refusalTimeout, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if c.phase != endedPhase {
			c.connection.closeSocket()
		}
	})
}

func (c *call) getRefusal() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.refusal
}

// chargeMemory charges byteCount until the call ends. Call it before the allocation.
func (c *call) chargeMemory(byteCount int) error {
	if c.memory.Grow(int64(byteCount)) {
		return nil
	}
	c.refuse(fairshare.Memory.String()) // Another goroutine may have evicted the lease, and not have called it yet.
	return c.getRefusal()
}

// chargeResponse charges the encoding and sending of message, in place of the previous one.
func (c *call) chargeResponse(message proto.Message) error {
	size := proto.Size(message)
	c.outsideCost += time.Duration(size) * lanePolicies[c.lane].byteCost
	return c.setResponseBytes(responseByteFactor * size)
}

func (c *call) setResponseBytes(byteCount int) error {
	previous := c.responseBytes
	c.responseBytes = byteCount
	return c.chargeMemory(byteCount - previous)
}

// enterLane waits for the call's first turn in lane, in which it will process byteCount bytes.
func (c *call) enterLane(ctx context.Context, lane fairshare.Lane, byteCount int) error {
	return c.enterLaneWithEstimate(ctx, lane, byteCount, time.Duration(byteCount)*estimatedByteCost)
}

// enterLaneWithEstimate is enterLane for a first turn whose duration does not follow from byteCount.
func (c *call) enterLaneWithEstimate(ctx context.Context, lane fairshare.Lane, byteCount int, estimate time.Duration) error {
	c.releaseTurn()
	policy := &lanePolicies[lane]
	queueContext, cancel := context.WithTimeout(ctx, policy.queueTimeout)
	defer cancel()
	c.lane, c.outsideCost = lane, c.outsideCost+time.Duration(byteCount)*policy.byteCost
	err := c.waitForTurn(queueContext, estimate, false)
	if err != nil && ctx.Err() == nil {
		c.refuse(policy.name + " lane")
		return c.getRefusal()
	}
	return err
}

// continueAsRead moves a call that has turned out to pay nothing, such as a rerun, to readLane. That lane is also charged
// the work so far, so its limits pace a flood of such calls.
func (c *call) continueAsRead(ctx context.Context) error {
	c.releaseTurn()
	c.lane, c.outsideCost = readLane, c.workTime
	return c.waitForTurn(ctx, c.workTime, false)
}

func (c *call) waitForTurn(ctx context.Context, estimate time.Duration, isContinuation bool) (err error) {
	c.turn, err = c.account.WaitForTurn(ctx, c.lane, callCost+estimate, isContinuation)
	c.turnStartTime = time.Now()
	return err
}

// waitForBlockTurn takes one turn in blockLane. The next turn is in the call's own lane again.
func (c *call) waitForBlockTurn(ctx context.Context) (err error) {
	c.releaseTurn()
	c.turn, err = c.account.WaitForTurn(ctx, blockLane, turnQuantum, false)
	c.turnStartTime = time.Now()
	return err
}

func (c *call) releaseTurn() {
	if c.turn != nil {
		c.turn.End(c.outsideCost)
		c.turn, c.outsideCost, c.workTime = nil, 0, c.workTime+time.Since(c.turnStartTime)
	}
}

// renewTurn makes sure that the call holds a turn, and lets others go first if it has had this one for turnQuantum.
func (c *call) renewTurn(ctx context.Context) error {
	var estimate time.Duration
	if c.turn != nil {
		if estimate = time.Since(c.turnStartTime); estimate < turnQuantum {
			return nil
		}
		c.releaseTurn()
	}
	return c.waitForTurn(ctx, estimate, true)
}

// waitWithoutTurn runs wait, which must use little CPU, outside a turn. It ends wait after timeout.
func waitWithoutTurn(ctx context.Context, timeout time.Duration, wait func(context.Context) error) error {
	c := getCall(ctx)
	c.releaseTurn()
	waitContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if err := wait(waitContext); err != nil {
		return err
	}
	return c.renewTurn(ctx)
}

// Write implements http.ResponseWriter.
func (c *call) Write(data []byte) (int, error) {
	c.releaseTurn()
	// JSON is larger than chargeResponse expects. A refused call may still send its error.
	if byteCount := responseByteFactor * len(data); byteCount > max(c.responseBytes, callBytes) {
		if err := c.setResponseBytes(byteCount); err != nil {
			panic(http.ErrAbortHandler)
		}
	}
	c.connection.claimBytes(len(data) / framingDivisor)
	c.setPhase(sendingPhase)
	defer c.setPhase(workingPhase)
	return c.ResponseWriter.Write(data)
}

// Flush implements http.Flusher.
func (c *call) Flush() {
	c.releaseTurn()
	c.setPhase(sendingPhase)
	defer c.setPhase(workingPhase)
	_ = http.NewResponseController(c.ResponseWriter).Flush() // The next Write reports a lost client.
}
