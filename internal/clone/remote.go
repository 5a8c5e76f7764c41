package clone

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pktline"
)

const (
	// responseEnd is the packet that Git's helper adds to each answer.
	responseEnd = "0002"
	readBytes   = 256 << 10
)

var errHungUp = errors.New("the connection to the server broke")

// A remote speaks protocol v2 through git-remote-http, as Git itself does. See gitremote-helpers(7).
type remote struct {
	requests     io.Writer
	answers      *bufio.Reader
	packets      *pktline.Reader
	hash         git.Hash
	capabilities map[string]string
	// close ends the helper, and any read that waits for it.
	close func()
}

func connect(ctx context.Context, g runner, name, url string, quiet bool) (_ *remote, err error) {
	scheme, _, _ := strings.Cut(url, "://")
	if scheme != "http" && scheme != "https" {
		return nil, fmt.Errorf("%w, since the URL is not HTTP", errUseGit)
	}
	ctx, cancel := context.WithCancel(ctx)
	helper := g.command(ctx, "remote-"+scheme, name, url)
	helper.Dir = "" // The user's settings may name files by relative paths.
	requests, errIn := helper.StdinPipe()
	answers, errOut := helper.StdoutPipe()
	if err = cmp.Or(errIn, errOut); err == nil {
		widen(answers.(*os.File))
		err = helper.Start()
	}
	if err != nil {
		cancel()
		return nil, err
	}
	r := &remote{requests: requests, answers: bufio.NewReaderSize(answers, readBytes), capabilities: map[string]string{}}
	r.packets = pktline.NewReader(r.answers)
	r.close = func() {
		cancel()
		_ = helper.Wait() // It has told the user of any failure.
	}
	if err := r.greet(quiet); err != nil {
		r.close()
		return nil, err
	}
	return r, nil
}

func (r *remote) greet(quiet bool) error {
	// If the helper has ended, the last read fails too.
	if quiet {
		_, _ = io.WriteString(r.requests, "option verbosity 0\n")
		_, _ = r.answers.ReadString('\n')
	}
	_, _ = io.WriteString(r.requests, "stateless-connect git-upload-pack\n")
	switch line, err := r.answers.ReadString('\n'); {
	case err != nil:
		return errors.New("could not read from the repository")
	case line != "\n":
		return fmt.Errorf("%w, since protocol v2 is not available", errUseGit)
	}
	_, err := r.readSection(func(line string) error {
		name, value, _ := strings.Cut(line, "=")
		r.capabilities[name] = value
		return nil
	})
	if err != nil {
		return err
	}
	format := cmp.Or(r.capabilities["object-format"], git.SHA1.String())
	if r.hash, err = git.ParseHash(format); err != nil {
		return fmt.Errorf("%w, since the repository uses %.20q", errUseGit, format)
	}
	return nil
}

func (r *remote) supports(command, feature string) bool {
	return slices.Contains(strings.Fields(r.capabilities[command]), feature)
}

func (r *remote) send(command string, arguments []string) error {
	request := pktline.Append(nil, "command="+command+"\n")
	if r.hash != git.SHA1 {
		request = pktline.Appendf(request, "object-format=%v\n", r.hash)
	}
	request = append(request, pktline.Delim...)
	for _, argument := range arguments {
		request = pktline.Append(request, argument+"\n")
	}
	if _, err := r.requests.Write(append(request, pktline.Flush...)); err != nil {
		return errHungUp
	}
	return nil
}

func (r *remote) next() (pktline.Kind, []byte, error) {
	kind, data, err := r.packets.Next()
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, pktline.ErrMalformed) { // The last may be responseEnd.
		err = errHungUp
	} else if message, ok := bytes.CutPrefix(data, []byte("ERR ")); ok {
		err = serverError(message)
	}
	return kind, data, err
}

func serverError(message []byte) error {
	return fmt.Errorf("the server says: %s", printable(bytes.TrimSpace(message)))
}

// readSection passes each line to use, and returns the kind of packet that ended them.
func (r *remote) readSection(use func(line string) error) (pktline.Kind, error) {
	for {
		kind, data, err := r.next()
		if err == nil && kind == pktline.KindData {
			err = use(strings.TrimSuffix(string(data), "\n"))
		}
		if err != nil || kind != pktline.KindData {
			return kind, err
		}
	}
}

