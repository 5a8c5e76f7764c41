package upload

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pktline"
	"kedge.dev/kedge/internal/git/upload/history"
	"kedge.dev/kedge/internal/git/upload/packer"
)

const (
	// MaxRequestBytes leaves room for a mirror of five million refs, for which
	// Git sends a line each. It is the only bound on the ids that a request names.
	MaxRequestBytes = 256 << 20
	// From fewIDs on, repeats are dropped whenever a request's ids have doubled.
	fewIDs = 1 << 20
	// maxPrefixBytes bounds the prefixes of a listing, each counted with
	// prefixOverheadBytes. Past it everything is listed, as the protocol allows.
	maxPrefixBytes      = 4 << 20
	prefixOverheadBytes = 16
	// maxExcludedRefs bounds the deepen-not lines of a fetch.
	maxExcludedRefs = 1024
)

// A Command is what a request asks for.
type Command string

// The commands. Protocol v0 has only CommandFetch.
const (
	// commandNone is a lone flush, which Git sends to try its credentials
	// before a large request. The answer is empty.
	commandNone     Command = ""
	CommandListRefs Command = "ls-refs"
	CommandFetch    Command = "fetch"
)

// A Request is the parsed body of one POST. Serving does not change it, so it
// can be served again after a failure.
type Request struct {
	Command Command
	// Prefixes limits CommandListRefs to names that start with one of them.
	// It is nil if the client gave none, and has only "" if it gave too many to keep.
	Prefixes []string

	version int
	// uses has the hashes that the request names, or has ids of.
	uses                  [git.SHA256 + 1]bool
	symrefs, peel, unborn bool

	wants, haves, shallows []git.ID
	distinctIDs            int            // when repeats were last dropped
	deepen                 history.Deepen // its Not is filled in from excludedRefs
	hasSince               bool           // deepen.Since may still be zero
	excludedRefs           []string
	filter                 packer.Filter
	filterSpec             string
	thin, offsetDeltas     bool
	includeTags, quiet     bool
	done, waitForDone      bool
	packetBytes            int // the size of side-band packets; 0 for no side band

	// Protocol v0 only.
	multiAck, multiAckDetailed, noDone bool
	negotiates                         bool // a flush or "done" follows the wants
}

// IsShallow reports whether a fetch leaves its client with little more than the commits that it wants.
func (r *Request) IsShallow() bool {
	return r.deepens() && !r.deepen.Relative && r.deepen.Depth != history.AllHistory
}

// FromShallowClone reports whether the client's history is cut already.
func (r *Request) FromShallowClone() bool { return len(r.shallows) > 0 }

// Wants returns the objects that a fetch asks for, in order. They must not be changed.
func (r *Request) Wants() []git.ID { return r.wants }

func (r *Request) deepens() bool {
	return r.deepen.Depth > 0 || r.excludesCommits()
}

func (r *Request) excludesCommits() bool { return r.hasSince || len(r.excludedRefs) > 0 }

// ReadRequest parses a request in protocol version 2, or else version 0. Any
// error is the client's, and its text is fit to send back.
func ReadRequest(body io.Reader, version int) (*Request, error) {
	limited := &io.LimitedReader{R: body, N: MaxRequestBytes + 1}
	lines := pktline.NewReader(bufio.NewReaderSize(limited, 1024))
	r, read := &Request{}, (*Request).readV0
	if version == 2 {
		r.version, read = 2, (*Request).readV2
	}
	err := read(r, lines)
	switch {
	case limited.N == 0:
		err = fmt.Errorf("it is over %d MiB; fetch fewer refs at a time", MaxRequestBytes>>20)
	case errors.Is(err, io.EOF):
		err = io.ErrUnexpectedEOF
	case err == nil:
		r.wants = sortedSet(r.wants)
		err = r.check()
	}
	if err != nil {
		return nil, fmt.Errorf("bad fetch request: %w", err)
	}
	return r, nil
}

func (r *Request) check() error {
	if r.deepen.Depth > 0 && r.excludesCommits() {
		return errors.New("deepen cannot be used with deepen-since or deepen-not")
	}
	if len(r.excludedRefs) > maxExcludedRefs {
		return fmt.Errorf("more than %d deepen-not lines", maxExcludedRefs)
	}
	return nil
}

