// Tests the installed package against the servers that clients/packages_test.go starts.
import assert from "node:assert/strict";
import { createHmac } from "node:crypto";
import { readFileSync } from "node:fs";
import { syncBuiltinESMExports } from "node:module";
import { beforeEach, mock, test } from "node:test";
import timers from "node:timers/promises";
import { Client, KedgeError, SignatureError, Signer, type types, verifyWebhook } from "kedge-client";

const { KEDGE_SERVER = "", KEDGE_TOKEN, KEDGE_SECRET, OTHER_SERVER = "", SERVER_WITH_KEYS = "" } = process.env;
const admin = new Client(OTHER_SERVER, KEDGE_TOKEN);
const pauses = mock.method(timers, "setTimeout", async () => {}).mock;
syncBuiltinESMExports();

const through = (proxy: (request: Request) => Promise<Response>) =>
  new Client(KEDGE_SERVER, KEDGE_TOKEN, { fetch: (url, init) => proxy(new Request(url, init)) });

const failure = (status: number, code: string) => Response.json({ error: { status, code, message: code } }, { status });

/** Returns a client whose changes get these answers in turn, and whose reads reach the server. */
const answering = (...answers: Response[]) =>
  through(async (request) =>
    request.method === "GET" ? fetch(request) : (answers.shift() ?? failure(400, "one_too_many")),
  );

const edit = (path: string, content = "text", branch = "main"): types.NewCommit => ({
  branch,
  message: "Edit",
  files: [{ path, content }],
});

async function fails(code: string, call: Promise<unknown>): Promise<KedgeError> {
  const error = await call.catch((error) => error);
  assert(error instanceof KedgeError, `got ${error}, and want ${code}`);
  assert.equal(error.code, code, error);
  return error;
}

async function all<T>(items: AsyncIterable<T>): Promise<T[]> {
  const list = [];
  for await (const item of items) list.push(item);
  return list;
}

let repo: string;
let first: types.Committed;
beforeEach(async () => {
  repo = `test/${crypto.randomUUID()}`;
  await admin.createRepo(repo);
  first = await admin.createCommit(repo, edit("README"));
  pauses.resetCalls();
});

test("a commit whose answers are lost applies once", async () => {
  const posts: string[] = [];
  const body = edit("a");
  const client = through(async (request) => {
    if (request.method === "GET") return fetch(request);
    assert.equal(request.headers.get("Idempotency-Final"), "true");
    assert(Number(new URL(request.url).searchParams.get("since")) >= first.position);
    const text = await request.text();
    posts.push(text);
    body.files?.pop();
    const response = await fetch(request.url, { method: "POST", headers: request.headers, body: text });
    if (posts.length === 1) throw new TypeError("cut");
    return posts.length === 2 ? new Response("Bad Gateway", { status: 502 }) : response;
  });
  const done = await client.createCommit(repo, body);
  assert.deepEqual(
    (await all(admin.iterCommits(repo))).map(({ id }) => id),
    [done.id, first.id],
  );
  assert.deepEqual(posts, Array(3).fill(posts[0]));
  assert.match(String(posts[0]), /idempotency_key/);
});

test("a retry is no new request", async () => {
  const check = { commit: first.id, name: "test" };
  const loseFirst = (meanwhile: () => Promise<unknown>) => {
    let lost = false;
    return through(async (request) => {
      const response = await fetch(request);
      if (request.method === "GET" || lost) return response;
      lost = true;
      await meanwhile();
      throw new TypeError("cut");
    });
  };
  const fail = () => admin.reportCheck(repo, { ...check, state: "failure" });
  await fails("unknown_outcome", loseFirst(fail).reportCheck(repo, { ...check, state: "success" }));
  assert.equal((await admin.listChecks(repo, { commit: first.id })).checks[0]?.state, "failure");
  const remove = () => admin.deleteRepo(repo);
  await fails("unknown_outcome", loseFirst(remove).reportCheck(repo, { ...check, state: "success" }));
});

test("an outcome is unknown only while a call has no answer", async () => {
  const commit = (...answers: Response[]) => answering(...answers).createCommit(repo, edit("a"));
  const busy = () => failure(503, "unavailable");
  const forbidden = () => failure(403, "forbidden");
  const lost = () => failure(504, "unknown_outcome");
  await fails("unknown_outcome", commit(...Array.from({ length: 8 }, busy)));
  assert.equal(pauses.callCount(), 7);
  await fails("forbidden", commit(busy(), forbidden()));
  await fails("conflict", commit(lost(), failure(403, "over_limit"), failure(409, "conflict")));
  const doubt = await fails("unknown_outcome", commit(lost(), ...Array.from({ length: 7 }, forbidden)));
  assert.equal(doubt.refusal.code, "forbidden");
  await fails("conflict", admin.changeSettings(repo, { revision: 99, public_read: true }));
  await fails("exists", admin.createRepo(repo));
  await fails("not_found", admin.deleteRepo(`${repo}-new`));
  await fails("unauthenticated", new Client(KEDGE_SERVER, "wrong").createCommit(repo, edit("a")));
});

