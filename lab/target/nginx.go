package target

import (
	"context"
	_ "embed"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"kedge.dev/kedge/internal/base/child"
)

// manualsSettings are those that docs/operations.md gives for a server block.
//
//go:embed nginx.conf
var manualsSettings string

// As in Debian's settings, there is a worker for each core. They stay within the usual limit of 1,024 open files each.
const nginxSettings = `daemon off; pid pid; error_log log; worker_processes auto; worker_shutdown_timeout 1s; events { worker_connections 1000; }
http { access_log off; client_body_temp_path t; proxy_temp_path t; fastcgi_temp_path t; uwsgi_temp_path t; scgi_temp_path t;
%s}
`

// BehindNginx sends Git's requests through nginx, which has the manual's settings and shares its connections to the servers between
// clients. Each server gets a port of its own there, so the generator still chooses among them. The files are in dir.
func (c *Cluster) BehindNginx(ctx context.Context, program, dir string) (stop func(), err error) {
	port := child.FreePorts(len(c.Servers))
	var blocks strings.Builder
	for i, server := range c.Servers {
		address, plain := strings.CutPrefix(server.URL, "http://")
		if !plain {
			return nil, fmt.Errorf("the manual's settings for nginx need servers without TLS, unlike %s", server.URL)
		}
		name := fmt.Sprint("kedge", i)
		fmt.Fprintf(&blocks, "upstream %s { server %s max_fails=0; keepalive 32; }\nserver { listen 127.0.0.1:%d reuseport;\n%s}\n",
			name, address, port+i, strings.ReplaceAll(manualsSettings, "http://kedge", "http://"+name))
		c.proxies = append(c.proxies, fmt.Sprint("http://127.0.0.1:", port+i))
	}
	file := filepath.Join(dir, "nginx.conf")
	if err := os.WriteFile(file, fmt.Appendf(nil, nginxSettings, &blocks), 0o600); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	p, err := child.Command{
		Argv: []string{program, "-p", dir, "-e", "log", "-c", file}, Log: filepath.Join(dir, "log"),
		Ready: child.Answers(http.DefaultClient, c.proxies[0]+"/healthz"),
	}.Start(ctx)
	if err != nil {
		return nil, fmt.Errorf("start %s: %w", program, err)
	}
	return func() { p.Stop(syscall.SIGTERM, stopTimeout) }, nil
}
