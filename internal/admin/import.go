package admin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/url"
	"os"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/ingest"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/push"
)

// ImportRef is [wal.ImportRef].
const ImportRef = wal.ImportRef

const (
	// batchRefs bounds the refs of one push.
	batchRefs = 20_000
	// Of the tips that have arrived, Git is told of the last recentTips and of as many others. It takes a sixth of a second to read
	// sampleTips, so it is given that many only if they might spare a pack of over smallPackBytes, or an LFS object.
	recentTips     = 500
	sampleTips     = 10_000
	smallPackBytes = 16 << 20
	// A slice starts at firstSliceCommits, and grows by up to sliceGrowth a step.
	firstSliceCommits = 256
	sliceGrowth       = 4
	// namesPerOption is how many ids fit in a push option.
	namesPerOption = 24
)

// ImportOptions describe an import.
type ImportOptions struct {
	Repo wal.Repo
	// From is a folder, or whatever git can fetch.
	From string
	// WorkDir is for temporary packs, and for the mirror of a URL.
	WorkDir string
	// SliceBytes is the size to aim for in one push.
	SliceBytes int64
	// Force lets the source replace refs that have other values.
	Force bool
	// Replace gives a repository that exists exactly the source's refs, as one change.
	Replace bool
	// Again is the position of the last restore, if its source is meant to be restored a second time.
	Again wal.Position
	// Admit lists the object ids and the checks to waive.
	Admit    []string
	Progress func(string)
	// GitOutput is where git may show the progress of fetching a URL.
	GitOutput io.Writer
}

// Imported says what one run of an import did.
type Imported struct {
	Repo          wal.Repo `json:"repo"`
	DefaultBranch string   `json:"default_branch,omitempty"`
	Refs          int      `json:"refs"`
	Pushes        int      `json:"pushes"`
	SentBytes     int64    `json:"sent_bytes"`
	LFSObjects    int      `json:"lfs_objects"`
	// Diverged has the refs that were left alone, because the source has moved them in a way that would drop a commit,
	// or because another ref is in their way.
	Diverged []string `json:"diverged,omitempty"`
	// LFSMissing has the LFS objects that the refs need, and that neither the source nor the server has.
	LFSMissing []string `json:"lfs_missing,omitempty"`
	// Reserved has the source's own refs that were left out, since only servers may write their names.
	Reserved []string `json:"reserved,omitempty"`
	// Replaced is nil unless the import was to replace.
	Replaced *Replacement `json:"replaced,omitempty"`

	// clashes says that another ref is in the way of one of Diverged.
	clashes bool
}

// Import copies a repository's refs, and all that they reach, by ordinary
// pushes. It deletes no ref, and without Force only moves them forward. Its only state is the refs that have
// arrived, so to resume it, or to follow the source, is to run it again.
// With Replace it is a restore instead (replace.go).
func (r *Remote) Import(ctx context.Context, o ImportOptions) (Imported, error) {
	if err := os.MkdirAll(o.WorkDir, 0o700); err != nil {
		return Imported{}, err
	}
	from, err := openSource(ctx, o)
	if err != nil {
		return Imported{}, err
	}
	if from.locked != nil {
		defer from.locked.Close()
	}
	m := &importer{ImportOptions: o, remote: r.patient(), source: from, done: Imported{Repo: o.Repo}}
	for _, ref := range from.refs {
		if !wal.IsReserved(ref.Name) {
			m.wanted = append(m.wanted, ref)
		} else if !wal.IsServersRef(ref.Name) {
			m.done.Reserved = append(m.done.Reserved, ref.Name)
		}
	}
	m.deliver = m.inPacks(func(ctx context.Context, updates []wal.Update, pack *io.SectionReader) error {
		return m.remote.push(ctx, o.Repo, updates, append(admitOptions(o.Admit), m.aliasOptions(updates, m.wants)...), pack)
	})
	m.vouches = true
	m.done.Refs = len(m.wanted)
	if m.done.Refs == 0 {
		return m.done, errors.New("the source has no refs; to make an empty repository, use kedge repo create")
	}
	for _, ref := range m.wanted {
		if err := git.CheckRefName(ref.Name); err != nil {
			return m.done, fmt.Errorf("%w; delete it from %s with git update-ref -d, and import that folder", err, from.gitDir)
		}
	}
	if err := retry(ctx, o.Progress, func() int { return 0 }, m.checkFormat); err != nil {
		return m.done, err
	}
	if !isBranch(from.defaultBranch) {
		from.defaultBranch = ""
	}
	if !slices.ContainsFunc(m.wanted, m.isDefaultBranch) {
		o.Progress("Warning: the source's HEAD is detached, or its branch has no commit; to choose a default branch, see kedge repo set")
		if err := retry(ctx, o.Progress, func() int { return 0 }, m.weighUnbornHead); err != nil {
			return m.done, err
		}
	}
	if err := retry(ctx, o.Progress, func() int { return 0 }, m.skipOldPositions); err != nil {
		return m.done, err
	}
	if o.Replace {
		err = m.replace(ctx)
	} else if err = retry(ctx, o.Progress, func() int { return m.done.Pushes + m.done.LFSObjects }, m.attempt); err == nil {
		err = retry(ctx, o.Progress, func() int { return 0 }, m.carryBans)
	}
	if err == nil && from.locked != nil {
		err = os.RemoveAll(string(from.gitDir))
	}
	return m.done, err
}

