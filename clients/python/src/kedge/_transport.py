import contextlib
import itertools
import json
import secrets
import time
from dataclasses import dataclass, field, replace
from typing import Any, Iterable, Iterator, Literal, Mapping, Self
from urllib.parse import quote, urlencode

import httpx

from ._error import KedgeError, is_answer, not_sent, unknown_outcome

MAX_ATTEMPTS = 8
SOURCE_POSITION = "Kedge-Source-Position"
FIRST_PAUSE_SECONDS = 0.1
# A long poll is silent for up to 300 s.
TIMEOUT = httpx.Timeout(330, connect=10)

Guard = Literal["harmless", "key", "repeat", "since", "free_since", "none"]
"""How a late or repeated request is kept from applying.

harmless: it stores nothing. key: it has an idempotency key, and is repeated until it is answered. repeat: the same,
and it needs no key. since, free_since: it is sent once, with the log's position as that parameter. none: nothing can.
"""


@dataclass(frozen=True)
class Request:
    method: str
    path: str
    guard: Guard
    names: Mapping[str, str]
    query: Mapping[str, object] = field(default_factory=dict)
    body: Mapping[str, Any] | None = None
    content: bytes | Iterable[bytes] | None = None
    may_race: bool = False
    """The caller has named no position, so the client's own only dates the request."""
    source: dict[str, str] = field(default_factory=dict)
    """The headers that name the repository which is forked or merged from. One call's requests share them."""

    def with_default(self, parameter: str, value: object) -> "Request":
        if self.query.get(parameter) is not None:
            return self
        return replace(self, query={**self.query, parameter: value})

    def with_source(self, repo: str | None) -> "Request":
        return replace(self, source={"Kedge-Source": quote(repo, errors="replace")}) if repo else self

    def target(self) -> str:
        # Any of these could lead to another repository, or another route, than the caller named.
        for name, value in self.names.items():
            if ".." in value.split("/"):
                raise not_sent(f'{value!r} has ".." for a name')
            if name == "repo":
                check_repo(value)
        path = self.path.format_map({name: quote(v, errors="surrogateescape") for name, v in self.names.items()})
        given = {name: json.dumps(v) if isinstance(v, bool) else v for name, v in self.query.items() if v is not None}
        return f"{path}?{urlencode(given, doseq=True, errors='surrogateescape')}".removesuffix("?")


def check_repo(name: str) -> None:
    parts = name.split("/")
    if len(parts) != 2 or "" in parts or "." in parts:
        raise not_sent(f"{name!r} is not OWNER/NAME")


def doubt(request: Request, refusal: KedgeError) -> KedgeError:
    """Return the outcome of a refused change that has no key. Another copy of it may have applied."""
    # A token's scope never changes. But a fork may read a repository that was public a moment ago.
    out_of_scope = refusal.code == "forbidden" and not request.path.endswith("/forks")
    return refusal if out_of_scope or refusal.code in ("invalid", "unknown_outcome") else unknown_outcome(refusal)


def lines(chunks: Iterable[bytes]) -> Iterator[bytes]:
    """Split at line feeds only. httpx's iter_lines also splits at characters that JSON does not escape."""
    rest = b""
    for chunk in chunks:
        *whole, rest = (rest + chunk).split(b"\n")
        yield from whole
    yield rest


def pause(attempt: int) -> None:
    time.sleep(FIRST_PAUSE_SECONDS * 2 ** (min(attempt, MAX_ATTEMPTS) - 1))


