package pkcs11key

import (
	"strings"
	"testing"
	"testing/synctest"
)

func TestHungCallTimesOutAndQueueRecovers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue, release, callCount := newCallQueue(), make(chan struct{}), 0
		call := func() (int, error) {
			callCount++
			<-release
			return callCount, nil
		}
		for _, expectedError := range []string{"did not answer within 20s", "busy with earlier calls"} {
			if _, err := runCall(queue, callTimeout, call); err == nil || !strings.Contains(err.Error(), expectedError) {
				t.Errorf("the error is %v, expected %q", err, expectedError)
			}
		}
		close(release)
		if value, err := runCall(queue, callTimeout, call); value != 2 || err != nil {
			t.Errorf("the call after the hung one returned %d and %v, expected 2, because a call that timed out in the queue never starts", value, err)
		}
	})
}
