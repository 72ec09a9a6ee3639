// Package limits holds the limits that depend on each other, with their arithmetic.
package limits

import "time"

// The times of a bundle's way into a slice.
const (
	// MaxRelayDelay is how long a root may hold bundles to fill a message.
	MaxRelayDelay = 110 * time.Millisecond
	// FirstCutDelay is the time from a block's last cut to the next block's first, and so the longest between two cuts. An
	// earlier slice would compete with the parent's confirms, which the proposer collects.
	FirstCutDelay = 175 * time.Millisecond
	// OverdueAge, plus a round trip, exceeds the time in which an honest proposer streams a bundle.
	OverdueAge = FirstCutDelay + 65*time.Millisecond
	// MinEchoTimeout exceeds the time in which a bundle returns to its entry node down a tree.
	MinEchoTimeout = MaxRelayDelay + 190*time.Millisecond
	// SlowLinkPeriod is how long a root counts as having a slow uplink after its send queues have shown one.
	SlowLinkPeriod = 2 * time.Second
	// SlowLinkLead is the time that a proposer then gives the trees before it names a bundle.
	SlowLinkLead = 500 * time.Millisecond
	// MaxOvertime is how long a proposer that started late may continue after its block is due.
	MaxOvertime = 200 * time.Millisecond
	// OfferLead, plus two round trips, is the time in which an idle proposer pulls and verifies an offered bundle. A validator
	// adds the time for which it was itself busy in the height, up to MaxBusyOfferLead.
	OfferLead = 250 * time.Millisecond
	// MaxBusyOfferLead bounds what a busy voter adds to OfferLead.
	MaxBusyOfferLead = 500 * time.Millisecond
)

// The size of the offers that expose a censor.
const (
	// MaxOfferedBundles bounds the offer of one height.
	MaxOfferedBundles = 64
	// A validator offers OfferBytesPerSecond, in bursts of OfferBurst and one bundle, of small bundles and again of large ones.
	OfferBytesPerSecond = 32 << 10
	OfferBurst          = time.Second
	// A proposer accepts more than that, so that offers which a link has delayed still fit.
	AcceptedOfferBytesPerSecond = 2 * OfferBytesPerSecond
	AcceptedOfferBurst          = 2 * OfferBurst
)
