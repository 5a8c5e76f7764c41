# One tenant's failing keys got every other's changes refused

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** An independent check of [another fix](part-of-the-store-is-full.md), with `one-tenants-keys-refuse-others.py`. No release had it.
- **Showed:** While writes failed under one tenant's prefix and that tenant kept trying, a sound tenant got 503 for 25 of 25 commits. Two failing repositories were enough for 9 of 25.
- **Cause:** All repositories shared one trial of the store, which ran with the keys of whichever came first. A key that failed in it was part of every later trial.
- **Fix:** The shared trial uses keys that are no repository's. A change is judged only by those and by its own.
  So that a tenant with a full prefix still has few unknown outcomes, its owner is doubted too: each of its repositories then tries its own keys, until one passes.
  That trial also sent 32 writes at once, or 12,800 from 400 servers, just when the store was weak. It now sends them one after another, at most 12, and begins none after 400 ms. A store that takes 250 ms gets two from each server.
- **Weighed:** The budget of spare requests allows one once the last is answered. These writes keep to that rule, but do not spend the budget: a trial that is put off would refuse sound changes, and would take the pings' turns.
- **Cost:** After an unknown outcome, that server's changes wait up to 400 ms and one write longer. A failing shard is missed more often: one of four once in 30 trials, and one of eight once in five, or more on a slow store. The next unknown outcome brings a trial of other keys.
- **Test:** `TestFailingRepositoriesGetNoOtherRefused`, `TestOwnerWhoseKeysFailHasOneUnknownOutcome` and `TestUnknownOutcomeDrawsFewTrialWritesFromASlowStore` in `server`.
