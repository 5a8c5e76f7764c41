# On a store that holds writes, forks and changes of limits are refused one at a time

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** An independent check of [an earlier fix](unanswered-swap-hangs.md). 61fd4104 gave no answer at all.
- **Showed:** A server already refused commits. Five forks of one parent got 503 after 9, 18, 27, 36 and 45 s, where `prompt-refusal` allows 15. Four changes of limits queued likewise.
- **Cause:** They take turns, and each waits 9 s for a swap of its own. Reads work, so no outage ends their wait.
- **Fix:** A fork first asks whether the store takes writes, as a push does. A pin's swap that gets no answer raises that doubt.
  That left changes of limits, and the forks that came before any doubt. Now that [one silent swap fails nobody](hung-connection-fails-a-fork.md), those who wait in a `bucket.Line` share the failure of the one whose turn it is. A read of the limits then goes to the store by itself.
- **Test:** `TestForksAreRefusedTogetherOnAStoreThatIsKnownToBeFull` and `TestForksAreRefusedTogetherOnAStoreThatHasJustFilled` in `maintain`, and `TestChangesOfLimitsFailTogetherWhileTheLimitsAreRead` in `server`.