// readSection passes each line, split at its first space, to use, and returns
// the kind of packet that ended the section.
func readSection(lines *pktline.Reader, use func(key, value []byte) error) (pktline.Kind, error) {
	for {
		kind, line, err := lines.Line()
		if err != nil || kind != pktline.KindData {
			return kind, err
		}
		key, value, _ := bytes.Cut(line, []byte(" "))
		if err := use(key, value); err != nil {
			return kind, err
		}
	}
}

// readFetchLine takes a line that says what the client wants, in the words that
// both versions of the protocol share.
func (r *Request) readFetchLine(key, value []byte) (err error) {
	switch string(key) {
	case "want":
		err = r.addID(&r.wants, value)
	case "shallow":
		err = r.addID(&r.shallows, value)
	case "deepen":
		var depth uint64
		depth, err = strconv.ParseUint(string(value), 10, 31)
		r.deepen.Depth = int(depth)
	case "deepen-since":
		var since uint64
		since, err = strconv.ParseUint(string(value), 10, 63)
		r.deepen.Since = int64(since)
		r.hasSince = true
	case "deepen-not":
		r.excludedRefs = append(r.excludedRefs, string(value))
		err = r.check()
	case "filter":
		r.filterSpec = string(value)
		r.filter, err = packer.ParseFilter(r.filterSpec)
	default:
		return unexpected(key)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", key, err)
	}
	return nil
}

// readOption takes an option that is an argument in v2 and a capability in v0,
// and reports whether it is one.
func (r *Request) readOption(name []byte) bool {
	switch string(name) {
	case "thin-pack":
		r.thin = true
	case "ofs-delta":
		r.offsetDeltas = true
	case "include-tag":
		r.includeTags = true
	case "no-progress":
		r.quiet = true
	case "deepen-relative":
		r.deepen.Relative = true
	default:
		return false
	}
	return true
}

// ObjectFormat returns the capability that names a hash.
func ObjectFormat(h git.Hash) string { return "object-format=" + h.String() }

func (r *Request) readObjectFormat(capability []byte) error {
	name, ok := bytes.CutPrefix(capability, []byte("object-format="))
	if !ok {
		return nil
	}
	h, err := git.ParseHash(string(name))
	r.uses[h] = true
	return err
}

// CheckHash returns an error, fit to send back, if the client has another hash than the repository.
func (r *Request) CheckHash(h git.Hash) error {
	if r.uses[h.Other()] {
		return fmt.Errorf("the repository's object format is %v, and the request's is %v; fetch into a repository from "+
			"git init --object-format=%[1]v, or if this one has just been made anew, try again", h, h.Other())
	}
	return nil
}

// addID adds an id to one of the request's lists.
func (r *Request) addID(list *[]git.ID, text []byte) error {
	id, err := git.ParseID(bytes.TrimRight(text, " ")) // Git's server allows that.
	if err != nil {
		return err
	}
	r.uses[id.Hash()] = r.uses[id.Hash()] || !id.IsZero()
	*list = append(*list, id)
	if r.countIDs() < max(fewIDs, 2*r.distinctIDs) {
		return nil
	}
	// Repeats compress to nothing, so they must not take memory. Git repeats only wants, for refs of equal value.
	commits := len(r.haves) + len(r.shallows)
	r.wants, r.haves, r.shallows = sortedSet(r.wants), sortedSet(r.haves), sortedSet(r.shallows)
	r.distinctIDs = r.countIDs()
	if len(r.haves)+len(r.shallows) < commits/2 {
		return errors.New("the same commits are named over and over")
	}
	return nil
}

func (r *Request) countIDs() int { return len(r.wants) + len(r.haves) + len(r.shallows) }

// workingBytes estimates the memory that answering takes for the ids which the request names. A clone
// only lists them. Any other fetch walks from all of them at once, and holds a parsed commit for each.
func (r *Request) workingBytes() int64 {
	const listedBytes, walkedBytes = 96, 320
	if len(r.haves)+len(r.shallows) == 0 && !r.deepens() {
		return listedBytes * int64(len(r.wants))
	}
	return walkedBytes * int64(r.countIDs())
}

func sortedSet(ids []git.ID) []git.ID {
	slices.SortFunc(ids, git.ID.Compare)
	return slices.Compact(ids)
}

func unexpected(word []byte) error { return fmt.Errorf("unexpected %.64q", word) }
