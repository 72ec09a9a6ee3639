package pkcs11key

import (
	"fmt"
	"time"
)

// callTimeout is below the default timeout of the gateway and of the commands, so that their errors name the token.
const callTimeout = 20 * time.Second

// callQueue runs the calls of one session in turn. PKCS #11 cannot cancel a call, so one that hangs
// keeps its thread and the queue until it returns, and only its callers give up.
type callQueue chan struct{}

func newCallQueue() callQueue { return make(callQueue, 1) }

// runCall returns the result of call, or an error if it has not returned within timeout, which includes the wait for earlier calls.
func runCall[T any](queue callQueue, timeout time.Duration, call func() (T, error)) (zero T, _ error) {
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	select {
	case queue <- struct{}{}:
	case <-timer.C:
		return zero, fmt.Errorf("the token was busy with earlier calls for %s", timeout)
	}
	var value T
	done := make(chan error, 1)
	go func() {
		defer func() { <-queue }()
		var err error
		value, err = call()
		done <- err
	}()
	select {
	case err := <-done:
		return value, err
	case <-timer.C:
		return zero, fmt.Errorf("the token did not answer within %s", timeout)
	}
}
