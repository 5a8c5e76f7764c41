"""Tests the installed package against the servers that clients/packages_test.go starts."""

import hmac
import itertools
import os
import pathlib
import secrets
import time
import unittest
from typing import Callable
from unittest import mock

import httpx

import kedge

SERVER, TOKEN = os.environ["KEDGE_SERVER"], os.environ["KEDGE_TOKEN"]
admin = kedge.Client(os.environ["OTHER_SERVER"], TOKEN)
forward = httpx.HTTPTransport().handle_request


def through(proxy: Callable[[httpx.Request], httpx.Response]) -> kedge.Client:
    return kedge.Client(SERVER, TOKEN, http=httpx.Client(transport=httpx.MockTransport(proxy)))


def failure(status: int, code: str) -> httpx.Response:
    return httpx.Response(status, json={"error": {"status": status, "code": code, "message": code}})


def answering(*answers: httpx.Response) -> kedge.Client:
    """Return a client whose changes get these answers in turn, and whose reads reach the server."""
    turns = iter(answers)
    return through(lambda request: forward(request) if request.method == "GET" else next(turns))


def edit(path: str, content: str = "text", branch: str = "main") -> kedge.types.NewCommit:
    return {"branch": branch, "message": "Edit", "files": [{"path": path, "content": content}]}


