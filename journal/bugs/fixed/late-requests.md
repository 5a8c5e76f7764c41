# A request that its client had given up applied later, and undid newer work

2027-01-05. **Fixed.** Class: lost data.

- **Found by:** The independent check at the start of the round.
- **Showed:** A paused server woke with a push, a change of settings or a new hook that its client had repeated elsewhere and since undone. It deleted a branch
  that had been made again, brought a deleted one back, or made a private repository public. It did so even with the client's close in its socket,
  and always for a `DELETE` with a body.
- **Cause:** The log called the old entry stale, and its receiver prepared it again from a state that the client had never seen. Where the state had forgotten
  a deletion, it assumed that there was none. And a request's context hears of a close too late, or never if the body is unread.
- **Fix:** A request is bound once, to its arrival or to an earlier position that it names. It is never prepared again over a change to its refs, its settings,
  its hooks or its repository. Where the state has forgotten, the retained events decide. Just before an entry leaves, the socket is asked (`base/hangup`).
  `?since=` gives the API a position, and `kedge repo delete`, `set`, `restore`, `import` and the Go client's `Delete` send one. [One case is left](unread-request.md).
- **Test:** `TestLateRequestIsNotPreparedAgainOverAChange`, `TestRequestDoesNotApplyOnceItsClientHasClosed`, `TestRequestWithAPositionMayLieUnread` and
  `TestLateDeletionOfNothingSparesTheNextRepository` in `server`; `TestLateCreationIsJudgedAfterItsDeletionIsForgotten` in `push`.
- **Cost:** A push whose ref goes away and comes back while it is under way is refused, and used to land. Of two changes to the settings or the hooks that race, one gets 409.
  A pack's upload no longer overlaps the confirming read.
