from typing import Iterator, cast

import httpx

from . import types
from ._api import API
from ._error import KedgeError, is_answer, not_sent
from ._transport import pause

POLL_SECONDS = "30"
PAGE_EVENTS = 1000


class Client(API):
    """Calls one server. Threads may share it.

    A refusal is a KedgeError. After an httpx.HTTPError, as after "unknown_outcome", a change may have been made.
    """

    def land(self, repo: str, landing: types.NewMerge) -> types.Committed:
        """Merge now, and return the target's new value. A conflict is a KedgeError that has the paths."""
        if landing.get("dry_run") or landing.get("wait_for_checks"):
            raise not_sent("for dry_run or wait_for_checks, call merge")
        return cast(types.Committed, self.merge(repo, landing))

    def follow(self, repo: str, *, after: int | None = None, ref: str | None = None) -> Iterator[types.Event]:
        """Yield each event after a position, once and in order, for ever. Once it has begun, it outlasts outages."""
        page = self.events(repo, after=after, ref=ref, limit=PAGE_EVENTS)
        yield from page["events"]
        yield from self._poll(repo, page["cursor"], ref)

    def _poll(self, repo: str, after: int, ref: str | None) -> Iterator[types.Event]:
        failures = 0
        while True:
            try:
                page = self.events(repo, after=after, ref=ref, limit=PAGE_EVENTS, wait=POLL_SECONDS)
            except (KedgeError, httpx.HTTPError) as error:
                if is_answer(error, False) or (isinstance(error, KedgeError) and error.code == "damaged"):
                    raise
                failures += 1
                pause(failures)
            else:
                failures, after = 0, page["cursor"]
                yield from page["events"]

    def outcome(self, repo: str, source: str, position: int) -> types.Wait:
        """Block until the landing that began to wait for its checks at a position has landed or been dropped."""
        # The event that begins it may end it too.
        for event in self.follow(repo, after=position - 1, ref=source):
            for wait in event.get("waits", []):
                if wait["position"] == position and wait["state"] != "waiting":
                    return wait
            if event["kind"] == "undelete":
                break
        raise KedgeError({"status": 404, "code": "not_found", "message": "the repository was deleted meanwhile"})

    def candidates(self, repo: str, branch: str) -> Iterator[str]:
        """Yield the commits that a branch's merge queue needs to have tested, and then each new one, for ever."""
        folder = f"refs/queue/{branch.removeprefix('refs/heads/')}/"
        page = self.list_refs(repo, prefix=folder, limit=PAGE_EVENTS)
        yield from (ref["id"] for ref in page["refs"] if ref["name"] == folder + ref["id"])
        for event in self._poll(repo, page["position"], folder + "*"):
            yield from (u["new"] for u in event.get("updates", []) if u["ref"] == folder + u["new"])
