package revocation

import (
	"bufio"
	"cmp"
	"fmt"
	"hash/crc32"
	"os"
	"strings"
	"time"

	"kedge.dev/kedge/internal/base/clock"
)

// Servers are usually stopped while a bucket is put back. So each also keeps the live entries in [Config.File], and at its start logs
// those that the list lacks. Nothing is ever taken back from the list but by expiry, so a file of any age is safe to believe.

const (
	// saveGap is the least time between two writes of the file. A long list waits saveShare times as long as its last write took.
	saveGap   = time.Second
	saveShare = 20
)

// line has a checksum, so that damage revokes nothing and spares the other lines.
func (e entry) line() string {
	return fmt.Sprintf("%s-%s %08x\n", e.until, e.key, crc32.ChecksumIEEE([]byte(e.keyName())))
}

// readFile returns what the disk has left.
func readFile(path string) (entries []entry) {
	data, _ := os.ReadFile(path)
	for line := range strings.Lines(string(data)) {
		name, _, _ := strings.Cut(line, " ")
		if e := entryOf(name); e.line() == line {
			entries = append(entries, e)
		}
	}
	return entries
}

func (l *List) saveSoon() {
	select {
	case l.unsaved <- struct{}{}:
	default:
	}
}

// keepFile ends with the last change saved.
func (l *List) keepFile() {
	for {
		select {
		case <-l.unsaved:
		case <-l.ctx.Done():
			if len(l.unsaved) == 0 {
				return
			}
			continue
		}
		began := time.Now()
		_ = l.save() // The disk is disposable, and the next change tries again.
		clock.Sleep(l.ctx, max(saveGap, saveShare*time.Since(began)))
	}
}

func (l *List) save() error {
	known := l.cached.borrow()
	defer known.Release()
	if known.Changed == 0 {
		return nil
	}
	draft := l.config.File + ".new"
	file, err := os.Create(draft)
	if err != nil {
		return err
	}
	defer os.Remove(draft)
	defer file.Close()
	w := bufio.NewWriter(file)
	for ref, err := range known.Refs.From(byExpiry, byExpiry+droppedBefore(known.State)) {
		if err != nil {
			return err
		}
		_, _ = w.WriteString(entryOf(ref.Name).line()) // Flush has the error.
	}
	if err := cmp.Or(w.Flush(), file.Close()); err != nil {
		return err
	}
	return os.Rename(draft, l.config.File)
}
