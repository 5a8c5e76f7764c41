# A requested `gc` could wait for its turn without a bound

2027-01-05. **Fixed.** Class: crash or hang.

- **Found by:** An independent check.
- **Showed:** An independent check asked for two or three collections a second, of servers that were starved of processors and finished about one. Two had not begun after 90 s. In another run a dozen waited on one repository.
- **Cause:** Each request had a run of its own, and nothing bounded the wait for a slot. A request also queued twice, for its repository and then for its owner, so later ones passed it.
  A requested sweep waited in the same queue. And a run that had begun went on merging for as long as folds brought more.
- **Fix:** Requests with the same options share the next run that begins, and it ends only when the last of them leaves. It has one place in both queues. A request that has waited 30 s ends with `queued`,
  and its place is kept for 2 minutes: `kedge repo gc` asks again, so it never loses its turn, and a client that does not adds no work. A sweep that only waits names what it skips. A run merges nothing that was all pushed after its merges began.
  The fault check ignored a `gc` that it had to kill. It now fails if one takes 90 s, across drains and past the end of the load, or outlasts a drain with no other fault.
- **Test:** `TestRequestedCollectionEndsThoughItsOwnersSlotsStayTaken` and those in `request_test.go`, in `internal/repo/maintain`; `TestGCAsksAgainWhileItIsQueued` in `internal/server/api/client`;
  `TestACollectionThatHangsFailsTheRun` and `TestACollectionThatOutlastsADrain` in `lab/torture/rig`.
  The independent check was then run once, for 150 s with seed 9201, at a load of 300. Every request ended, and the slowest of 581 `gc` took 74 s. **That run failed** on another rule:
  an LFS clone got a server error 11 s after a brief outage, from a server that was turning others away as too busy.
- **Cost:** The API has a new code, `queued`, after which a caller must ask again. Every requested collection now has upkeep's share of the processors, as one that was relayed to the primary had, and not its owner's.