type importer struct {
	ImportOptions
	remote  *Remote
	source  *source
	wanted  []git.Ref
	done    Imported
	deliver delivery

	// target is the repository's refs, and known is those of their values that
	// the source has too. Pushes leave out the objects that those reach.
	target map[string]git.ID
	known  map[git.ID]bool
	// sliceRef is [ImportRef], unless that clashes with another ref.
	sliceRef string
	// parts is the objects that the target has under [importer.partRef].
	parts []git.ID
	// recent is the tips that were pushed last.
	recent []git.ID
	// vouches says that each push vouches for the aliases that are wanted, unasked.
	vouches bool
	// wantedNames has the names of wanted, once an alias has called for them.
	wantedNames map[string]bool
	// left counts the wanted refs that the target lacks.
	left int
	// begun says that the target had a branch before this run.
	begun *bool
	// seen, unless zero, is a position of the repository for which the LFS objects are meant.
	seen wal.Position
}

// weighUnbornHead decides what a HEAD with no commit is worth. It may be a default branch that was reserved or deleted, whose place
// no other may take. But git init leaves one too, so it never displaces what the repository has.
func (m *importer) weighUnbornHead(ctx context.Context) error {
	if m.source.defaultBranch == "" {
		return nil
	}
	if described, err := m.remote.Describe(ctx, string(m.Repo)); err == nil {
		branches, err := m.remote.Refs(ctx, string(m.Repo), url.Values{"prefix": {"refs/heads/"}, "limit": {"1"}})
		if err != nil {
			return err
		}
		if len(branches.Refs) > 0 || described.DefaultBranch != git.DefaultBranch {
			m.source.defaultBranch = ""
			return nil
		}
	} else if !isNotFound(err) {
		return err
	}
	// Nobody chose master for a repository that was made by git init, and then given main.
	hasMain := slices.ContainsFunc(m.wanted, func(ref git.Ref) bool { return ref.Name == git.DefaultBranch })
	if m.source.defaultBranch == "refs/heads/master" && hasMain {
		exported, err := m.source.setting(ctx, exportedKey)
		if err != nil {
			return err
		}
		if exported == "" {
			m.source.defaultBranch = git.DefaultBranch
		}
	}
	return nil
}

// survey returns the refs that are to be pushed.
func (m *importer) survey(ctx context.Context, force bool) (missing []git.Ref, err error) {
	if m.target, err = m.remote.listAll(ctx, m.Repo); err != nil {
		return nil, err
	}
	if err := m.weighTarget(ctx); err != nil {
		return nil, err
	}
	return m.missing(ctx, force)
}

// weighTarget finds what the target's refs spare a push, and what an earlier run left among them.
func (m *importer) weighTarget(ctx context.Context) (err error) {
	if m.known, err = m.source.existing(ctx, slices.Collect(maps.Values(m.target))); err != nil {
		return err
	}
	m.chooseSliceRef()
	m.parts = nil
	for name, id := range m.target {
		if strings.HasPrefix(name, m.sliceRef) && name == m.partRef(id) {
			m.parts = append(m.parts, id)
		}
	}
	return nil
}

