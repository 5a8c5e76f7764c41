package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
)

// logLookups run at once.
const logLookups = 16

const mayBeAlias = "they have the value of the other host's default branch, and may be symbolic refs to it, which only protocol v2 would show; " +
	"change them there, enable that protocol, or wait until the default branch has moved"

// An otherHost is a target that cannot refuse other pushes. So a value there is replaced only if the [pushRecord] or Kedge's log shows that it came from here.
type otherHost struct {
	*Mirror
	// gitRemote is listed and fetched from. Once the first listing has resolved it, it is the place that git push reaches.
	gitRemote
	pushes gitRemote
	// address is the URL that git push reaches.
	address string
	// head is the host's default branch.
	head string
	// aliases has the host's symbolic refs, and their targets. A push to one would change its target, so none is made.
	aliases map[string]string
	// doubtful may be aliases. Only protocol v2 names them, and namesAliases is nil until it matters whether the host speaks that.
	doubtful     map[string]bool
	namesAliases *bool
	// allowsMissingLFS says that the host is a Kedge that has asked for the option.
	allowsMissingLFS bool
	// recordNonce is that of the [pushRecord] that was last read or written, and unsaved says that this has changed since.
	recordNonce wal.Nonce
	unsaved     bool
	// listedAt is Kedge's position just before the host was listed.
	listedAt wal.Position
}

func newOtherHost(m *Mirror, at location) *otherHost {
	h := &otherHost{Mirror: m, pushes: m.newRemote("target", at), aliases: make(map[string]string)}
	m.pushed = newPushRecord()
	m.sender.deliver = func(ctx context.Context, _ contents, updates []wal.Update) (int64, error) {
		return h.push(ctx, updates)
	}
	return h
}

func (h *otherHost) defaultBranch() string { return h.head }

func (h *otherHost) withdraw(context.Context, bool) error { return nil }

func (h *otherHost) whyNotForce() string { return "" }

func (h *otherHost) hasExternalLFS() bool { return false }

// resolve follows url.*.pushInsteadOf, which git ls-remote would not.
func (h *otherHost) resolve(ctx context.Context) error {
	h.gitRemote = h.pushes
	fetched, errFetched := h.Mirror.cache.output(ctx, nil, "remote", "get-url", h.pushes.name)
	pushed, errPushed := h.Mirror.cache.output(ctx, nil, "remote", "get-url", "--push", h.pushes.name)
	if err := errors.Join(errFetched, errPushed); err != nil {
		return err
	}
	at, err := parseLocation(pushed)
	h.address = pushed
	h.folder = at.folder
	h.pushes.folder = at.folder
	if pushed != fetched {
		h.name = pushed
	}
	return err
}

func (h *otherHost) list(ctx context.Context, _ bool) (map[string]git.ID, error) {
	if h.name == "" {
		if err := h.resolve(ctx); err != nil {
			h.name = ""
			return nil, err
		}
	}
	described, err := h.from.describe(ctx)
	if err != nil {
		return nil, err
	}
	h.listedAt = described.Position
	if err := h.disownLostLog(ctx); err != nil {
		return nil, err
	}
	listed, err := h.gitRemote.list(ctx, 0)
	if err != nil && h.isMadeByPush(ctx, err) {
		return make(map[string]git.ID), nil
	} else if err != nil {
		return nil, fmt.Errorf("%w; the repository must exist there, and you must be allowed to read and write it", err)
	}
	named, err := h.gitRemote.list(ctx, 2)
	if err != nil {
		return nil, err
	}
	maps.DeleteFunc(listed.refs, func(_ string, id git.ID) bool { return id.IsZero() })
	if err := h.doubt(ctx, listed); err != nil {
		return nil, err
	}
	h.aliases = named.aliases
	h.head = listed.head.Name
	return listed.refs, nil
}

// isMadeByPush reports whether a host that has no such repository would take a first push, as a Kedge does.
func (h *otherHost) isMadeByPush(ctx context.Context, listing error) bool {
	if !noRepository.MatchString(listing.Error()) {
		return false
	}
	_, _, err := h.pushes.run(ctx, nil, "push", "--dry-run", "--no-verify", h.pushes.name, ":"+ImportRef)
	return err == nil
}

var noRepository = regexp.MustCompile(`(?i)(repository|project).* (not found|could not be found|does not exist)`)

