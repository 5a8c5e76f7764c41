package e2e

import "testing"

// In each case the landed change stands among equal lines, so a second merge puts it in another place.
func TestRepeatedLandingIsNotMadeTwiceAmongEqualLines(t *testing.T) {
	c := start(t, config{})
	for name, text := range map[string]struct{ base, ours, theirs, attributes string }{
		"plain": {"import os\n\n\nmain()\n", "import os\n\nA = 1\n\nB = 2\n\nmain()\n", "import os\n\n\ncharge()\n\nmain()\n", "#\n"},
		"blank": {"a\n\n", "a\nb\n\nc\n\nd\n", "a\n\n\n", "F merge=union\n"},
	} {
		for _, strategy := range []string{"squash", "rebase"} {
			t.Run(name+" "+strategy, func(t *testing.T) {
				remote, option := c.Servers[0].Remote("acme/"+name+strategy), "strategy="+strategy
				ann := seed(t, c, remote, files{".gitattributes": text.attributes, "F": text.base})
				bob := c.Clone(t, remote)
				ann.Commit(files{"F": text.ours})
				ann.Git("push", remote, "main")
				bob.Commit(files{"F": text.theirs})
				land(t, bob, remote, option)
				ann.Git("pull", "--ff-only", remote, "main")
				once := ann.Git("rev-parse", "HEAD:F")
				bob.Fails("conflict", "push", "-o", option, remote, forMain)

				ann.Commit(files{"F": ann.Git("show", "HEAD:F") + "\ncharge()\n"})
				ann.Git("revert", "--no-edit", "HEAD")
				ann.Git("push", remote, "main")
				bob.Fails("conflict", "push", "-o", option, remote, forMain)

				ann.Git("revert", "--no-edit", "HEAD~2")
				ann.Git("push", remote, "main")
				land(t, bob, remote, option)
				ann.Git("pull", "--ff-only", remote, "main")
				if ann.Git("rev-parse", "HEAD:F") != once {
					t.Errorf("after a revert, it lands as %q", ann.Git("show", "HEAD:F"))
				}
			})
		}
	}
}

func TestRevertedChangeLandsAgainThoughAnotherHasAddedItsLineElsewhere(t *testing.T) {
	c := start(t, config{})
	remote := c.Servers[0].Remote("acme/web")
	services := func(web, db string) files { return files{"F": "web:\n" + web + "a\nb\nc\nd\ndb:\n" + db} }
	const line = "restart: always\n"
	ann := seed(t, c, remote, services("", ""))
	bob := c.Clone(t, remote)
	bob.Commit(services(line, ""))
	land(t, bob, remote, "strategy=squash")
	ann.Git("pull", "--ff-only", remote, "main")
	ann.Commit(services(line, line))
	ann.Commit(services("", line))
	ann.Git("push", remote, "main")
	land(t, bob, remote, "strategy=squash")
	ann.Git("pull", "--ff-only", remote, "main")
	checkSays(t, ann.Git("show", "HEAD:F"), "web:\n"+line)
}
