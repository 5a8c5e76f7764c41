# A primary with a full disk filled the memory of every other server

2027-01-05. **Fixed.** Class: crash or hang.

- **Found by:** The independent check at the start of the round.
- **Showed:** It went on committing and could not fold. A healthy server grew to 1.5 GB in 55 s.
- **Cause:** Only the primary folded, and nothing bounded what was waiting.
- **Fix:** A replica with 64 MiB unfolded watches for 10 s, and 3 s more for each replica that outranks it. If no fold or no checkpoint
  comes, it makes them. A server with a quarter of its memory unfolded refuses pushes to that repository with 503. A healthy primary
  could reach that between two rounds, with pushes of 128 to 256 KiB, so it begins a round as soon as its replica is overdue.
- **Test:** `TestUnfoldedPushesAreFoldedByAnotherServerOrElseRefused` in `internal/replica`, and `TestPrimaryFoldsBeforeItMustRefusePushes`
  in `internal/repo/maintain`.
- **Cost:** Pushes are refused while nobody can fold, or while they come faster than that. A server with much less memory than those that
  take the pushes is bounded only by their limit.
