package rig

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"kedge.dev/kedge/lab/torture/history"
)

const scratchPoll = 2 * time.Millisecond

// damageScratch flips a bit in about half of the files that a server has open
// and has unlinked, such as spools. No walk of its cache finds those. It needs
// Linux's /proc, and elsewhere does nothing.
func damageScratch(k *strike, s *server) error {
	ctx, cancel := context.WithTimeout(k.run, k.brief())
	defer cancel()
	descriptors := fmt.Sprintf("/proc/%d/fd/*", s.life.Pid)
	seen := map[string]bool{}
	for ; ctx.Err() == nil; sleep(ctx, scratchPoll) {
		links, _ := filepath.Glob(descriptors) // The pattern is well formed.
		for _, link := range links {
			name, _ := os.Readlink(link) // It fails once the file is closed.
			if seen[name] || !strings.HasSuffix(name, " (deleted)") {
				continue
			}
			file, size := openScratch(link, name)
			if file == nil {
				continue
			}
			var err error
			if seen[name] = true; k.random.IntN(2) == 0 {
				k.note = filepath.Base(name)
				err = k.during(s, history.Impaired, 0, func() error { return ignoreEOF(k.flipBit(file, size)) }, nothing)
			}
			file.Close()
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// openScratch returns nil if the file is still empty, or the descriptor has passed to another.
func openScratch(link, name string) (*os.File, int64) {
	file, err := os.OpenFile(link, os.O_RDWR, 0)
	if err != nil {
		return nil, 0
	}
	opened, _ := os.Readlink(fmt.Sprint("/proc/self/fd/", file.Fd()))
	if info, err := file.Stat(); err == nil && info.Size() > 0 && opened == name {
		return file, info.Size()
	}
	file.Close()
	return nil, 0
}

// ignoreEOF allows for a file that its server has just cut short.
func ignoreEOF(err error) error {
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}
