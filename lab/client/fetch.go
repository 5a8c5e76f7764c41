package client

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/klauspost/compress/gzip"

	"kedge.dev/kedge/lab/wire"
)

const (
	uploadPack = "git-upload-pack"
	// gzipAboveBytes is the size above which git compresses a fetch request.
	gzipAboveBytes = 1024
	// FirstHaves is how many commits git offers in its first request.
	FirstHaves = 16
)

// Handshake starts git fetch or git clone: it asks for protocol v2.
func (s *Session) Handshake() error {
	if err := s.discover(uploadPack, http.Header{"Git-Protocol": {"version=2"}}); err != nil {
		return err
	}
	speaksV2 := false
	err := readAdvertisement(s.packets, func(line []byte) error {
		speaksV2 = speaksV2 || string(line) == "version 2"
		return nil
	})
	if err == nil && !speaksV2 {
		return errors.New("the server does not speak protocol v2")
	}
	return err
}

// FetchPrefixes returns what git fetch asks to list for a ref: every name that
// it might abbreviate, and all tags unless --no-tags was given.
func FetchPrefixes(ref string, tags bool) []string {
	prefixes := []string{
		ref, "refs/" + ref, "refs/tags/" + ref, "refs/heads/" + ref, "refs/remotes/" + ref, "refs/remotes/" + ref + "/HEAD",
	}
	if tags {
		prefixes = append(prefixes, "refs/tags/")
	}
	return prefixes
}

// ClonePrefixes returns what git clone asks to list, given the argument of its
// --branch option, if any.
func ClonePrefixes(branch string, tags bool) []string {
	prefixes := []string{"HEAD", "refs/heads/"}
	if branch != "" {
		prefixes = append(prefixes, FetchPrefixes(branch, false)...)
	}
	if tags {
		prefixes = append(prefixes, "refs/tags/")
	}
	return prefixes
}

// ListRefs lists the refs that start with any of the prefixes, or without any, all.
func (s *Session) ListRefs(prefixes []string, visit Visitor) error {
	arguments := []string{"peel\n", "symrefs\n", "unborn\n"}
	for _, prefix := range prefixes {
		arguments = append(arguments, "ref-prefix "+prefix+"\n")
	}
	if err := s.command("ls-refs\n", arguments); err != nil {
		return err
	}
	return s.charged(visit, func(visit Visitor) error { return readListing(s.packets, visit) })
}

// charged reads a listing, and then waits for as long as git would work on it.
func (s *Session) charged(visit Visitor, read func(Visitor) error) error {
	var work time.Duration
	err := read(func(name, hexID []byte) {
		work += s.remote.PerRef
		visit(name, hexID)
	})
	if err != nil {
		return err
	}
	return s.wait(work)
}

// Refs returns the refs that start with prefix.
func (r Remote) Refs(ctx context.Context, prefix string) (map[string]wire.ID, error) {
	s := r.Open(ctx)
	defer s.Close()
	if err := s.Handshake(); err != nil {
		return nil, err
	}
	refs := map[string]wire.ID{}
	err := s.ListRefs([]string{prefix}, func(name, hexID []byte) {
		refs[string(name)], _ = wire.ParseID(hexID) // a malformed id stays wrong
	})
	return refs, err
}

// A Request is the arguments of a fetch.
type Request struct {
	Wants []wire.ID
	// Haves are the client's latest commits. A clone has none.
	Haves []wire.ID
	// Shallows are the commits at which the client's history is cut.
	Shallows []wire.ID
	// Depth counts commits from the wants, or if Relative from the Shallows.
	// Since is the time of the oldest commit wanted. Both are zero for no limit.
	Depth    int
	Relative bool
	Since    time.Time
	// Filter is as for git --filter.
	Filter string
	// NoTags leaves out the tags that a clone gets along with their commits.
	NoTags bool
}

// An Answer is what a fetch brought.
type Answer struct {
	Pack []byte
	// The ids on its "shallow" and "unshallow" lines.
	Shallow, Unshallow []wire.ID
}

