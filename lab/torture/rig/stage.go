package rig

import (
	"bytes"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"kedge.dev/kedge/internal/dev/standin/control"
	"kedge.dev/kedge/lab/torture/history"
)

// The faults in this file are not dealt at random. A script stages them between its own requests.

// announceTimeout is how long a server has to announce the entries that it cannot commit.
const announceTimeout = 8 * time.Second

// Strand lets send give a server one request for each repository. The server
// reaches no peer, loses every swap, announces its entries and is killed. The
// announcements reach the bucket only when land is called.
func (r *Rig) Strand(ctx context.Context, seed uint64, repos []string, send func(server string)) (land func() error, err error) {
	k := r.newStrike(ctx, "kill-after-announcing", seed, 0)
	s := anyServer(k)
	s.busy.Lock()
	defer s.busy.Unlock()
	races, err := k.addFaults(repos, control.Fault{Kind: control.Conflict, Client: s.name, Key: "/index/"})
	if err != nil {
		return nil, err
	}
	announcements, err := k.addFaults(repos, control.Fault{Kind: control.Hold, Client: s.name, Key: "/announce/", Ops: control.Writes, Count: 1})
	if err != nil {
		return nil, err
	}
	var announced []control.FaultID
	inject := func() error {
		defer k.network.add(&cut{reset: true, stops: func(f flow) bool { return f.caller == s.name || f.callee == s.name }})()
		var sender sync.WaitGroup
		sender.Go(func() { send(s.url) })
		announced = k.awaitFaults(announcements)
		s.stop(syscall.SIGKILL)
		sender.Wait()
		k.note += fmt.Sprintf("%d of %d announced", len(announced), len(repos))
		return k.removeFaults(races)
	}
	err = k.during(s, history.Impaired, 0, inject, func() error { return s.start(k.lasting, usualGossip...) })
	return func() error {
		if len(announced) == 0 {
			return errors.New("no entry was announced, so none could land late")
		}
		k.name = "land-late"
		return k.during(nil, history.Harmless, 0, func() error { return k.removeFaults(announcements) }, nothing)
	}, err
}

// addFaults adds one fault for each repository, whose name is appended to its key.
func (k *strike) addFaults(repos []string, fault control.Fault) (ids []control.FaultID, err error) {
	for _, repo := range repos {
		one := fault
		one.Key += repo
		id, err := k.control.AddFault(k.lasting, one)
		if err != nil {
			return nil, err
		}
		ids = append(ids, id)
	}
	return ids, nil
}

func (k *strike) awaitFaults(ids []control.FaultID) (struck []control.FaultID) {
	deadline := time.Now().Add(announceTimeout)
	for _, id := range ids {
		ctx, cancel := context.WithTimeout(k.lasting, max(time.Until(deadline), leastWait))
		if _, err := k.control.AwaitFault(ctx, id, 1); err == nil {
			struck = append(struck, id)
		}
		cancel()
	}
	return struck
}

func (k *strike) removeFaults(ids []control.FaultID) (err error) {
	for _, id := range ids {
		err = errors.Join(err, k.control.RemoveFault(k.lasting, id))
	}
	return err
}

// BackUpIndex returns a function that puts a repository's index back as it is
// now. The files that it names must not be collected in between. The servers must hold it, and it is then resumed.
func (r *Rig) BackUpIndex(ctx context.Context, repo string) (restore func() error, err error) {
	url, backup := r.store.url+"/kedge/index/"+repo, &history.Span{Start: history.Now()}
	index, err := askStore(http.MethodGet, url, nil)
	backup.End = history.Now()
	return func() error {
		k := r.newStrike(ctx, "restore-index", 0, 0)
		k.repo, k.backup = repo, backup
		putBack := func() error { _, err := askStore(http.MethodPut, url, index); return err }
		return k.during(nil, history.Impaired, 0, putBack, func() error { return r.resumeRepo(k.lasting, repo) })
	}, err
}

// DamageLFS flips a bit of each LFS object that a repository has in the bucket.
func (r *Rig) DamageLFS(ctx context.Context, repo string) error {
	k, bucket := r.newStrike(ctx, "damage-lfs", 0, 0), r.store.url+"/kedge"
	k.repo = repo
	listing, err := askStore(http.MethodGet, bucket+"?list-type=2&prefix=data/"+repo+"/lfs/", nil)
	var stored struct{ Contents []struct{ Key string } }
	if err := errors.Join(err, xml.Unmarshal(listing, &stored)); err != nil {
		return err
	}
	for _, object := range stored.Contents {
		damage := func() error {
			content, err := askStore(http.MethodGet, bucket+"/"+object.Key, nil)
			if err == nil && len(content) > 0 {
				content[len(content)/2] ^= 1
				_, err = askStore(http.MethodPut, bucket+"/"+object.Key, content)
			}
			return err
		}
		err = errors.Join(err, k.during(nil, history.Impaired, 0, damage, nothing))
	}
	return err
}

