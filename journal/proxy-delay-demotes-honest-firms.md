# A constant delay behind a TCP proxy demotes honest firms (open)

- **Found by** a model tester of the core.
- **Symptom.** With seven honest firms and 100 ms each way through proxies, 42 rounds were lost in 48 heights, and two firms were demoted. With 200 ms, three were lost and nobody was demoted. The machine was busy, and a quieter rerun passed.
- **Cause.** By reading: the kernel measures only up to the proxy, and `health/delay.go` turns samples below 250 ms into 0 and measures only after 3 s without a commit.
- **Fix.** None was tried yet.
- **Test.** None yet.
