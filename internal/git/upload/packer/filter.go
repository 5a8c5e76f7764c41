package packer

import (
	"errors"
	"fmt"
	"net/url"
	"strconv"
	"strings"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/cone"
)

// maxFilterNesting bounds the levels of "combine". A filter's text is one line of the protocol, so under 64 KiB.
const maxFilterNesting = 8

var errUnknownFilter = errors.New("unknown filter")

// A Filter leaves objects out of a partial clone. It does not apply to objects
// that the client names. The zero Filter leaves out nothing.
type Filter struct {
	omitted typeSet
	// blobBytes, unless 0, is the size from which blobs are left out.
	blobBytes int64
	// depth, unless 0, is the depth from which trees and blobs are left out. A
	// commit's tree has depth 0.
	depth int64
	// folders, unless nil, is those of a sparse checkout. Only sparsePlan heeds them.
	folders *cone.Cone
}

type typeSet uint8

func setOf(t git.Type) typeSet { return 1 << t }

// ParseFilter reads a filter as `git clone --filter` takes it.
func ParseFilter(spec string) (Filter, error) {
	var f Filter
	err := f.add(spec, 0)
	if err == nil && f.folders != nil && (f.depth != 0 || f.omitted&^blobless.omitted != 0) {
		err = errors.New("folders combine only with blob:none and blob:limit=N")
	}
	switch {
	case errors.Is(err, errUnknownFilter):
		return Filter{}, fmt.Errorf("%.64q is not one of blob:none, blob:limit=N, tree:N, object:type=T, %sA,B and combine:A+B", spec, cone.FilterPrefix)
	case err != nil:
		return Filter{}, err
	}
	return f, nil
}

func (f *Filter) add(spec string, nesting int) error {
	if text, ok := strings.CutPrefix(spec, cone.FilterPrefix); ok {
		if f.folders != nil {
			return errors.New("give all the folders in one list")
		}
		folders, err := cone.ParseFolders(text)
		f.folders = cone.New(folders, false)
		return err
	}
	parts, ok := strings.CutPrefix(spec, "combine:")
	if !ok && f.addRule(spec) {
		return nil
	}
	if !ok || nesting == maxFilterNesting {
		return errUnknownFilter
	}
	for part := range strings.SplitSeq(parts, "+") {
		part, err := url.PathUnescape(part)
		if err != nil {
			return errUnknownFilter
		}
		if err := f.add(part, nesting+1); err != nil {
			return err
		}
	}
	return nil
}

func (f *Filter) addRule(spec string) bool {
	if spec == "blob:none" {
		spec = "blob:limit=0"
	}
	if text, ok := strings.CutPrefix(spec, "blob:limit="); ok {
		return f.addLimit(&f.blobBytes, text, setOf(git.TypeBlob))
	}
	if text, ok := strings.CutPrefix(spec, "tree:"); ok {
		return f.addLimit(&f.depth, text, setOf(git.TypeTree)|setOf(git.TypeBlob))
	}
	for t := git.TypeCommit; t <= git.TypeTag; t++ {
		if spec == "object:type="+t.String() {
			f.omitted |= ^setOf(t)
			return true
		}
	}
	return false
}

// addLimit lowers limit to a number with an optional k, m or g. A limit of zero
// omits whole types.
func (f *Filter) addLimit(limit *int64, text string, types typeSet) bool {
	shift := 0
	if i := strings.IndexAny(text, "kmgKMG"); i >= 0 && i == len(text)-1 {
		text, shift = text[:i], 10*(1+strings.IndexByte("kmgKMG", text[i])%3)
	}
	n, err := strconv.ParseUint(text, 10, 63-shift)
	switch value := int64(n) << shift; {
	case err != nil:
		return false
	case value == 0:
		f.omitted |= types
	case *limit == 0 || value < *limit:
		*limit = value
	}
	return true
}

func (f Filter) omits(t git.Type) bool { return f.omitted&setOf(t) != 0 }

// needsTrees reports whether anything at all under a commit is sent.
func (f Filter) needsTrees() bool { return !f.omits(git.TypeTree) || !f.omits(git.TypeBlob) }

// keeps reports whether a client with this filter has an object, given a commit that reaches it.
func (f Filter) keeps(t git.Type, size int64) bool {
	return f.passes(t, size) && (f.depth == 0 || t == git.TypeCommit)
}

// passes applies everything but the limit on depth.
func (f Filter) passes(t git.Type, size int64) bool {
	return !f.omits(t) && (t != git.TypeBlob || f.blobBytes == 0 || size < f.blobBytes)
}
