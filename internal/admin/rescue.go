package admin

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/scratch"
	"kedge.dev/kedge/internal/repo/rescue"
	"kedge.dev/kedge/internal/server/api"
)

// UnprovenFile is a rescue's input for git update-ref --stdin. An import does not read it.
const UnprovenFile = "unproven-refs"

// LeftOut is what an export lacks.
type LeftOut struct {
	LostFiles []string `json:"lost_files,omitempty"`
	// Refs maps the names of those that lack an object to their values.
	Refs map[string]string `json:"refs,omitempty"`
	// Log has the lost parts of the log. Any ref that they changed is absent or has another value.
	Log []string `json:"log,omitempty"`
	// Doubtful maps the refs whose values were guessed to all those that they may have. Zeros stand for no ref.
	Doubtful map[string][]string `json:"doubtful,omitempty"`
	// Unproven counts the refs that are only in [UnprovenFile], since their values are guesses, or they may be those of an earlier repository of the name.
	Unproven int `json:"unproven,omitempty"`
	// LFSObjects are damaged.
	LFSObjects []string `json:"lfs_objects,omitempty"`
	// LFSMissing were never uploaded, have been lost, or went with their repository during the export.
	LFSMissing []string `json:"lfs_missing,omitempty"`
	// Fault is what Git found wrong with the result.
	Fault string `json:"fault,omitempty"`
}

// Any reports whether the export lacks anything. A lost file may have held nothing that it needs.
func (l *LeftOut) Any() bool {
	return l != nil && len(l.Refs)+len(l.Log)+len(l.LFSObjects)+len(l.LFSMissing)+len(l.Fault) > 0
}

// Rescue takes over from an export that met a lost file, and exports every ref that is whole.
func Rescue(ctx context.Context, b bucket.Bucket, o ExportOptions, workDir string) (Exported, error) {
	space := scratch.NewSpace(workDir, math.MaxInt64)
	defer space.Close()
	o.Progress("Reading what is left in the bucket")
	remains, err := rescue.Read(ctx, b, o.Repo, space)
	if err != nil {
		return Exported{}, err
	}
	x := &exporter{ExportOptions: o}
	if err := x.rescue(ctx, remains); err != nil {
		x.erase()
		return Exported{}, err
	}
	return x.done, nil
}

func (x *exporter) rescue(ctx context.Context, remains *rescue.Remains) error {
	at := cmp.Or(x.At, remains.Position)
	sorted, err := remains.Sort(ctx, at)
	if err != nil {
		return err
	}
	leftOut := &LeftOut{LostFiles: remains.LostFiles(), Refs: map[string]string{}, Log: remains.Gaps}
	for _, ref := range sorted.Broken {
		leftOut.Refs[ref.Name] = ref.ID.String()
	}
	doubtful, keepers := remains.Doubtful(ctx, at)
	leftOut.Doubtful = map[string][]string{}
	for name, values := range doubtful {
		leftOut.Doubtful[name] = api.HexIDs(values)
	}
	whole, unproven := sorted.Whole, slices.Concat(sorted.Guessed, sorted.Unowned)
	if remains.MayLackDeletion {
		unproven = withKeepers(unproven, keepers)
	} else {
		whole = withKeepers(whole, keepers)
	}
	x.done = Exported{Repo: x.Repo, Dir: x.Dir, Position: at, Refs: len(whole), LeftOut: leftOut}
	defaultBranch, _ := remains.DefaultBranchAt(at)
	if err := x.create(ctx, remains.ObjectHash, defaultBranch, api.HexIDs(remains.Log.Banned.With(remains.BannedInDeleted()))); err != nil {
		return err
	}
	leftOut.Unproven = len(unproven)
	if err := x.listUnproven(unproven); err != nil {
		return err
	}
	objects, w := io.Pipe()
	written := make(chan error, 1)
	go func() {
		err := remains.WritePack(ctx, w, slices.Concat(whole, unproven))
		w.CloseWithError(err)
		written <- err
	}()
	err = x.git.run(ctx, &countedBody{exporter: x, r: objects}, io.Discard, "index-pack", "--stdin")
	if err := errors.Join(err, objects.Close(), <-written); err != nil {
		return err
	}
	err = x.saveLFSObjects(ctx, func(ctx context.Context, oid string) error {
		content, err := remains.OpenLFS(ctx, oid)
		if err != nil {
			return err
		}
		return saveLFSObject(content, oid, string(x.git))
	})
	if err != nil {
		return err
	}
	if err := os.WriteFile(x.git.path(draftRefs), packedRefs(whole), 0o600); err != nil {
		return err
	}
	return x.finish(ctx)
}

func (x *exporter) listUnproven(refs []git.Ref) error {
	if len(refs) == 0 {
		return nil
	}
	var text []byte
	for _, ref := range refs {
		text = fmt.Appendln(text, "create", ref.Name, ref.ID)
	}
	return os.WriteFile(x.git.path(UnprovenFile), text, 0o600)
}

// withKeepers adds those whose values no ref has.
func withKeepers(refs, keepers []git.Ref) []git.Ref {
	isKept := map[git.ID]bool{}
	for _, ref := range refs {
		isKept[ref.ID] = true
	}
	refs = append(refs, slices.DeleteFunc(keepers, func(k git.Ref) bool { return isKept[k.ID] })...)
	slices.SortFunc(refs, func(a, b git.Ref) int { return cmp.Compare(a.Name, b.Name) })
	return refs
}

func packedRefs(refs []git.Ref) []byte {
	text := bytes.NewBufferString(packedRefsHeader)
	for _, ref := range refs {
		fmt.Fprintln(text, ref.ID, ref.Name)
	}
	return text.Bytes()
}