func askStore(method, url string, body []byte) ([]byte, error) {
	req, err := http.NewRequest(method, url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	req.Close = true
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK && resp.StatusCode != http.StatusNoContent {
		return nil, fmt.Errorf("%s %s: %s", method, url, resp.Status)
	}
	return io.ReadAll(resp.Body)
}

// BackUpBucket returns a function that puts the whole bucket back as it is now.
// The store is stopped for both. The servers run on. They must stop for the rollback, and are then resumed.
// Moved names the repositories that will have changed by then; see [strike.putBackLinked].
func (r *Rig) BackUpBucket(ctx context.Context, moved ...string) (restore func() error, err error) {
	if r.config.Bucket != "" {
		return nil, errors.New("only the stand-in's own folder can be put back whole")
	}
	live, saved, undone := r.data("store"), r.data("store.backup"), r.data("store.undone")
	whileStopped := func(k *strike, change, after func() error) error {
		k.storage.Lock()
		defer k.storage.Unlock()
		return k.during(nil, history.Impaired, 0,
			func() error { k.store.stop(syscall.SIGKILL); return change() },
			func() error { return errors.Join(k.store.start(k.lasting), after()) })
	}
	backup := &history.Span{Start: history.Now()}
	err = whileStopped(r.newStrike(ctx, "back-up-bucket", 0, 0), func() error { return os.CopyFS(saved, os.DirFS(live)) }, nothing)
	backup.End = history.Now()
	err = errors.Join(err, r.awaitTick(ctx))
	return func() error {
		k := r.newStrike(ctx, "restore-bucket", 0, 0)
		k.backup = backup
		return whileStopped(k,
			func() error { return errors.Join(os.Rename(live, undone), os.Rename(saved, live)) },
			func() error { return r.resume(k.lasting, func() error { return k.putBackLinked(undone, moved) }) })
	}, err
}

// SkewClocks restarts the servers with clocks that are wrong by these amounts, in turn.
func (r *Rig) SkewClocks(ctx context.Context, skews ...time.Duration) (err error) {
	for i, s := range r.servers {
		skew := restartWith(fmt.Sprint("--clock-skew=", skews[i%len(skews)]))
		err = errors.Join(err, r.newStrike(ctx, "skew-clock", 0, 0).hold(s, skew))
	}
	return err
}

// Mint returns a token with which a subject may write to some repositories.
func (r *Rig) Mint(ctx context.Context, subject, repos string) (string, error) {
	return r.kedge(ctx, "token", "--secret", r.secret, "--subject", subject, "--repo", repos, "--access", "write", "--check", "ci", "--ttl", "72h")
}

// Pause stops a server while meanwhile runs.
func (r *Rig) Pause(ctx context.Context, url string, meanwhile func()) error {
	k := r.newStrike(ctx, "pause", 0, 0)
	return k.hold(r.servers[slices.Index(r.URLs(), url)], func(k *strike, s *server) error {
		return k.during(s, history.Impaired, 0,
			func() error { s.signal(syscall.SIGSTOP); time.Sleep(stopDelay); meanwhile(); return nil },
			func() error { s.signal(syscall.SIGCONT); return nil })
	})
}

// ShortenRetention restarts a server with a shorter window than the others have, as if by mistake.
func (r *Rig) ShortenRetention(ctx context.Context, seed uint64, to time.Duration) error {
	k := r.newStrike(ctx, "shorter-retain", seed, 0)
	return k.hold(anyServer(k), restartWith(fmt.Sprint("--retain=", to)))
}

// Command runs a command of the program under test through a server, or on the bucket if there is none.
func (r *Rig) Command(ctx context.Context, server string, args ...string) error {
	where := []string{"--server", server, "--token", r.Token}
	if server == "" {
		where = []string{"--bucket", r.store.url + "/kedge"}
	}
	_, err := r.kedge(ctx, slices.Concat(args, where, []string{"--work-dir", r.data("work")})...)
	return err
}
