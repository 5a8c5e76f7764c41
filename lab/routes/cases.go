package routes

import (
	"regexp"
	"slices"
	"strings"
)

// A Case is one thing that a user waits for. Before, Run and Peer are scripts, whose lines are of three kinds:
//
//	METHOD PATH [BODY]   a request with the cluster's token
//	PAGES PATH           a GET, and one more for each next page
//	anything else        a command for sh, in the folder $work
//
// Each may use the variables in [bench.variables]. The "id" in the last answer is $id, and the position in a turn's first is $position.
type Case struct {
	Name string
	// Before is not timed. Peer has stock Git do the same work on the same disk, if it can.
	Before, Run, Peer string
	// Covers has the routes and commands that Run reaches without naming them.
	Covers []string
	// Once says that it takes too long to be repeated.
	Once bool
}

const (
	// newRepo makes $new, with one commit on main.
	newRepo = "PUT $newapi\n" + `POST $newapi/commits {"branch": "main", "message": "m", "files": [{"path": "f", "content": "$n"}]}` + "\n"
	// newBranch makes the branch $n.
	newBranch = `POST $api/commits {"branch": "$n", "message": "m", "files": [{"path": "$n", "content": "$n"}]}` + "\n"
	newHook   = `POST $newapi/hooks {"url": "http://ci.invalid/", "ref": "never"}` + "\n"
	// newGate is newRepo with a check that main requires, and the branch topic at $id.
	newGate = newRepo + `PATCH $newapi/settings {"protections": [{"pattern": "main", "required_checks": [{"name": "ci"}]}]}
		POST $newapi/commits {"branch": "topic", "message": "m", "files": [{"path": "g", "content": "$n"}]}` + "\n"
	newWait  = `POST $newapi/merges {"source": "topic", "target": "main", "wait_for_checks": true}` + "\n"
	newCheck = `POST $newapi/checks {"commit": "$id", "name": "ci", "state": "success"}` + "\n"
	// newLFS commits $objects files of 2 KiB to Git LFS.
	newLFS = `git init -q -b main . && git lfs install --local && git lfs track 'x*' && git remote add origin $newurl
		head -c $((objects * 2048)) /dev/urandom | split -a 4 -b 2048 && git add . && git commit -qm m` + "\n"
	lfsObjects = "/{owner}/{name}.git/info/lfs/objects/"
	// oneObject is the path of the LFS object "x".
	oneObject = "/$new.git/info/lfs/objects/2d711642b726b04401627ca9fbac32f5c8530fb1903cc4db02258717921a4881"
	stock     = "git -C $source "
)

