# Git never waits and repeats a push that is over a rate

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** An independent check.
- **Showed:** With `http.maxRetries`, such a push failed at once. Git 2.54 to 2.56 likewise fail a clone whose allowance ends after its first request. No Git repeats an overload's 503.
- **Cause:** Git repeats only a request that got 429, and never a push's POST. But a push's listing passes whatever the rate, since a deletion begins with it, and no limit may refuse that.
- **Tried:** A listing does not say whether a deletion follows, so in 98068696 the server itself waited, for up to 3 s. That passed the script. But each waiting push kept its memory and its place. So at 300 pushes a second over the limit, 28 to 57% of that token's pushes to other owners got 503, as `over-rate-pushes-refuse-others.py` showed. It was taken back.
- **Not chosen:** A 429 for the listing. It would refuse deletions, and at a low rate the POST would be refused all the same.
- **Fix:** The server waits as it did, but for at most 4 requests of an account and 32 in all. Any others are refused at once, and a deletion waits for nothing. The POST of a fetch by Git 2.54 to 2.56 waits in the same way.
- **Left:** A request is still refused if its account's others take the whole allowance for those 3 s. No Git repeats an overload's 503.
- **Cost:** Those few refusals come 3 s later.
- **Test:** `TestRequestThatGitCannotRepeatWaitsForItsRate` in `server`, and `TestFewRequestsWaitForARate` in `limit`. The first replaces a test that asked for a 429 that Git heeds only for the listing.
- **Since then:** `strangers-take-the-owners-waiting-places.py` showed that strangers to a public repository took its owner's places. They have their own, as they have their own allowance: `TestStrangersTakeNoPlaceOfTheOwners` in `limit`. Eight busy allowances can still take all 32.
