package e2e

import (
	"context"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/refs"
	"kedge.dev/kedge/internal/log/wal"
)

var replayed = flag.String("replay.bucket", "", "a folder bucket, beside which TestWriteVerdicts writes verdicts.txt")

// The verdicts in testdata are what this gave in the build that wrote each bucket. For that, copy this file alone into a folder of its source.
// In format 5 two of the state's fields have other names.
func TestWriteVerdicts(t *testing.T) {
	if *replayed == "" {
		t.Skip("needs -replay.bucket")
	}
	if err := os.WriteFile(filepath.Join(*replayed, "../verdicts.txt"), []byte(replay(t, *replayed)), 0o600); err != nil {
		t.Fatal(err)
	}
}

// replay applies each log of a folder bucket from its start, and returns a line for each entry.
func replay(t *testing.T, dir string) string {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	read := func(_ context.Context, link bucket.Link) ([]byte, error) {
		data, err := os.ReadFile(filepath.Join(dir, link.Key))
		check(err)
		return data[link.Offset:][:link.Size], nil
	}
	open := func(links ...bucket.Link) (tables []*refs.Table) {
		for _, link := range links {
			data, _ := read(t.Context(), link)
			table, err := refs.OpenTable(data)
			check(err)
			tables = append(tables, table)
		}
		return tables
	}
	var lines strings.Builder
	names, err := fs.Glob(os.DirFS(filepath.Join(dir, "index")), "*/*")
	check(err)
	for _, name := range names {
		stored, err := os.ReadFile(filepath.Join(dir, "index", name))
		check(err)
		index, err := wal.DecodeIndex(stored)
		check(err)
		records, _, err := index.RecordsAfter(t.Context(), wal.Fingerprint{}, read)
		check(err)
		state := wal.NewState(wal.Repo(name))
		for _, record := range records {
			entries, err := record.Read(t.Context(), state.Repo, read)
			check(err)
			for _, e := range entries {
				if e.Restore != nil {
					e.Restore.Open = func(link bucket.Link) (*refs.Map, error) { return refs.NewMap(open(link)...), nil }
				}
				verdict, err := state.Apply(e)
				check(err)
				if state.Log.Forked == state.Position {
					state.OpenTables(open(state.Tables...))
				}
				fmt.Fprintf(&lines, "%s %d: code %d, %d refs, %d packs\n", name, state.Position, verdict.Code, state.RefStats.Count, len(state.Packs))
			}
			state.EndRecord(record)
		}
	}
	return lines.String()
}
