# An independent check of the last fixes to LFS, revocation, views and the client

2027-01-05. With git-lfs 3.3 and real processes, except where it says otherwise.

- **Tried, and held:**
  - [Stops.](bug-lfs-push-outlives-repository.md) A stranger or a reader leaves none. A writer's stop refuses only its own token's uploads. That token's next `git push`, to another server, works at once, also through `/only/…` and `/~`.
    `git lfs fetch` across a deletion and an undelete asks for new links, and ends well.
  - [Views.](bug-view-loses-its-slash.md) An agent creates, forces and deletes its own branch through ten forms of URL, and with a token's view, with or without its slash.
- **Found, and fixed:** [stops that nothing swept](bug-stops-never-swept.md), on a bucket in memory; [LFS through `URL/active`](bug-lfs-through-the-active-view.md); [a star in a token's view](bug-star-in-a-tokens-view.md).
  Each test was seen to fail without its fix. And [a test's proxy cut answers off](bug-test-proxy-cuts-answers.md).
- **Shown, and open:** [`over_limit` for a `Create` or a `Fork` that is made](bug-limit-refuses-a-copy.md).
- **Only read, and nothing found:**
  - [Revocations that a restore lost.](bug-revocation-lost-with-bucket.md) The loop ends with the read's time limit, and logs nothing that pruning may drop.
  - [One guard.](bug-landing-on-a-namesake.md) Earlier pushes and restores meet the same rules in the same order. An earlier stack is spared the only new one.
    The feed takes the forward walk for `order=desc` exactly when that fails as expired.
  - [A landing that ends a pause,](bug-pause-fails-landings.md) and `Idempotency-Final`. The new tests of a restore's guards were not looked at.
- **Suspected, and not staged:** Agents that share a token share its stop, so one's stale push can refuse another's batch, and another's new push can end the stop.
  A server whose own copy of the revocations is damaged just as the bucket is put back forgets those that it cannot read.
- **Not done:** The tests of these fixes were not run with the fixes taken out.
- **Changed tests:** `TestViewOfAFolderHasNoOtherAgentsBranch` has only a new message.
