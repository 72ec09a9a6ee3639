# An endpoint's error crashed the client, or took its memory

- **Symptom.** An error with `"details":[null]` ended a paying client with exit status 2, which means "nothing was sent". A detail of 16 MiB decoded to 867 MiB.
- **Cause.** connect-go decodes errors and the end of a stream as JSON, outside the codec that had the SDK's limits. It turns a null into a nil detail, and `Value` decodes any registered type.
- **Fix.** The HTTP client bounds those parts before the library reads them, and the SDK decodes only its own detail type. The calls that a payment makes by the hundred got a 32nd of the
  general limits. Other reads can still take 64 MiB each. `zuvaro` ends a crash with SIGABRT, because no `recover` covers another goroutine or a fatal error of the runtime.
- **Tests.** `client/response_limits_test.go`, `TestCrashDoesNotExitWithTheStatusOfARefusal`.
