package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/log/fence"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

// reading has the steps that change nothing.
var reading = []string{
	"check list", "landing list", "landing candidates", "hook list", "repo list", "repo show", "repo forks", "log", "usage", "verify", "export",
	"audit", "owner show", "owner export",
}

// bucketSteps has each command that is no step, and names a bucket in its own way. Those with no arguments change nothing in it.
var bucketSteps = map[string]string{
	"serve":              "--listen 127.0.0.1:0 --cache FOLDER --secret SECRET --bucket TARGET",
	"bucket take-back":   "SPARE TARGET index/acme/web --force --work-dir FOLDER",
	"bucket begin-again": "TARGET acme/web",
	"bucket resume":      "TARGET",
	"bucket audit":       "TARGET 30",
	"bucket format":      "TARGET 9",
	"bucket check":       "", "bucket copy": "", "bucket promote": "", "dev": "", "store": "", "clone": "",
}

func versionsIn(t *testing.T, b bucket.Bucket) map[string]bucket.Version {
	versions := map[string]bucket.Version{}
	for o, err := range bucket.Objects(t.Context(), b, "", "") {
		if err != nil {
			t.Fatal(err)
		}
		versions[o.Key] = o.Version
	}
	return versions
}

func TestEveryCommandIsTriedOnACopy(t *testing.T) {
	t.Parallel()
	for _, command := range newParser(t).Model.Leaves(false) {
		_, isListed := bucketSteps[command.Path()]
		if !isListed && !slices.ContainsFunc(steps, func(s step) bool { return s.command == command.Path() }) {
			t.Errorf("add kedge %s to steps or bucketSteps", command.Path())
		}
	}
}

func TestCopyTakesNoServerOrWriteUntilItIsPromoted(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{Level: 8})
	s := newStory(t, c, "acme", "http://127.0.0.1:1")
	s.work = newWork(t, c)
	kedge := func(args ...string) {
		t.Helper()
		if _, err := c.Kedge(args...); err != nil {
			t.Fatal(err)
		}
	}
	if err := s.run(steps[0], "--bucket", c.Bucket); err != nil {
		t.Fatal(err)
	}
	target, _ := buckettest.StartStandin(t)
	spare, store := "file://"+t.TempDir(), buckettest.Open(t, target, "test")
	for _, to := range []string{spare, target} {
		kedge("bucket", "copy", c.Bucket, to, "--work-dir", t.TempDir())
	}
	before := versionsIn(t, store)
	check := func(command string, err error) {
		t.Helper()
		if isAllowed := slices.Contains(reading, command) || command == "repair"; isAllowed && err != nil {
			t.Errorf("kedge %s should work on a copy: %v", command, err)
		} else if !isAllowed && (err == nil || !strings.Contains(err.Error(), "a copy")) {
			t.Errorf("kedge %s should say that the bucket is a copy: %v", command, err)
		}
		after := versionsIn(t, store)
		if command == "repair" { // It writes the record that the index carries, which is the copy's own.
			maps.DeleteFunc(after, func(key string, _ bucket.Version) bool { return before[key] == "" && strings.HasSuffix(key, ".record") })
			defer func() { before = versionsIn(t, store) }()
		}
		if !maps.Equal(after, before) {
			t.Fatalf("kedge %s has changed the copy from %v to %v", command, before, after)
		}
	}
	for _, st := range steps {
		err := s.run(st, "--bucket", target)
		if st.needsServer && err != nil && strings.Contains(err.Error(), "--server") {
			err = fmt.Errorf("no server runs on a copy: %w", err)
		}
		check(st.command, err)
	}
	for command, arguments := range bucketSteps {
		if arguments != "" {
			words := strings.NewReplacer("TARGET", target, "SPARE", spare, "SECRET", c.Secret, "FOLDER", t.TempDir()).Replace(command + " " + arguments)
			_, err := c.Kedge(strings.Fields(words)...)
			check(command, err)
		}
	}
	kedge("bucket", "copy", c.Bucket, target, "--work-dir", t.TempDir())
	if _, err := c.Kedge("bucket", "promote", c.Bucket); err == nil || !strings.Contains(err.Error(), "not a copy") {
		t.Errorf("promoting the source gives %v; want a refusal", err)
	}
	kedge("bucket", "promote", target)
	kedge("bucket", "promote", target)
	kedge("repo", "create", "acme/new", "--bucket", target, "--work-dir", t.TempDir())
	if _, err := c.Kedge("bucket", "copy", c.Bucket, target, "--work-dir", t.TempDir()); err == nil || !strings.Contains(err.Error(), "promoted") {
		t.Errorf("a pass to the promoted bucket gives %v; want a refusal", err)
	}
}

func TestStoppedClusterTakesOnlyTheCommandsThatPrepareItsEnd(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	s := newStory(t, c, "acme", "http://127.0.0.1:1")
	s.work = newWork(t, c)
	if err := s.run(steps[0], "--bucket", c.Bucket); err != nil {
		t.Fatal(err)
	}
	store := buckettest.Open(t, c.Bucket, "test")
	id, _, err := fence.ReadID(t.Context(), store)
	if id.Stopped = true; err == nil {
		_, err = bucket.Write(t.Context(), store, cluster.IDKey, []byte(id.String()))
	}
	if err != nil {
		t.Fatal(err)
	}
	for _, st := range steps {
		err := s.run(st, "--bucket", c.Bucket)
		isRefused := err != nil && strings.Contains(err.Error(), fence.ErrStopped.Error())
		if !st.needsServer && isRefused == slices.Contains(worksWhileStopped, st.command) {
			t.Errorf("kedge %s gives %v", st.command, err)
		}
	}
	if _, err := c.Kedge("bucket", "copy", c.Bucket, "file://"+t.TempDir(), "--work-dir", t.TempDir()); err == nil {
		t.Error("the stopped bucket was copied")
	}
}
