# Each copy of an unlabelled push that moves no ref makes an event

2027-01-10. **Fixed.** Class: wrong answer.

- **Found by:** The journal admitted it.
- **Showed:** A push whose old and new values were the same was sent twice, and the feed had two events. No ref takes a wrong value.
- **Cause:** A push with no label has no receipt, and no ref has changed that would stop its copy. [A labelled one applies once.](push-that-moves-no-ref-applies-twice.md)
- **Fix:** From level 10 the state has a hash of the last 256 such pushes: of the actor, the agent, the options and the refs. The first has its event, and an equal one is judged anew and has none. The rule is in the log, so it holds for the API's changes without a key too.
- **A wrong first fix** gave such a push no event at all, which made the promise of the feed weaker. No release had it.
- **Not chosen:** To refuse them: libraries send refs that have not changed. To make a request's id from the hash: the receipt would say "ok" after the ref had moved.
- **Cost:** Up to 2.3 KB of state, in a repository that gets such pushes. A deliberate repeat is a copy to the byte, and counts as one. A copy that comes after 256 others counts as a new push. Other pushes do no more work.
- **Test:** `TestUnlabelledPushThatMovesNoRefMakesOneEvent` in `lab/e2e`.
