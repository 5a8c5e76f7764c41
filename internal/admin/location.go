package admin

import (
	"errors"
	"net/url"
	"os"
	"path/filepath"
	"strings"
)

// A location is where Git finds a repository.
type location struct {
	// url is for Git, and shown is the same without credentials.
	url, shown string
	// user is the URL's, with its password.
	user *url.Userinfo
	// folder is set if the repository is on this machine.
	folder string
}

func parseLocation(text string) (l location, err error) {
	l = location{url: text, shown: strings.TrimSuffix(text, "/")}
	before, after, hasColon := strings.Cut(text, ":")
	switch {
	case text == "", strings.HasPrefix(text, "-"), strings.ContainsAny(text, "\n\x00"):
		return l, errors.New("the other repository must be a URL or a path")
	case !hasColon, strings.Contains(before, "/"):
		l.folder, err = absolute(text)
		l.url, l.shown = l.folder, l.folder
		return l, err
	case !strings.HasPrefix(after, "//"):
		return l, nil
	}
	u, err := url.Parse(l.shown)
	if err != nil {
		return l, errors.New("the other repository's URL is malformed; escape any special characters of its password")
	}
	if u.Scheme == "file" {
		l.folder = u.Path
	}
	l.user, u.User = u.User, nil
	l.shown = u.String()
	return l, nil
}

// absolute is [filepath.Abs], except that ".." after a symbolic link leads where the system takes it.
// Other links stay, since the result names a mirror.
func absolute(path string) (string, error) {
	end := strings.LastIndex("/"+path+"/", "/../")
	if end < 0 {
		return filepath.Abs(path)
	}
	head, rest := path[:end+len("..")], path[end+len(".."):]
	if !filepath.IsAbs(head) {
		here, err := os.Getwd()
		if err != nil {
			return "", err
		}
		head = here + "/" + head
	}
	if sameFolder(head, filepath.Clean(head)) {
		return filepath.Join(head, rest), nil
	}
	head, err := filepath.EvalSymlinks(head)
	return filepath.Join(head, rest), err
}

// gitDir returns the repository that Git would find for a folder, which may be a work tree or lack its ".git".
func (l location) gitDir() (gitDir, bool) {
	if l.folder == "" {
		return "", false
	}
	for _, suffix := range []string{"/.git", "", ".git/.git", ".git"} {
		info, err := os.Stat(l.folder + suffix)
		if err == nil && !info.IsDir() && strings.HasSuffix(suffix, "/.git") { // It names the real folder.
			return gitDir(filepath.Dir(l.folder + suffix)), true
		}
		if _, err := os.Stat(l.folder + suffix + "/HEAD"); err == nil {
			return gitDir(l.folder + suffix), true
		}
	}
	return "", false
}

// redact is for the words of Git LFS, which can have the whole URL.
func (l location) redact(text string) string {
	if l.user == nil {
		return text
	}
	password, _ := l.user.Password()
	// Git LFS 3.3 prints the URL's fields in its words for a 503.
	return strings.NewReplacer(l.user.String()+"@", "", "&{"+l.user.Username()+" "+password+" ", "&{").Replace(text)
}