// endAnswer must come between an answer's last packet and the next request.
func (r *remote) endAnswer() error {
	if _, err := r.answers.Discard(len(responseEnd)); err != nil {
		return errHungUp
	}
	return nil
}

// A listing is the refs that the server has shown.
type listing struct {
	refs []git.Ref
	// head is zero if HEAD is unborn or was not asked for, and headTarget is empty if it is detached.
	head       git.ID
	headTarget string
}

func (r *remote) list(prefixes []string) (l listing, err error) {
	arguments := []string{"symrefs"}
	if r.supports("ls-refs", "unborn") {
		arguments = append(arguments, "unborn")
	}
	for _, prefix := range prefixes {
		arguments = append(arguments, "ref-prefix "+prefix)
	}
	if err := r.send("ls-refs", arguments); err != nil {
		return l, err
	}
	if _, err := r.readSection(func(line string) error { return l.add(r.hash, line) }); err != nil {
		return l, err
	}
	if err := r.endAnswer(); err != nil {
		return l, err
	}
	if !slices.Contains(prefixes, "HEAD") { // A server may list more than it is asked for.
		l.head, l.headTarget = git.ID{}, ""
	}
	slices.SortStableFunc(l.refs, func(a, b git.Ref) int { return cmp.Compare(a.Name, b.Name) })
	l.refs = slices.CompactFunc(l.refs, func(a, b git.Ref) bool { return a.Name == b.Name })
	return l, nil
}

func (l *listing) add(h git.Hash, line string) error {
	value, rest, _ := strings.Cut(line, " ")
	name, attributes, _ := strings.Cut(rest, " ")
	id, ok := h.ParseID(value)
	if !ok && (value != "unborn" || name != "HEAD") {
		return fmt.Errorf("the server's list of refs has the line %.100q", line)
	}
	if name != "HEAD" {
		l.refs = append(l.refs, git.Ref{Name: name, ID: id})
		return nil
	}
	l.head = id
	for attribute := range strings.SplitSeq(attributes, " ") {
		if target, ok := strings.CutPrefix(attribute, "symref-target:"); ok && git.CheckRefName(target) == nil {
			l.headTarget = target
		}
	}
	return nil
}

// fetch asks for a pack, and returns the commits at which its history is cut. A download must follow.
func (r *remote) fetch(wants []git.ID, depth int, flags []string) (shallow map[git.ID]bool, err error) {
	arguments := append([]string{"ofs-delta"}, flags...)
	if depth > 0 {
		if !r.supports("fetch", "shallow") {
			return nil, errors.New("the server does not make shallow clones")
		}
		arguments = append(arguments, "deepen "+strconv.Itoa(depth))
	}
	for _, id := range wants {
		arguments = append(arguments, "want "+id.String())
	}
	if err := r.send("fetch", append(arguments, "done")); err != nil {
		return nil, err
	}
	for shallow = map[git.ID]bool{}; ; {
		kind, data, err := r.next()
		line := strings.TrimSuffix(string(data), "\n")
		id, isID := r.hash.ParseID(strings.TrimPrefix(line, "shallow "))
		switch {
		case err != nil || line == "packfile":
			return shallow, err
		case isID:
			shallow[id] = true
		case line != "shallow-info" && kind != pktline.KindDelim:
			return nil, fmt.Errorf("the server sent %.100q in place of a pack", line)
		}
	}
}

// A download is the pack in an answer.
type download struct {
	*remote
	// messages takes the server's progress.
	messages func([]byte)
	rest     []byte
}

func (d *download) Read(dst []byte) (int, error) {
	for len(d.rest) == 0 {
		kind, data, err := d.next()
		switch {
		case err != nil:
			return 0, err
		case kind == pktline.KindFlush:
			return 0, io.EOF
		case len(data) > 0 && data[0] == byte(pktline.BandData):
			d.rest = data[1:]
		case len(data) > 0 && data[0] == byte(pktline.BandProgress):
			d.messages(data[1:])
		case len(data) > 0 && data[0] == byte(pktline.BandError):
			return 0, serverError(data[1:])
		default:
			return 0, pktline.ErrMalformed
		}
	}
	n := copy(dst, d.rest)
	d.rest = d.rest[n:]
	return n, nil
}
