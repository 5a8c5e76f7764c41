package e2e

import (
	"fmt"
	"testing"

	"kedge.dev/kedge/lab/e2e/testcluster"
)

// Git negotiates in a process of its own, to which a current one passes no token that is in the URL. So the guide gives two other ways.
func TestPushNegotiatesAsTheGuideSays(t *testing.T) {
	const largeBytes = 200 << 10
	c := start(t, config{})
	c.Add("--own-connections")
	plain := c.Servers[0].Remote("acme/web")
	seed(t, c, plain, files{"a": "1"})
	// The view lists nothing that the agent has.
	agent := c.Init(t)
	agent.Commit(files{"large": noise(largeBytes)})
	agent.Git("push", plain, "main:hidden")
	agent.Git("config", "push.negotiate", "true")
	for key, value := range map[string]string{
		"credential.helper": "!echo username=x; echo password=" + c.Token + " #",
		"http.extraHeader":  "Authorization: Bearer " + c.Token,
	} {
		agent.Git("config", key, value)
		for _, s := range c.Servers {
			branch := fmt.Sprint("agent/", agent.Commit(nil))
			remote := testcluster.WithToken(s.Remote("acme/web"), "") + "/only/" + branch
			if sent := uploadBytes(t, agent, remote, "main:"+branch); sent > largeBytes/10 {
				t.Errorf("with %s, a push through %s sent %d bytes, want only its commit", key, s.Name, sent)
			}
		}
		agent.Git("config", "--unset", key)
	}
}
