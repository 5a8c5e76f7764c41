package dev

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"kedge.dev/kedge/internal/auth"
)

const (
	manifestName = "cluster.json"
	tokenLife    = 365 * 24 * time.Hour
)

// A manifest is what scripts read in cluster.json.
type manifest struct {
	Token   string    `json:"token"`
	Secret  string    `json:"secret"`
	Bucket  string    `json:"bucket"`
	Store   process   `json:"store"`
	Servers []process `json:"servers"`
}

type process struct {
	URL   string `json:"url"`
	PID   int    `json:"pid"`
	Name  string `json:"name,omitempty"`
	Cache string `json:"cache,omitempty"`
}

// A folder is a cluster's directory, locked against a second cluster.
type folder struct {
	dir    string
	lock   *os.File
	secret string
}

func openFolder(dir string) (*folder, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	f := &folder{dir: dir}
	if err := os.MkdirAll(f.path("logs"), 0o750); err != nil {
		return nil, err
	}
	if f.lock, err = os.OpenFile(f.path("lock"), os.O_CREATE|os.O_RDWR, 0o600); err != nil {
		return nil, err
	}
	if err = syscall.Flock(int(f.lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		err = fmt.Errorf("%s is in use by another kedge dev; stop that, or choose another --dir: %w", dir, err)
	} else {
		err = errors.Join(f.removeOldManifest(), f.loadSecret())
	}
	if err != nil {
		return nil, errors.Join(err, f.lock.Close())
	}
	return f, nil
}

// removeOldManifest removes one that a crash left, which would tell scripts that we are ready.
func (f *folder) removeOldManifest() error {
	data, err := os.ReadFile(f.path(manifestName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var old manifest
	ours := json.Unmarshal(data, &old) == nil && old.Store.PID != 0 && old.Token != ""
	if err != nil || (len(data) > 0 && !ours) {
		return fmt.Errorf("%s was not written by kedge dev; choose another --dir", f.path(manifestName))
	}
	return os.Remove(f.path(manifestName))
}

func (f *folder) path(names ...string) string {
	return filepath.Join(f.dir, filepath.Join(names...))
}

// close removes the manifest, whose process ids may soon be someone else's.
func (f *folder) close() {
	_ = os.Remove(f.path(manifestName)) // the next run does it otherwise
	_ = f.lock.Close()
}

func (f *folder) loadSecret() error {
	data, err := os.ReadFile(f.path("secret"))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	f.secret = strings.TrimSpace(string(data))
	if f.secret != "" {
		return nil
	}
	f.secret = auth.NewSecret()
	return f.replace("secret", []byte(f.secret))
}

func (f *folder) mintToken() (string, error) {
	keys, err := auth.ParseKeys(f.secret)
	if err != nil {
		return "", fmt.Errorf("%s: %w", f.path("secret"), err)
	}
	return keys.Mint(auth.Grant{Subject: "dev", Repos: []string{"*"}, Access: auth.Admin, Expires: time.Now().Add(tokenLife)})
}

func (f *folder) writeManifest(m manifest) error {
	data, err := json.MarshalIndent(m, "", "  ")
	if err != nil {
		return err
	}
	return f.replace(manifestName, data)
}

// replace writes a file so that a reader sees all of it or none.
func (f *folder) replace(name string, data []byte) error {
	draft := f.path(name + ".new")
	if err := os.WriteFile(draft, append(data, '\n'), 0o600); err != nil {
		return err
	}
	return os.Rename(draft, f.path(name))
}
