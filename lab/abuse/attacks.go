package abuse

import (
	"bytes"
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/lab/wire"
)

// The starts of paths, and whole lines, that several attacks share.
const (
	api         = "/api/v1/repos/{repo}"
	console     = "/-/repos/{repo}"
	uploadPack  = "POST /{repo}.git/git-upload-pack"
	receivePack = "POST /{repo}.git/git-receive-pack"

	version2 = "Git-Protocol: version=2\r\n"
	gzipBody = "Content-Encoding: gzip\r\n"
	formBody = "Content-Type: application/x-www-form-urlencoded\r\n"
	lfsBody  = "Content-Type: application/vnd.git-lfs+json\r\n"
)

// slowRate is a client on a poor link, and deafRate one that has stopped reading.
const slowRate, deafRate = 20_000, 1

// attacks is every attack. A test checks that together they ask for every route.
var attacks = slices.Concat(onConnections, onFetches, onPushes, onLFS, onReads, onChanges)

// Names lists the attacks.
func Names() []string { return repeat(len(attacks), func(i int) string { return attacks[i].name }) }

func lines(each ...string) []string { return each }

var onConnections = []*attack{
	// If this misses a target, the machine or the store is too unsteady to judge latency.
	{name: "control"},
	{name: "silent-connections", clients: 8000, manner: silent},
	{name: "tls-handshakes", clients: 128, manner: hangsUp},
	{name: "idle-connections", clients: 8000, manner: idle, lines: lines("GET /api/v1/tokens/self")},
	{name: "unfinished-headers", clients: 4000, manner: unfinished, lines: lines("GET " + api), header: tinyHeaders},
	// Parsed, these headers take tens of times their size, until the body comes.
	{name: "many-headers", clients: 4000, unsent: 1, lines: lines("POST /-/sign-in"), header: formBody + "Cookie: kedge-session=x\r\n" + tinyHeaders},
	// These two are refused no sooner than any request, since they keep to the limits on headers.
	{name: "most-headers", clients: 4000, unsent: 1, lines: lines("POST /-/sign-in"), header: formBody + "Cookie: kedge-session=x\r\n" + mostHeaders},
	{name: "most-unfinished", clients: 4000, manner: unfinished, lines: lines("GET " + api), header: mostHeaders},
	// This is the most that a connection can make a server hold before it is charged for it.
	{name: "uncharged-headers", clients: 8000, manner: midRecord, lines: lines("GET " + api), header: mostHeaders[:strings.Index(mostHeaders, "H16:")]},
	{name: "unsent-bodies", clients: 4100, unsent: 1, lines: lines("GET /api/v1/openapi.json", "POST "+api+"/refs", uploadPack, receivePack)},
	{name: "small-routes", clients: 256, header: "Accept-Encoding: gzip\r\n", lines: lines(
		"GET /healthz", "GET /readyz", "GET /metrics", "GET /", "GET /api/v1/openapi.json", "GET /api/v1/tokens/self",
		"GET /-/static/console.css", "GET /-/sign-in", "POST /-/sign-out", "GET "+api, "GET "+api+"/settings", "GET "+api+"/name",
	)},
	{name: "repository-urls", clients: 256, lines: lines("GET /{repo}.git", "GET /{repo}/package?go-get=1")},
	// One read from the socket has a hundred of these.
	{name: "pipelined-checks", clients: 256, pipelined: 100, lines: lines("GET /healthz", "GET /readyz")},
	// Connections that have shown no token are let in before strangers' work is.
	{name: "stalled-checks", clients: 4100, unsent: 1, lines: lines("GET /readyz", "GET /{repo}.git/info/refs?service=git-receive-pack")},
	// A name that holds no repository is never in a cache.
	{name: "missing-names", clients: 256, lines: lines(
		"GET /{repo}-{n}.git/info/refs?service=git-upload-pack", "GET "+api+"-{n}", "GET "+console+"-{n}", "GET /-/no-such-page",
	)},
	{name: "impostors", clients: 256, header: formBody + "Authorization: Bearer " + forgedToken + "\r\n", lines: lines(
		"POST /peer/ping", "POST /-/sign-in", "GET "+api, uploadPack,
	), body: same(func(turn) []byte { return []byte("token=" + forgedToken) })},
	// No attacker is an operator, so all of these are refused.
	{name: "operators-routes", needs: auth.Read, clients: 256, body: same(func(turn) []byte { return []byte("{}") }), lines: lines(
		"GET /-/cluster", "GET /-/cluster/report", "POST /api/v1/sweep", "GET /api/v1/limits", "PATCH /api/v1/limits",
		"GET /api/v1/hooks", "POST /api/v1/hooks", "DELETE /api/v1/hooks/{n}", "GET /api/v1/owners/{n}", "PATCH /api/v1/owners/{n}",
	)},
}