// foreign takes a value for Kedge's if it is the last one that is known to have arrived, or the log shows that the ref has had it since.
// If someone else has changed a ref again, a value that Kedge has had since the last pass is a repair. An older one may be a rollback of their own change.
func (h *otherHost) foreign(ctx context.Context, p plan) ([]git.Ref, error) {
	suspects := p.without(func(ref git.Ref) bool {
		present := h.sender.target[ref.Name]
		return present.IsZero() || present == h.pushed.Written[ref.Name] || present == h.pushed.Foreign[ref.Name].Copied || h.aliases[ref.Name] != ""
	})
	if unknown := suspects.without(h.hasRecordOf); len(unknown) > 0 && !h.Adopt {
		return nil, &hold{refs: unknown, reason: "the work folder has no record of what was pushed, so lag cannot be told from a rollback on the other host; " +
			"give the --work-dir of the earlier passes, or look at those refs and give --adopt once, or give --force to replace them"}
	}
	var lookups errgroup.Group
	lookups.SetLimit(logLookups)
	ours := make([]bool, len(suspects))
	for i, ref := range suspects {
		present, written := h.sender.target[ref.Name], h.pushed.Written[ref.Name]
		theirs, wasForeign := h.pushed.Foreign[ref.Name]
		since := cmp.Or(theirs.At, h.lastSeen(ref.Name))
		if wasForeign && theirs.ID != present {
			since = cmp.Or(theirs.Last, max(theirs.At, h.lastSeen(ref.Name)))
		}
		lookups.Go(func() (err error) {
			ours[i], err = h.from.kedge.once(ctx, h.Repo, git.Ref{Name: ref.Name, ID: present}, since, written)
			return err
		})
	}
	err := lookups.Wait()
	var foreign []git.Ref
	for i, ref := range suspects {
		if !ours[i] {
			foreign = append(foreign, ref)
		}
	}
	return foreign, err
}

// claim records the verdict on each ref, so that no earlier value is lag any more.
func (h *otherHost) claim(_ context.Context, p plan, c consent) (plan, error) {
	if !h.claimed && len(h.Only) > 0 && len(h.ownedOf(h.from.refs)) == 0 {
		h.Progress("Warning: --only matches no ref of " + string(h.Repo))
	}
	if c.stranger {
		*h.memory = memory{}
		h.pushed = newPushRecord()
	}
	h.claimed = true
	h.unsaved = true
	h.source = h.sourceNow()
	h.pushed.Reached = h.from.cursor
	// --force judges no ref, and its consent must not outlast a push that is refused.
	isJudged := func(name string) bool {
		return h.owns(name) && (!c.force || h.sender.target[name] == h.from.refs[name])
	}
	written := maps.Clone(h.pushed.Written)
	maps.DeleteFunc(h.pushed.Written, func(name string, _ git.ID) bool { return isJudged(name) })
	maps.DeleteFunc(h.pushed.Foreign, func(name string, _ sighting) bool { return isJudged(name) && h.leftAlone[name] != changedAtTarget })
	for name, id := range h.sender.target {
		switch seen := h.pushed.Foreign[name]; {
		case !isJudged(name), h.aliases[name] != "":
		case h.leftAlone[name] != changedAtTarget:
			h.pushed.Written[name] = id
		case seen.ID != id:
			h.pushed.Foreign[name] = sighting{ID: id, At: h.from.cursor, Last: h.listedAt, Copied: cmp.Or(written[name], seen.Copied)}
		default:
			seen.Last = h.listedAt
			h.pushed.Foreign[name] = seen
		}
	}
	return p, h.beginRecord()
}

func (h *otherHost) noteWritten(name string, id git.ID) {
	h.unsaved = true
	h.pushed.Reached = h.from.cursor
	delete(h.pushed.Foreign, name)
	h.pushed.Written[name] = id
	if id.IsZero() {
		delete(h.pushed.Written, name)
	}
}

// send makes as few pushes as it can, as a user would. Only a long history that the host does not take whole goes in slices.
func (h *otherHost) send(ctx context.Context, refs plan) error {
	h.leaveAlone(refs.without(func(ref git.Ref) bool { return !h.doubtful[ref.Name] }), mayBeAlias)
	refs = refs.without(func(ref git.Ref) bool { return h.aliases[ref.Name] != "" || h.doubtful[ref.Name] })
	if len(refs) == 0 {
		h.noteAliases()
		return nil
	}
	// Many hosts take their first branch for the default one, and no later push can change that.
	if i := slices.IndexFunc(refs, h.sender.isDefaultBranch); i >= 0 && len(refs) > 1 && len(h.sender.target) == 0 {
		if err := h.send(ctx, refs[i:i+1]); err != nil {
			return err
		}
		refs = h.unsent(refs)
	}
	err := h.sender.push(ctx, contents{tips: idsOf(refs)}, refs...)
	if left := h.unsent(refs); err != nil && ctx.Err() == nil && len(idsOf(left)) > 0 {
		size, errSize := h.Mirror.cache.estimatePackSize(ctx, contents{tips: idsOf(left), known: h.sender.boundary(left, sampleTips)})
		if errSize == nil && size > h.SliceBytes {
			err = h.sender.sendAll(ctx, left)
		}
	}
	h.noteAliases()
	return err
}