// Cases has every route and command. The first loads the input.
var Cases = []Case{
	{Name: "import", Run: "kedge import $repo $source", Once: true},
	{Name: "gc", Run: "kedge repo gc $repo", Covers: []string{"POST /api/v1/repos/{owner}/{name}/gc"}, Once: true},

	{Name: "openapi", Run: "GET /api/v1/openapi.json"},
	{Name: "health", Run: "GET /healthz\nGET /readyz"},
	{Name: "metrics", Run: "GET /metrics"},
	{Name: "repos", Run: "GET /api/v1/repos?limit=50"},
	{Name: "repo", Run: "GET $api"},
	{Name: "settings", Run: "GET $api/settings"},
	{Name: "refs", Run: "PAGES $api/refs?limit=10000", Peer: stock + "for-each-ref"},
	{Name: "ref", Run: "GET $api/refs/$branch", Peer: stock + "rev-parse $branch"},
	{Name: "commit", Run: "GET $api/commits/$far", Peer: stock + "cat-file commit $far"},
	{Name: "commit-short", Run: "GET $api/commits/$short", Peer: stock + "log -1 $short"},
	{Name: "commit-far", Run: "GET $api/commits/$tip~$distance", Peer: stock + "rev-parse $tip~$distance"},
	{Name: "history", Run: "GET $api/commits?limit=1000", Peer: stock + "log -1000"},
	{Name: "history-path", Run: "GET $api/commits?path=$file", Peer: stock + "log -100 -- $file"},
	{Name: "tree", Run: "GET $api/tree\nGET $api/tree/$folder", Peer: stock + "ls-tree -l HEAD . $folder/"},
	{Name: "tree-recursive", Run: "PAGES $api/tree?recursive&limit=50000", Peer: stock + "ls-tree -r -l HEAD"},
	{Name: "file", Run: "GET $api/files/$file", Peer: stock + "cat-file blob HEAD:$file"},
	{Name: "blame", Run: "GET $api/blame/$file", Peer: stock + "blame --porcelain HEAD -- $file"},
	{Name: "diff", Run: "PAGES $api/diff?renames&limit=1000", Peer: stock + "diff HEAD~ HEAD"},
	{Name: "merge-base", Run: "GET $api/diff?from=$tip&to=$far&merge_base", Peer: stock + "merge-base --all $tip $far"},
	{
		Name: "compare-far", Run: "PAGES $api/compare?source=$tip&target=$far&limit=1000",
		Peer: stock + "rev-list --count --left-right $far...$tip\n" + stock + "diff -l0 $far...$tip",
	},
	{Name: "grep", Run: "PAGES $api/grep?pattern=nowhere_at_all", Peer: "! " + stock + "grep nowhere_at_all HEAD"},
	{Name: "archive", Run: "GET $api/archive", Peer: stock + "archive --format=tar.gz HEAD"},
	{Name: "archive-zip", Run: "GET $api/archive?format=zip", Peer: stock + "archive --format=zip HEAD"},
	{Name: "bundle", Run: "GET $api/bundle", Peer: stock + "bundle create -q - --all", Once: true},
	{Name: "kedge-clone", Run: "rm -rf c; kedge clone -q --depth 1 $url c", Peer: "rm -rf c; git clone -q --depth 1 $url c"},
	{Name: "events", Run: "GET $api/events?order=desc"},
	{Name: "at", Before: newBranch + `POST $api/refs {"updates": [{"ref": "$n-later", "new": "$tip"}]}`, Run: "GET $api/refs?at=$position"},

	{Name: "create", Run: "PUT $newapi"},
	{Name: "create-named", Run: `POST /api/v1/repos {"name": "$new"}`},
	{Name: "create-ref", Run: `POST $api/refs {"updates": [{"ref": "$n", "new": "$tip"}]}`},
	{Name: "create-commit", Run: newBranch},
	{
		Name: "merge", Before: newBranch + `POST $api/refs {"updates": [{"ref": "$n-far", "new": "$far"}]}`,
		Run: `POST $api/merges {"source": "$n-far", "target": "$n", "strategy": "merge"}`,
	},
	{Name: "revert", Before: newBranch, Run: `POST $api/reverts {"commit": "$id", "target": "$n"}`},
	{Name: "fork", Run: `POST $api/forks {"name": "$new"}`},
	{Name: "forks", Run: "GET $api/forks"},
	{Name: "set", Before: newRepo, Run: `PATCH $newapi/settings {"max_object_bytes": 1000000}`},
	{Name: "delete", Before: newRepo, Run: "DELETE $newapi?since=any"},
	{Name: "name", Run: "GET $api/name"},
	{Name: "deletions", Before: newRepo + "DELETE $newapi?since=any", Run: "GET $newapi/deletions"},
	{Name: "audit", Run: "GET $api/audit"},
	{Name: "dropped", Run: "GET $api/dropped"},
	{Name: "forget-dropped", Before: "PUT $newapi", Run: "DELETE $newapi/dropped?through=1"},
	{Name: "undelete", Before: newRepo + "DELETE $newapi?since=any", Run: "POST $newapi/undelete"},
	{Name: "skip", Before: "PUT $newapi", Run: `POST $newapi/skip {"above": 1000}`},
	{Name: "hook", Before: newRepo, Run: newHook},
	{Name: "check", Run: `POST $api/checks {"commit": "$tip", "name": "$n", "state": "success"}`},
	{Name: "checks", Run: "GET $api/checks?commit=$tip"},
	{Name: "wait", Before: newGate, Run: newWait},
	{Name: "waits", Run: "GET $api/merges"},
	{Name: "cancel-wait", Before: newGate + newWait, Run: "DELETE $newapi/merges/topic"},
	{Name: "hooks", Run: "GET $api/hooks"},
	{Name: "unhook", Before: newRepo + newHook, Run: "DELETE $newapi/hooks/$id"},
	{Name: "token", Run: `POST /api/v1/tokens {"access": "read"}`},
	{Name: "token-self", Run: "GET /api/v1/tokens/self"},
	{Name: "revoke", Before: `POST /api/v1/tokens {"access": "read"}`, Run: `POST /api/v1/tokens/revoke {"id": "$id"}`},
	{Name: "owner-hook", Run: `POST /api/v1/hooks {"repos": "$n/*", "url": "http://ci.invalid/"}` + "\nGET /api/v1/hooks\nDELETE /api/v1/hooks/$id"},
	{Name: "hook-commands", Run: `kedge hook add "$n/*" $server/healthz && kedge hook list "$n/*" | cut -d' ' -f1 | xargs kedge hook delete "$n/*"`},
	{Name: "usage", Run: "GET /api/v1/usage?repos=$repo"},
	{Name: "limits", Run: "GET /api/v1/limits"},

	{Name: "console-sign-in", Run: "GET /\nGET /-/sign-in\nGET /-/static/console.css\nPOST /-/sign-in token=$token\nPOST /-/sign-out"},
	{Name: "console-repos", Run: "GET /-/"},
	{Name: "console-admin", Run: "GET /-/usage?repos=$repo\nGET /-/hooks"},
	{Name: "console-cluster", Run: "GET /-/cluster\nGET /-/cluster/report"},
	{Name: "console-files", Run: "GET $console"},
	{Name: "console-file", Run: "GET $console?path=$file\nGET $console/raw?path=$file"},
	{Name: "console-landings", Run: "GET $console/landings"},
	{Name: "console-refs", Run: "GET $console/branches\nGET $console/tags"},
	{Name: "console-commits", Run: "GET $console/commits"},
	{Name: "console-commit", Run: "GET $console/commits/$tip"},
	{Name: "console-compare", Run: "GET $console/compare?source=$tip&target=$far"},
	{Name: "console-log", Run: "GET $console/log\nGET $console/log/live"},
	{Name: "repo-url", Run: "GET /$repo.git\nGET /$repo/package?go-get=1"},

	{
		Name: "git-ls-remote", Run: "git ls-remote $url", Peer: "git ls-remote file://$source",
		Covers: []string{"GET /{owner}/{name}.git/info/refs?service=git-upload-pack", "POST /{owner}/{name}.git/git-upload-pack"},
	},
	{Name: "git-ls-active", Run: "git ls-remote $url/active", Covers: []string{"POST /{owner}/{name}.git/active/git-upload-pack"}},
	{Name: "git-clone-1", Run: "git clone -q --depth 1 $url .", Peer: "git clone -q --depth 1 file://$source .", Once: true},
	{Name: "git-clone", Run: "git clone -q --mirror $url .", Peer: "git clone -q --mirror file://$source .", Once: true},
	{
		Name: "git-push", Before: "git init -q . && echo $n > f && git add f && git commit -qm m", Run: "git push -q $url HEAD:refs/heads/$n",
		Covers: []string{"GET /{owner}/{name}.git/info/refs?service=git-receive-pack", "POST /{owner}/{name}.git/git-receive-pack"},
	},
	{Name: "lfs-object", Run: "PUT " + oneObject + " x\nHEAD " + oneObject + "\nGET " + oneObject},
	{Name: "lfs-up", Before: newLFS, Run: "git lfs push origin main", Covers: []string{"POST " + lfsObjects + "batch"}},
	{Name: "lfs-up-64", Before: newLFS, Run: "git -c lfs.concurrenttransfers=64 lfs push origin main"},
	{Name: "lfs-down", Before: newLFS + "git push -q origin main && rm -r .git/lfs/objects", Run: "git lfs fetch origin main"},
	{Name: "lfs-import", Before: newLFS, Run: "kedge import $new ."},
	{Name: "lfs-export", Before: newLFS + "git push -q origin main", Run: "kedge export $new out"},

	{Name: "export", Run: "kedge export $repo out", Peer: "git clone -q --mirror $url .", Once: true},
	{Name: "mirror", Run: "kedge mirror $new $source", Once: true},
	{Name: "verify", Run: "kedge verify $repo", Peer: stock + "fsck --no-progress", Covers: []string{"POST /api/v1/repos/{owner}/{name}/verify"}, Once: true},
	{Name: "repair", Run: "env -u KEDGE_SERVER -u KEDGE_TOKEN kedge repair $repo --bucket $bucket --from .", Once: true},
	{
		Name: "replace", Before: `POST $api/forks {"name": "$new"}`, Run: "kedge import --replace $new $source", Once: true,
		Covers: []string{"PUT /api/v1/repos/{owner}/{name}/bundle", "POST /api/v1/repos/{owner}/{name}/bundle/consent"},
	},
	{Name: "log", Run: "kedge log $repo"},
	{Name: "log-ref", Run: "kedge log $repo --ref $branch"},
	{Name: "repo-create", Run: "kedge repo create $new"},
	{Name: "repo-list", Run: "kedge repo list"},
	{Name: "repo-show", Run: "kedge repo show $repo"},
	{Name: "repo-set", Before: newRepo, Run: "kedge repo set $new max_object_bytes=1000000"},
	{Name: "repo-fork", Run: "kedge repo fork $repo $new"},
	{Name: "repo-forks", Run: "kedge repo forks $repo"},
	{Name: "repo-delete", Before: newRepo, Run: "kedge repo delete $new"},
	{Name: "repo-undelete", Before: newRepo + "DELETE $newapi?since=any", Run: "kedge repo undelete $new"},
	{
		Name: "repo-restore", Run: "kedge repo restore $repo $n",
		Before: `POST $api/refs {"updates": [{"ref": "$n", "new": "$tip"}]}
			POST $api/refs {"updates": [{"ref": "$n", "old": "$tip", "delete": true}]}`,
	},
	{
		Name: "repo-purge", Run: "kedge repo purge $new $(printf secret-$n | git hash-object --stdin)", Covers: []string{"POST /api/v1/repos/{owner}/{name}/purge"},
		Before: `POST $api/forks {"name": "$new"}
			POST $newapi/commits {"branch": "$n", "message": "m", "files": [{"path": "$n", "content": "secret-$n"}]}
			POST $newapi/refs {"updates": [{"ref": "$n", "old": "$id", "delete": true}]}`,
	},
	{Name: "check-report", Run: "kedge check report $repo $tip $n success"},
	{Name: "check-list", Run: "kedge check list $repo $tip"},
	{Name: "landing-add", Before: newGate + newCheck, Run: "kedge landing add $new topic main --follow"},
	{Name: "revert-command", Before: newGate, Run: "kedge revert $new $id topic"},
	{Name: "landing-list", Before: newGate + newWait, Run: "kedge landing list $new"},
	{Name: "landing-candidates", Before: newGate, Run: "kedge landing candidates $new main"},
	{Name: "landing-cancel", Before: newGate + newWait, Run: "kedge landing cancel $new topic"},
	{Name: "token-mint", Run: "kedge token mint --access read"},
	{Name: "token-revoke", Before: `POST /api/v1/tokens {"access": "read"}`, Run: "kedge token revoke -- $id"},
	{Name: "subject-revoke", Run: "kedge token revoke --subject $n", Once: true},
	{Name: "owner-suspend", Run: "kedge owner suspend $n && kedge owner show $n && kedge owner resume $n", Covers: []string{"GET /api/v1/owners/{owner}", "PATCH /api/v1/owners/{owner}"}},
	{Name: "owner-export", Before: "kedge repo fork $repo $n/a", Run: "kedge owner export $n out", Once: true},
	{Name: "owner-delete", Before: "kedge repo create $n/a && kedge owner suspend $n", Run: "kedge owner delete $n"},
	{Name: "usage-command", Run: "kedge usage $repo"},
	{Name: "set-limits", Run: "kedge limits owner:$n repositories=1000", Covers: []string{"PATCH /api/v1/limits"}},
	{Name: "audit-command", Run: "kedge audit $repo --ref main"},
	{Name: "bucket-audit", Run: "kedge bucket audit $bucket"},
	{Name: "bucket-format", Run: "kedge bucket format $bucket"},
	{Name: "bucket-promote", Before: "kedge bucket copy $bucket file://$PWD/promoted", Run: "kedge bucket promote file://$PWD/promoted", Once: true},
	{Name: "bucket-check", Run: "kedge bucket check $bucket", Once: true},
	{Name: "bucket-copy", Run: "kedge bucket copy $bucket file://$PWD/copy-$n", Once: true},
	{Name: "sweep", Run: "kedge repo sweep --rate 1000", Covers: []string{"POST /api/v1/sweep"}, Once: true},
}

