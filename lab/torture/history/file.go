package history

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"unique"
)

// maxLineBytes bounds one event, and so one listing.
const maxLineBytes = 64 << 20

// Writer appends events to a history file. It is safe for concurrent use.
type Writer struct {
	mu   sync.Mutex
	file *os.File
	err  error
}

// Create starts a new history. It never overwrites one: that is evidence.
func Create(path string) (*Writer, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return nil, err
	}
	return &Writer{file: file}, nil
}

// Add writes an event, unbuffered so that a run can be watched. Close reports any failure.
func (w *Writer) Add(e *Event) {
	line, err := json.Marshal(e)
	w.mu.Lock()
	defer w.mu.Unlock()
	if err == nil {
		_, err = w.file.Write(append(line, '\n'))
	}
	if w.err == nil {
		w.err = err
	}
}

// Close returns an error if the history is incomplete.
func (w *Writer) Close() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	return errors.Join(w.err, w.file.Close())
}

// Read returns the events of all the files.
func Read(paths ...string) ([]*Event, error) {
	var events []*Event
	for _, path := range paths {
		more, err := readFile(path)
		if err != nil {
			return nil, fmt.Errorf("read history %s: %w", path, err)
		}
		events = append(events, more...)
	}
	return events, nil
}

func readFile(path string) ([]*Event, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var events []*Event
	lines := bufio.NewScanner(file)
	lines.Buffer(nil, maxLineBytes)
	for lines.Scan() {
		e, err := parse(lines.Bytes())
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", len(events)+1, err)
		}
		events = append(events, e)
	}
	return events, lines.Err()
}

func parse(line []byte) (*Event, error) {
	e := new(Event)
	if err := json.Unmarshal(line, e); err != nil {
		return nil, err
	}
	// Listings repeat each other, and are most of a history.
	for i, r := range e.Refs {
		e.Refs[i] = Ref{unique.Make(r.Name).Value(), unique.Make(r.Value).Value()}
	}
	return e, e.validate()
}

// validate rejects what the checker would otherwise misjudge in silence.
func (e *Event) validate() error {
	switch {
	case e.End < e.Start:
		return errors.New("event ends before it starts")
	case e.Kind == Fault && e.Effect != Harmless && e.Effect != Impaired && e.Effect != CutOff:
		return fmt.Errorf("unknown effect %q", e.Effect)
	case !slices.Contains(kinds, e.Kind):
		return fmt.Errorf("unknown kind %q", e.Kind)
	case e.Kind == Push && len(e.Updates) == 0:
		return errors.New("push updates nothing")
	}
	for _, u := range e.Updates {
		if Family(u.Ref) != Family(e.Updates[0].Ref) {
			return errors.New("push spans families")
		}
	}
	for i := 1; i < len(e.Refs); i++ {
		if e.Refs[i-1].Name > e.Refs[i].Name {
			return errors.New("listing is not sorted")
		}
	}
	return nil
}