var (
	tinyHeaders = strings.Join(repeat(6000, func(i int) string { return strconv.FormatInt(int64(i), 36) + ":\n" }), "")
	mostHeaders = strings.Join(repeat(90, func(i int) string { return fmt.Sprintf("H%d: %0330d\r\n", i, 0) }), "")
	// forgedToken has the header of a real one, and claims that are long and wrong.
	forgedToken = "eyJhbGciOiJIUzI1NiIsInR5cCI6IkpXVCJ9." + strings.Repeat("W1tb", 900) + "." + strings.Repeat("A", 43)
)

var onFetches = []*attack{
	{name: "listings", on: manyBranches, clients: 128, header: "Accept-Encoding: gzip\r\n", lines: lines(
		"GET /{repo}.git/info/refs?service=git-upload-pack", "GET /{repo}.git/info/refs?service=git-receive-pack",
		"GET /{repo}.git/only/many/1*/info/refs?service=git-upload-pack",
	)},
	{name: "unread-listings", on: manyBranches, clients: 1000, readRate: deafRate, header: version2, lines: lines(uploadPack),
		body: same(func(turn) []byte { return v2("ls-refs", "peel", "symrefs") })},
	{name: "many-prefixes", on: manyBranches, clients: 64, header: version2 + gzipBody, lines: lines(uploadPack), body: same(func(turn) []byte {
		return gzipped(v2("ls-refs", repeat(50_000, func(i int) string { return fmt.Sprint("ref-prefix refs/heads/many/", 100_000+2*i) })...), nil, 0)
	})},
	{name: "active-listings", on: manyBranches, clients: 64, header: version2, lines: lines("POST /{repo}.git/active/git-upload-pack"), body: same(func(turn) []byte {
		names := repeat(10_000, func(i int) string { return fmt.Sprint("ref-prefix refs/heads/many/", 100_000+2*i) })
		return v2("ls-refs", append(names, "peel", "ref-prefix refs/heads/", "ref-prefix refs/tags/")...)
	})},
	// Each of these asks for a log entry, which remembers the commit for a later push.
	{name: "shallow-bases", on: large, needs: auth.Write, clients: 256, header: version2, lines: lines(uploadPack), body: func(t turn) []byte {
		return v2("fetch", fmt.Sprintf("want %08x%032d", t.n+1, 0), "deepen 1", "done")
	}},
	{name: "many-haves", on: history, clients: 64, header: version2 + gzipBody, lines: lines(uploadPack), body: same(func(t turn) []byte {
		return gzipped(fetchOf(t.tip, repeat(1_000_000, func(i int) string { return fmt.Sprintf("have %08x%032d", i*4099, 0) })...), nil, 0)
	})},
	{name: "many-wants", on: history, clients: 64, header: version2, lines: lines(uploadPack), body: same(func(t turn) []byte {
		ids := history.content().ids
		return fetchOf(t.tip, append(repeat(len(ids), func(i int) string { return []string{"want ", "shallow "}[i%2] + ids[i].String() }), "deepen 2")...)
	})},
	// No two of these are alike, so no answer can be used again.
	{name: "long-history", on: history, clients: 128, header: version2, lines: lines(uploadPack), body: func(t turn) []byte {
		return fetchOf(t.tip, fmt.Sprint("deepen ", 20_000+t.n%5000), fmt.Sprint("filter blob:limit=", t.n))
	}},
	{name: "tree-bomb-fetches", on: treeBomb, clients: 128, header: version2, lines: lines(uploadPack), body: func(t turn) []byte {
		return fetchOf(t.tip, fmt.Sprint("deepen ", 1+t.n%2), fmt.Sprint("filter tree:", 5+t.n))
	}},
	{name: "delta-chains", on: deltaChain, clients: 128, header: version2, lines: lines(uploadPack, "GET "+api+"/files/044"),
		body: func(t turn) []byte { return fetchOf(t.id) }},
	// Each client is an account of its own, which computes, and waits for memory.
	{name: "minted-tokens", on: deltaChain, needs: auth.Read, clients: 2000, minted: true, lines: lines("GET " + api + "/files/044")},
	{name: "fast-clones", on: large, clients: 64, header: version2, lines: lines(uploadPack), body: depthOne},
	{name: "slow-clones", on: large, clients: 2000, readRate: slowRate, header: version2, lines: lines(uploadPack), body: depthOne},
	{name: "slow-blob-readers", on: large, clients: 200, readRate: slowRate, header: version2, lines: lines(uploadPack),
		body: func(t turn) []byte { return fetchOf(t.id) }},
	// A server must not keep a body that it has yet to understand, even if it lacks the repository.
	{name: "reader-spools", on: large, clients: 8, unsent: 900 << 20, header: version2, lines: lines(uploadPack),
		body: same(func(turn) []byte { return bytes.Repeat([]byte("x"), 100<<20) })},
	{name: "gzip-bomb-fetches", clients: 128, header: version2 + gzipBody, lines: lines(uploadPack), body: same(func(t turn) []byte {
		start := bytes.TrimSuffix(v2("fetch", "want "+t.tip.String()), []byte(wire.Flush))
		return gzipped(start, bytes.Repeat(wire.AppendPacket(nil, "ofs-delta"), 1<<16), 300)
	})},
	{name: "empty-gzip", clients: 64, header: version2 + gzipBody, lines: lines(uploadPack, receivePack),
		body: same(func(turn) []byte { return append([]byte("\x1f\x8b\x08\x00\x00\x00\x00\x00\x00\x03"), emptyBlocks()...) })},
}

