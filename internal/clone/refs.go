package clone

import (
	"cmp"
	"context"
	"fmt"
	"net/url"
	"os"
	"slices"
	"strings"

	"kedge.dev/kedge/internal/clone/indexpack"
	"kedge.dev/kedge/internal/git"
)

// localName returns the clone's name for one of the server's branches or tags.
func (j *job) localName(name string) string {
	if branch, ok := strings.CutPrefix(name, branches); ok {
		return remotes + j.origin + "/" + branch
	}
	return name
}

// configure writes all that does not need the objects.
func (j *job) configure(ctx context.Context, p plan) error {
	var commands [][]string
	set := func(name, value string) { commands = append(commands, []string{"config", "--", name, value}) }
	if j.filter != "" {
		set("core.repositoryformatversion", "1")
		set("remote."+j.origin+".promisor", "true")
		set("remote."+j.origin+".partialclonefilter", j.filter)
		// Unlike the remote's own settings, this outlasts git remote remove. Git then stops before it tries to check out a file that it lacks.
		set("extensions.partialclone", j.origin)
	}
	if j.NoTags {
		set("remote."+j.origin+".tagOpt", "--no-tags")
	}
	if p.fetched != "" {
		set("remote."+j.origin+".fetch", "+"+p.fetched+":"+j.localName(p.fetched))
	}
	if branch, ok := strings.CutPrefix(p.branch, branches); ok {
		set("branch."+branch+".remote", j.origin)
		set("branch."+branch+".merge", p.branch)
		if rebase := j.config["branch.autosetuprebase"]; rebase == "always" || rebase == "remote" {
			set("branch."+branch+".rebase", "true")
		}
		commands = append(commands, []string{"symbolic-ref", "HEAD", p.branch})
	}
	if j.RecurseSubmodules {
		set("submodule.active", ".")
		if j.config.isOn("submodule.stickyrecursiveclone") {
			set("submodule.recurse", "true")
		}
	}
	if err := j.git.run(ctx, commands...); err != nil {
		return err
	}
	return j.setSparse(ctx)
}

func (j *job) writeRefs(ctx context.Context, p plan, objects *indexpack.Pack, shallow map[git.ID]bool) error {
	var refs []git.Ref
	for _, ref := range slices.Concat(p.refs, p.followed) {
		kind := objects.Type(ref.ID)
		if strings.HasPrefix(ref.Name, branches) && kind != git.TypeCommit {
			return fmt.Errorf("the server's branch %q is a %s", ref.Name, kind)
		}
		if kind != 0 {
			refs = append(refs, git.Ref{Name: j.localName(ref.Name), ID: ref.ID})
		}
	}
	if err := j.writeShallow(shallow, objects); err != nil {
		return err
	}
	if err := j.createRefs(ctx, refs); err != nil {
		return err
	}
	var commands [][]string
	message := "clone: from " + withoutPassword(j.URL)
	if p.defaultBranch != "" {
		commands = append(commands, []string{"symbolic-ref", "-m", message, j.localName(branches + "HEAD"), j.localName(p.defaultBranch)})
	}
	if !j.commit.IsZero() {
		update := []string{"update-ref", "-m", message}
		if p.branch == "" {
			update = append(update, "--no-deref")
		}
		commands = append(commands, append(update, "HEAD", j.commit.String()))
	}
	return j.git.run(ctx, commands...)
}

func (j *job) writeShallow(shallow map[git.ID]bool, objects *indexpack.Pack) error {
	var lines []string
	for id := range shallow {
		if objects.Type(id) == git.TypeCommit {
			lines = append(lines, id.String()+"\n")
		}
	}
	if len(lines) == 0 {
		return nil
	}
	slices.Sort(lines)
	return os.WriteFile(j.gitPath("shallow"), []byte(strings.Join(lines, "")), 0o666)
}

// createRefs writes packed-refs itself, since git update-ref would make two files for each ref.
func (j *job) createRefs(ctx context.Context, refs []git.Ref) error {
	slices.SortFunc(refs, func(a, b git.Ref) int { return cmp.Compare(a.Name, b.Name) })
	refs = slices.Compact(refs)
	if cmp.Or(j.config["extensions.refstorage"], "files") != "files" {
		commands := []byte{}
		for _, ref := range refs {
			commands = fmt.Appendf(commands, "create %s %s\n", ref.Name, ref.ID)
		}
		_, err := j.git.output(ctx, commands, "update-ref", "--stdin")
		return err
	}
	packed := []byte("# pack-refs with: sorted \n")
	for _, ref := range refs {
		packed = append(append(append(ref.ID.AppendHex(packed), ' '), ref.Name...), '\n')
	}
	return os.WriteFile(j.gitPath("packed-refs"), packed, 0o666)
}

func withoutPassword(address string) string {
	u, err := url.Parse(address)
	if err != nil {
		return address[strings.LastIndexByte(address, '@')+1:]
	}
	if u.User == nil {
		return address
	}
	u.User = nil
	return u.String()
}
