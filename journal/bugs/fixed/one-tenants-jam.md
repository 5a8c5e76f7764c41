# After a brief outage, one tenant's jam had the others' requests refused

2027-01-05. **Fixed.** Class: broken promise. It came with [the fix for jams](backlog-jams-memory.md).

- **Found by:** An independent check that read the code.
- **Showed:** Storage was out for 5 s. Near its end, 130 requests of one tenant, which held over a quarter of the small memory, asked for more. 198 of the 600 requests of five other tenants were refused. None was if the first did not ask.
- **Cause:** A jam took the longer waits from everyone, whoever had made it.
- **Fix:** If there would be no jam without one tenant's requests, only that tenant loses them.
- **Test:** `TestOneTenantsJamCostsOthersNoRequest` in `internal/server/flow`.
- **Cost:** None that was seen. Several tenants together can still make a jam for all, which is [a known issue](../open/backlog-after-an-outage.md). With 2,000 requests the five did so by themselves in one run of four.
