// Package stats describes the shape of a repository's history, so that a
// generated one can be compared with real ones. It asks stock Git for
// everything, and knows nothing of the generator.
package stats

import (
	"context"
	"fmt"
	"io"
	"maps"
	"path"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"

	"kedge.dev/kedge/lab/client"
)

// sampledCommits are the newest that are not merges. Only their changes are counted.
const sampledCommits = 20_000

// A Figure is one row of a description.
type Figure struct {
	Name  string
	Value float64
}

// Describe returns the figures of a packed repository. The same ones come in
// the same order for every repository.
func Describe(ctx context.Context, git client.Git) ([]Figure, error) {
	var d description
	for _, step := range []struct {
		command string
		read    func(output string)
	}{
		{"rev-list --parents HEAD", d.readCommits},
		{"for-each-ref --format=%(refname)", d.readRefs},
		{fmt.Sprint("log --no-merges --format=tformat:C --name-status -M -l1000 -n", sampledCommits), d.readChanges},
		{"ls-tree -r -l HEAD", d.readTree},
		{"cat-file --batch-all-objects --batch-check=%(objecttype),%(objectsize),%(objectsize:disk),%(objectname),%(deltabase)", d.readObjects},
	} {
		output, err := git.Run(ctx, strings.Fields(step.command)...)
		if err != nil {
			return nil, err
		}
		step.read(output)
	}
	return d, nil
}

type description []Figure

func (d *description) add(name string, value float64) { *d = append(*d, Figure{name, value}) }

func (d *description) addShare(name string, part, whole int) {
	d.add(name+", %", 100*float64(part)/float64(max(1, whole)))
}

func (d *description) addSpread(name string, values []int) {
	if values = slices.Sorted(slices.Values(values)); values == nil {
		values = []int{0}
	}
	d.add(name+": median", float64(values[len(values)/2]))
	d.add(name+": mean", float64(sum(values))/float64(len(values)))
	d.add(name+": p99", float64(values[len(values)*99/100]))
}

func sum(values []int) (total int) {
	for _, value := range values {
		total += value
	}
	return total
}

func (d *description) readCommits(output string) {
	commits, merges := 0, 0
	for line := range strings.Lines(output) {
		commits++
		if strings.Count(line, " ") > 1 {
			merges++
		}
	}
	d.add("commits of the default branch", float64(commits))
	d.addShare("merges", merges, commits)
}

func (d *description) readRefs(output string) {
	d.add("tags", float64(strings.Count("\n"+output, "\nrefs/tags/")))
	d.add("refs", float64(len(strings.Fields(output))))
}

func (d *description) readChanges(output string) {
	var files []int // of each commit
	byStatus, byPath := map[byte]int{}, map[string]int{}
	for line := range strings.Lines(output + "\n") {
		if line == "C\n" {
			files = append(files, 0)
		} else if tab := strings.LastIndexByte(line, '\t'); tab > 0 {
			files[len(files)-1]++
			byStatus[line[0]]++
			byPath[line[tab:]]++
		}
	}
	d.addSpread("files a commit", files)
	d.addShare("of them added", byStatus['A'], sum(files))
	d.addShare("of them deleted", byStatus['D'], sum(files))
	d.addShare("of them renamed", byStatus['R'], sum(files))
	counts := slices.Sorted(maps.Values(byPath))
	d.addShare("of them in the busiest 1% of changed files", sum(counts[len(counts)*99/100:]), sum(files))
}

func (d *description) readTree(output string) {
	var sizes, depths []int
	byFolder := map[string]int{}
	for line := range strings.Lines(output) {
		entry, name, _ := strings.Cut(line, "\t")
		size, _ := strconv.Atoi(entry[strings.LastIndexByte(entry, ' ')+1:]) // A submodule has none.
		sizes, depths = append(sizes, size), append(depths, strings.Count(name, "/"))
		byFolder[path.Dir(name)]++
	}
	d.add("files at the tip", float64(len(sizes)))
	d.addSpread("bytes a file", sizes)
	d.addSpread("folders above a file", depths)
	d.addSpread("files a folder", slices.Collect(maps.Values(byFolder)))
}

func (d *description) readObjects(output string) {
	type total struct{ count, bytes, packed, deltas, depth int }
	totals, bases := map[string]*total{"commit": {}, "tree": {}, "blob": {}, "tag": {}}, map[string]string{}
	rows := func(visit func(t *total, fields []string)) {
		for line := range strings.SplitSeq(output, "\n") {
			fields := strings.Split(line, ",")
			visit(totals[fields[0]], fields)
		}
	}
	rows(func(t *total, fields []string) {
		size, _ := strconv.Atoi(fields[1])
		packed, _ := strconv.Atoi(fields[2])
		t.count, t.bytes, t.packed = t.count+1, t.bytes+size, t.packed+packed
		if strings.Trim(fields[4], "0") != "" {
			bases[fields[3]] = fields[4]
			t.deltas++
		}
	})
	rows(func(t *total, fields []string) {
		for base := bases[fields[3]]; base != ""; base = bases[base] {
			t.depth++
		}
	})
	commits, packed := float64(totals["commit"].count), totals["tag"].packed
	for _, kind := range []string{"commit", "tree", "blob"} {
		t, count := totals[kind], float64(max(1, totals[kind].count))
		packed += t.packed
		if kind != "commit" {
			d.add(kind+"s a commit", count/commits)
		}
		d.add(kind+"s: mean bytes", float64(t.bytes)/count)
		d.add(kind+"s: mean bytes packed", float64(t.packed)/count)
		d.addShare(kind+"s: deltas", t.deltas, t.count)
		d.add(kind+"s: mean depth of a delta", float64(t.depth)/float64(max(1, t.deltas)))
	}
	d.add("pack, MB", float64(packed)/1e6)
	d.add("pack, bytes a commit", float64(packed)/commits)
}

// Print writes figures as a table.
func Print(w io.Writer, figures []Figure) error {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	for _, f := range figures {
		decimals := 0
		if f.Value < 100 && f.Value != float64(int(f.Value)) {
			decimals = 1
		}
		fmt.Fprintf(table, "%s\t%.*f\n", f.Name, decimals, f.Value)
	}
	return table.Flush()
}
