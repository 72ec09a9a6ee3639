# In a large file, an expired lookalike hid the payment that a row repeats

- **Found by** a model tester of the fixes of payment files, on real processes and without a fault.
- **Symptom.** 4,000 waiting rows expired, one was paid under a lookalike, and the retry of all paid it again. In a variant, 3,892 of 4,000 paid rows were reported with the expired use.
- **Cause.** The node looked up the end of each waiting lookalike by itself, which reached about 100 rows within its timeout. The others got [an unconfirmed answer, which the client believed](slow-archive-hides-default-payment.md).
- **Fix.** That answer is now an error, and one lookup and one read find all ends. The tester's file is refused after 0.5 s, and its variant reports no paid row as expired; one run each.
- **Test.** That of the other entry covers the wrong answer. Only the tester's scripts show the time for thousands of rows.
