# A request with no key and no position, unread and never closed, can apply late

2027-01-05. **Fixed.** Class: lost data.

- **Found by:** Not recorded.
- **Showed:** A request lies unread in a paused server, and its client's close is lost on the way. The client makes the branch again, and the server then deletes it.
  A `PUT ~/bundle` with neither `since` nor a ticket can do the like even after it was read: its entry is bounded only by two minutes of the log's clock.
- **Cause:** Nothing in the request says when it was made.
- **Fix:** The kernel knows when its bytes came, even if the process was paused. On Linux a push, or a change by the API, that has lain unread for 12 s gets 503, unless it has a key or a position.
  A shorter limit would refuse requests that only met a busy machine.

  Since 2027-01-09 a deletion or a forced update through `POST ~/refs` gets 409 if its ref has had the old value before. That is the case above, wherever it was held. The same rule for a push to `/~` was tried, and undone: it refused honest pushes whose old values were right, and twelve fault tests failed on that.
  The same was not done for a ref's creation, settings, hooks, checks, limits or a repository's deletion. They name no old value, so every such call after the first change would be refused.
  Nor does it help to refuse only those that put an earlier value back: that is each rerun of a failed check, and the late request may as well bring a new value.

  [A redirect](../open/client-without-a-position-is-doubted.md) does tell a client that waits from one that has given up. It is used only in place of a refusal. For the calls that apply today it would fail every program that follows none, and a server cannot know which those are.

  **No other fix is possible** for one that was held anywhere else: in a proxy, or on its way to a machine that was frozen whole. Take two histories. In one, the client sent the request long ago, gave it up, and has since made
  the branch again. In the other, it made the branch again and then sent the request. In both the server gets the same bytes at the same time, on an open connection, and reads the same log. So it applies both or neither.
  The same holds within the 12 s, for a client that gives up sooner. To ask the connection for a sign of life shows only that a proxy is there.
  To apply neither is to refuse every plain `curl` call, and every push by a client that follows no redirect. Only the client can tell the two apart: with a key, with `?since=`, or with the position in a push's URL.
  Our own commands do, and Git [with few exceptions](helper-push-has-no-position.md). [All other cases are fixed](late-requests.md).
- **Closed:** A call that deletes or replaces a repository, publishes it, or loosens a protection must now [name what it has seen](../../decisions/name-what-was-seen.md). The rest is the contract: a request with no answer may take effect
  later, which is linearizable, and a caller that names no condition has asked for none. The guards above stay.
- **Test:** `TestEveryRouteThatDestroysOrPublishesNamesWhatItHasSeen` and `TestOnlySettingsThatLoosenNeedAPosition` in `api`. `TestRequestThatLayUnreadForLongNeedsAKeyOrAPosition`, `TestRequestWithAPositionMayLieUnread`,
  `TestUnreadForcedUpdateWithNoKeyAndNoPosition` and `TestUndatedChangeThatCouldBeLateDropsNoCommits` show the guards.
  `TestUnreadRequestWithNoKeyAndNoPosition` and `TestLatePushToAURLThatAsksForNoPositionIsJudgedByItsOldValue` show the contract.
- **Cost:** A plain call that deletes a branch for the second time at one commit must add a position or a key. A client that has waited out such a pause must send its request again. So must one whose key is in the body and not in the header,
  and one that pipelines a change behind a request that takes 12 s.
