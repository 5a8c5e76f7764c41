package admin

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"kedge.dev/kedge/internal/repo/browse"
	"kedge.dev/kedge/internal/server/api"
)

// An owner's export is a folder with NAME.git and NAME.json for each repository. The second is written last, and says that the first is whole.
// ownerMark and the owner's name make an empty file there, without which nothing in the folder is replaced.
const ownerMark = "kedge-export-of-"

// draftSuffix ends the folder of an export that has not taken the earlier one's place.
const draftSuffix = ".draft"

// draftRecord is its NAME.json. That is inside it, since any name beside it could be another repository's.
const draftRecord = "export.json"

// An export shows its own steps once it has taken quietExport.
const quietExport = 5 * time.Second

// An ExportFunc is [Remote.Export], or calls it.
type ExportFunc func(context.Context, ExportOptions) (Exported, error)

// An exportRecord is a NAME.json.
type exportRecord struct {
	// Listed is the repository as it was before the export began.
	Listed   browse.Listed `json:"listed"`
	Export   Exported      `json:"export"`
	Settings api.Settings  `json:"settings"`
}

// ExportedOwner describes a finished export of an owner.
type ExportedOwner struct {
	Owner        string `json:"owner"`
	Dir          string `json:"dir"`
	Repositories int    `json:"repositories"`
	// Kept counts those that an earlier run had exported, and Incomplete names those of which something is left out.
	Kept       int      `json:"kept"`
	Incomplete []string `json:"incomplete,omitempty"`
}

// ExportOwner has export write each repository that the folder lacks, has only in part, or has at another position.
func (r *Remote) ExportOwner(ctx context.Context, owner, dir string, progress func(string), export ExportFunc) (ExportedOwner, error) {
	r = r.patient()
	done := ExportedOwner{Owner: owner, Dir: dir}
	if err := r.requireAllOf(ctx, owner, progress); err != nil {
		return done, err
	}
	repos, err := r.reposOf(ctx, owner, progress)
	if err != nil {
		return done, err
	} else if len(repos) == 0 {
		return done, fmt.Errorf("%s has no repositories; check the name", owner)
	}
	lock, err := gitDir(dir).lock(ctx, progress)
	if err != nil {
		return done, err
	}
	defer lock.Close()
	if err := markFolder(dir, owner); err != nil {
		return done, err
	}
	var counting sync.Mutex
	done.Repositories = len(repos)
	err = eachRepo(ctx, repos, maxExportsAtOnce, progress, func(ctx context.Context, repo browse.Listed) (said string, err error) {
		stem := filepath.Join(dir, path.Base(string(repo.Name)))
		record, isWhole := readRecord(stem)
		isKept := isWhole && !repo.Unreadable && record.Listed.Position == repo.Position && record.Listed.Updated.Equal(repo.Updated)
		if !isKept {
			if record, err = r.exportAgain(ctx, stem, repo, progress, export); err != nil {
				return "", err
			}
		}
		counting.Lock()
		defer counting.Unlock()
		switch {
		case isKept:
			done.Kept++
			return "was exported before", nil
		case record.Export.LeftOut.Any():
			done.Incomplete = append(done.Incomplete, string(repo.Name))
			if strings.HasSuffix(record.Export.Dir, draftSuffix) {
				return "is exported in part, to " + record.Export.Dir + ", so the earlier export is kept too", nil
			}
			return "is exported in part", nil
		}
		return "is exported", nil
	})
	slices.Sort(done.Incomplete)
	return done, err
}

func markFolder(dir, owner string) error {
	mark := filepath.Join(dir, ownerMark+owner)
	if _, err := os.Stat(mark); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if entries, err := os.ReadDir(dir); err != nil {
		return err
	} else if len(entries) > 0 {
		return fmt.Errorf("%s is neither empty nor an export of %s; name a new folder", dir, owner)
	}
	return writeSynced(mark, nil)
}

func writeSynced(name string, data []byte) error {
	if err := os.WriteFile(name, data, 0o600); err != nil {
		return err
	}
	return errors.Join(syncPath(name), syncPath(filepath.Dir(name)))
}

func readRecord(stem string) (record exportRecord, isWhole bool) {
	data, _ := os.ReadFile(stem + ".json")
	_, err := os.Stat(filepath.Join(stem+".git", "HEAD"))
	isWhole = err == nil && json.Unmarshal(data, &record) == nil && !record.Export.LeftOut.Any()
	return record, isWhole
}

// exportAgain keeps an earlier export until the new one is on the disk, and for good if the new one is incomplete.
func (r *Remote) exportAgain(ctx context.Context, stem string, repo browse.Listed, progress func(string), export ExportFunc) (exportRecord, error) {
	record := exportRecord{Listed: repo}
	var described api.Repo
	err := persist(ctx, progress, func(ctx context.Context) (err error) {
		described, err = r.Describe(ctx, string(repo.Name))
		return err
	})
	if err != nil {
		return record, err
	}
	record.Settings = described.Settings
	draft, final := stem+draftSuffix, stem+".git"
	if err := os.RemoveAll(draft); err != nil {
		return record, err
	}
	began := time.Now()
	record.Export, err = export(ctx, ExportOptions{Repo: repo.Name, Dir: draft, Progress: func(line string) {
		if time.Since(began) > quietExport {
			progress(string(repo.Name) + ": " + line)
		}
	}})
	if err != nil {
		return record, err
	}
	if _, wasWhole := readRecord(stem); wasWhole && record.Export.LeftOut.Any() {
		record.Export.Dir = filepath.Base(draft)
		data, err := json.MarshalIndent(record, "", "  ")
		return record, cmp.Or(err, writeSynced(filepath.Join(draft, draftRecord), append(data, '\n')))
	}
	record.Export.Dir = filepath.Base(final)
	data, err := json.MarshalIndent(record, "", "  ")
	for _, step := range []func() error{
		func() error { return writeSynced(stem+".json", nil) },
		func() error { return os.RemoveAll(final) },
		func() error { return os.Rename(draft, final) },
		func() error { return syncPath(filepath.Dir(final)) },
		func() error { return writeSynced(stem+".json", append(data, '\n')) },
	} {
		if err == nil {
			err = step()
		}
	}
	return record, err
}
