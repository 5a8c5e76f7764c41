#!/usr/bin/env python3
"""Writes the archives that oldbucket_test.go opens: writeold.py FORMAT KEDGE-OF-THAT-FORMAT PORT

formatN/bucket.zip has a folder bucket with every kind of entry, and answers.json, which is what
that build answered about it. Records, pages and ref tables that were swept are put back, so that each
log can also be replayed from its start. From format 5 on, formatN/copy.zip has that build's copy of the bucket.

Format 4 is 5935a5c, 5 is 21e623d, 6 is 392d35b, 7 is 4cf4473d, 8 is f9f247db, and 9 is 81d06a91.
The bucket.zip of format 7 has only what format 4 has, and its features.zip has the rest.
"""
import contextlib, hashlib, http.client, http.server, json, os, pathlib, random, shutil, subprocess, sys, tempfile, threading, time

version, kedge, port = int(sys.argv[1]), os.path.abspath(sys.argv[2]), int(sys.argv[3])
# Ref tables of many blocks and derived files take most of the room, so only some formats have them.
has_many_refs, has_derived_files = version in (4, 8), version in (4, 8, 9)
work = pathlib.Path(tempfile.mkdtemp())
out, secret = work / "out", "a secret that only this test bucket has"
bucket = out / "bucket"
out.mkdir()
os.environ.update(GIT_CONFIG_GLOBAL="/dev/null", KEDGE_SECRET=secret, KEDGE_SERVER=f"http://127.0.0.1:{port}")
for role in "AUTHOR", "COMMITTER":
    os.environ.update({f"GIT_{role}_NAME": "test", f"GIT_{role}_EMAIL": "test@example.com"})


def run(*args, check=True):
    return subprocess.run(args, cwd=work, check=check, stdout=subprocess.PIPE, text=True).stdout.strip()


def mint(subject):
    return run(kedge, "token", "--subject", subject, "--repo", "*", "--access", "admin", "--ttl", "876000h")


token = os.environ["KEDGE_TOKEN"] = mint("admin")


def send(method, path, body=None, headers={}):
    c = http.client.HTTPConnection("127.0.0.1", port)
    c.request(method, path, body, {"Authorization": "Bearer " + token, **headers})
    r = c.getresponse()
    return r.status, r.read().decode()


def api(method, path, body=None):
    status, text = send(method, "/api/v1/" + path, body and json.dumps(body))
    if status == 428:
        return api(method, path + "?since=any", body)
    assert status < 300, (path, text)
    return json.loads(text.splitlines()[-1]) if text else None


def serve(*flags):
    cache = tempfile.mkdtemp(dir=work)
    server = subprocess.Popen([kedge, "serve", "--dev", "--webhook-private", "--listen", f"127.0.0.1:{port}",
                               "--cache", cache, "--bucket", f"file://{bucket}", *flags], stderr=subprocess.DEVNULL)
    while True:
        try:
            if send("GET", "/readyz")[0] == 200:
                return server
        except OSError:
            time.sleep(0.05)


def git(*args, check=True):
    return run("git", "-C", "src", *args, check=check)


def url(repo):
    return f"http://x:{token}@127.0.0.1:{port}/{repo}.git"


def push(repo, *args):
    (work / "src" / f"file{random.randrange(4)}").write_text(random.randbytes(20).hex())
    git("add", ".")
    git("commit", "-qm", "A change")
    git("push", "-q", url(repo), *(args or ["main"]))


def batch(operation, text):
    return json.dumps({"operation": operation, "objects": [{"oid": hashlib.sha256(text.encode()).hexdigest(), "size": len(text)}]})


LFS = {"Content-Type": "application/vnd.git-lfs+json"}
lfs_objects = []


def upload(repo, text):
    lfs_objects.append(text)
    action = json.loads(send("POST", f"/{repo}.git/info/lfs/objects/batch", batch("upload", text), LFS)[1])["objects"][0]["actions"]["upload"]
    assert send("PUT", action["href"].split(str(port), 1)[1], text)[0] < 300


def has_lfs(repo, text):
    return "actions" in json.loads(send("POST", f"/{repo}.git/info/lfs/objects/batch", batch("download", text), LFS)[1])["objects"][0]


log_files = {}


def keep_log_files(root):
    for folder, _, names in os.walk(root):
        for path in (os.path.join(folder, n) for n in names if n.endswith((".record", ".page", ".refs"))):
            with contextlib.suppress(OSError):
                if path not in log_files:
                    log_files[path] = pathlib.Path(path).read_bytes()