class ClientTest(unittest.TestCase):
    def setUp(self) -> None:
        self.pauses = self.enterContext(mock.patch("time.sleep"))
        self.repo = f"test/{secrets.token_hex(8)}"
        admin.create_repo(self.repo)
        self.first = admin.create_commit(self.repo, edit("README"))

    def fails(self, code: str, call: Callable[[], object]) -> kedge.KedgeError:
        with self.assertRaises(kedge.KedgeError) as caught:
            call()
        self.assertEqual(caught.exception.code, code, caught.exception)
        return caught.exception

    def test_a_commit_whose_answers_are_lost_applies_once(self) -> None:
        posts = []

        def proxy(request: httpx.Request) -> httpx.Response:
            response = forward(request)
            response.read()
            if request.method == "POST":
                posts.append(request)
                if len(posts) == 1:
                    raise httpx.ReadError("cut")
                if len(posts) == 2:
                    return httpx.Response(502, text="Bad Gateway")
            return response

        done = through(proxy).create_commit(self.repo, edit("a"))
        self.assertEqual([c["id"] for c in admin.iter_commits(self.repo)], [done["id"], self.first["id"]])
        self.assertEqual([post.content for post in posts], [posts[0].content] * 3)
        self.assertIn(b"idempotency_key", posts[0].content)
        self.assertEqual(posts[0].headers["Idempotency-Final"], "true")
        self.assertGreaterEqual(int(posts[0].url.params["since"]), self.first["position"])

    def test_an_overtaken_change_is_sent_anew_unless_its_caller_named_the_position(self) -> None:
        turns = itertools.count()

        def proxy(request: httpx.Request) -> httpx.Response:
            if request.method != "GET" and next(turns) % 3 < 2:
                admin.create_commit(self.repo, edit("a", secrets.token_hex()))
            return forward(request)

        busy = through(proxy)
        since = busy.create_commit(self.repo, edit("a"))["position"]
        self.assertEqual(len(list(admin.iter_commits(self.repo))), 4)
        self.fails("conflict", lambda: busy.create_commit(self.repo, edit("a"), since=since))
        self.fails("conflict", lambda: busy.delete_repo(self.repo, since=since))
        next(turns)
        busy.delete_repo(self.repo)
        admin.create_repo(self.repo)
        admin.delete_repo(self.repo, since="any")

    def test_limits_are_changed_from_a_position(self) -> None:
        account = f"subject:{self.repo}"

        def proxy(request: httpx.Request) -> httpx.Response:
            if request.method != "GET":
                admin.change_limits({"account": account, "limits": {"refs": 2}})
            return forward(request)

        self.fails("conflict", lambda: through(proxy).change_limits({"account": account, "limits": {"refs": 1}}))
        self.assertEqual(admin.list_limits()["accounts"][account]["limits"], {"refs": 2})

    def test_a_retry_is_no_new_request(self) -> None:
        def report_losing_first(meanwhile: Callable[[], object]) -> None:
            turns = itertools.count()

            def proxy(request: httpx.Request) -> httpx.Response:
                response = forward(request)
                if request.method == "GET" or next(turns) > 0:
                    return response
                meanwhile()
                raise httpx.ReadError("cut")

            self.fails("unknown_outcome", lambda: through(proxy).report_check(self.repo, success))

        success: kedge.types.NewCheck = {"commit": self.first["id"], "name": "test", "state": "success"}
        later: kedge.types.NewCheck = {"commit": self.first["id"], "name": "test", "state": "failure"}
        report_losing_first(lambda: admin.report_check(self.repo, later))
        self.assertEqual(admin.list_checks(self.repo, commit=self.first["id"])["checks"][0]["state"], "failure")
        report_losing_first(lambda: admin.delete_repo(self.repo))

    def test_a_jobs_line_ends_only_at_a_line_feed(self) -> None:
        line = '{"error": {"status": 409, "code": "in_use", "message": "a\x85b\u2028c"}}\n'.encode()
        self.fails("in_use", lambda: answering(httpx.Response(200, content=line)).collect(self.repo))
        with self.assertRaises(httpx.ReadError):
            answering(httpx.Response(200, content=line[:20])).collect(self.repo)

    def test_an_outcome_is_unknown_only_while_a_call_has_no_answer(self) -> None:
        def commit(*answers: httpx.Response) -> Callable[[], object]:
            return lambda: answering(*answers).create_commit(self.repo, edit("a"))

        busy, lost, forbidden = failure(503, "unavailable"), failure(504, "unknown_outcome"), failure(403, "forbidden")
        self.fails("unknown_outcome", commit(*[busy] * 8))
        self.assertEqual(self.pauses.call_count, 7)
        self.fails("forbidden", commit(busy, forbidden))
        self.fails("conflict", commit(lost, failure(403, "over_limit"), failure(409, "conflict")))
        self.assertEqual(self.fails("unknown_outcome", commit(lost, *[forbidden] * 7)).refusal.code, "forbidden")
        self.fails("conflict", lambda: admin.change_settings(self.repo, {"revision": 99, "public_read": True}))
        self.fails("exists", lambda: admin.create_repo(self.repo))
        self.fails("not_found", lambda: admin.delete_repo(self.repo + "-new"))
        with kedge.Client(SERVER, "wrong") as stranger:
            self.fails("unauthenticated", lambda: stranger.create_commit(self.repo, edit("a")))

    def test_late_copies_do_nothing(self) -> None:
        sent = {}

        def proxy(request: httpx.Request) -> httpx.Response:
            sent[request.method] = request
            return forward(request)

        name = self.repo + "-late"
        through(proxy).create_repo(name)
        through(proxy).delete_repo(name)
        self.assertIn(b'"error"', forward(sent["PUT"]).read())
        admin.create_repo(name)
        self.assertIn(b'"error"', forward(sent["DELETE"]).read())
        admin.describe_repo(name)

    def test_a_conflict_has_its_paths(self) -> None:
        admin.create_commit(self.repo, edit("README", "theirs", "side"))
        self.assertIn("tree", admin.merge(self.repo, {"source": "side", "target": "main", "dry_run": True}))
        admin.create_commit(self.repo, edit("README", "ours"))
        error = self.fails("conflict", lambda: admin.land(self.repo, {"source": "side", "target": "main"}))
        self.assertEqual(error.details["paths"], ["README"])

    def test_a_commit_is_reverted(self) -> None:
        bad = admin.create_commit(self.repo, edit("bad", "x"))
        admin.revert(self.repo, {"commit": bad["id"], "target": "main"})
        self.fails("not_found", lambda: admin.get_file(self.repo, "bad").read())

    def test_names_arrive_as_they_are_or_not_at_all(self) -> None:
        odd = "a b/%41+é?#&{x}%.txt"
        admin.create_commit(self.repo, edit(odd, "odd", "a+b%41&c"))
        self.assertEqual(admin.get_file(self.repo, odd, ref="a+b%41&c").read(), b"odd")
        self.assertEqual(
            [f["path"] for f in admin.iter_diff(self.repo, from_="main", to="a+b%41&c", renames=True)], [odd]
        )
        self.fails("invalid", lambda: admin.create_commit(self.repo, edit("a", "\udce9")))
        unused = through(lambda request: self.fail(f"{request.url} was sent"))
        self.fails("invalid", lambda: unused.get_file(self.repo, "../../other/files/secret"))
        for name in ("web", "./web", "acme/", "acme/web/hooks/1"):
            self.fails("invalid", lambda: unused.delete_repo(name))
            self.fails("invalid", lambda: unused.create_commit(name, edit("a")))

    def test_a_redirect_is_no_success(self) -> None:
        moved = httpx.Response(302, headers={"Location": f"{SERVER}/api/v1/repos/{self.repo}"})
        with self.assertRaisesRegex(httpx.HTTPError, "final address"):
            answering(moved).delete_repo(self.repo)

    def test_pages_are_of_one_position(self) -> None:
        tags = [f"refs/tags/{n}" for n in range(5)]
        admin.update_refs(self.repo, {"updates": [{"ref": tag, "new": self.first["id"]} for tag in tags]})
        refs = admin.iter_refs(self.repo, prefix="refs/tags/", limit=2)
        first = next(refs)
        admin.update_refs(self.repo, {"updates": [{"ref": "refs/tags/9", "new": self.first["id"]}]})
        self.assertEqual([ref["name"] for ref in (first, *refs)], tags)

    def test_following_outlasts_an_outage_and_ends_with_the_repository(self) -> None:
        turns = itertools.count()
        client = through(lambda request: failure(503, "unavailable") if 1 <= next(turns) <= 20 else forward(request))
        events = client.follow(self.repo, after=self.first["position"], ref="main")
        for path in "abc":
            done = admin.create_commit(self.repo, edit(path))
            self.assertEqual(next(events)["position"], done["position"])
        admin.delete_repo(self.repo)
        self.fails("not_found", lambda: list(events))

    def test_a_landing_waits_for_its_check(self) -> None:
        work = admin.create_commit(self.repo, edit("a", branch="side"))
        admin.change_settings(self.repo, {"protections": [{"pattern": "main", "required_checks": [{"name": "ci"}]}]})
        wait = admin.merge(self.repo, {"source": "side", "target": "main", "wait_for_checks": True})
        admin.report_check(self.repo, {"commit": work["id"], "name": "ci", "state": "success"})
        self.assertEqual(admin.outcome(self.repo, "side", wait["position"])["new"], work["id"])

    def test_a_queue_lands_what_was_tested(self) -> None:
        work = admin.create_commit(self.repo, edit("a", branch="side"))
        admin.create_commit(self.repo, edit("b"))
        rule: kedge.types.Protection = {"pattern": "main", "queue": True, "required_checks": [{"name": "ci"}]}
        admin.change_settings(self.repo, {"protections": [rule]})
        wait = admin.merge(self.repo, {"source": "side", "target": "main", "wait_for_checks": True})
        admin.report_check(self.repo, {"commit": work["id"], "name": "ci", "state": "success"})
        candidate = next(admin.candidates(self.repo, "main"))
        admin.report_check(self.repo, {"commit": candidate, "name": "ci", "state": "success"})
        self.assertEqual(admin.outcome(self.repo, "side", wait["position"])["new"], candidate)

    def test_bundles_and_jobs(self) -> None:
        bundle = admin.bundle(self.repo).read()
        admin.create_commit(self.repo, edit("a"))
        admin.restore(self.repo, bundle)
        self.assertEqual(admin.get_ref(self.repo, "refs/heads/main")["id"], self.first["id"])
        self.assertEqual(admin.verify(self.repo)["refs"], 1)
        queued, damaged = (httpx.Response(200, content=failure(503, code).content) for code in ("queued", "damaged"))
        self.fails("damaged", lambda: answering(queued, damaged).collect(self.repo))

    def test_servers_take_minted_tokens(self) -> None:
        signers = [(SERVER, kedge.Signer.from_secret(os.environ["KEDGE_SECRET"] + ",an older secret"))]
        for kind in ("ed25519", "p256", "rsa"):
            signer = kedge.Signer.from_private_key(
                pathlib.Path(f"{kind}.pem").read_bytes(), issuer="platform", audience="git"
            )
            signers.append((os.environ["SERVER_WITH_KEYS"], signer))
        for server, signer in signers:
            token = signer.mint(
                subject="ann", repos=["a/*"], access="write", ttl_seconds=3600, ref_prefixes=["refs/heads/a/"]
            )
            with kedge.Client(server, token) as client:
                got = client.describe_token()
            self.assertEqual((got["subject"], got["access"], got["ref_prefixes"]), ("ann", "write", ["refs/heads/a/"]))
            with self.assertRaisesRegex(ValueError, "empty"):
                signer.mint(subject="ann", repos=["a/*"], access="write", ttl_seconds=3600, ref_prefixes=[])

    def test_forged_and_old_posts_are_refused(self) -> None:
        def sign(age: int) -> str:
            when = int(time.time()) - age
            return f"t={when},v1={hmac.digest(b'secret', b'%d.{}' % when, 'sha256').hex()}"

        self.assertEqual(kedge.verify_webhook("secret", sign(0), b"{}"), {})
        for secret, signature, body in [
            ("other", sign(0), b"{}"),
            ("secret", sign(0), b"{ }"),
            ("secret", sign(3600), b"{}"),
            ("secret", sign(-3600), b"{}"),
            ("secret", sign(0)[:-2], b"{}"),
            ("secret", None, b"{}"),
        ]:
            self.assertRaises(kedge.SignatureError, kedge.verify_webhook, secret, signature, body)


if __name__ == "__main__":
    unittest.main()
