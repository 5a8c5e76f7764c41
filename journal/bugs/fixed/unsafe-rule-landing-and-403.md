# Under an unsafe lifecycle rule a landing's outcome was unknown, and one 403 ended the refusal

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** An independent check of [the fix that added the refusal](completed-upload-is-not-looked-for.md). No release had it.
- **Showed:** While a server refused changes for a rule, a landing waited 12 s and was told that it may or may not have been made. And if the store once denied the read of the rules, the server took changes again for ten minutes.
- **Cause:** Only the proposer knew of the rule, so a landing's receiver sent it, and could not tell why no stacker answered. A denied read is no error, and gave an empty list of rules.
- **Fix:** The rule is part of `CheckWritable`, which a receiver asks before it sends. A denied read changes nothing.
- **Cost:** If the right to read the rules is taken away while a server refuses, it goes on until the right is back or it is restarted.
- **Test:** `TestLifecycleRuleThatIsAddedLaterStopsChangesUntilItIsRemoved` in `server`.
