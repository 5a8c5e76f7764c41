package push

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"iter"
	"strings"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
)

// maxBundleRefs bounds the refs of a restore, whose values are held in memory.
const maxBundleRefs = 10_000_000

// BundleSignature returns what comes before the refs of a Git bundle. It is that of the oldest version that can have the hash.
func BundleSignature(h git.Hash) string {
	if h == git.SHA1 {
		return bundleV2
	}
	return bundleV3 + bundleFormat + h.String() + "\n"
}

const (
	bundleV2 = "# v2 git bundle\n"
	// Version 3 goes on with capabilities.
	bundleV3     = "# v3 git bundle\n"
	bundleFormat = "@object-format="
)

// ReadBundleHash leaves r at the bundle's refs.
func ReadBundleHash(r *bufio.Reader) (h git.Hash, err error) {
	switch line, _ := r.ReadSlice('\n'); string(line) {
	case bundleV2:
		return git.SHA1, nil
	case bundleV3:
	default:
		return h, refuse(AllUpdates, "the body is not a Git bundle of version 2 or 3")
	}
	for next, _ := r.Peek(1); string(next) == "@"; next, _ = r.Peek(1) {
		line, _ := r.ReadSlice('\n')
		name, isFormat := strings.CutPrefix(strings.TrimSuffix(string(line), "\n"), bundleFormat)
		if h, err = git.ParseHash(name); err != nil || !isFormat {
			return h, refuse(AllUpdates, "the bundle needs %.80q, which is not supported", bytes.TrimSpace(line))
		}
	}
	return h, nil
}

// bundleRefs yields the refs in the header of a Git bundle, and leaves r at its pack. They
// must be sorted by name, and be fit to stand together in a repository. It stops after an error.
func bundleRefs(r *bufio.Reader, h git.Hash) iter.Seq2[git.Ref, error] {
	return func(yield func(git.Ref, error) bool) {
		var names sortedNames
		for lines := 0; lines <= maxBundleRefs; lines++ {
			line, err := r.ReadSlice('\n')
			if errors.Is(err, io.EOF) || errors.Is(err, bufio.ErrBufferFull) {
				err = refuse(AllUpdates, "the bundle's list of refs is cut short, or has a line that is too long")
			}
			var ref git.Ref
			switch {
			case err != nil:
			case len(line) == 1:
				return
			case line[0] == '-' || bytes.HasSuffix(line, []byte(" HEAD\n")):
				continue // What the bundle needs is checked with its pack.
			default:
				ref, err = names.parse(h, line[:len(line)-1])
			}
			if wal.IsServersRef(ref.Name) {
				continue
			} else if wal.IsReserved(ref.Name) {
				err = refuse(AllUpdates, "%s: %v", ref.Name, wal.ErrReserved)
			}
			if !yield(ref, err) || err != nil {
				return
			}
		}
		yield(git.Ref{}, refuse(AllUpdates, "the bundle has over %d refs", maxBundleRefs))
	}
}

// sortedNames is the last name that was parsed, after the earlier ones that it starts with.
// Only those can be folders of a later name.
type sortedNames []string

func (s *sortedNames) parse(h git.Hash, line []byte) (git.Ref, error) {
	hex, rest, _ := bytes.Cut(line, []byte(" "))
	id, ok := h.ParseID(string(hex))
	if !ok || id.IsZero() {
		return git.Ref{}, refuse(AllUpdates, "the bundle has a malformed ref: %.120q", line)
	}
	name, names := string(rest), *s
	if err := git.CheckRefName(name); err != nil {
		return git.Ref{}, refuse(AllUpdates, "%v", err)
	}
	if len(names) > 0 && name <= names[len(names)-1] {
		return git.Ref{}, refuse(AllUpdates, "the bundle's refs must be sorted by name, each once, and %s is not", name)
	}
	for len(names) > 0 && !strings.HasPrefix(name, names[len(names)-1]) {
		names = names[:len(names)-1]
	}
	if len(names) > 0 && name[len(names[len(names)-1])] == '/' {
		return git.Ref{}, refuse(AllUpdates, "the bundle has both %s and %s", names[len(names)-1], name)
	}
	names = append(names, name)
	*s = names
	return git.Ref{Name: name, ID: id}, nil
}