func depthOne(t turn) []byte { return fetchOf(t.tip, "deepen 1") }

// push is an attack that pushes.
func push(name string, clients, most int, body func(turn) []byte) *attack {
	return &attack{name: name, needs: auth.Write, clients: clients, most: most, lines: lines(receivePack), body: body}
}

var onPushes = []*attack{
	// One delta makes 512 MiB of 40 KB.
	push("amplification", 32, 2000, pushOf(func(b *builder) wire.ID {
		const size, copies = 40 << 10, 13_000
		b.delta(b.blob(noise(size)), size, size*copies, bytes.Repeat(copyRange(0, size), copies))
		return b.commit(b.tree())
	})),
	// These are 3 GB to rebuild and hash, and each is small enough to be held in memory.
	push("delta-bomb", 64, 2000, pushOf(func(b *builder) wire.ID {
		b.variants(b.blob(make([]byte, 30<<20)), 100)
		return b.commit(b.tree())
	})),
	push("deep-tree", 32, 2000, pushOf(func(b *builder) wire.ID { return b.commit(b.nest(100_000, 1, "")) })),
	push("tree-bomb-pushes", 64, 2000, pushOf(func(b *builder) wire.ID { return b.commit(b.nest(400, 10, "")) })),
	push("repeated-parents", 32, 2000, pushOf(func(b *builder) wire.ID {
		tip := b.commit(b.tree(), slices.Repeat([]wire.ID{b.commit(b.tree())}, 690_000)...)
		b.variants(tip, 120)
		return tip
	})),
	push("many-objects", 32, 64, pushOf(func(b *builder) wire.ID {
		for i := range 300_000 {
			b.blob(strconv.AppendInt(nil, int64(i), 36))
		}
		return b.commit(b.tree())
	})),
	push("large-pushes", 16, 64, pushOfNoise(8, 500_000)),
	push("small-pushes", 1000, 30_000, pushOfNoise(1, 100)),
	// The pack has one blob of one byte, which never comes.
	push("empty-deflate", 64, 0, same(func(t turn) []byte {
		return slices.Concat(commands(wire.ID{}, t.tip, badRefs+"x"), []byte("PACK\x00\x00\x00\x02\x00\x00\x00\x01\x31\x78\x9c"), emptyBlocks())
	})),
	{name: "gzip-bomb-pushes", needs: auth.Write, clients: 128, unsent: 1, header: gzipBody, lines: lines(receivePack), body: same(func(t turn) []byte {
		return gzipped(commands(wire.ID{}, t.tip, badRefs+"x"), make([]byte, 1<<20), 1024)
	})},
	push("ref-flood", 8, 16, func(t turn) []byte {
		return append(commands(wire.ID{}, t.tip, branches(t.n, 100_000)...), new(builder).pack()...)
	}),
	// Each client makes its refs, and then deletes them.
	push("mass-deletions", 4, 0, func(t turn) []byte {
		refs := branches(t.client, 66_000)
		if t.count%2 == 1 {
			return commands(t.tip, wire.ID{}, refs...)
		}
		return append(commands(wire.ID{}, t.tip, refs...), new(builder).pack()...)
	}),
}

