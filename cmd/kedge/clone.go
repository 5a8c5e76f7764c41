package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"kedge.dev/kedge/internal/clone"
)

type cloneCommand struct {
	URL               string   `arg:"" help:"The repository, on Kedge or any other server."`
	Dir               string   `arg:"" optional:"" help:"A new or empty folder. Default: the repository's name."`
	Depth             int      `placeholder:"N" help:"Get only the last N commits of one branch."`
	Branch            string   `short:"b" xor:"what" placeholder:"NAME" help:"Check out this branch or tag."`
	Revision          string   `xor:"what" placeholder:"ID|REF" help:"Get only this commit and its history, and check it out on no branch."`
	Sparse            []string `sep:"none" placeholder:"FOLDER" help:"Download and check out only this folder, and the files above it. Repeat it for more."`
	NoTags            bool     `help:"Get no tags, now or in later fetches."`
	RecurseSubmodules bool     `help:"Clone the submodules too."`
	Quiet             bool     `short:"q" help:"Print only warnings and errors."`
	Progress          bool     `help:"Show progress even without a terminal."`
}

func (*cloneCommand) Help() string {
	return `The result is what git clone would leave. It needs Git 2.36 or later, and gets its token as Git does: from the URL, a credential helper or http.extraHeader.

    kedge clone --depth 1 https://git.example.com/acme/app.git app

It hashes every object, checks that all that they name is there, refuses unsafe paths, and never writes through a link. If the download or the checkout fails, it removes what it has made. If a hook or a submodule fails, the clone stays. Two million objects take about 620 MiB of memory.

--sparse makes a partial clone. It downloads every tree, and only the files of those folders. If the server takes no filter, it downloads everything.

It has Git write the files that need a filter, such as LFS, or a conversion of line endings. It leaves the whole clone to Git if the URL is not HTTP, the server lacks protocol v2, or a Git setting could change the result. --revision then needs Git 2.49.`
}

func (c *cloneCommand) Run(ctx context.Context) error {
	if !signal.Ignored(syscall.SIGHUP) { // Under nohup it stays ignored.
		var stop context.CancelFunc
		ctx, stop = signal.NotifyContext(ctx, syscall.SIGHUP)
		defer stop()
	}
	stderr, err := os.Stderr.Stat()
	onTerminal := err == nil && stderr.Mode()&os.ModeCharDevice != 0
	return clone.Run(ctx, clone.Options{
		URL: c.URL, Dir: c.Dir, Depth: c.Depth, Branch: c.Branch, Revision: c.Revision, Sparse: c.Sparse,
		NoTags: c.NoTags, RecurseSubmodules: c.RecurseSubmodules, Quiet: c.Quiet, Progress: c.Progress || (onTerminal && !c.Quiet),
		Env: os.Environ(), Stderr: os.Stderr,
	})
}
