// Package consensus is Tendermint's locked rounds with vote collectors, timeout certificates, a confirm step and a restart
// fence, as a deterministic state machine: events in, effects out. Comments cite the rules of docs/protocol.md.
//
// Machine passes each event to its components. They belong to the three parts of that page:
//
//   - Safety: roundRules (rules 2 to 4 and 6), confirmCollector (5), signingGuard (7), restartFence and tally.
//   - Fairness: complaintCollector, presenceTracker and pacer.
//   - Speed: proposerRole (1), voteCollector, voteAggregator, candidateSet, roundTimer, timeoutRule, prober,
//     reachabilityTracker, lagRecovery, clockPoll and peerFilter.
//
// The rounds below schedule.FirstUnfilteredRound are "filtered": they pass over absent and demoted proposers, have short
// timers, and can produce complaints. Liveness rests on the later rounds, which draw those again and wait longer.
package consensus
