# A few small requests took a server past 6 GB

2027-01-05. **Fixed.** Class: crash or hang.

- **Found by:** Known from an earlier round.
- **Showed:** Thousands of tiny headers, an LFS batch that repeated a long header in each link, the event of a large push, and a
  folder of names that JSON escapes. Some needed no token.
- **Cause:** Memory was counted after it had been taken, or never.
- **Fix:** [Flow control](../../decisions/flow-control.md) reserves it first. Headers and pages are bounded in bytes, and JSON is written in
  pieces.
- **Test:** `TestFloodsOfHeadersAreRefusedOrCharged` in `internal/server/flow`, `TestPageOfEventsIsBoundedInBytes` and
  `TestPageOfLongNamesIsBoundedInBytes` in `internal/server/api`, and `TestBatchAnswerRepeatsNoStrangersHeader` and
  `TestTheServerWithstandsEveryAttack` in `lab/abuse`.
