# A rerun of rows in many pruned blocks ended as `unknown`

**Found by** a model tester, on real processes and an S3 mock.

**Symptom.** With 30 ms for each S3 request, 1,017 of 1,601 rows were `unknown` after 357 s and 19,577 requests. The tester's next rerun ended the same way.

**Cause.** Sixteen `GetReceipts` requests of 32 blocks took turns at the archive, whose reader cached one frame. Nearly every turn fetched a frame again,
so all requests timed out together, and each retry started from its first block.

**Fix.** After a failed pass the SDK asks for one block at a time, keeps each answer, and restarts its timeout with each. The reader keeps 64 frames,
so a read that outlasts its caller serves the retry. The same rerun took 9 s and 184 requests, and 79 s with 1 s for each request.

**Cost.** A reader holds up to 64 MiB of blocks and results, or one larger frame. One failed pass turns a request into up to 32.

**Tests.** `TestRerunFinishesIfNodesServeOnlyOneBlockPerRequest`, `TestInterleavedReadsFetchEachFrameOnce`, `TestFrameCacheKeepsTheNewestFramesWithinItsLimits`.
