# Leads in the API, the decoders and the limits

Model testers of 0.5.0 left these leads. Those that were bugs have a file in [bugs/](bugs). "By reading" means that nothing was run.

| Lead | Verdict |
|---|---|
| Idle connections of a stolen key evict the call that revokes it | The admin keys are a tenant of their own, and eviction takes from the largest tenant (`TestKeyWithoutTheAdminRoleCannotUseUpTheAdminsShare`). Until its revocation the key can still crowd out its firm's other keys |
| Behind a proxy that multiplexes, one caller's refusals pause the connection of all | Inherent, by reading: a node must read a connection in order, so it cannot slow one caller on it alone. Without the pause, a flood makes the node spin. The operations page now asks for a connection for each caller |
| The SDK keeps the genesis's block interval after governance has changed it | It only times retries and failover. After a change from 1 to 8 s, 200,000 rows settled in 6.8 s, and in 8.6 s on a chain founded with 8 s; one run each |
| `transfer get` of a cycle is slow | Linear: 8.1 s for 1,001 positions, of which 6.4 s are the command's own processor time. It verifies each printed receipt on its own |
| A receipt set above 2 GiB fails only after the payments | The error names the limit. The same rows in two files then pay nothing, and give two sets |
| With over 32,768 firms, the SDK refuses a node's status | Not changed: that is 800 times the consortium, and the limit bounds what an untrusted node can make a client hold |
| An endpoint can make a client hold 64 MiB for a read; a forged frame of a segment decodes to 640 MiB | These are the stated limits, and honest pages and blocks can reach them |
| A validator whose fsync takes half an interval never catches up | By reading, it could not vote in time either, since a height takes several syncs. It counts as absent |
| Each source of a snapshot earns its own timeout; the server's cache holds six objects | Not examined |
| Proofs show whether neighbouring accounts changed, and a tiny post's legs can be guessed | [A fix changes both verifiers' formats](protocol-5.md). The guarantees and the API's page state what a proof reveals |
| Every gateway token can pay and read | Roles for tokens would be a feature. A second gateway with only a `read` key cannot pay |
| BLS signing had no timing test | [Run now](bls-library.md): no difference |
| Floods of reads leave payments 65 to 99%; a day's statement from the archive takes minutes | Costs that the performance page states. No promise is broken, and neither was worked on |

## Bounds in the fuzz targets

Each target that decodes outside bytes now fails an input that allocates over 32 MiB plus 512 times its size, or takes over 5 s of processor time. The bounds count the whole process, so the fixed part covers the targets' own setup.
In 20 s each, or 60,000 inputs for the slow ones, no target reached a bound. The fuzzer's inputs stay small, so this finds a trusted length prefix or a loop, but not a large linear factor; `verify/file_size_test.go` has those.

The longer run did fail `FuzzDecodeResults`. It still required that results encode as they were read, although decoding has since [corrected their division](bugs/regrouped-results-hide-feed-entries.md) before protocol 5.
It now requires that the stored encoding is stable and decides the root. A model reviewer confirmed that the old check was wrong, and showed that this replacement missed a correction which changes amounts.
So a corrected input must also have the outcomes that it has with the prefix of protocol 5, under which it must encode as it was read.
