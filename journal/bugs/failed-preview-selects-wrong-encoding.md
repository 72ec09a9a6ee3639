# A failed preview doubled the timeout, and could use up a reference

- **Found by** a model tester who saw `governance submit --dry-run --timeout 30s` stay silent for 98 s.
- **Symptom.** With `--timeout 5s`, a dry run of 255 validators failed after 10.5 and 11.4 s. On protocol 2, a `validator rotate` whose first preview timed out submitted
  the encoding of protocol 3, got `invalid_action`, and its rerun was refused for the used reference.
- **Cause.** `selectEncoding` ignored the errors of its reads, and took them for a chain on protocol 3.
- **Fix.** The first error ends the command before any submission. The dry runs then failed after 5.6 and 7.5 s, on busy cores.
- **Cost.** None. `--timeout` bounds one answer, so three previews that each answer in time can still exceed it together: 77 s with `--timeout 30s`.
- **Test.** `TestKeyRotationWhosePreviewTimesOutSubmitsNothing`.