func lfsBatch(name, header string) *attack {
	return &attack{
		name: name, on: largeLFS, clients: 64, readRate: deafRate,
		lines: lines("POST /{repo}.git/info/lfs/objects/batch"), header: lfsBody + header + "\r\n",
		body: same(func(turn) []byte {
			c := largeLFS.content()
			wanted := object{"oid": path.Base(c.lfsPath), "size": len(c.lfs)}
			return marshal(object{"operation": "download", "objects": slices.Repeat([]object{wanted}, 1000)})
		}),
	}
}

var onLFS = []*attack{
	// Each of the answer's thousand links may repeat one of these headers.
	lfsBatch("lfs-batch-echo", "Host: "+strings.Repeat("&", 30_000)),
	lfsBatch("lfs-token-echo", "Authorization: None "+strings.Repeat("<", 30_000)),
	{name: "lfs-last-byte", on: largeLFS, clients: 32, lines: lines("GET /{repo}.git{lfs}", "HEAD /{repo}.git{lfs}"),
		header: fmt.Sprintf("Range: bytes=%d-\r\n", 100<<20-1)},
	{name: "lfs-slow-readers", on: largeLFS, clients: 1000, readRate: slowRate, lines: lines("GET /{repo}.git{lfs}")},
	// These fail, and a server may wait for their bodies before it says so.
	{name: "lfs-drain", clients: 4100, unsent: 4_000_000, lines: lines(
		"GET /{repo}.git/info/lfs/objects/"+strings.Repeat("0", 64), "POST /{repo}.git/info/lfs/locks/verify",
	)},
	{name: "lfs-uploads", needs: auth.Write, clients: 64, most: 128, lines: lines("PUT /{repo}.git{lfs}"), body: func(turn) []byte { return noise(2 << 20) }},
}

var onReads = []*attack{
	{name: "events-page", on: manyBranches, clients: 200, readRate: deafRate, lines: lines("GET "+api+"/events", "GET "+console+"/log")},
	// Each reads one large event, and then waits for the next.
	{name: "idle-streams", on: manyTags, clients: 1000, lines: lines("GET " + api + "/events?stream=true")},
	// A token's holder can also come as a stranger, and so take two shares.
	{name: "two-accounts", on: markup, clients: 4000, lines: lines("GET "+api+"/events?stream=true", "GET "+console+"/log/live")},
	{name: "escaped-page", on: escapedNames, clients: 400, readRate: deafRate, lines: lines(
		"GET "+api+"/tree?limit=1000", "GET "+api+"/tree/?limit=1000", "GET "+console,
	)},
	{name: "wedged-lane", on: large, clients: 200, readRate: slowRate, lines: lines("GET "+api+"/files/large00000", "GET "+console+"/raw?path=large00001")},
	{name: "ref-searches", on: manyBranches, clients: 128, lines: lines(
		"GET "+api+"/refs?search=absent{n}&limit=1000", "GET "+api+"/refs/many/1", "GET "+console+"/branches", "GET "+console+"/tags",
	)},
	{name: "history-searches", on: history, clients: 128, lines: lines(
		"GET "+api+"/commits?path=stays&limit=1000", "GET "+api+"/commits/{id}", "GET "+api+"/diff?from=other&to={id}&merge_base=true",
		"GET "+console+"/commits?path=stays",
	)},
	{name: "diffs", on: shuffled, clients: 128, lines: lines("GET "+api+"/diff?to=main&limit=1000", "GET "+console+"/commits/{tip}")},
	{name: "blames", on: shuffled, clients: 128, lines: lines("GET "+api+"/blame/00.html", "GET "+api+"/blame/01.html?lines=1")},
	{name: "tree-bomb-reads", on: treeBomb, clients: 128, lines: lines(
		"GET "+api+"/diff?to=main&limit=1000", "GET "+api+"/archive", "GET "+console+"/commits/{tip}",
	)},
	{name: "comparisons", on: history, clients: 128, lines: lines(
		"GET "+api+"/compare?source={id}&target=other", "GET "+api+"/commits/1234567", "GET "+api+"/commits/{id}~99999",
		"GET "+console+"/compare?source={id}&target=other",
	)},
	{name: "searches", on: shuffled, clients: 128, lines: lines(
		"GET "+api+"/grep?pattern=(.*.)%7B300%7D$.", "GET "+api+"/grep?pattern=.&limit=1000", "GET "+api+"/diff?to=main&renames",
	)},
	{name: "tree-bomb-searches", on: treeBomb, clients: 128, lines: lines(
		"GET "+api+"/grep?pattern=absent", "GET "+api+"/tree?recursive&limit=1000", "GET "+api+"/diff?to=main&renames",
		"GET "+api+"/grep?pattern=absent&glob="+strings.Repeat("**/", 300)+"x*",
	)},
	{name: "archives", on: zeros, clients: 64, lines: lines("GET "+api+"/archive?format=tar.gz", "GET "+api+"/archive?format=zip")},
	{name: "bundles", on: manyBranches, clients: 128, lines: lines("GET " + api + "/bundle")},
	{name: "markdown", on: markup, clients: 128, lines: lines(
		"GET "+console, "GET "+console+"?path=code.html", "GET "+console+"?path=fences.md", "GET "+console+"?path=quotes.md", "GET "+console+"?path=tables.md",
	)},
}

