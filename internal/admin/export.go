package admin

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/dustin/go-humanize"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/push"
	"kedge.dev/kedge/internal/server/api"
	"kedge.dev/kedge/internal/server/api/client"
	"kedge.dev/kedge/internal/server/lfs"
)

// progressBytes is how much of an export arrives between two lines of progress.
const progressBytes = 64 << 20

// ExportOptions describe an export.
type ExportOptions struct {
	Repo wal.Repo
	// At is a retained position, or zero for the latest.
	At wal.Position
	// MaxPosition, unless zero, is the last position that a client can have been given. An import need skip no further.
	MaxPosition wal.Position
	// SkipUnknownBans lets it go ahead though the server cannot tell its bans.
	SkipUnknownBans bool
	// Dir must be absent or empty.
	Dir      string
	Progress func(string)
}

// Exported describes a finished export.
type Exported struct {
	Repo       wal.Repo     `json:"repo"`
	Position   wal.Position `json:"position"`
	Dir        string       `json:"dir"`
	Refs       int          `json:"refs"`
	Bytes      int64        `json:"bytes"`
	LFSObjects int          `json:"lfs_objects"`
	// LFSMissing counts the LFS objects that are pointed to, and that the repository did not have when asked.
	LFSMissing int `json:"lfs_missing"`
	// LeftOut is nil if all went well.
	LeftOut *LeftOut `json:"left_out,omitempty"`
}

// Export writes a plain bare repository, with the refs of one position and only
// what they reach. One that was cut short is no repository.
func (r *Remote) Export(ctx context.Context, o ExportOptions) (Exported, error) {
	if entries, err := os.ReadDir(o.Dir); len(entries) > 0 {
		return Exported{}, fmt.Errorf("%s is not empty; name a new folder", o.Dir)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return Exported{}, err
	}
	x := &exporter{ExportOptions: o, remote: r.patient()}
	err := retry(ctx, o.Progress, func() int { return 0 }, func(ctx context.Context) error {
		err := x.attempt(ctx)
		if err != nil {
			x.erase()
		}
		return err
	})
	if err == nil {
		x.remote.warnOfDropped(ctx, o.Repo, o.Progress)
	}
	return x.done, err
}

type exporter struct {
	ExportOptions
	remote *Remote
	// git is the draft, once there is one, and head is its default branch.
	git  gitDir
	head string
	done Exported
}

func (x *exporter) leftOut() *LeftOut {
	x.done.LeftOut = cmp.Or(x.done.LeftOut, new(LeftOut))
	return x.done.LeftOut
}

func (x *exporter) attempt(ctx context.Context) error {
	x.done = Exported{Repo: x.Repo, Dir: x.Dir}
	x.Progress("Waiting for the repository's packs")
	answer, err := x.remote.Open(ctx, http.MethodGet, "repos/"+string(x.Repo)+"/bundle", client.At(x.At, url.Values{}), nil)
	if err != nil {
		return err
	}
	defer answer.Body.Close()
	position, err := strconv.ParseUint(answer.Header.Get(api.PositionHeader), 10, 64)
	if err != nil {
		return fmt.Errorf("the answer names no position: %w", err)
	}
	x.done.Position = wal.Position(position)
	name, told, err := x.remote.name(ctx, x.Repo)
	if !told && !x.SkipUnknownBans {
		err = new(sourceBans).checkNoneUntold(ctx, x.remote, x.Repo)
	}
	if err != nil {
		return err
	}
	x.MaxPosition = cmp.Or(x.MaxPosition, name.RehearsedFrom)
	body := &countedBody{exporter: x, r: answer.Body}
	bundle := bufio.NewReaderSize(body, 64<<10)
	h, err := push.ReadBundleHash(bundle)
	if err != nil {
		return cmp.Or(body.err, err)
	}
	if err := x.create(ctx, h, answer.Header.Get(api.DefaultBranchHeader), distinct(append(name.Banned, name.BannedInDeleted...))); err != nil {
		return err
	}
	if err = x.writeRefs(bundle, x.git.path(draftRefs)); err == nil {
		x.Progress(fmt.Sprintf("Position %d has %d refs; receiving their objects", position, x.done.Refs))
		err = x.git.run(ctx, bundle, io.Discard, "index-pack", "--stdin")
	}
	if body.err != nil {
		return body.err
	}
	if err != nil {
		return err
	}
	err = x.saveLFSObjects(ctx, func(ctx context.Context, oid string) error {
		return x.remote.fetchLFSObject(ctx, x.Repo, oid, string(x.git))
	})
	if err != nil {
		return err
	}
	return x.finish(ctx)
}