// noteAliases gives each symbolic ref its target's value, and names those that then differ from the source.
func (h *otherHost) noteAliases() {
	for name, target := range h.aliases {
		h.sender.setTarget(name, h.sender.target[target])
		delete(h.leftAlone, name)
		if h.owns(name) && h.sender.target[name] != h.from.refs[name] {
			h.leftAlone[name] = "they are symbolic refs on the other host, so a push would change their targets; change them there, or give --except"
		}
	}
}

// doubt finds the branches that may be aliases of the default one, on a host that names none. They have had its value
// for as long as this process has known them. Only a write could tell, and that might take the default branch.
func (h *otherHost) doubt(ctx context.Context, listed listing) error {
	was := h.doubtful
	h.doubtful = make(map[string]bool)
	trunk := listed.refs[listed.head.Name]
	for name, id := range listed.refs {
		isNew := h.sender.target[name].IsZero() || listed.head.Name != h.head
		if id == trunk && name != listed.head.Name && isBranch(name) && h.owns(name) && (isNew || was[name]) {
			h.doubtful[name] = true
		}
	}
	if len(h.doubtful) > 0 && h.namesAliases == nil {
		traced := h.gitRemote
		traced.env = []string{"GIT_TRACE_PACKET=1"}
		_, trace, err := traced.run(ctx, nil, "-c", "protocol.version=2", "ls-remote", "--tags", "--", h.name)
		if err != nil {
			return cmp.Or(ctx.Err(), fmt.Errorf("%w: list %s again", errInterrupted, h.shown))
		}
		h.namesAliases = new(strings.Contains(trace, "< version 2"))
	}
	if h.namesAliases != nil && *h.namesAliases {
		clear(h.doubtful)
	}
	return nil
}

// wantsLFS offers the objects without having them. Git LFS then fails unless the host has them all.
func (h *otherHost) wantsLFS(ctx context.Context, needed pointers) (wanted []string, err error) {
	all := slices.Sorted(maps.Keys(needed))
	if dir, ok := h.gitDir(); ok {
		return slices.DeleteFunc(all, dir.hasLFS), nil
	}
	for oids := range slices.Chunk(all, lfsBatchObjects) {
		if err := h.pushes.lfs(ctx, "push", needed.only(oids)); isTransient(err) || ctx.Err() != nil {
			return nil, err
		} else if err != nil {
			wanted = append(wanted, oids...)
		}
	}
	return wanted, nil
}

// sendLFS downloads each object again. Git LFS takes any 200 for a stored object, even a gateway's page, and some hosts offer an upload for all.
func (h *otherHost) sendLFS(ctx context.Context, objects pointers) error {
	if err := h.pushes.lfs(ctx, "push", objects); err != nil {
		return err
	}
	if _, isLocal := h.gitDir(); isLocal {
		return nil
	}
	back := h.gitRemote
	proof := gitDir(h.Mirror.cache.path("lfs/proof"))
	back.lfsSettings = []string{"storage=lfs/proof/lfs", "transfer.maxretries=2"} // It would ask for an absent one for 40 s.
	defer os.RemoveAll(string(proof))
	// Uploads may have a URL of their own, which need not take downloads, and which the usual one need not follow at once.
	pushURL, err := h.Mirror.cache.output(ctx, nil, "config", "--default=", "lfs.pushurl")
	if err != nil {
		return err
	}
	absent := slices.Sorted(maps.Keys(objects))
	for _, back.lfsURL = range slices.Compact([]string{pushURL, ""}) {
		if len(absent) > 0 && !isTransient(err) {
			err = back.lfs(ctx, "fetch", objects.only(absent))
			absent = slices.DeleteFunc(absent, proof.hasLFS)
		}
	}
	switch {
	case len(absent) == 0:
		return nil
	case isTransient(err) || ctx.Err() != nil:
		return cmp.Or(err, ctx.Err())
	default: // The cause is not wrapped, since a host that has taken an upload is none without Git LFS.
		return fmt.Errorf("%s took the LFS object %s, and %w (%s); check any gateway in front of it", h.shown, absent[0], errNotServed, fmt.Sprint(err))
	}
}

// setDefaultBranch can do so only in a bare repository on this machine. Git's protocol has no way to, and a work tree's HEAD is its user's.
func (h *otherHost) setDefaultBranch(ctx context.Context) error {
	head := h.from.head
	h.defaultBranchToSet = ""
	if head == "" || head == h.head || !h.owns(head) {
		return nil
	}
	if dir, ok := h.gitDir(); ok {
		if bare, _ := dir.output(ctx, nil, "rev-parse", "--is-bare-repository"); bare == "true" {
			err := dir.run(ctx, nil, io.Discard, "symbolic-ref", "HEAD", head)
			if err == nil {
				h.head = head
			}
			return err
		}
	}
	if h.head == "" { // Its branch may have just arrived.
		if listed, err := h.gitRemote.list(ctx, 0); err != nil || listed.head.Name == head {
			return err
		}
	}
	h.defaultBranchToSet = head
	return nil
}

func (h *otherHost) settle(context.Context) error {
	h.noteAliases()
	return nil
}
