package flowcontrol

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

type sharesHarness struct {
	*Shares
	now time.Duration
}

func newSharesHarness() *sharesHarness {
	h := new(sharesHarness)
	h.Shares = NewShares(func() time.Duration { return h.now })
	h.SetValidators(newView().Validators)
	return h
}

// measureRates lets the validators with indexes take all of resource that they can, and returns each firm's bytes a second
// once the bursts are spent.
func (h *sharesHarness) measureRates(resource Resource, indexes ...int) map[string]int {
	const secondCount = 10
	rates := map[string]int{}
	for _, index := range indexes {
		for h.TryCharge(getPeer(index), resource, 1024) {
		}
	}
	for range secondCount * time.Second / repaymentInterval {
		h.now += repaymentInterval
		for _, index := range indexes {
			for peer := getPeer(index); h.TryCharge(peer, resource, 1000); {
				rates[getFirmName(index)] += 1000 / secondCount
			}
		}
	}
	return rates
}

func isNear(value, expected int) bool { return value > expected*98/100 && value < expected*102/100 }

func TestBusyFirmsShareARateEquallyHoweverManyValidatorsTheyUse(t *testing.T) {
	h := newSharesHarness()
	if rates := h.measureRates(Intake, 0); !isNear(rates["firm0"], baseRates[Intake]) {
		t.Errorf("a lone firm gets %v, expected all of %d", rates, baseRates[Intake])
	}
	if rates := h.measureRates(Intake, 0, testFirmCount, 1); !isNear(rates["firm0"], baseRates[Intake]/2) || !isNear(rates["firm1"], baseRates[Intake]/2) {
		t.Errorf("two firms get %v, expected half of %d each", rates, baseRates[Intake])
	}
	if !h.AdmitMessage(getPeer(2), 1000) || !h.AdmitMessage(getPeer(100), 1000) || !h.TryCharge(getPeer(0), Answers, 1000) {
		t.Error("a quiet firm, a follower or another resource is refused")
	}
	if counts := h.CountRefusals(); len(counts) != 2 || counts["firm0"] == 0 || counts["firm1"] == 0 {
		t.Errorf("the refusals are %v, expected those of the two busy firms", counts)
	}
	metrics := make(chan prometheus.Metric, 100)
	h.Collect(metrics)
	if count := len(metrics); count != 4*(testFirmCount+1) {
		t.Errorf("there are %d series, expected 4 for each firm and for the followers", count)
	}
}

func TestNeededBytesAreFreeButEarnNoCredit(t *testing.T) {
	h := newSharesHarness()
	for range 1000 {
		if !h.AdmitMessage(getPeer(0), mebibyte) {
			t.Fatal("a peer whose messages are needed is refused")
		}
		h.Refund(getPeer(0), 2*mebibyte)
	}
	if h.AdmitMessage(getPeer(0), burstSeconds*baseRates[Intake]); h.AdmitMessage(getPeer(0), 1) {
		t.Error("earlier refunds paid for a flood")
	}
}

func TestRatesFollowTheLoad(t *testing.T) {
	h := newSharesHarness()
	h.RecordLoad(10*mebibyte, time.Second)
	if rates := h.measureRates(Answers, 0); !isNear(rates["firm0"], 32*mebibyte) {
		t.Errorf("the rates under load are %v, expected 32 MiB", rates)
	}
	for range 100 {
		h.RecordLoad(0, time.Second)
	}
	h.now += time.Minute
	if rates := h.measureRates(Answers, 0); !isNear(rates["firm0"], baseRates[Answers]) {
		t.Errorf("the rates of an idle chain are %v, expected %d", rates, baseRates[Answers])
	}
}

func TestIncompleteMessagesOfOtherFirmsLeaveAFirmItsBuffer(t *testing.T) {
	h := newSharesHarness()
	var releases []func()
	for index := range 3 {
		for release := h.ReserveBuffer(getPeer(index), 16*mebibyte); release != nil; release = h.ReserveBuffer(getPeer(index), 16*mebibyte) {
			releases = append(releases, release)
		}
	}
	if len(releases) != sharedBufferBytes/(16*mebibyte) || h.ReserveBuffer(getPeer(3), ownBufferBytes) == nil {
		t.Fatalf("three firms hold %d buffers, or a fourth gets none", len(releases))
	}
	for _, release := range releases {
		release()
	}
	if h.ReserveBuffer(getPeer(0), 16*mebibyte) == nil {
		t.Error("released buffers are still charged")
	}
}
