# The time of the quick tests and of CI

The goal was `go test -short ./...` in under 3 minutes on 2 cores, and a CI run of about 20 minutes instead of 29 to 34 on 32.

## Where the time went

Each test ran alone in its own process, for its processor time: 577 s in all, of which process tests had 109, the simulator 97, `simload` 66 and the client 64.
The 69 largest of about 1,900 others had 248 s. Linking and vetting the test binaries takes 67 s more, even with a warm build cache.
Two cores give 360 s, so the floor is 35 s of wall time, and the tests must stay near 200 s. With two packages at once, a test that only waits costs as much as one that computes.

| Option | Gain | Taken |
|---|---|---|
| A higher `GOGC` in the simulations | 11 to 21% of their time at 400 | No: too little, and four times the heap under the race detector |
| Sign each statement of the client's fake chains once for all tests | BLS signing was 41% of the client's profile. Not timed by itself | Yes |
| Build the `zuvaro` binary only when a test needs it | About 5 s for a package whose clusters are skipped | Yes |
| Run the API tests that wait for a timeout in parallel | 27 s to 19 s of wall time, on many cores | Yes |
| Skip the long tests with `testing.Short` | Enough, but the race stage uses `-short`, and would have lost every cluster | No |
| Skip them under `-short` only without the race detector | The same gain; the race stage is unchanged | Yes: about 110 tests and all clusters but the demo's |

The wrong guess was that cheaper fixtures would suffice. The simulations have flat profiles, in which no function has 11%.

## CI

The stages ran in turn. For most of the test stage's 632 s only the process tests ran, one after the other, and the race stage started its longest package, of 424 s, last.
Now the longest packages start first, and on 24 or more cores the process tests and the fuzzers have a quarter of the cores while the other tests have the rest.
One queue for all packages would be simpler, but would run the process tests beside seven race-instrumented simulations; separate cores give them less interference than before.

The first run of the lanes, on 28 shared cores, took 187 s for the tests and 635 s for the race stage, beside 599 s for the process tests and 602 s for the fuzzers.
The fuzzers had inherited the rule of four cores for each package, and so ran one at a time on seven. They now have two cores each. The race stage ends with the simulator, at 530 s.

## Result

`go test -count 1 -short ./...` took 178 s on two cores of a loaded machine after a first round of skips, and 140 s after a second. Both include linking, with a warm build cache.
