# Leads in consensus and settlement that got no bug file

Model testers and reviewers left these from reading the code, or as limits of release 0.5.0. Each row says whether its verdict rests on a run or on reasoning.

| Lead | Verdict |
|---|---|
| A proposer that restarts in its round is demoted | No. 132 simulated restarts under load, at offsets of 50 ms through two heights and down for 20 ms to 2 s, gave no penalty (`TestProposerThatRestartsBeforeOrInItsRoundKeepsItsTurns`). Its fence covers the rounds that lost offers bind, except round 1 of the next height, and that height's first round offers again |
| A slow honest proposer is demoted, also by overload | A proposer that is slow alone [sends what a faulty one sends](bugs/saturation-demotes-honest-firms.md#still-open), and passing it over is what keeps the blocks on time. Six simulated runs at four times the capacity had no report of an omission; late blocks were not counted. An overloaded voter does not complain, and an overloaded proposer [passes its turn](saturation-on-the-cluster.md) |
| Inclusion is promised only for honest proposers | Confirmed by a model that did not make that change; the promise stays weaker than that of 0.4.0. To refuse a censor's block, a vote must depend on the pool, and a busy honest proposer's block is the same. That [collapsed under overload](censorship.md). Above 256 validators, offers from everyone would cost each honest proposer its round, hence the censor's second turn |
| Complaints beyond the limit of a third still double a penalty | Intended, by reasoning: the level is how a repeat offender displaces a firm that failed once. It needs a quorum's complaint, so an honest firm rises only by wasting turns. A faulty firm then wastes at most seven before it has the highest level |
| Catch-up never resets `hasRefusedBlock` | Intended: only a certified block of another branch, a diverged state or a halt sets it, and the node must then stay on its branch. A temporary log line never fired in the runs within the fault budget among 1,500 seeds of random faults |
| A restart waited 10 s for honest sources on probation | Not reproduced. The block after the tip now has [a second source](bugs/slow-source-blocks-catch-up.md) within 8 s |
| A wiped validator with a rotated key raises the key alarm | By reading, no longer: the health report skips that test during catch-up |
| Large bundles that only the proposer gets cost it its round | Bounded by [the time for pulls](silent-relays.md). What remains is the known issue `partial-forwarding-delays-blocks` |
| Commits resume after more than 5 s on overloaded nodes, or after a power loss of all | The promise counts from the return of a connected quorum, and held. 20 real validators on four busy cores, with a million accounts at 15,000 a second, were killed three times: the next height began 4.9, 5.2 and 6.6 s after the processes started, which was 2.3 to 2.4 s after the first had rebuilt its state, and 0.3 to 0.5 s after the last. So the miss lies in [the start](restart-time.md), and stays a missed target. 20 simulated partitions, at up to three times the capacity, resumed within 1.6 s |
| Funding 40 full queues exceeds the block interval | Reduced from 1.5 to 2.2 s a block to [1.2 to 1.3 s](offsetting.md#following-credits) on busy cores. It needs four million rows that are funded at once, and smaller budgets would only spread the same work over more blocks |
| A backdated block settles a row after its deadline | The bound is [documented](../docs/protocol.md#deadlines), and needed, by reasoning. A voter knows its clock only within the drift. A block with a polka may be committed already at another validator, so refusing it later would halt the chain or fork it |
| Faulty validators and wrong clocks above a third move a clock bound | Outside every assumption, and no rule helps: the same answers come from a correct quorum if the asker's own clock is wrong, which [the poll](bugs/fast-clock-deadline-stops-payments.md#the-clock-poll) must believe. Clocks decide no safety |
| An offense of protocol 1 commits again | The state of protocol 2 has forgotten it, and old blocks must replay. The offense is real, so nobody honest is named, and it ends one evidence age after the upgrade to protocol 4 |
| Without a trade id, the mirror of a settled post settles again | It has the same legs as a second real trade, and needs a new approval of every debited firm. Refusing it would refuse every repeated trade. Trade ids tell the two apart |
| The trade ids `0123` and `123` collide; the upgrade to protocol 4 expires one of two posts with equal legs | Both move no money, and say so. They have the bytes of [a spreadsheet's copy](trade-ids.md) and of [a mirror](bugs/mirrored-groups-cross-the-upgrade.md), which would pay twice. Post again under another id or reference |
| One key pays twice the daily threshold around midnight; an admin key and a mandate bypass it | As documented: the sum is of a UTC day, an admin key can change the threshold, and only an admin key grants a mandate, which has its own cap. A sliding window would be another feature |
| A revoked key's unapproved rows keep their reservations | No promise says otherwise, and ending them would be wrong after an ordinary rotation, when two current keys can still approve them. They cannot settle by the revoked key, and any submit key cancels them. The command does so one at a time |
| The rerun of a trade or cycle file in another order is refused | It pays nothing twice, and the refusal says that the content differs. The order is content: it selects each leg's position and receipt |
