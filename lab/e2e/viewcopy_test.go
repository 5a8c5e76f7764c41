package e2e

import (
	"strings"
	"testing"
)

// Git sends a "|" as it is, and package url would escape the whole path anew for it.
func TestCopyOfAPushThroughAViewIsToldFromARival(t *testing.T) {
	for name, view := range map[string]string{"plain": "/only/agent", "odd character": "/only/a|b*"} {
		t.Run(name, func(t *testing.T) { tellCopyFromRival(t, view) })
	}
}

func tellCopyFromRival(t *testing.T, view string) {
	c := start(t, config{Servers: 2})
	for first, want := range map[string]string{"copy": saysCopy, "rival": "[remote rejected]"} {
		r := seed(t, c, c.Servers[0].Remote("acme/"+first), files{"f": "1"})
		r.Commit(files{"f": "2"})
		said := r.Fails(want, "push", beforePost(t, c, "acme/"+first, func(path string, body []byte) {
			if first == "rival" {
				path = ofRival(t, c, path)
			}
			checkSays(t, postAgain(c, 1, path, body), "ok refs/")
		})+view, "main")
		if first == "copy" && strings.Contains(said, "[remote rejected]") {
			t.Errorf("after a copy, Git says %s", said)
		}
	}
}