func (x *exporter) writeRefs(bundle *bufio.Reader, path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	x.done.Refs, err = copyRefs(file, bundle)
	return errors.Join(err, file.Close())
}

// copyRefs turns the refs of a bundle into a packed-refs file.
func copyRefs(w io.Writer, bundle *bufio.Reader) (refs int, err error) {
	out, last := bufio.NewWriter(w), ""
	_, _ = out.WriteString(packedRefsHeader) // Flush reports a failed write.
	for {
		raw, err := bundle.ReadSlice('\n')
		line := strings.TrimSuffix(string(raw), "\n")
		switch {
		case err != nil:
			return refs, fmt.Errorf("read the bundle's refs: %w", err)
		case line == "":
			return refs, out.Flush()
		case strings.HasSuffix(line, " HEAD"):
			continue
		}
		ref, err := parseRef(line)
		if err != nil || ref.Name <= last || git.CheckRefName(ref.Name) != nil {
			return refs, fmt.Errorf("the bundle has a malformed ref: %.120q", line)
		}
		_, _ = out.Write(raw)
		refs, last = refs+1, ref.Name
	}
}

// saveLFSObjects calls save for each object that the export points to, and goes on without damaged or absent ones.
func (x *exporter) saveLFSObjects(ctx context.Context, save func(ctx context.Context, oid string) error) error {
	oids, err := x.git.evenPaddedPointers(ctx)
	if err != nil {
		return err
	}
	elsewhere := sync.OnceValues(func() (pointers, error) { return x.keptElsewhere(ctx) })
	var reporting sync.Mutex
	err = transferEach(ctx, oids, func(ctx context.Context, oid string) error {
		err := save(ctx, oid)
		if isNotFound(err) { // A rescue, which reads a damaged bucket, names them all.
			if away, err := elsewhere(); err != nil || away[oid] != 0 {
				return err
			}
		}
		reporting.Lock()
		defer reporting.Unlock()
		return x.noteLFSObject(oid, err, len(oids))
	})
	if left := x.done.LeftOut; left != nil {
		slices.Sort(left.LFSMissing)
		slices.Sort(left.LFSObjects)
	}
	return err
}

func (x *exporter) keptElsewhere(ctx context.Context) (pointers, error) {
	text, err := os.ReadFile(x.git.path(draftRefs))
	if err != nil {
		return nil, err
	}
	var tips []git.ID
	for line := range strings.Lines(string(text)) {
		if ref, err := parseRef(line); err == nil { // The header is none.
			tips = append(tips, ref.ID)
		}
	}
	return x.git.keptElsewhere(ctx, distinct(tips), "/"+string(x.Repo))
}

func (x *exporter) noteLFSObject(oid string, err error, all int) error {
	switch refusal, refused := errors.AsType[*api.Error](err); {
	case refused && refusal.Code == lfs.CodeLostTable: // Waiting does not help, but a rescue finds the objects without it.
		return &api.Error{Status: refusal.Status, Code: api.CodeDamaged, Message: refusal.Message}
	case isNotFound(err), errors.Is(err, bucket.ErrNotFound):
		x.done.LFSMissing++
		x.leftOut().LFSMissing = append(x.leftOut().LFSMissing, oid)
	case isDamagedLFS(err):
		x.leftOut().LFSObjects = append(x.leftOut().LFSObjects, oid)
	case err != nil:
		return err
	default:
		x.done.LFSObjects++
		x.Progress(fmt.Sprintf("%d of %d LFS objects", x.done.LFSObjects, all))
	}
	return nil
}

// A countedBody shows progress, and remembers a broken connection, which Git
// would report as a broken pack.
type countedBody struct {
	*exporter
	r   io.Reader
	err error
}

func (b *countedBody) Read(p []byte) (int, error) {
	n, err := b.r.Read(p)
	before := b.done.Bytes
	b.done.Bytes += int64(n)
	if b.done.Bytes/progressBytes > before/progressBytes {
		b.Progress(humanize.IBytes(uint64(b.done.Bytes)) + " received")
	}
	if err != nil && !errors.Is(err, io.EOF) {
		b.err = fmt.Errorf("%w: %w", errInterrupted, err)
	}
	return n, err
}
