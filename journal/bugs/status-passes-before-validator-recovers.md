# `zuvaro status` passed on a validator that had not recovered

- **Found by** a model tester of the runbooks, on real processes.
- **Symptom.** It exited with 0 a second after a wipe, and on a validator that reached one peer and cast no vote. A script that replaced each disk in turn halted the chain.
- **Cause.** The exit status had its own definition of health: any recent commit, by catch-up too, and no alarm.
- **Fix.** One list of conditions decides `/readyz` and the exit status. A validator without its record or its fence has the verdict `node_problem`. For a node of an earlier release, whose report lacks conditions, the command also asks `/readyz`.
- **Cost.** A validator outside the current set no longer passes either check.
- **Test.** `TestWipedValidatorThatReachesOnePeerFailsItsStatusAndIsNamed`, `TestSettlingNodeIsHealthyOnlyIfItMeetsEveryCondition`.
