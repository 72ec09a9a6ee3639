# A faulty signer can lie about its disk

**Found by** a model that compared the requirements with the protocol.

**Symptom.** Of four equal validators, one is down and one signs confirms without syncing. A client gets its acknowledgement, and after a power loss only half of the power holds the block.

**Cause.** A confirm is its signer's own claim that the block is on its disk.

**Why no fix is possible.** A validator that keeps the block only in memory can send every message that an honest one sends, including the answer to any challenge for the block's bytes.
It can also erase its disk just after it has answered. So no node can tell the two apart. To be sure of more than two thirds beside almost a third of liars, an
acknowledgement would need the confirms of all of the power, and one stopped validator would stop every payment.

**What holds.** Within the fault budget, honest validators with more than a third of the power have the block on disk. Every later quorum includes one of them.

**Test.** `TestAcknowledgedBlockIsDurableOnOverAThirdWithAFaultySigner` asserts that third.
