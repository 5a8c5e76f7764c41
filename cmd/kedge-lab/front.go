package main

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"os"
	"time"

	"kedge.dev/kedge/lab/front"
)

type frontCommand struct {
	Stores []*url.URL `arg:"" help:"The stand-in, such as http://store:7400. Several share the keys, and must always be given in one order."`
	Listen string     `default:"127.0.0.1:7400" help:"Address for this machine's servers."`
}

func (c *frontCommand) Run(ctx context.Context) error {
	server := &http.Server{Addr: c.Listen, Handler: front.New(os.Stdout, c.Stores...), ReadHeaderTimeout: time.Minute}
	context.AfterFunc(ctx, func() { server.Close() })
	if err := server.ListenAndServe(); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}
