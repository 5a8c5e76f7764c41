package record

import (
	"testing"

	"kedge.dev/kedge/lab/torture/history"
	"kedge.dev/kedge/lab/wire"
)

func TestLandingsAreHeldAgainstTheBranch(t *testing.T) {
	l := &landings{root: new(commit), all: []*landing{
		{name: "a", path: "a", outcome: history.OK, id: "1", start: 1, end: 2},
		{name: "b", path: "b", outcome: history.OK, start: 3, end: 4},
		{name: "refused", path: "a", outcome: history.Conflict},
		{name: "unknown", path: "unknown", outcome: history.Unknown},
	}}
	files := func(names ...string) []string {
		all := []string{"text " + wire.ID{}.String()}
		for _, name := range names {
			all = append(all, name+" "+wire.Hash(wire.Blob, []byte(name)).String())
		}
		return all
	}
	for fault, branch := range map[string][2][]string{
		"":           {{"1 a", "2 b"}, files("a", "b")},
		"none, late": {{"1 a", "2 b", "3 unknown"}, files("a", "b", "unknown")},
		"lost":       {{"1 a"}, files("a")},
		"twice":      {{"0 before a", "1 a", "2 b", "3 before a"}, files("a", "b")},
		"in part":    {{"1 a", "2 b", "3 before unknown"}, files("a", "b")},
		"refused":    {{"1 a", "2 b", "3 refused"}, files("a", "b")},
		"other id":   {{"9 a", "2 b"}, files("a", "b")},
		"reordered":  {{"2 b", "1 a"}, files("a", "b")},
		"ghost":      {{"1 a", "2 b", "3 ghost"}, files("a", "b")},
		"undone":     {{"1 a", "2 b"}, files("b")},
	} {
		if err := l.explain(branch[0], branch[1]); (err == nil) != (fault == "" || fault == "none, late") {
			t.Errorf("with the fault %q, the verdict is %v", fault, err)
		}
	}
}