func (m *importer) attempt(ctx context.Context) error {
	missing, err := m.survey(ctx, m.Force)
	if err != nil {
		return err
	}
	m.left = len(missing)
	if len(m.target) > 0 && m.left > 0 {
		m.Progress(fmt.Sprintf("Carrying on: %d of %d refs are left", m.left, len(m.wanted)))
	}
	if m.begun == nil {
		m.begun = new(slices.ContainsFunc(slices.Collect(maps.Keys(m.target)), isBranch))
	}
	// Otherwise the first branch to arrive would be the default one until the end, or for good if that never comes.
	if !*m.begun && m.source.defaultBranch != "" && !slices.ContainsFunc(m.wanted, m.isDefaultBranch) {
		if err := m.remote.reserveDefaultBranch(ctx, m.Repo, m.source.defaultBranch); err != nil {
			return err
		}
	}
	// LFS objects go before the pointers to them, as in any push.
	if err := m.sendLFSObjects(ctx); err != nil {
		return err
	}
	if err := m.sendAll(ctx, missing); err != nil {
		return ifOvertaken(err)
	}
	if err := m.deleteOwnRefs(ctx); err != nil {
		return ifOvertaken(err)
	}
	if m.done.Pushes > 0 {
		err = m.checkRefs(ctx)
	} else {
		err = m.checkUndamaged(ctx)
	}
	if err != nil {
		return err
	}
	if err := m.checkLFS(ctx); err != nil {
		return err
	}
	leftOut := m.target[m.source.defaultBranch].IsZero() && slices.Contains(m.done.Diverged, m.source.defaultBranch)
	if m.source.defaultBranch == "" || leftOut {
		return nil
	}
	m.done.DefaultBranch = m.source.defaultBranch
	return m.remote.setDefaultBranch(ctx, m.Repo, m.source.defaultBranch)
}

// ifOvertaken has an attempt begin again if another process has moved a ref first, as one that copies the same source does.
func ifOvertaken(err error) error {
	if errors.Is(err, errRefused) && isMoved(err.Error()) {
		return fmt.Errorf("%w: %s", errInterrupted, err.Error())
	}
	return err
}

// sendAll sends a default branch that is new first. Most other refs then add little to it. A ref with no value is deleted.
func (m *importer) sendAll(ctx context.Context, missing []git.Ref) error {
	if i := slices.IndexFunc(missing, m.isDefaultBranch); i >= 0 && m.target[missing[i].Name].IsZero() {
		if err := m.sendRef(ctx, missing[i]); err != nil {
			return err
		}
		missing = slices.Delete(missing, i, i+1)
	}
	for _, group := range m.byNamesakes(missing) {
		for batch := range slices.Chunk(group, batchRefs) {
			if err := m.sendRefs(ctx, batch); err != nil {
				return err
			}
		}
	}
	return nil
}

// boundary returns known objects at which Git may stop when it looks for what some refs add. Git reads each of
// them every time, so of very many it gets the likeliest and a sample. That can only make a pack larger.
func (m *importer) boundary(refs []git.Ref, sample int) map[git.ID]bool {
	chosen := make(map[git.ID]bool)
	likely := slices.Concat([]git.ID{m.target[m.source.defaultBranch], m.target[m.sliceRef]}, m.recent, m.parts)
	for _, ref := range refs {
		likely = append(likely, ref.ID, m.target[ref.Name])
	}
	for _, id := range likely {
		if m.known[id] {
			chosen[id] = true
		}
	}
	bound := len(chosen) + sample
	for id := range m.known {
		if len(chosen) == bound {
			break
		}
		chosen[id] = true
	}
	return chosen
}

func (m *importer) isDefaultBranch(ref git.Ref) bool { return ref.Name == m.source.defaultBranch }

// sendRefs halves the refs until they fit into a push.
func (m *importer) sendRefs(ctx context.Context, refs []git.Ref) error {
	all := contents{tips: idsOf(refs), known: m.boundary(refs, recentTips)}
	size, err := m.source.estimatePackSize(ctx, all)
	if size > min(smallPackBytes, m.SliceBytes) && len(all.known) < len(m.known) {
		all.known = m.boundary(refs, sampleTips)
		size, err = m.source.estimatePackSize(ctx, all)
	}
	switch {
	case err != nil:
		return err
	case size == 0:
		return m.pushWanted(ctx, contents{}, refs...)
	case size <= m.SliceBytes:
		if err := m.pushWanted(ctx, all, refs...); !isTooLarge(err) {
			return err
		}
	}
	if len(refs) == 1 {
		return m.sendRef(ctx, refs[0])
	}
	if err := m.sendRefs(ctx, refs[:len(refs)/2]); err != nil {
		return err
	}
	return m.sendRefs(ctx, refs[len(refs)/2:])
}