def keep_all_log_files():
    while True:
        keep_log_files(bucket)
        time.sleep(0.05)


def sweeping(repos, *args, until=lambda: False):
    """Runs a command that may sweep a record of some repositories moments after writing it."""
    keep_log_files(bucket)
    command = subprocess.Popen([kedge, "repo", *args], cwd=work, stdout=subprocess.DEVNULL)
    while command.poll() is None and not until():
        for repo in repos:
            keep_log_files(bucket / "data" / repo)
    command.kill()
    return command.wait()


def collect(repo):
    return sweeping([repo], "gc", repo)


def leave_collection_open(repo):
    """Kills a collection once it has closed the first generation. A file in place of the next one's folder holds it there."""
    def has_closed():
        index = (bucket / "index" / repo).read_bytes()
        assert index[6] == 1 and index[7] < 24 and index[8] == 2, "the position and generation should come first, in a byte each"
        return index[9] > 0

    obstacle = bucket / "data" / repo / "1"
    obstacle.touch()
    server_flags = {name: os.environ.pop(name) for name in ("KEDGE_SERVER", "KEDGE_TOKEN")}
    sweeping([repo], "gc", repo, "--bucket", f"file://{bucket}", "--work-dir", work, until=has_closed)
    os.environ.update(server_flags)
    obstacle.unlink()
    assert has_closed()