// Untimed has the routes and commands that no case can time, and why.
var Untimed = map[string]string{
	"kedge dev":                "it runs until it is stopped, and is what the cases are sent to",
	"kedge serve":              "kedge dev runs it, and kedge-lab cold times its start",
	"kedge store":              "kedge dev runs it",
	"kedge bucket take-back":   "it refuses unless the bucket has lost a key",
	"kedge bucket resume":      "it refuses unless the bucket has been rolled back",
	"kedge bucket begin-again": "it refuses unless the bucket has lost an index",
	"GET /-/":                  "it only says that there is no such page",
}

var (
	examples = strings.NewReplacer("$api", "/api/v1/repos/a/b", "$newapi", "/api/v1/repos/a/b", "$console", "/-/repos/a/b", "$repo", "a/b", "$new", "a/b", "PAGES", "GET")
	// wildcard finds those of a route's pattern, once that has been quoted.
	wildcard = regexp.MustCompile(`\\\{[^}]*\}`)
)

// IsTimed reports whether a case has a route, given by its pattern, or a command such as "kedge repo gc".
func IsTimed(entry string) bool {
	pattern := wildcard.ReplaceAllStringFunc(regexp.QuoteMeta(entry), func(name string) string {
		switch {
		case strings.Contains(name, "$"):
			return ""
		case strings.Contains(name, "."):
			return `[^? \n]+`
		}
		return `[^/? \n]+`
	})
	names := regexp.MustCompile(`(?m)(^|\s)` + pattern + `($|[?& ])`)
	return slices.ContainsFunc(Cases, func(c Case) bool {
		return slices.Contains(c.Covers, entry) || names.MatchString(examples.Replace(c.Run))
	})
}
