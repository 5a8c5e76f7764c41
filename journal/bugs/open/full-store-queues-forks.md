# On a store that holds writes, forks and changes of limits are refused one at a time

2027-01-09. **Partly fixed.** Class: broken promise.

- **Found by:** An independent check of [an earlier fix](../fixed/unanswered-swap-hangs.md). 61fd4104 gave no answer at all.
- **Showed:** A server already refused commits. Five forks of one parent got 503 after 9, 18, 27, 36 and 45 s, where `prompt-refusal` allows 15. Four changes of limits queued likewise.
- **Cause:** They take turns, and each waits 9 s for a swap of its own. Reads work, so no outage ends their wait.
- **Fix:** A fork first asks whether the store takes writes, as a push does. A pin's swap that gets no answer raises that doubt.
- **Left:** Changes of limits, and the forks that came before any doubt. Waiters could share the first one's failure, but one silent swap on a sound store would then fail them all. That was not tried.
- **Test:** `TestForksAreRefusedTogetherOnAStoreThatIsKnownToBeFull` in `maintain` failed without the fix. `TestForksAreRefusedTogetherOnAStoreThatHasJustFilled` there is expected to fail.
