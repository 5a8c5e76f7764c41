"""Makes the calls in clients/cases.json, and prints their results for cases_test.go."""

import json
import sys
from concurrent.futures import ThreadPoolExecutor
from typing import Iterator, cast

import httpx
import kedge


def perform(client: kedge.Client, operation: str, repo: str, *args: str) -> Iterator[str]:
    match operation:
        case "file":
            yield client.get_file(repo, args[1], ref=args[0]).read().decode()
        case "commit":
            commit: kedge.types.NewCommit = {"branch": "main", "message": "work"}
            if args:
                commit["idempotency_key"] = args[0]
            yield client.create_commit(repo, commit)["id"]
        case "land":
            yield client.land(repo, {"source": "topic", "target": "main"})["id"]
        case "revert":
            yield cast(kedge.types.Committed, client.revert(repo, {"commit": "abc", "target": "main"}))["id"]
        case "report":
            client.report_check(repo, {"commit": "abc", "name": "ci", "state": "success"})
            yield "done"
        case "configure":
            client.change_settings(repo, {"revision": 1})
            yield "done"
        case "create":
            client.create_repo(repo)
            yield "done"
        case "fork":
            client.fork(repo, {"name": args[0]})
            yield "done"
        case "delete":
            client.delete_repo(repo)
            yield "done"
        case "cancel":
            client.cancel_wait(repo, args[0])
            yield "done"
        case "audit":
            yield from (event["kind"] for event in client.iter_audit(repo, actor=args[0]))
        case "suspend":
            yield str(client.change_owner(repo, {"suspended": True})["servers_unheard"])
        case "revoke-subject":
            yield str(client.revoke_token({"subject": repo})["servers_unheard"])
        case "purge":
            yield from client.purge(repo, {"objects": []})["purged"]
        case "forks":
            yield from (fork["name"] for fork in client.iter_forks(repo))
        case "candidates":
            yield from client.candidates(repo, "main")
        case "waits":
            yield from (wait["source"] for wait in client.iter_waits(repo))
        case "grep":
            yield from (found["path"] for found in client.iter_grep(repo, pattern=args[0]))
        case _:
            sys.exit(f"no operation {operation}")


def result(number: int, call: list[str]) -> list[str]:
    got = []
    try:
        for item in perform(kedge.Client(sys.argv[2], str(number), http=http), *call):
            got.append(item)
    except kedge.KedgeError as refusal:
        got.append(f"!{refusal.code}")
    except httpx.HTTPError:
        got.append("!other")
    except Exception as error:  # The client promises one of those two.
        got.append(repr(error))
    return got


with open(sys.argv[1], encoding="utf-8") as file, httpx.Client(timeout=None) as http, ThreadPoolExecutor(16) as pool:
    calls = [case["call"] for case in json.load(file)]
    print(json.dumps(list(pool.map(result, range(len(calls)), calls))))
