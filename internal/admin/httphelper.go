package admin

import (
	"context"
	"fmt"
	"net/url"
	"strings"
)

// Two things that git push and git ls-remote can do over SSH, they do not pass on to Git's HTTP helper. It is asked directly,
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

// namesForPush returns the refs that a host would show to a push. It pushes nothing, and asks no person for a password over HTTP.
func (o *origin) namesForPush(ctx context.Context) (map[string]bool, error) {
	address, err := o.cache.output(ctx, nil, "ls-remote", "--get-url", "--", o.name)
	if err != nil {
		return nil, err
	}
	asked := o.gitRemote
	args := []string{"-c", "protocol.version=0", "ls-remote", "--upload-pack=git-receive-pack", "--", o.name}
	if u := httpURL(address); u != nil {
		// A host may answer a reader with 401, and Git would then have the user's own helpers erase the password.
		asked.env = []string{"GIT_TERMINAL_PROMPT=0", "GIT_ASKPASS="}
		if user, password := o.askHelper(ctx, u); password != "" {
			asked.env = append(asked.env, "KEDGE_CREDENTIAL=username="+user+"\npassword="+password)
		}
		args = []string{"-c", "credential.helper=", "-c", "credential.helper=!printenv KEDGE_CREDENTIAL #", "remote-http", o.name, address}
	}
	out, _, err := asked.run(ctx, strings.NewReader("list for-push\n\n"), args...)
	names := make(map[string]bool)
	for line := range strings.Lines(strings.ReplaceAll(out, "\t", " ")) {
		_, name, _ := strings.Cut(strings.TrimSuffix(line, "\n"), " ")
		names[name] = true
	}
	return names, err
}

// askHelper asks no person, since the source may need no credentials.
func (o *origin) askHelper(ctx context.Context, u *url.URL) (user, password string) {
	ctx, cancel := context.WithTimeout(ctx, o.watchdog.limit())
	defer cancel()
	cmd := o.cache.command(ctx, "-c", "credential.interactive=false", "credential", "fill")
	cmd.Env = append(cmd.Env, "GIT_TERMINAL_PROMPT=0", "GIT_ASKPASS=")
	cmd.Stdin = strings.NewReader(fmt.Sprintf("url=%s\n", u))
	cmd.WaitDelay = exitDelay
	out, _ := cmd.Output()
	told := make(map[string]string)
	for line := range strings.Lines(string(out)) {
		name, value, _ := strings.Cut(strings.TrimSuffix(line, "\n"), "=")
		told[name] = value
	}
	return told["username"], told["password"]
}
