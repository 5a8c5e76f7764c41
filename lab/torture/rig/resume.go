package rig

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"syscall"
	"time"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/log/age"
	"kedge.dev/kedge/internal/log/fence"
	"kedge.dev/kedge/internal/log/wal"
)

// This file is the operator's part in a rollback. Each step fails unless the servers have done theirs.

const (
	fencePatience = time.Minute
	fencePollGap  = 50 * time.Millisecond
)

// ask returns a server's answer to an administrator, or the reason why there is none.
func (r *Rig) ask(ctx context.Context, url string) string {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err.Error()
	}
	request.Header.Set("Authorization", "Bearer "+r.Token)
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body) // A part will not match.
	return string(body)
}

func (r *Rig) resumeRepo(ctx context.Context, repo string) error {
	for _, server := range r.URLs() { // One that has seen the lost log is among them.
		r.ask(ctx, server+"/api/v1/repos/"+repo)
	}
	for _, server := range r.URLs() {
		if answer := r.ask(ctx, server+"/api/v1/repos/"+repo); !strings.Contains(answer, wal.HeldAdvice) {
			return fmt.Errorf("%s does not hold %s: %s", server, repo, answer)
		}
	}
	_, err := r.kedge(ctx, "bucket", "resume", r.store.url+"/kedge", repo)
	return err
}

// resume calls mend once no swap from before the stop can land any more, and before any server goes on.
func (r *Rig) resume(ctx context.Context, mend func() error) error {
	if err := r.awaitAll(ctx, fence.ErrStopped.Error()); err != nil {
		return err
	}
	signalAll := func(signal syscall.Signal) {
		for _, s := range r.servers {
			s.signal(signal)
		}
	}
	signalAll(syscall.SIGSTOP)
	_, err := r.kedge(ctx, "bucket", "resume", r.store.url+"/kedge")
	for err != nil && strings.Contains(err.Error(), "it has changed meanwhile") { // The store was still at work on such a swap.
		_, err = r.kedge(ctx, "bucket", "resume", r.store.url+"/kedge")
	}
	if err == nil {
		err = mend()
	}
	signalAll(syscall.SIGCONT)
	if err != nil {
		return err
	}
	return r.awaitAll(ctx, "ready\n")
}

// awaitAll returns once each server's /readyz has begun with some text.
func (r *Rig) awaitAll(ctx context.Context, text string) error {
	ctx, cancel := context.WithTimeout(ctx, fencePatience)
	defer cancel()
	for _, server := range r.URLs() {
		for answer := ""; !strings.HasPrefix(answer, text); answer = r.ask(ctx, server+"/readyz") {
			if !clock.Sleep(ctx, fencePollGap) {
				return fmt.Errorf("%s says %q, and never %q", server, answer, text)
			}
		}
	}
	return nil
}

// awaitTick returns once the age counter has moved twice, so that a server has seen it pass a backup.
func (r *Rig) awaitTick(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, fencePatience)
	defer cancel()
	var last []byte
	for values := 0; values < 3; {
		if now, err := askStore(http.MethodGet, r.store.url+"/kedge/"+age.Key, nil); err == nil && !bytes.Equal(now, last) {
			last = now
			values++
		} else if !clock.Sleep(ctx, fencePollGap) {
			return fmt.Errorf("the age counter stands still: %w", ctx.Err())
		}
	}
	return nil
}
