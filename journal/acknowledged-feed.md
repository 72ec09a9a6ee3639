# The feed's cursor follows an acknowledgment

**Problem.** `feed --cursor-file | consumer` saved its cursor once the kernel had taken a page. A consumer that failed then never got those entries.

| Option | Result |
|---|---|
| Wait until the pipe is empty | Shows that the consumer has read the page, not that it has stored it |
| Acknowledgments on standard input | Needs a two-way pipe, which a shell pipeline lacks |
| `--exec COMMAND` for each page, and no cursor file with a pipe | Chosen. It costs one process for each page with entries |

Only the last was built. The page is an unlinked file, not a pipe: if `feed` died while writing, its consumer would take half a page for the whole,
and store `ZUVARO_NEXT_CURSOR`.

A repeat cannot be excluded, because the consumer's work and the cursor are two writes. A consumer that stores the cursor in its own
transaction has none. Test: `TestFeedCursorAdvancesOnlyWhenTheConsumerAcknowledges`.
