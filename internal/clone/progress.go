package clone

import (
	"bytes"
	"fmt"
	"io"
	"time"
	"unicode"

	"github.com/dustin/go-humanize"
)

func (j *job) say(format string, args ...any) {
	if !j.Quiet {
		fmt.Fprintf(j.Stderr, format, args...)
	}
}

func (j *job) warn(format string, args ...any) {
	fmt.Fprintf(j.Stderr, "warning: "+format+"\n", args...)
}

// printable keeps a server from steering the user's terminal.
func printable(text []byte) []byte {
	return bytes.Map(func(r rune) rune {
		if unicode.IsControl(r) && r != '\n' && r != '\r' {
			return '?'
		}
		return r
	}, text)
}

// A meter shows the progress of a download.
type meter struct {
	out   io.Writer
	began time.Time
	shown bool
	// unfinished is the start of a line of the server's.
	unfinished []byte
}

func (j *job) newMeter() *meter {
	if !j.Progress {
		return &meter{out: io.Discard}
	}
	return &meter{out: j.Stderr, began: time.Now()}
}

func (m *meter) update(objects, allObjects int, bytes int64) {
	m.shown = true
	rate := float64(bytes) / max(time.Since(m.began).Seconds(), 1e-3)
	fmt.Fprintf(m.out, "Receiving and checking out: %3d%% (%d/%d), %s | %s/s   \r",
		100*objects/allObjects, objects, allObjects, humanize.IBytes(uint64(bytes)), humanize.IBytes(uint64(rate)))
}

func (m *meter) relay(text []byte) {
	for _, c := range text {
		m.unfinished = append(m.unfinished, c)
		if c == '\n' || c == '\r' || len(m.unfinished) == readBytes {
			fmt.Fprintf(m.out, "remote: %s", printable(m.unfinished))
			m.unfinished = m.unfinished[:0]
		}
	}
}

func (m *meter) end() {
	if m.shown {
		fmt.Fprintln(m.out)
	}
}
