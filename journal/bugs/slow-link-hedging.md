# On a link of 10 Mbit/s, a feed never advanced and a rerun ended as `unknown`

**Found by** a model tester of the clients, on real processes with traffic shaping.

**Symptom.** The feed downloaded 125 MB and printed nothing. A rerun of 50,000 rows downloaded 225 MB, and left over 30,000 `unknown`.

**Cause.** A response that was still arriving counted as silence. Up to six copies shared the link, and none ended within the pass.

**Fix.** While a response has been arriving for over 200 ms, reads hedge only after 8, 16 and 32 s, and a pass lasts up to 2 min. Receipts in flight are bounded by
4,096 rows, and the feed's default page follows the link. The feed then took 12 s and 13 MB, and the rerun 29 s and 31 MB.

**Cost.** A faulty node that trickles a response delays that read by 8 s, and is then avoided for a minute.

**Tests.** `TestResponseThatIsStillArrivingIsNotRequestedAgain`, `TestNodeThatTricklesItsResponseCannotHoldARead`.
