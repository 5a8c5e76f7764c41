package wal

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// takenByGit returns each ref, of some thousands, for which stock Git takes one of the names if it has no better one.
func takenByGit(t *testing.T, names ...string) (taken []string) {
	dir := t.TempDir()
	run := func(args ...string) (string, error) {
		out, err := exec.CommandContext(t.Context(), "git", append([]string{"--git-dir", dir}, args...)...).Output()
		return strings.TrimSpace(string(out)), err
	}
	must(run("-c", "init.defaultRefFormat=files", "init", "--bare"))
	id := must(run("hash-object", "-w", "--stdin"))
	var candidates []string
	for paths := []string{"refs/"}; strings.Count(paths[0], "/") <= 5; paths = paths[1:] {
		candidates = append(candidates, paths[0]+"main", paths[0]+"main/HEAD", paths[0]+"HEAD")
		for _, folder := range []string{"refs/", "heads/", "tags/", "remotes/", "origin/"} {
			paths = append(paths, paths[0]+folder)
		}
	}
	for _, name := range names {
		for {
			packed := id + " " + strings.Join(candidates, "\n"+id+" ") + "\n"
			must(0, os.WriteFile(filepath.Join(dir, "packed-refs"), []byte(packed), 0o600))
			ref, err := run("-c", "core.warnAmbiguousRefs=false", "rev-parse", "--verify", "--symbolic-full-name", name)
			if err != nil || ref == "" {
				break
			}
			taken = append(taken, ref)
			candidates = slices.DeleteFunc(candidates, func(other string) bool { return other == ref })
		}
	}
	return taken
}

func TestWriterMakesNoRefThatGitTakesForAProtectedOne(t *testing.T) {
	isNotCloned := func(ref string) bool {
		return !strings.HasPrefix(ref, branchPrefix) && !strings.HasPrefix(ref, tagPrefix)
	}
	inClones := takenByGit(t, "origin/main", "remotes/origin/main", "refs/remotes/origin/main", "origin/HEAD", "remotes/origin/HEAD", "refs/remotes/origin/HEAD")
	taken := append(takenByGit(t, "main", "heads/main", main), slices.DeleteFunc(inClones, isNotCloned)...)
	if len(taken) < 25 {
		t.Fatalf("want Git to take at least 25 refs, got %v", taken)
	}
	for _, ref := range slices.DeleteFunc(taken, func(ref string) bool { return ref == main }) {
		t.Run(ref, func(t *testing.T) {
			s := newStory(t)
			s.log(pushOf(set(topic, none, valueA)), Accepted)
			s.log(gateOf(s.State, RequiredCheck{Name: "test"}), Accepted)
			s.log(writersPush(Format8, set(ref, none, valueB)), ProtectedFromShadow)
		})
	}
}

func writersPush(format Format, u Update) Entry {
	return in(format, Entry{Push: &Push{Updates: []Update{u}}})
}

func TestAliasesOfFormat7KeepTheirVerdicts(t *testing.T) {
	for _, ref := range []string{"refs/heads/refs/heads/main", "refs/tags/refs/remotes/origin/main"} {
		s := newGatedStory(t)
		s.log(writersPush(Format8, set(ref, none, valueA)), ProtectedFromShadow)
		s.log(writersPush(Format7, set(ref, none, valueA)), Accepted)
		s.log(writersPush(Format8, set(ref, valueA, valueB)), ProtectedFromShadow)
		s.log(writersPush(Format8, set(ref, valueA, none)), Accepted)
		s.log(in(Format8, pushOf(set(ref, none, valueA))), Accepted)
	}
}

func TestWriterMayMakeRefsThatGitTakesForNoProtectedOne(t *testing.T) {
	s := newGatedStory(t)
	for _, ref := range []string{"refs/remotes/origin/main", "refs/remotes/main", "refs/heads/refs/heads/topic", "refs/heads/ann/main"} {
		s.log(writersPush(Format8, set(ref, none, valueA)), Accepted)
	}
}
