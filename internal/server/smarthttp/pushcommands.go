package smarthttp

import (
	"bytes"
	"io"
	"slices"
	"strings"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pktline"
	"kedge.dev/kedge/internal/git/upload"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/push"
)

// maxShallowLines bounds lines that are read and ignored. A depth-1 clone has one for each distinct tip.
const maxShallowLines = 4_000_000

// commands is the part of a push that comes before its pack.
type commands struct {
	updates      []wal.Update
	options      []string
	capabilities []string
	landing      landingOptions
}

func (c *commands) wants(capability string) bool { return slices.Contains(c.capabilities, capability) }

// readCommands reads up to the pack. With an error it returns what it had read.
func readCommands(body io.Reader) (*commands, error) {
	c, r := new(commands), pktline.NewReader(body)
	for shallows, nameBytes := 0, 0; ; {
		kind, line, err := r.Line()
		switch {
		case err != nil:
			return c, badRequest("cannot read the push's commands: %v", err)
		case kind == pktline.KindFlush:
			if err := c.readOptions(r); err != nil {
				return c, err
			}
			c.landing = readLandingOptions(c.options)
			return c, c.checkLanding()
		case bytes.HasPrefix(line, []byte("shallow ")) && len(c.updates) == 0:
			if shallows == maxShallowLines {
				return c, badRequest("the clone has over %d shallow commits; push from one of fewer branches", maxShallowLines)
			}
			// The client's shallow boundary is ignored: the push must connect to
			// stored history, wherever the client's own history ends.
			shallows++
			continue
		}
		if err := c.addUpdate(line); err != nil {
			return c, err
		}
		nameBytes += len(c.updates[len(c.updates)-1].Name)
		if len(c.updates) > push.MaxUpdates || nameBytes > push.MaxNameBytes {
			return c, push.ErrTooManyRefs
		}
	}
}

func (c *commands) addUpdate(line []byte) error {
	line, capabilities, _ := bytes.Cut(line, []byte{0})
	if len(c.updates) == 0 {
		c.capabilities = strings.Fields(string(capabilities))
	}
	old, rest, _ := bytes.Cut(line, []byte(" "))
	next, name, _ := bytes.Cut(rest, []byte(" "))
	h := git.SHA1
	if c.wants(upload.ObjectFormat(git.SHA256)) || len(old) == 2*git.SHA256.Size() { // Some libraries name no format.
		h = git.SHA256
	}
	oldID, isOld := h.ParseID(string(old))
	newID, isNew := h.ParseID(string(next))
	if !isOld || !isNew || len(name) == 0 {
		return badRequest("malformed command %.160q for the object format %v", line, h)
	}
	c.updates = append(c.updates, wal.Update{Name: string(name), Old: oldID, New: newID})
	return nil
}

func (c *commands) readOptions(r *pktline.Reader) error {
	for c.wants("push-options") {
		kind, line, err := r.Line()
		switch {
		case err != nil:
			return badRequest("cannot read the push's options: %v", err)
		case kind == pktline.KindFlush:
			return nil
		case len(c.options) == push.MaxOptions:
			return &push.Refusal{Update: push.AllUpdates, Reason: "too many push options"}
		}
		c.options = append(c.options, string(line))
	}
	return nil
}