test("a change that is aborted once it has left has an unknown outcome", async () => {
  const stop = new AbortController();
  const client = through((request) => {
    if (request.method === "POST") stop.abort();
    return fetch(request);
  });
  await fails("unknown_outcome", client.createCommit(repo, edit("a"), { signal: stop.signal }));
  await assert.rejects(admin.createCommit(repo, edit("a"), { signal: stop.signal }), { name: "AbortError" });
});

test("late copies do nothing", async () => {
  const sent: Record<string, Request> = {};
  const client = through((request) => {
    sent[request.method] = request;
    return fetch(request);
  });
  const name = `${repo}-late`;
  await client.createRepo(name);
  await client.deleteRepo(name);
  assert.match(await (await fetch(sent.PUT)).text(), /"error"/);
  await admin.createRepo(name);
  assert.match(await (await fetch(sent.DELETE)).text(), /"error"/);
  await admin.describeRepo(name);
});

test("a conflict has its paths", async () => {
  await admin.createCommit(repo, edit("README", "theirs", "side"));
  assert("tree" in (await admin.merge(repo, { source: "side", target: "main", dry_run: true })));
  await admin.createCommit(repo, edit("README", "ours"));
  const error = await fails("conflict", admin.land(repo, { source: "side", target: "main" }));
  assert.deepEqual(error.details.paths, ["README"]);
});

test("a commit is reverted", async () => {
  const bad = await admin.createCommit(repo, edit("bad", "x"));
  await admin.revert(repo, { commit: bad.id, target: "main" });
  await fails("not_found", admin.getFile(repo, "bad"));
});

test("names arrive as they are, or not at all", async () => {
  const odd = "a b/%41+é?#&{x}%.txt";
  await admin.createCommit(repo, edit(odd, "odd", "a+b%41&c"));
  assert.equal(await (await admin.getFile(repo, odd, { ref: "a+b%41&c" })).text(), "odd");
  const changes = await all(admin.iterDiff(repo, { from: "main", to: "a+b%41&c", renames: true }));
  assert.deepEqual(
    changes.map(({ path }) => path),
    [odd],
  );
  await fails("invalid", admin.createCommit(repo, edit("a", "\udce9")));
  const unused = through(async () => failure(400, "sent"));
  await fails("invalid", unused.getFile(repo, "../../other/files/secret"));
  await fails("invalid", unused.getFile(repo, "\udce9"));
  for (const name of ["web", "./web", "acme/", "acme/web/hooks/1"]) {
    await fails("invalid", unused.deleteRepo(name));
    await fails("invalid", unused.createCommit(name, edit("a")));
  }
  // @ts-expect-error The types know each route's parameters.
  await fails("invalid", admin.listRefs(repo, { prefx: "a" }));
});

test("a redirect is no success", async () => {
  const moved = Response.redirect(`${KEDGE_SERVER}/api/v1/repos/${repo}`);
  const client = through(async (request) =>
    request.method === "DELETE" && request.redirect === "manual" ? moved : fetch(request),
  );
  await assert.rejects(client.deleteRepo(repo), /final address/);
});

test("pages are of one position", async () => {
  const tags = [0, 1, 2, 3, 4].map((n) => `refs/tags/${n}`);
  await admin.updateRefs(repo, { updates: tags.map((ref) => ({ ref, new: first.id })) });
  const seen = [];
  for await (const { name } of admin.iterRefs(repo, { prefix: "refs/tags/", limit: 2 })) {
    if (seen.length === 0) await admin.updateRefs(repo, { updates: [{ ref: "refs/tags/9", new: first.id }] });
    seen.push(name);
  }
  assert.deepEqual(seen, tags);
});

test("following outlasts an outage, and ends with the repository", async () => {
  let turn = 0;
  const client = through(async (request) => {
    turn++;
    return turn > 1 && turn < 20 ? failure(503, "unavailable") : fetch(request);
  });
  const events = client.follow(repo, { after: first.position, ref: "main" });
  for (const path of "abc") {
    const done = await admin.createCommit(repo, edit(path));
    assert.equal((await events.next()).value.position, done.position);
  }
  await admin.deleteRepo(repo);
  await fails("not_found", all(events));
});

