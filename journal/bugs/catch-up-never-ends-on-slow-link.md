# A validator behind a slow link never caught up

**Found by** a model tester of consensus.

**Symptom.** At 5 Mbit/s a node that lacked 5.7 MB received 69 MB in two minutes, and stayed at its height.

**Cause.** Sixteen first chunks shared the link, and all timed out. A source without a whole chunk counted as silent, so its time hardly grew. The late chunks were discarded, but kept the link busy.

**Fix.** A timeout halves the window, down to one block. A late chunk doubles its source's time. The same node then caught up in 20 s, with 12 MB.

**Other options.** Halving the window only on a late chunk failed at 1 Mbit/s: the first arrived after about 100 further requests.

**Cost.** After a timeout, catch-up runs fewer downloads until blocks arrive again.

**Test.** `TestCatchUpEndsBehindASlowLink`, at 1 and 5 Mbit/s.
