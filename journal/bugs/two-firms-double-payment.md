# Two firms with 2% of the power made the SDK pay twice and print a false statement

**Found by** a model tester of the clients, on real processes. The documents had excluded the case.

**Symptom.** With the own node slow or down, two firms that called every reference unused made 9 of 9 SDK submissions pay again, and a third of the
statements omitted a credit.

**Cause.** Any two other firms were a quorum, whatever their power. This replaces the rule of [index-quorum.md](../index-quorum.md) and [read-quorum.md](../read-quorum.md).

**Fix.** `types.WitnessRule`: two or more other firms with over a third of the current power, without convicted firms. The firms that gain from a stale set
or a hidden conviction would not report either, so the client surveys all endpoints before it counts them. It believes a conviction only from a quorum,
because one firm could otherwise disable the rest. A claimed use gets 1 s for its receipt before a quorum's "unused" counts.

**Rejected.** Only own nodes: a firm could not pay while they are down, nor join without one. Waiting for the own node's timeout: no help once it is down.

**Cost.** Without an own node, a check or read goes to firms with over a third of the power, 14 of 40 equal ones, instead of two. If a third of the power or more
is silent, a new client's first such answer waits 1 to 2 s for the survey. A firm that invents uses can delay each such check by 1 s. Configs must list more firms.

**Failed attempt.** The survey first went on while the verified epoch advanced, which never ended on a chain with epochs of 200 ms.

**Tests.** `TestTwoFirmsCannotHideAUse`, `TestReceiptOverridesAQuorumThatDeniesTheUse`, `TestWitnessRuleNeedsTwoFirmsWithMoreThanAThird`.