test("a landing waits for its check", async () => {
  const work = await admin.createCommit(repo, edit("a", "text", "side"));
  await admin.changeSettings(repo, { protections: [{ pattern: "main", required_checks: [{ name: "ci" }] }] });
  const wait = await admin.merge(repo, { source: "side", target: "main", wait_for_checks: true });
  await admin.reportCheck(repo, { commit: work.id, name: "ci", state: "success" });
  assert.equal((await admin.outcome(repo, "side", wait.position)).new, work.id);
});

test("a queue lands what was tested", async () => {
  const work = await admin.createCommit(repo, edit("a", "text", "side"));
  await admin.createCommit(repo, edit("b"));
  const protections = [{ pattern: "main", queue: true, required_checks: [{ name: "ci" }] }];
  await admin.changeSettings(repo, { protections });
  const wait = await admin.merge(repo, { source: "side", target: "main", wait_for_checks: true });
  await admin.reportCheck(repo, { commit: work.id, name: "ci", state: "success" });
  const candidate = (await admin.candidates(repo, "main").next()).value;
  assert(candidate);
  await admin.reportCheck(repo, { commit: candidate, name: "ci", state: "success" });
  assert.equal((await admin.outcome(repo, "side", wait.position)).new, candidate);
});

test("bundles and jobs", async () => {
  const bundle = await (await admin.bundle(repo)).blob();
  await admin.createCommit(repo, edit("a"));
  await admin.restore(repo, bundle);
  assert.equal((await admin.getRef(repo, "refs/heads/main")).id, first.id);
  assert.equal((await admin.verify(repo)).refs, 1);
  const lines = ["queued", "damaged"].map((code) => Response.json({ error: { status: 503, code, message: code } }));
  await fails("damaged", answering(...lines).collect(repo));
});

test("servers take minted tokens", async () => {
  const signers = new Map([[Signer.fromSecret(`${KEDGE_SECRET},an older secret`), KEDGE_SERVER]]);
  for (const kind of ["ed25519", "p256", "rsa"]) {
    signers.set(
      Signer.fromPrivateKey(readFileSync(`${kind}.pem`, "utf8"), { issuer: "platform", audience: "git" }),
      SERVER_WITH_KEYS,
    );
  }
  for (const [signer, server] of signers) {
    const mint = (ref_prefixes: string[]) =>
      signer.mint({ subject: "ann", repos: ["a/*"], access: "write", ttl_seconds: 3600, ref_prefixes });
    const got = await new Client(server, await mint(["refs/heads/a/"])).describeToken();
    assert.deepEqual([got.subject, got.access, got.ref_prefixes], ["ann", "write", ["refs/heads/a/"]]);
    await assert.rejects(mint([]), /empty/);
    const ttl_seconds = JSON.parse('"2"');
    await assert.rejects(signer.mint({ subject: "ann", repos: ["a/*"], access: "read", ttl_seconds }), /lifetime/);
  }
});

test("forged and old posts are refused", () => {
  const sign = (age: number) => {
    const when = Math.floor(Date.now() / 1000) - age;
    return `t=${when},v1=${createHmac("sha256", "secret").update(`${when}.{}`).digest("hex")}`;
  };
  assert.deepEqual(verifyWebhook("secret", sign(0), "{}"), {});
  assert.throws(() => verifyWebhook("other", sign(0), "{}"), SignatureError);
  assert.throws(() => verifyWebhook("secret", sign(0), "{ }"), SignatureError);
  for (const signature of [sign(3600), sign(-3600), sign(0).slice(0, -2), undefined]) {
    assert.throws(() => verifyWebhook("secret", signature, "{}"), SignatureError);
  }
});

test("an overtaken change is sent anew, unless its caller named the position", async () => {
  let turn = 0;
  const busy = through(async (request) => {
    if (request.method !== "GET" && turn++ % 3 < 2) await admin.createCommit(repo, edit("a", crypto.randomUUID()));
    return fetch(request);
  });
  const { position: since } = await busy.createCommit(repo, edit("a"));
  assert.equal((await admin.listCommits(repo)).commits.length, 4);
  await fails("conflict", busy.createCommit(repo, edit("a"), { since }));
  await fails("conflict", busy.deleteRepo(repo, { since }));
  turn = 0;
  await busy.deleteRepo(repo);
  await admin.createRepo(repo);
  await admin.deleteRepo(repo, { since: "any" });
});

test("limits are changed from a position", async () => {
  const account = `subject:${repo}`;
  const late = through(async (request) => {
    if (request.method !== "GET") await admin.changeLimits({ account, limits: { refs: 2 } });
    return fetch(request);
  });
  await fails("conflict", late.changeLimits({ account, limits: { refs: 1 } }));
  assert.deepEqual((await admin.listLimits()).accounts[account]?.limits, { refs: 2 });
});