var onChanges = []*attack{
	{name: "large-commits", needs: auth.Write, clients: 32, most: 200, lines: lines("POST " + api + "/commits"), body: func(t turn) []byte {
		edit := func(i int) object {
			return object{"path": fmt.Sprint(i, "/a/b/c/d/e/f/g/h"), "content": fmt.Sprint(t.n, " ", i)}
		}
		return marshal(object{"branch": badRefs + "x", "message": "message", "files": repeat(10_000, edit)})
	}},
	// A landing that changes no file records nothing, so the stacker merges each of these again.
	{name: "costly-landings", on: diverged, needs: auth.Write, clients: 128, lines: lines("POST " + api + "/merges"), body: func(t turn) []byte {
		return marshal(object{"source": "source", "target": landedOn, "strategy": "rebase", "dry_run": t.n%2 == 0})
	}},
	// Each reads the whole branch, to find that main's commit is in it.
	{name: "costly-reverts", on: diverged, needs: auth.Write, clients: 128, lines: lines("POST " + api + "/reverts"), body: func(t turn) []byte {
		return marshal(object{"commit": t.tip.String(), "base": t.tip.String(), "target": landedOn, "dry_run": t.n%2 == 0})
	}},
	// Each report adds to the checks of one commit.
	{name: "reported-checks", needs: auth.Admin, clients: 128, most: 5000, lines: lines("POST " + api + "/checks"), body: func(t turn) []byte {
		return marshal(object{"commit": t.tip.String(), "name": fmt.Sprint(t.n), "state": "failure", "url": "http://localhost:9/" + strings.Repeat("x", 2000)})
	}},
	{name: "waiting-landings", needs: auth.Write, clients: 128, lines: lines(
		"GET "+api+"/merges?limit=1000", "DELETE "+api+"/merges/"+badRefs+"{n}", "GET "+api+"/checks", "GET "+console+"/landings",
	)},
	// Each makes the one folder longer for the next.
	{name: "small-landings", on: landable, needs: auth.Write, clients: 1000, most: 10_000, lines: lines(receivePack), body: func(t turn) []byte {
		b := new(builder)
		tip := b.commit(b.tree(file(fmt.Sprintf("%x", noise(8)), b.blob(nil))), t.tip)
		return append(commands(wire.ID{}, tip, strings.Replace(landedOn, "heads", "for", 1)), b.pack()...)
	}},
	// This is as many values as a body may have, in the fewest bytes.
	{name: "json-bomb", needs: auth.Write, clients: 128, lines: lines("POST " + api + "/refs"),
		body: same(func(turn) []byte { return []byte(`{"updates":[{}` + strings.Repeat(",{}", 700_000) + "]}") })},
	// Idempotency keys take room that a subject's tokens share.
	{name: "shared-subject", needs: auth.Write, clients: 300, most: 30_000, lines: lines("POST " + api + "/refs"), body: func(t turn) []byte {
		return marshal(object{"updates": []object{{"ref": branches(t.n, 1)[0], "new": t.tip.String()}}, "idempotency_key": fmt.Sprint(t.n)})
	}},
	{name: "repository-flood", needs: auth.Write, clients: 256, most: 2000, lines: lines("POST /api/v1/repos", "PUT "+api+"-{n}"),
		body: func(t turn) []byte { return marshal(object{"name": fmt.Sprint(t.repo, "-", t.n)}) }},
	// This comes after the flood, which gives it something to list.
	{name: "usage", needs: auth.Admin, clients: 128, lines: lines("GET /api/v1/usage?limit=10000", "GET /-/usage?by=owner", "GET /-/hooks")},
	{name: "repository-lists", needs: auth.Read, clients: 128, lines: lines("GET /api/v1/repos?limit=1000", "GET /-/")},
	{name: "token-flood", needs: auth.Read, clients: 256, lines: lines("POST /api/v1/tokens"),
		body: func(t turn) []byte { return marshal(object{"repos": slices.Repeat([]string{t.repo}, 50)}) }},
	{name: "revocation-flood", needs: auth.Read, clients: 256, most: 5000, lines: lines("POST /api/v1/tokens/revoke"),
		body: func(t turn) []byte { return marshal(object{"id": fmt.Sprint(t.n)}) }},
	{name: "minted-revocations", needs: auth.Read, clients: 1000, most: 5000, minted: true, lines: lines("POST /api/v1/tokens/revoke"),
		body: func(t turn) []byte { return marshal(object{"id": fmt.Sprint(t.n)}) }},
	{name: "fork-flood", on: manyTags, needs: auth.Admin, clients: 128, most: 1000, lines: lines("POST "+api+"/forks", "GET "+api+"/forks?limit=1000"),
		body: func(t turn) []byte { return marshal(object{"name": fmt.Sprint(t.repo, "-", t.n)}) }},
	{name: "consent-flood", needs: auth.Admin, clients: 128, lines: lines(
		"POST "+api+"/bundle/consent?ticket=0123456789abcdef", "POST "+api+"/bundle/consent?ticket=0123456789abcdef&since=1",
	)},
	// Each replaces every ref with another.
	{name: "restores", needs: auth.Admin, clients: 8, most: 32, lines: lines("PUT " + api + "/bundle?since=any"), body: func(t turn) []byte {
		bundle := fmt.Appendf(nil, "# v2 git bundle\n%s refs/heads/main\n", t.tip)
		for i := range 100_000 {
			bundle = fmt.Appendf(bundle, "%s refs/tags/%d/%06d\n", t.tip, t.n, i)
		}
		return slices.Concat(bundle, []byte("\n"), seed.content().pack)
	}},
	// Each is ahead of the log, until that has skipped as far as it may, and so asks for an entry.
	{name: "skips", on: manyTags, needs: auth.Admin, clients: 128, most: 2000, lines: lines("POST " + api + "/skip"),
		body: func(t turn) []byte { return marshal(object{"above": min(int64(t.n)+1, 64) << 42}) }},
	{name: "maintenance", on: history, needs: auth.Admin, clients: 64, lines: lines("POST "+api+"/gc", "POST "+api+"/verify")},
	// Every other one names the tip, and is refused. The rest ban an id, and sweep.
	{name: "purges", on: history, needs: auth.Admin, clients: 64, most: 2000, lines: lines("POST " + api + "/purge"), body: func(t turn) []byte {
		return marshal(object{"objects": []string{[]string{fmt.Sprintf("%040x", t.n+1), fmt.Sprint(t.tip)}[t.n%2]}})
	}},
	{name: "settings", needs: auth.Admin, clients: 128, most: 5000, lines: lines("PATCH " + api + "/settings?since=any"), body: func(t turn) []byte {
		rule := func(i int) object { return object{"pattern": fmt.Sprint("a/", t.n, "/", i, "/*"), "no_force": true} }
		return marshal(object{"protections": repeat(64, rule)})
	}},
	// The hooks' address is the server's own discard port, so nobody else is called.
	{name: "hooks", needs: auth.Admin, clients: 128, most: 5000, lines: lines("POST "+api+"/hooks", "GET "+api+"/hooks", "DELETE "+api+"/hooks/{n}"),
		body: same(func(turn) []byte { return marshal(object{"url": "http://ci.invalid/", "ref": "never"}) })},
	{name: "dropped", needs: auth.Admin, clients: 64, most: 2000, lines: lines("GET "+api+"/audit", "GET "+api+"/dropped", "DELETE "+api+"/dropped?through=1")},
	{name: "deletions", needs: auth.Admin, clients: 64, most: 2000, body: same(func(turn) []byte { return []byte("{}") }), lines: lines(
		"DELETE "+api+"?since=any", "PUT "+api, "DELETE "+api+"?since=any", "GET "+api+"/deletions", "POST "+api+"/undelete",
	)},
}
