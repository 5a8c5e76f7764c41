package rig

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"

	"kedge.dev/kedge/lab/torture/history"
)

// damagedFiles is how many files one fault flips a bit in.
const damagedFiles = 24

func wipeStopped(k *strike, s *server) error {
	return k.restart(s, syscall.SIGKILL, 0, func() error { return os.RemoveAll(s.cache) })
}

// wipeRunning takes the cache from under a server, folder and all.
func wipeRunning(k *strike, s *server) error {
	gone := s.cache + ".gone"
	return k.during(s, history.Impaired, 0,
		func() error { return ignoreMissing(os.Rename(s.cache, gone)) },
		func() error { return os.RemoveAll(gone) })
}

// restoreOld exchanges the cache for the one that the server had when this
// last struck it. The first time, that is a backup taken while it ran.
func restoreOld(k *strike, s *server) error {
	old, aside := s.cache+".old", s.cache+".aside"
	if _, err := os.Stat(old); err != nil {
		if err := backUp(s.cache, old); err != nil {
			return err
		}
		sleep(k.run, k.brief())
	}
	return k.restart(s, syscall.SIGKILL, 0, func() error {
		return errors.Join(os.MkdirAll(s.cache, 0o755), os.Rename(s.cache, aside), os.Rename(old, s.cache), os.Rename(aside, old))
	})
}

func backUp(from, to string) error {
	if err := os.MkdirAll(to, 0o755); err != nil {
		return err
	}
	for _, name := range filesIn(from) {
		data, err := os.ReadFile(filepath.Join(from, name))
		if err != nil {
			continue // The server has deleted it.
		}
		path := filepath.Join(to, name)
		if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, data, 0o644)); err != nil {
			return err
		}
	}
	return nil
}

func corruptStopped(k *strike, s *server) error {
	return k.restart(s, syscall.SIGKILL, 0, func() error { return k.damage(s, k.flipBit) })
}

// tear cuts files short, as a loss of power does.
func tear(k *strike, s *server) error {
	truncate := func(file *os.File, size int64) error { return file.Truncate(k.random.Int64N(size)) }
	return k.restart(s, syscall.SIGKILL, 0, func() error { return k.damage(s, truncate) })
}

func corruptRunning(k *strike, s *server) error {
	return k.during(s, history.Impaired, 0, func() error { return k.damage(s, k.flipBit) }, nothing)
}

func (k *strike) damage(s *server, harm func(file *os.File, size int64) error) error {
	names, harmed := filesIn(s.cache), 0
	k.random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	for _, name := range names[:min(len(names), damagedFiles)] {
		file, err := os.OpenFile(filepath.Join(s.cache, name), os.O_RDWR, 0)
		if err != nil {
			continue // The server has deleted it.
		}
		if info, err := file.Stat(); err == nil && info.Size() > 0 && harm(file, info.Size()) == nil {
			harmed++
		}
		if err := file.Close(); err != nil {
			return err
		}
	}
	k.note += fmt.Sprintf("%d of %d files", harmed, len(names))
	return nil
}

func (k *strike) flipBit(file *os.File, size int64) error {
	b, offset := make([]byte, 1), k.random.Int64N(size)
	if _, err := file.ReadAt(b, offset); err != nil {
		return err
	}
	b[0] ^= 1 << k.random.IntN(8)
	_, err := file.WriteAt(b, offset)
	return err
}

// fillDisk makes a server's writes fail or fall short, by limiting the size of
// its files. That needs no privilege, but is skipped on systems without prlimit.
func fillDisk(k *strike, s *server) error {
	prlimit, err := exec.LookPath("prlimit")
	if err != nil || !s.life.Running() {
		return nil
	}
	limit := func(bytes string) func() error {
		return exec.Command(prlimit, "--pid", strconv.Itoa(s.life.Pid), "--fsize="+bytes+":").Run
	}
	return k.during(s, history.Impaired, k.brief(), limit(oneOf(k, "0", "4000", "200000")), limit("unlimited"))
}

// filesIn returns the regular files under a folder that may be changing, relative to it.
func filesIn(dir string) []string {
	var names []string
	_ = fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			names = append(names, name)
		}
		return nil
	})
	return names
}

func ignoreMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