class Transport:
    def __init__(self, server: str, token: str | None = None, *, http: httpx.Client | None = None) -> None:
        """The server is a URL with no path, such as http://127.0.0.1:7401. Give http for other timeouts or trust."""
        if not server.startswith(("http://", "https://")):
            raise ValueError("the server must be a URL that starts with http:// or https://")
        self.server = server.removesuffix("/")
        self.token = token
        self._http = http or httpx.Client(timeout=TIMEOUT)
        self._owns_http = http is None
        self._seen = ""  # The Date of the last answer.

    def close(self) -> None:
        """Close the connections, unless they are the caller's."""
        if self._owns_http:
            self._http.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _bytes(self, request: Request) -> httpx.Response:
        """Send a request once, and return a successful answer with its body unread."""
        headers = {"Authorization": f"Bearer {self.token}"} if self.token else {}
        headers.update(request.source)
        if request.guard == "key":
            headers["Idempotency-Final"] = "true"
        if request.may_race:
            headers["Kedge-May-Race"] = "true"
            headers["Kedge-Seen-At"] = self._seen
        url = f"{self.server}/api/v1/{request.target()}"
        sent = self._http.build_request(
            request.method, url, headers=headers, json=request.body, content=request.content
        )
        # A redirect may turn a change into a GET, whose success would say nothing of the change.
        response = self._http.send(sent, stream=True, follow_redirects=False)
        self._seen = response.headers.get("Date", self._seen)
        if request.source and SOURCE_POSITION in response.headers:
            request.source.setdefault(SOURCE_POSITION, response.headers[SOURCE_POSITION])
        if response.is_success:
            return response
        try:
            refusal = KedgeError(json.loads(response.read())["error"])
            if refusal.status != response.status_code:
                raise ValueError("a gateway's own errors may be JSON too")
        except (ValueError, LookupError, TypeError):
            advice = "; give the server's final address" if response.is_redirect else ""
            message = f"not the API's answer: {response.status_code}{advice}"
            raise httpx.HTTPStatusError(message, request=sent, response=response) from None
        raise refusal

    def _once(self, request: Request) -> Any:
        response = self._bytes(request)
        try:
            return json.loads(response.read())
        except ValueError as error:
            raise httpx.DecodingError(f"not the API's answer: {error}", request=response.request) from error

    def _dated(self, request: Request) -> Any:
        """Send a request with the client's own since. In mid-upgrade a server may not yet take one on the route."""
        try:
            return self._once(request)
        except KedgeError as refusal:
            if not refusal.details["message"].startswith('unknown query parameter "since"'):
                raise
        return self._once(replace(request, query={**request.query, "since": None}))

    def _json(self, request: Request) -> Any:
        if request.guard == "harmless":
            return self._once(request)
        body = request.body or {}
        if request.guard == "key" and body.get("dry_run"):
            return self._once(replace(request, guard="harmless"))
        if request.guard == "key":
            request = request.with_source(body.get("source_repo"))
            body = {**body, "idempotency_key": body.get("idempotency_key") or secrets.token_urlsafe()}
            return self._until_answered(replace(request, body=body, may_race=request.query.get("since") is None))
        names_no_position = request.query.get("since") is None
        may_race = (request.method, request.path) == ("DELETE", "repos/{repo}") and names_no_position
        send = self._dated if names_no_position else self._once
        if request.guard == "since":
            # Shared hooks and limits belong to no repository, and their lists have positions of their own.
            path = "repos/{repo}" if "repo" in request.names else request.path
            listed = self._once(Request("GET", path, "harmless", request.names))
            request = request.with_default("since", listed.get("position"))
        if request.guard == "free_since":
            source = request.names.get("repo", "")
            for name in filter(None, (source, body.get("name"))):
                check_repo(name)
            has_source = request.path.startswith("repos/{repo}/") and body.get("name", source) != source
            request = request.with_source(source if has_source and names_no_position else None)
            position, is_free = self._position(body.get("name", source), request.source)
            request = request.with_default("free_since", position)
            if request.source:
                since = request.source.get(SOURCE_POSITION) or self._position(source)[0] or self._describe(source)
                request = request.with_default("since", since)
            if not is_free:
                return send(request)  # Every copy of it must be refused.
        if request.guard == "repeat":
            return self._until_answered(request)
        try:
            return send(request)
        except KedgeError as refusal:
            if not may_race or refusal.code != "conflict":
                raise doubt(request, refusal)
        # A busy repository has always changed. Only a caller who is still waiting sends the request that may pass that.
        return self._json(replace(request, guard="none", may_race=True))

    def _describe(self, repo: str, source: dict[str, str] | None = None) -> int:
        request = Request("GET", "repos/{repo}", "harmless", {"repo": repo}, source=source or {})
        return int(self._once(request)["position"])

    def _position(self, repo: str, source: dict[str, str] | None = None) -> tuple[int, bool]:
        """Return the end of a name's log, or 0 if the token does not cover it, and whether the name is free."""
        try:
            return self._describe(repo, source), False
        except KedgeError as refusal:
            # A token that one server refuses may still be good on another, so nothing more is sent with it.
            if refusal.code == "unauthenticated" or not is_answer(refusal, 1):
                raise
            return refusal.details.get("position", 0), refusal.status == 404

    def _until_answered(self, request: Request) -> Any:
        sent = 0
        for attempt in itertools.count(1):
            try:
                # All attempts name one position, so that none passes for a new request.
                if sent == 0:
                    position, _ = self._position(request.names["repo"], request.source)
                    request = request.with_default("since", position or None)
                sent += 1
                return self._once(request)
            except (KedgeError, httpx.HTTPError) as error:
                # A token that was good a moment ago may also have been good for a copy, which a proxy sent.
                just_ended = sent > 0 and isinstance(error, KedgeError) and error.code == "unauthenticated"
                if is_answer(error, sent) and not just_ended:
                    if sent > 0 and request.guard == "repeat" and isinstance(error, KedgeError):
                        raise doubt(request, error)
                    raise
                if just_ended or attempt == MAX_ATTEMPTS:
                    raise unknown_outcome(error) if sent else error
            pause(attempt)

    def _items(self, request: Request, name: str, *, pins: bool) -> Iterator[Any]:
        while True:
            page = self._once(request)
            if not isinstance(page, dict) or name not in page:
                raise httpx.DecodingError(f"not the API's answer: it has no {name}")
            yield from page[name]
            if "next" not in page:
                return
            request = replace(request, query={**request.query, "after": page["next"]})
            if pins:
                request = request.with_default("at", page["position"])

    def _job(self, request: Request) -> Any:
        while True:
            last = {}
            with contextlib.closing(self._bytes(request)) as response:
                for line in filter(bytes.strip, lines(response.iter_bytes())):
                    try:
                        last = json.loads(line)
                    except ValueError as error:
                        raise httpx.ReadError("the answer ended within a line", request=response.request) from error
            if "report" in last:
                return last["report"]
            if "error" not in last:
                raise httpx.ReadError("the answer ended before the job did", request=response.request)
            if last["error"]["code"] != "queued":  # Asking again keeps its place in the queue.
                raise KedgeError(last["error"])
