package history

import (
	"path/filepath"
	"reflect"
	"testing"
)

func TestEventsSurviveAFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "history")
	w, err := Create(path)
	if err != nil {
		t.Fatal(err)
	}
	want := []*Event{
		{Kind: Push, Start: Now(), End: Now(), Outcome: OK, Updates: []Update{{Ref: "refs/heads/a", New: "1"}}},
		{Kind: List, Outcome: OK, Prefixes: []string{"refs/"}, Refs: []Ref{{"refs/heads/a", "1"}}},
	}
	for _, e := range want {
		w.Add(e)
	}
	if err := w.Close(); err != nil {
		t.Fatal(err)
	}
	if got, err := Read(path); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("read %v, %v; want %v", got, err, want)
	}
	if _, err := Create(path); err == nil {
		t.Error("a history was overwritten")
	}
}

func TestEventsThatCannotBeJudgedAreRejected(t *testing.T) {
	for _, line := range []string{
		`{"kind":"fault","effect":"mild"}`,
		`{"kind":"push"}`,
		`{"kind":"push","updates":[{"ref":"refs/heads/a/x"},{"ref":"refs/heads/b/x"}]}`,
		`{"kind":"list","refs":[{"n":"b"},{"n":"a"}]}`,
		`{"kind":"list","start":2,"end":1}`,
	} {
		if _, err := parse([]byte(line)); err == nil {
			t.Errorf("accepted %s", line)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(`{"kind":"push","updates":[{"ref":"refs/heads/a/x","new":"1"}]}`))
	f.Fuzz(func(_ *testing.T, line []byte) {
		if e, err := parse(line); err == nil {
			_ = e.String()
		}
	})
}
