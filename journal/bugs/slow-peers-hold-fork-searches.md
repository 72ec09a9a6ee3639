# Four slow peers held every slot for fork searches

**Found by** a model, from reading; then reproduced in a test.

**Symptom.** While four peers with long timeouts stayed silent, the node did not search a peer that answered, which delays a fork alarm.

**Cause.** A search kept its slot until it ended, and a peer can earn 32 s for each of its downloads.

**Fix.** A search gives up its slot after 1 s, and goes on. Ending it was not chosen, because the peer with the other branch may be the slow one.

**Cost.** Each slow peer can have a search running, which holds up to 4.3 MiB.

**Test.** `TestSlowPeersDoNotHoldEveryForkSearchSlot`.
