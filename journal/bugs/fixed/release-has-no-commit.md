# A release did not name its commit

2027-01-08. **Fixed.** Class: test.

- **Showed:** `TestReleaseRunsTheMainJob` failed in CI, and in no rehearsal. `kedge --version` said `unknown`, and a server that was ready had an empty log.
- **Causes:** That machine's Go settings have `-buildvcs=false`, which the rehearsals hid by setting `GOFLAGS`. And a server logged its start just after it began to answer.
- **Fix:** The release asks for `-buildvcs=true`. The server logs first. On starved cores, 4 starts of 160 had an empty log before, and none of 160 after.
