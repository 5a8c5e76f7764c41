# A request with no key and no position, unread and never closed, can apply late

2027-01-05. **Open.** Class: lost data.

- **Showed:** A request lies unread in a paused server, and its client's close is lost on the way. The client makes the branch again, and the server then deletes it.
  A `PUT ~/bundle` with neither `since` nor a ticket can do the like even after it was read: its entry is bounded only by two minutes of the log's clock.
- **Cause:** Nothing in the request says when it was made.
- **Fix:** None is possible. Take two histories. In one, the client sent the request long ago, gave it up, and has since made the branch again. In the other, it made the branch
  again and then sent the request. In both the server reads the same bytes from an open connection, and the same log. It must apply the second, so it applies the first.
  Only the client can tell them apart: with a key, with `?since=`, or with the position in a push's URL. Git and our own commands do. [All other cases are fixed](bug-late-requests.md).
- **Test:** `TestUnreadRequestWithNoKeyAndNoPosition` in `server`, which is expected to fail. `TestRequestWithAPositionMayLieUnread` sends the same with a position.