func (r Request) arguments(done bool) []string {
	arguments := []string{"thin-pack", "no-progress"}
	if len(r.Haves) == 0 && !r.NoTags {
		arguments = append(arguments, "include-tag")
	}
	arguments = append(arguments, "ofs-delta")
	for _, id := range r.Shallows {
		arguments = append(arguments, "shallow "+id.String())
	}
	if r.Depth > 0 {
		arguments = append(arguments, fmt.Sprint("deepen ", r.Depth))
	}
	if !r.Since.IsZero() {
		arguments = append(arguments, fmt.Sprint("deepen-since ", r.Since.Unix()))
	}
	if r.Relative {
		arguments = append(arguments, "deepen-relative\n")
	}
	if r.Filter != "" {
		arguments = append(arguments, "filter "+r.Filter)
	}
	for _, id := range r.Wants {
		arguments = append(arguments, "want "+id.String()+"\n")
	}
	for _, id := range r.Haves {
		arguments = append(arguments, "have "+id.String()+"\n")
	}
	if done {
		arguments = append(arguments, "done\n")
	}
	return arguments
}

// Ask sends a fetch, and appends its pack to dst. Like git, it first offers its
// haves without "done", and so needs a second request unless the server is ready.
func (s *Session) Ask(dst []byte, request Request) (Answer, error) {
	for done := len(request.Haves) == 0; ; done = true {
		answer := Answer{Pack: dst}
		if err := s.command("fetch", request.arguments(done)); err != nil {
			return answer, err
		}
		err := answer.readBoundary(s.packets)
		if err == nil {
			if s.BeforePack != nil {
				s.BeforePack()
			}
			answer.Pack, err = readBands(s.packets, dst, s.Pack, s.OnPiece)
			return answer, err
		}
		if done || !errors.Is(err, wire.ErrFlush) {
			return answer, err
		}
	}
}

// readBoundary reads the sections that come before the pack. It returns
// wire.ErrFlush if there is no pack.
func (a *Answer) readBoundary(r *bufio.Reader) error {
	lists := map[string]*[]wire.ID{"shallow": &a.Shallow, "unshallow": &a.Unshallow}
	for {
		line, err := readLine(r)
		if errors.Is(err, wire.ErrDelim) {
			continue
		}
		if err != nil || string(line) == "packfile" {
			return err
		}
		word, rest, _ := bytes.Cut(line, []byte(" "))
		if list := lists[string(word)]; list != nil {
			id, err := wire.ParseID(rest)
			if err != nil {
				return err
			}
			*list = append(*list, id)
		}
	}
}

// A Want is the commonest Request: one commit, whole or at depth 1.
type Want struct {
	ID    wire.ID
	Haves []wire.ID
	// Shallow asks for depth 1, and Blobless for no blobs.
	Shallow, Blobless bool
}

// Fetch appends the pack for want to dst, and checks where history was cut.
func (s *Session) Fetch(dst []byte, want Want) ([]byte, error) {
	request := Request{Wants: []wire.ID{want.ID}, Haves: want.Haves}
	if want.Shallow {
		request.Depth = 1
	}
	if want.Blobless {
		request.Filter = "blob:none"
	}
	answer, err := s.Ask(dst, request)
	if err == nil && slices.Contains(answer.Shallow, want.ID) != want.Shallow {
		err = fmt.Errorf("wrong shallow boundary for %s", want.ID)
	}
	return answer.Pack, err
}

func (s *Session) command(name string, arguments []string) error {
	body := wire.AppendPacket(make([]byte, 0, gzipAboveBytes), "command="+name)
	body = wire.AppendPacket(wire.AppendPacket(body, "agent="+agent), "object-format="+wire.ObjectFormat)
	body = append(body, wire.Delim...)
	for _, argument := range arguments {
		body = wire.AppendPacket(body, argument)
	}
	body = append(body, wire.Flush...)
	header := http.Header{"Git-Protocol": {"version=2"}}
	if len(body) > gzipAboveBytes {
		var compressed bytes.Buffer
		w, _ := gzip.NewWriterLevel(&compressed, gzip.StatelessCompression) // a valid level
		_, _ = w.Write(body)
		_ = w.Close()
		body = compressed.Bytes()
		header.Set("Content-Encoding", "gzip")
	}
	if err := s.post(uploadPack, header, bytes.NewReader(body)); err != nil {
		return fmt.Errorf("%s: %w", strings.TrimSpace(name), err)
	}
	return nil
}
