package admin

import (
	"context"
	"fmt"
	"net/url"
	"strings"
)

// git push can send a full name as it is over SSH, but not through Git's HTTP helper. So that is asked directly,
// as gitremote-helpers(7) describes, and still applies the user's settings and credentials.

// httpURL returns nil for any other transport.
func httpURL(address string) *url.URL {
	if u, err := url.Parse(address); err == nil && (u.Scheme == "http" || u.Scheme == "https") {
		return u
	}
	return nil
}

// pushLiterally pushes a refspec that git push would expand, for the helper to match the full name again. Its report is as git push's.
func (r gitRemote) pushLiterally(ctx context.Context, address, lease, refspec string, options []string) (report, said string, err error) {
	commands := []string{"option progress true", "option cas " + lease}
	for _, option := range options {
		commands = append(commands, "option push-option "+option)
	}
	commands = append(commands, "push "+refspec, "", "", "")
	out, said, err := r.run(ctx, strings.NewReader(strings.Join(commands, "\n")), "remote-http", r.name, address)
	for line := range strings.Lines(out) {
		verdict, rest, _ := strings.Cut(strings.TrimSuffix(line, "\n"), " ")
		switch name, reason, _ := strings.Cut(rest, " "); {
		case name == "", reason == "no match": // Those are of an option, and of the host's other refs.
		case verdict == "ok":
			report = fmt.Sprintf(" \t:%s\t\n", name)
		case verdict == "error":
			report = fmt.Sprintf("!\t:%s\t[rejected] (%s)\n", name, reason)
		}
	}
	return report, said, err
}