class Receiver(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        self.send_response(204)
        self.end_headers()


threading.Thread(target=keep_all_log_files, daemon=True).start()
receiver = http.server.HTTPServer(("127.0.0.1", port + 1), Receiver)
threading.Thread(target=receiver.serve_forever, daemon=True).start()
run("git", "init", "-qb", "main", "src")

# What only follows the end of a retention window.
server = serve("--retain", "2s")
for repo in "old/purged", "old/forgotten", "old/collected":
    push(repo)
api("POST", "repos/old/collected/forks", {"name": "old/released"})
for repo in "old/purged", "old/forgotten", "old/released":
    api("DELETE", "repos/" + repo)
push("old/forgotten")
push("old/collected", "HEAD:refs/heads/gone")
git("push", "-q", url("old/collected"), ":gone")
for _ in range(2):
    time.sleep(4)
    for repo in "old/purged", "old/forgotten", "old/released", "old/collected":
        collect(repo)
if version >= 8:
    push("old/open")
    (work / "src" / "garbage").write_bytes(random.randbytes(1000))
    push("old/open", "HEAD:refs/heads/gone")
    git("push", "-q", url("old/open"), ":gone")
    git("reset", "-q", "--hard", "HEAD~1")
    for _ in range(2):
        time.sleep(4)
        push("old/open")
server.terminate()
server.wait()
if version >= 8:
    leave_collection_open("old/open")
    for folder in "index", "data":  # The next server would finish it.
        (bucket / folder / "old/open").rename(work / folder)

if version == 6:
    run(kedge, "bucket", "format", f"file://{bucket}", "6")
server = serve()
repeats = []


def keyed(repo, route, key, body):
    repeats.append(("POST", f"/api/v1/repos/{repo}/{route}", json.dumps(body), {"Idempotency-Key": key}))
    send(*repeats[-1])


def work_on(repo, n):
    push(repo)
    upload(repo, f"an object of {repo}, number {n}")
    git("tag", "-am", "A tag", f"v{n}")
    push(repo, "main", f"v{n}", f"HEAD:refs/heads/topic{n}", f"HEAD:refs/heads/brief{n}", "-o", f"round={n}")
    git("push", "-qf", url(repo), f"HEAD~1:refs/heads/topic{n}", f":brief{n}")
    git("push", "-q", url(repo), f"HEAD:refs/heads/topic{n}/clash", check=False)
    git("push", "-q", url(repo), "HEAD:refs/for/absent", check=False)
    push(repo, "HEAD:refs/for/main")
    git("fetch", "-q", url(repo) + "/active", f"refs/tags/v{n}")
    run("git", "clone", "-q", "--depth", "1", "--branch", f"topic{n}", url(repo), f"shallow{n}")
    keyed(repo, "commits", f"made{n}", {"branch": f"api{n}", "message": "m", "files": [{"path": "api", "content": str(n)}]})
    keyed(repo, "merges", f"landed{n}", {"source": f"api{n}", "target": f"topic{n}", "strategy": "squash"})
    keyed(repo, "refs", f"moved{n}", {"updates": [{"ref": "main", "new": git("rev-parse", "HEAD~1")}]})
    keyed(repo, "merges", f"refused{n}", {"source": "absent", "target": "main"})


api("POST", "repos", {"name": "acme/web"})
api("POST", "repos/acme/web/hooks", {"url": f"http://127.0.0.1:{port + 1}/"})
api("DELETE", "repos/acme/web/hooks/" + api("POST", "repos/acme/web/hooks", {"url": f"http://127.0.0.1:{port + 1}/brief"})["id"])
push("acme/web")
api("POST", "repos/acme/web/refs", {"updates": [{"ref": f"refs/many/{i}", "new": git("rev-parse", "HEAD")} for i in range(10050 if has_many_refs else 50)]})
work_on("acme/web", 1)
api("PATCH", "repos/acme/web/settings", {"protections": [{"pattern": "release", "no_force": True}], "expiries": [{"prefix": "topic", "seconds": 86400}]})
assert collect("acme/web") == 0
api("POST", "repos/acme/web/forks", {"name": "ann/web"})
work_on("ann/web", 2)
api("POST", "repos/ann/web/forks", {"name": "bob/web"})
upload("ann/web", "an object that came after the fork")
upload("bob/web", "an object of a fork's fork")
assert collect("ann/web") == 0

push("acme/restored")
run(kedge, "export", "acme/restored", "backup")
push("acme/restored")
run(kedge, "import", "--replace", "acme/restored", "backup")

for repo in "acme/deleted", "acme/reborn", "acme/undeleted":
    push(repo)
    upload(repo, "an object of " + repo)
api("POST", "repos/acme/reborn/forks", {"name": "ann/orphan"})
for repo in "acme/deleted", "acme/reborn", "acme/undeleted":
    api("DELETE", "repos/" + repo)
push("acme/reborn")
upload("acme/reborn", "an object of the successor")
run(kedge, "repo", "undelete", "acme/undeleted")

for i in range(100):
    push("acme/long")
assert collect("acme/long") == 0
receiver.shutdown()
receiver.server_close()
work_on("acme/web", 3)

if has_derived_files:  # Enough objects for derived files.
    run("git", "init", "-qb", "main", "wide")
    stream = "".join(f"commit refs/heads/main\ncommitter test <test@example.com> {c} +0000\ndata 0\n" +
                     "".join(f"M 644 inline {c}/{f}\ndata 5\n{c:02}{f:02}\n" for f in range(64)) for c in range(63))
    subprocess.run(["git", "-C", work / "wide", "fast-import", "--quiet"], input=stream.encode(), check=True)
    run("git", "-C", "wide", "push", "-q", url("acme/wide"), "main")
    assert collect("acme/wide") == 0

# Writes that this build refuses, and that every later one must.
refusals, waiting, candidate = [], "", ""


def begin_history():
    shutil.rmtree(work / "src")
    run("git", "init", "-qb", "main", "src")


def refused(repo, route, body):
    request = ("POST", f"/api/v1/repos/{repo}/{route}", json.dumps(body), {})
    refusals.append(request + send(*request))
    assert refusals[-1][4] >= 400, refusals[-1]


def adding(content):
    return {"branch": "main", "message": "m", "files": [{"path": "added", "content": content}]}


if version >= 5:
    begin_history()
    push("acme/gated")
    api("PATCH", "repos/acme/gated/settings", {"protections": [{"pattern": "main", "no_force": True, "required_checks": [{"name": "test"}]}]})
    for branch, state in ("landed", "success"), ("dropped", "failure"), ("waiting", "pending"):
        push("acme/gated", f"HEAD:refs/heads/{branch}")
        waiting = git("rev-parse", "HEAD")
        run(kedge, "landing", "add", "acme/gated", branch, "main")
        run(kedge, "check", "report", "acme/gated", waiting, "test", state)
        while state != "pending" and branch in send("GET", "/api/v1/repos/acme/gated/merges")[1]:
            time.sleep(0.05)
    refused("acme/gated", "commits", adding("unchecked"))
    api("POST", "hooks", {"repos": "nobody/*", "url": f"http://127.0.0.1:{port + 1}/shared"})
    run(kedge, "limits", "owner:acme", "repositories=4321")

    begin_history()
    for _ in range(2):
        push("acme/long", "+HEAD:refs/heads/other")
        run(kedge, "mirror", "acme/mirrored", "src", "--only", "main")
    refused("acme/mirrored", "commits", adding("not the mirror's"))

if version >= 6:
    begin_history()
    push("acme/leaky")
    (work / "src" / "key").write_text("a leaked secret")
    push("acme/leaky")
    api("POST", "repos/acme/leaky/forks", {"name": "ann/leaky"})
    for repo in "acme/leaky", "ann/leaky":
        git("push", "-qf", url(repo), "HEAD~1:refs/heads/main")
    assert sweeping(["acme/leaky", "ann/leaky"], "purge", "acme/leaky", git("rev-parse", "HEAD:key")) == 0
    for repo in "acme/leaky", "ann/leaky":
        refused(repo, "commits", adding("a leaked secret"))

if version >= 9:
    def candidate_of(repo):
        while not (listed := git("ls-remote", url(repo), "refs/queue/*")):
            time.sleep(0.05)
        return listed.split()[0]

    begin_history()
    push("acme/queued")
    api("PATCH", "repos/acme/queued/settings", {"protections": [{"pattern": "main", "queue": True, "required_checks": [{"name": "test"}]}]})
    for state in "success", "failure", "pending":
        git("fetch", "-q", url("acme/queued"), "main")
        git("reset", "-q", "--hard", "FETCH_HEAD")
        push("acme/queued", "HEAD:refs/for/main", "-o", "wait", "-o", "strategy=squash")
        run(kedge, "check", "report", "acme/queued", git("rev-parse", "HEAD"), "test", "success")
        candidate = candidate_of("acme/queued")
        run(kedge, "check", "report", "acme/queued", candidate, "test", state)
        while state != "pending" and git("ls-remote", url("acme/queued"), "refs/queue/*", "refs/waits/*"):
            time.sleep(0.05)
    refused("acme/queued", "commits", adding("not queued"))

    push("acme/reverted")
    push("acme/reverted", "HEAD:refs/for/main")
    keyed("acme/reverted", "reverts", "reverted", {"commit": git("rev-parse", "HEAD"), "target": "main"})

revoked = mint("revoked")
run(kedge, "token", "revoke", revoked)

living = [r["name"] for r in api("GET", "repos")["repos"] if r["name"] != "old/open"]  # Its index has been put aside.
requests = [("GET", "/api/v1/tokens/self", None, {"Authorization": "Bearer " + revoked})] + repeats
for repo in living + ["acme/deleted", "old/purged"]:
    paths = ["", "/settings", "/hooks", "/deletions", "/refs?limit=30", "/commits?limit=3", "/events?order=desc&ref=main"]
    if version >= 5:
        paths += ["/merges", "/forks"] + ["/name"] * (version >= 7)
    if version >= 5 and repo not in ("acme/web", "acme/long"):
        paths += ["/events?limit=100"]
    if repo == "acme/gated":
        paths += [f"/checks?commit={branch}" for branch in ("landed", "dropped", "waiting")]
    if repo in living:
        about = api("GET", "repos/" + repo)
        paths += [f"/refs?prefix=refs/heads/&at={at}" for at in range(max(1, about["oldest_position"]), about["position"] + 1)][:60]
    requests += [("GET", f"/api/v1/repos/{repo}{path}", None, {}) for path in paths]
if version >= 5:
    requests += [("GET", "/api/v1/" + path, None, {}) for path in ("hooks", "repos?owner=acme")]
fields = "method", "path", "body", "headers", "status", "answer"
answers = [dict(zip(fields, r + send(*r))) for r in requests]
lfs = {repo: {text: has_lfs(repo, text) for text in lfs_objects} for repo in living}
server.kill()
server.wait()

if version >= 8:
    for folder in "index", "data":
        (work / folder).rename(bucket / folder / "old/open")
    lfs["old/open"] = {}
said = {"secret": secret, "token": token, "answers": answers, "lfs": lfs, "refusals": [dict(zip(fields, r)) for r in refusals], "waiting": waiting,
        "candidate": candidate}


def archive(folder, name):
    shutil.rmtree(folder / "bucket" / ".kedge")
    shutil.rmtree(folder / "bucket" / "cluster" / "members", ignore_errors=True)
    (folder / "answers.json").write_text(json.dumps(said, indent=1))
    shutil.make_archive(str(pathlib.Path(__file__).resolve().parent / f"format{version}" / name), "zip", folder)


if version >= 5:
    (work / "copy").mkdir()
    run(kedge, "bucket", "copy", f"file://{bucket}", f"file://{work}/copy/bucket", "--work-dir", work)
    archive(work / "copy", "copy")
for name, data in list(log_files.items()):
    path = pathlib.Path(name)
    if not path.exists():
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(data)
archive(out, "bucket")
shutil.rmtree(work)
