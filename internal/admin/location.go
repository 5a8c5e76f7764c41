package admin

import (
	"context"
	"errors"
	"io"
	"net/url"
	"os/exec"
	"path/filepath"
	"strings"
)

// A location is where Git finds a repository.
type location struct {
	// url is for Git, and shown is the same without credentials.
	url, shown string
	// web is set for HTTP. A folder has only a path, and SSH a host too.
	web              *url.URL
	path, host, port string
}

func parseLocation(text string) (l location, err error) {
	l = location{url: text, shown: strings.TrimSuffix(text, "/")}
	before, after, hasColon := strings.Cut(text, ":")
	switch {
	case text == "", strings.HasPrefix(text, "-"), strings.ContainsAny(text, "\n\x00"):
		return l, errors.New("the other repository must be a URL or a path")
	case !hasColon, strings.Contains(before, "/"):
		l.path, err = filepath.Abs(text)
		l.url, l.shown = l.path, l.path
		return l, err
	case !strings.HasPrefix(after, "//"):
		l.host, l.path = before, after
		return l, nil
	}
	u, err := url.Parse(l.shown)
	if err != nil {
		return l, errors.New("the other repository's URL is malformed; escape any special characters of its password")
	}
	switch u.Scheme {
	case "http", "https":
		l.web = new(*u)
	case "file":
		l.path = u.Path
	case "ssh":
		l.host = strings.TrimPrefix(u.User.Username()+"@"+u.Hostname(), "@")
		l.port = u.Port()
		l.path = strings.Replace(u.Path, "/~", "~", 1)
	}
	u.User = nil
	l.shown = u.String()
	return l, nil
}

// lfs runs Git LFS, whose errors can have the whole URL.
func (l location) lfs(ctx context.Context, c *mirrorCache, args ...string) error {
	if _, err := exec.LookPath("git-lfs"); err != nil {
		return errors.New("the repository has LFS objects, so this command needs git-lfs; install it")
	}
	settings := []string{"-c", "lfs.storage=lfs", "-c", "lfs.fetchinclude=", "-c", "lfs.fetchexclude=", "-c", "lfs.locksverify=false", "lfs"}
	err := c.run(ctx, nil, io.Discard, append(settings, args...)...)
	if err != nil && l.web != nil && l.web.User != nil {
		return errors.New(strings.ReplaceAll(err.Error(), l.web.User.String()+"@", ""))
	}
	return err
}
