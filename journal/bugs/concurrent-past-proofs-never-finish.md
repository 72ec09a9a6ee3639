# A past proof never finished beside another firm's

**Found by** a model tester of the API.

**Symptom.** A proof whose replay needed two calls timed out after 100 s, while another firm asked for height 2 every 3 s.

**Cause.** The node kept one replayed state, and a call for another height discarded it.

**Fix.** The oldest unfinished replay keeps its state while its caller goes on asking. Other heights share a second state.

**Not chosen.** With one state and a queue, one firm's replay of hours would block every other proof.

**Cost.** A second state in memory, until a minute after its last use.

**Tests.** `TestLongReplaysEndBesideEachOtherAndBesideShortOnes`.
