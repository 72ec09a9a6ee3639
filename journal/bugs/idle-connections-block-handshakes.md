# Idle connections kept peers from connecting

**Found by** a model tester of consensus, from reading.

**Symptom.** 1,024 connections that send nothing made a peer port refuse everyone for 10 s at a time. Validators still linked by dialing out, but a follower could not.

**Cause.** A new connection was refused while every handshake slot was in use.

**Fix.** At the limit the node closes the oldest handshake of the source address that has the most.

**Cost.** A flood from a peer's own address, as behind one proxy, can still end that peer's handshake if 1,024 connections arrive during it.

**Test.** `TestIdleConnectionsDoNotKeepAPeerOut`.
