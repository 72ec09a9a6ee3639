# The JSON codec of the API

## The problem

A row through `CheckReferences` and `SubmitBatch` in JSON cost an entry node 16 to 36 µs, several times what it costs through the SDK. Under `examples/nodejs/benchmark.mjs`, its profile had:

| Rows a batch | Writing JSON | Reading JSON | The handler of `SubmitBatch` | Collector |
|---|---|---|---|---|
| 1,000 | 33% | 30% | 6% | 8% |
| 50 | 19% | 17% | 11% | 17% |
| 1 | 6% | 8% | 15% | 19% |

The guess had been the reference lookups, which a JSON row passes twice. They were 4%. `protojson` sorts the fields of every message that it writes, and allocates twice for each value that it reads.

## Options

| Option | Verdict |
|---|---|
| Code for the two busiest messages | The fastest, but a second definition of each, and feeds and lists gain nothing. Not built |
| A writer and a reader over `protoreflect` | Chosen. A new field needs no code |
| A complete reader | Not built. The plain one declines whatever is unusual, such as an escape or a camel-case name, and `protojson` then gives the value or the error |

A test compares both paths on random values of every message, and a fuzz test requires `protojson` to agree with whatever the plain reader accepts.

## Result

| `BenchmarkJSONRow`, for a row | `protojson` | Now |
|---|---|---|
| Writing a `RowResult` | 7.7 µs | 1.4 µs |
| Reading a reference and its terms | 4.5 µs | 2.4 µs |

The whole validator's CPU for a row, with 4 validators and the client on 3 cores at a load of 33 to 67, alternating:

| Load | Before | After |
|---|---|---|
| 40,000 a second in batches of 1,000 | 21.2, 18.8, 17.8 µs | 12.1, 11.0, 10.8 µs |
| 15,000 in batches of 50 | 49.8, 50.5, 41.9 µs | 39.0, 33.7, 32.5 µs |
| 500 single rows | 1,133, 1,135, 1,053 µs | 993, 995, 953 µs |

The floor is the work besides the codec, about 7 µs in large batches. Small ones pay for two HTTP/1.1 calls, a signature and the stack of a waiting goroutine, so the remedy there is a larger batch.
