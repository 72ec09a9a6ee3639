# The documents contradicted each other

**Found by** a model tester that listed every promise of 0.5.0. **Cause:** a change rewrote one page, and left the others that stated the same fact.
Each pair was compared with the code. No test reads the meaning of a page; the existing ones check only links and the names of tests.

| Pages said | The code | Change |
|---|---|---|
| A receipt proves a quorum's disks; or only a third's | A faulty signer can confirm without storing | The README states both |
| No wrong answer within the fault budget; or only with a trusted node | One lying node counts with its firm | The README says so |
| A threshold holds however debits are split; or has exemptions | Own-account transfers and cycles are exempt | The guarantee names them |
| A proof reveals nothing else; or counts and changed neighbours | The latter | The guarantee links to it |
| `DS0G` is final; or also `unauthorized`, which is not | The gateway reports only `revoked` with it | Removed from `unauthorized`, where a new UETR could pay twice |
| A row expires below two intervals; or at most | At most | The statuses |
| `/readyz` needs a complete index; or the own firm's references | The latter, with history and statements | The guarantee |
| Settled debits need the `read` role; or any | Any role | The API's page |
| The upgrade from 0.4.0 has eight steps; or five, in another order | Clients can be replaced at any time before the stop | The runbook has all |
| A successor refuses all references; or takes open instructions again | The latter | The references' page |
| Rows that fit together always settle; or may be missed | The search is bounded | The settlement page |
| Statements take 10 or 12 bytes | Measured: 9.5 to 9.7. No record supports 12 | The projection uses 10 |
| Commits resume within 5 or 4 s | The promise is 5 | The performance page |
| A proxy should pass 1 MiB; calls have 4 or 8 | The client halves its batches after HTTP 413; evidence needs 8 | The client's page |
| `too_many_lookalikes` is a status; or none | Only the API has it | The formats say so |
| "That epoch's set" could mean a retired one | It is the last known epoch's | The formats |
| A `parent` names culprits | Unless the class is amnesia | The formats |

The changelog of 0.5.0 also lacked the promises that this release had narrowed, and now lists them.
