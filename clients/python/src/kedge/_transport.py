import contextlib
import hashlib
import itertools
import json
import secrets
import time
from dataclasses import dataclass, field, replace
from typing import Any, Iterable, Iterator, Literal, Mapping, Self
from urllib.parse import quote, urlencode

import httpx

from ._error import KedgeError, is_answer, is_shut_out, is_unanswered, not_sent, unknown_outcome

MAX_ATTEMPTS = 8
# A change that others keep overtaking is sent anew up to this many times. Each time, one of those has succeeded.
MAX_ROUNDS = 256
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


def next_key(key: str) -> str:
    """Return the key for a change that is sent anew. A repeat of the call meets the same keys, and so its answer."""
    return hashlib.sha256(key.encode()).hexdigest()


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
        url = f"{self.server}/api/v1/{request.target()}"
        sent = self._http.build_request(
            request.method, url, headers=headers, json=request.body, content=request.content
        )
        # A redirect may turn a change into a GET, whose success would say nothing of the change.
        response = self._http.send(sent, stream=True, follow_redirects=False)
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

    def _json(self, request: Request) -> Any:
        body = request.body or {}
        names_no_position = request.query.get("since") is None
        if request.guard == "key" and body.get("dry_run"):
            return self._once(replace(request, guard="harmless"))
        if request.guard == "key":
            body = {**body, "idempotency_key": body.get("idempotency_key") or secrets.token_urlsafe()}
            return self._until_current(request, body, MAX_ROUNDS if names_no_position else 1)
        if request.guard == "repeat":
            return self._until_answered(request)
        if request.guard == "since" and names_no_position:
            return self._from_now(request)
        if request.guard == "free_since":
            source = request.names.get("repo", "")
            for name in filter(None, (source, body.get("name"))):
                check_repo(name)
            has_source = request.path.startswith("repos/{repo}/") and body.get("name", source) != source
            request = request.with_source(source if has_source and names_no_position else None)
            request = request.with_default("free_since", self._position(body.get("name", source), request.source))
            if request.source:
                since = request.source.get(SOURCE_POSITION) or self._position(source) or self._describe(source)
                request = request.with_default("since", since)
        return self._once(request)

    def _from_now(self, request: Request) -> Any:
        # Shared hooks and limits belong to no repository, and their lists have positions of their own.
        path = "repos/{repo}" if "repo" in request.names else request.path
        listed = self._once(Request("GET", path, "harmless", request.names))
        request = request.with_default("since", listed.get("position"))
        for _ in range(MAX_ROUNDS - 1):
            try:
                return self._once(request)
            except KedgeError as refusal:
                if not refusal.details.get("overtaken"):
                    raise
                # Only a deletion is overtaken. The pause lets it through in a busy repository.
                request = replace(request, query={**request.query, "since": refusal.details["position"], "pause": True})
        return self._once(request)

    def _until_current(self, request: Request, body: dict[str, Any], rounds: int) -> Any:
        """Send an overtaken change anew, from a new position. A caller that has given up sends nothing more."""
        for left in reversed(range(rounds)):
            try:
                return self._until_answered(replace(request, body=body).with_source(body.get("source_repo")))
            except KedgeError as refusal:
                if left == 0 or not refusal.details.get("overtaken"):
                    raise
                body = {**body, "idempotency_key": next_key(body["idempotency_key"])}
                if "source" in refusal.details:
                    body["source"] = refusal.details["source"]

    def _describe(self, repo: str, source: dict[str, str] | None = None) -> int:
        request = Request("GET", "repos/{repo}", "harmless", {"repo": repo}, source=source or {})
        return int(self._once(request)["position"])

    def _position(self, repo: str, source: dict[str, str] | None = None, *, must_be_used: bool = False) -> int:
        """Return the end of a name's log, or 0 if it has none, or the token does not cover it."""
        try:
            return self._describe(repo, source)
        except KedgeError as refusal:
            position = refusal.details.get("position", 0)
            is_unused = refusal.status == 404 and position == 0
            # A token that one server refuses may still be good on another, so nothing more is sent with it.
            if is_shut_out(refusal) or not is_answer(refusal, False) or (must_be_used and is_unused):
                raise
            return position

    def _until_answered(self, request: Request) -> Any:
        is_dated = is_doubted = False
        for attempt in itertools.count(1):
            try:
                # All attempts name one position, so that none passes for a new request.
                if not is_dated:
                    position = self._position(request.names["repo"], request.source, must_be_used=True)
                    request = request.with_default("since", position or None)
                    is_dated = True
                return self._once(request)
            except (KedgeError, httpx.HTTPError) as error:
                # Access that was good a moment ago may also have been good for a copy that a proxy has sent.
                has_ended = is_shut_out(error)
                is_doubted = is_doubted or (is_dated and (is_unanswered(error) or has_ended))
                if is_answer(error, is_doubted) and (request.guard == "key" or not is_doubted):
                    raise
                if has_ended or is_answer(error, is_doubted) or attempt == MAX_ATTEMPTS:
                    raise unknown_outcome(error) if is_dated else error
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