// sendRef pushes a long history in slices, moving [ImportRef] along the ref's
// first parents. The last slice updates the ref itself.
func (m *importer) sendRef(ctx context.Context, ref git.Ref) error {
	known := m.boundary([]git.Ref{ref}, sampleTips)
	commits, err := m.source.firstParents(ctx, ref.ID, known)
	if err != nil {
		return err
	}
	for sent, step := 0, firstSliceCommits; ; {
		step = min(step, len(commits)-sent)
		send, next := m.pushWanted, ref
		if sent+step < len(commits) {
			send, next = m.push, git.Ref{Name: m.sliceRef, ID: commits[sent+step-1]}
		}
		slice := contents{tips: []git.ID{next.ID}, known: known}
		size, err := m.source.estimatePackSize(ctx, slice)
		if err != nil {
			return err
		}
		if size <= m.SliceBytes*3/2 || step <= 1 {
			if step <= 1 {
				err = m.sendOne(ctx, next.ID, known, func(c contents) error { return send(ctx, c, next) })
			} else if err = send(ctx, slice, next); isTooLarge(err) {
				step /= 2
				continue
			}
			known[next.ID] = true
			sent += step
			if err != nil || sent == len(commits) {
				return err
			}
			m.Progress(fmt.Sprintf("%s: %d of %d commits, %s sent", ref.Name, sent, len(commits), m.sentSoFar()))
		}
		step = max(1, int(float64(step)*min(sliceGrowth, float64(m.SliceBytes)/float64(size))))
	}
}

// isTooLarge reports whether a push was refused for what it would cost the server,
// which the size of its pack does not tell.
func isTooLarge(err error) bool {
	return errors.Is(err, errRefused) && strings.Contains(err.Error(), ingest.InParts)
}

func (m *importer) sentSoFar() string { return humanize.IBytes(uint64(m.done.SentBytes)) }

func (m *importer) pushWanted(ctx context.Context, c contents, refs ...git.Ref) error {
	if err := m.push(ctx, c, refs...); err != nil {
		return err
	}
	m.left -= len(refs)
	m.Progress(fmt.Sprintf("%d of %d refs, %s sent", len(m.wanted)-m.left, len(m.wanted), m.sentSoFar()))
	return nil
}

func admitOptions(admit []string) (options []string) {
	for names := range slices.Chunk(admit, namesPerOption) {
		options = append(options, push.AdmitOption+strings.Join(names, ","))
	}
	return options
}

// The contents of a pack are the objects that its tips reach and known does not.
type contents struct {
	tips     []git.ID
	known    map[git.ID]bool
	noDeltas bool
}

// A delivery makes one push, and returns the size of its pack.
type delivery func(ctx context.Context, c contents, updates []wal.Update) (int64, error)

// inPacks returns the delivery to a Kedge. The pack goes to a file first, since Git can pause for longer than a server waits for a client.
func (m *importer) inPacks(push func(context.Context, []wal.Update, *io.SectionReader) error) delivery {
	return func(ctx context.Context, c contents, updates []wal.Update) (int64, error) {
		pack, err := os.CreateTemp(m.WorkDir, "pack")
		if err != nil {
			return 0, err
		}
		defer pack.Close()
		_ = os.Remove(pack.Name()) // Once unlinked, it cannot outlive the process.
		if len(c.tips) == 0 {
			_, err = io.Copy(pack, emptyPack(updates))
		} else {
			err = m.source.writePack(ctx, pack, c)
		}
		if err != nil {
			return 0, err
		}
		size, err := pack.Seek(0, io.SeekEnd)
		if err != nil {
			return 0, err
		}
		return size, pushPatiently(ctx, func() error { return push(ctx, updates, io.NewSectionReader(pack, 0, size)) })
	}
}

// push updates refs, and sends their objects.
func (m *importer) push(ctx context.Context, c contents, refs ...git.Ref) error {
	updates := make([]wal.Update, len(refs))
	for i, ref := range refs {
		updates[i] = wal.Update{Name: ref.Name, Old: m.target[ref.Name], New: ref.ID}
	}
	size, err := m.deliver(ctx, c, updates)
	if err != nil {
		return err
	}
	m.done.Pushes, m.done.SentBytes = m.done.Pushes+1, m.done.SentBytes+size
	for _, ref := range refs {
		m.setTarget(ref.Name, ref.ID)
	}
	for _, id := range c.tips {
		m.known[id] = true
	}
	m.recent = append(m.recent, c.tips...)
	m.recent = m.recent[max(0, len(m.recent)-recentTips):]
	return nil
}

func (m *importer) setTarget(name string, id git.ID) {
	m.target[name] = id
	if id.IsZero() {
		delete(m.target, name)
	}
}
