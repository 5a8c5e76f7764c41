# The README's tests on 2 cores and on 16

2027-01-08. `go test -timeout 40m ./...` should pass on 2 cores, and take three minutes on 16. Nobody had checked either.

## On 16 cores

These are 16 of an idle machine's 32 cores, with `-count=1` and everything compiled. Downloading and compiling took 85 to 89 s on all 32.

| | seconds | CPU seconds | `maintain`, the last package to end |
|---|---|---|---|
| 3211a094 | 251 | 3,033 | 224 s |
| f7634af6, with 35 more tests behind `KEDGE_TEST_LONG` | 174, 173 | 2,068, 2,057 | 148, 146 |

No test was changed, and CI sets that variable for all its steps. Most of `maintain`'s tests take turns, so those set the time.
Four more of them were then moved, to leave a margin. That gain was not measured.

## On 2 cores

On a machine that was busy with other work, 3211a094 took 20 minutes, some compiling included. Only `TestNoParameterIsIgnored` failed, as it did on 16 cores:
it did not know that `glob` may repeat. 3def3b9d fixed that.

f7634af6 took 19 minutes on a busier machine, and no test failed. Eleven packages did not compile, because a file vanished from Go's shared build cache during the run.
They passed in a second command, on the same two cores.
