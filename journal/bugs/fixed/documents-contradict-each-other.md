# The documents contradicted each other in eleven places

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** An independent listing of the promises.
- **Cause:** An exception was written where it arose, and not beside the promise.
- **Fix:** The stronger promise stays in each case. The table says where it is still not true.

| subject | now |
|---|---|
| A queued branch and a mirror | Made true: a branch is never both. Other protections are still set aside by a mirror, and `security.md` now says so. |
| No known loss | Made true: the sparse clone is fixed, and the README lists what is open. |
| A repository that is deleted during an upgrade | Made true from format 9. A server of format 8 writes no mark, which is a listed limit. |
| Clones that end whole | [An open bug](../open/answer-that-cannot-be-marked.md). A reader of under 1 KiB a second is a listed limit: a server sees only whole windows of TCP open, so it cannot tell the slowest readers from those that have stopped. |
| Brief outages | See `backlog-after-an-outage` and `waits-that-were-not-traced` in [the index](../../INDEX.md#bugs). |
| One client stops a server | [An open bug](../open/memory-is-not-bounded-in-sum.md), and no longer only an accepted risk. `--memory` is still passed by up to a quarter, which its help now says. |
| `mirror --force` | It is an administrator's deletion, which can be undone as any other. The guarantee names it. |
| Purges | No server can stop a late write, or recall an answer. `purge.md` links to both cases. |
| Freshness | The design's steps name the listing's read. Its timer can only cause one more read. |
| Late landings | One adds to a branch and overrides nothing. The guarantee says so. |
| Deleted names, keys and formats 1 to 3 | The text was incomplete, and one link led to the wrong page. |

- **Test:** None, but for the links.
