package mempool

import (
	"testing"
	"time"
)

func TestPausedPeersAreNoEvidenceOfASlowUplink(t *testing.T) {
	for name, test := range map[string]struct {
		links                   busyLinks
		isBlocked, isUplinkBusy bool
	}{
		"no peer":                      {busyLinks{}, false, false},
		"two of eight on this machine": {busyLinks{count: 8, busyCount: 2}, false, false},
		"all on this machine":          {busyLinks{count: 8, busyCount: 8}, true, false},
		"the only remote peer":         {busyLinks{count: 4, busyCount: 1, remoteCount: 1, busyRemoteCount: 1}, false, false},
		"half of the remote peers":     {busyLinks{count: 8, busyCount: 3, remoteCount: 6, busyRemoteCount: 3}, false, false},
		"two thirds of them":           {busyLinks{count: 8, busyCount: 4, remoteCount: 6, busyRemoteCount: 4}, true, true},
		"two thirds, which are paused": {busyLinks{count: 8, busyCount: 4, remoteCount: 6, busyRemoteCount: 4, stalledCount: 4}, false, false},
		"a paused and four busy ones":  {busyLinks{count: 8, busyCount: 5, remoteCount: 6, busyRemoteCount: 5, stalledCount: 1}, true, true},
		"all, which are paused":        {busyLinks{count: 8, busyCount: 6, remoteCount: 6, busyRemoteCount: 6, stalledCount: 6}, true, true},
	} {
		if test.links.isBlocked() != test.isBlocked || test.links.isUplinkBusy() != test.isUplinkBusy {
			t.Errorf("%s: isBlocked = %v, isUplinkBusy = %v", name, test.links.isBlocked(), test.links.isUplinkBusy())
		}
	}
}

func TestOnlyALastingBacklogIsASlowUplink(t *testing.T) {
	for busyTime, expected := range map[time.Duration]bool{40 * time.Millisecond: false, 80 * time.Millisecond: true} {
		var state pacer
		isSlow := false
		for now := time.Duration(0); now < 5*time.Second; now += forwardInterval {
			isSlow = state.addSample(now, now%(100*time.Millisecond) < busyTime) || isSlow
		}
		if isSlow != expected {
			t.Errorf("with %v busy in each 100 ms, isSlow = %v", busyTime, isSlow)
		}
	}
}
