package client

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"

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

// ListRefs lists the refs that start with any of the prefixes.
func (s *Session) ListRefs(prefixes []string, visit Visitor) error {
	arguments := []string{"peel\n", "symrefs\n", "unborn\n"}
	for _, prefix := range prefixes {
		arguments = append(arguments, "ref-prefix "+prefix+"\n")
	}
	if err := s.command("ls-refs\n", arguments); err != nil {
		return err
	}
	return readListing(s.packets, visit)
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

// A Want describes a fetch of one commit.
type Want struct {
	ID wire.ID
	// Haves are the client's latest commits. A clone has none.
	Haves []wire.ID
	// Shallow asks for depth 1, and Blobless for no blobs.
	Shallow, Blobless bool
}

func (w Want) arguments(done bool) []string {
	arguments := []string{"thin-pack", "no-progress"}
	if len(w.Haves) == 0 {
		arguments = append(arguments, "include-tag")
	}
	arguments = append(arguments, "ofs-delta")
	if w.Shallow {
		arguments = append(arguments, "deepen 1")
	}
	if w.Blobless {
		arguments = append(arguments, "filter blob:none")
	}
	arguments = append(arguments, "want "+w.ID.String()+"\n")
	for _, have := range w.Haves {
		arguments = append(arguments, "have "+have.String()+"\n")
	}
	if done {
		arguments = append(arguments, "done\n")
	}
	return arguments
}

// Fetch appends the pack for want to dst. Like git, it first offers its haves
// without "done", and so needs a second request unless the server is ready.
func (s *Session) Fetch(dst []byte, want Want) ([]byte, error) {
	for done := len(want.Haves) == 0; ; done = true {
		if err := s.command("fetch", want.arguments(done)); err != nil {
			return dst, err
		}
		err := skipToPack(s.packets, want)
		if err == nil {
			if s.BeforePack != nil {
				s.BeforePack()
			}
			return readBands(s.packets, dst)
		}
		if done || !errors.Is(err, wire.ErrFlush) {
			return dst, err
		}
	}
}

// skipToPack reads the sections that come before the pack. It returns
// wire.ErrFlush if there is no pack.
func skipToPack(r *bufio.Reader, want Want) error {
	shallow := false
	for {
		line, err := readLine(r)
		switch {
		case errors.Is(err, wire.ErrDelim):
		case err != nil:
			return err
		case bytes.HasPrefix(line, []byte("shallow ")):
			shallow = shallow || string(line) == "shallow "+want.ID.String()
		case string(line) != "packfile":
		case shallow != want.Shallow:
			return fmt.Errorf("wrong shallow boundary for %s", want.ID)
		default:
			return nil
		}
	}
}

func (s *Session) command(name string, arguments []string) error {
	body := wire.AppendPacket(make([]byte, 0, gzipAboveBytes), "command="+name)
	body = wire.AppendPacket(wire.AppendPacket(body, "agent="+agent), "object-format=sha1")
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
