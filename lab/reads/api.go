package reads

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"kedge.dev/kedge/lab/gen"
)

// A larger step becomes several commits, to stay within the API's limits.
const (
	maxCommitFiles = 1000
	maxCommitBytes = 4 << 20
	progressEvery  = 5 * time.Second
)

type apiFile struct {
	Path    string `json:"path"`
	Content []byte `json:"content_base64,omitzero"`
	Mode    string `json:"mode,omitempty"`
	Delete  bool   `json:"delete,omitempty"`
}

// commitThroughAPI creates the repository, and replays the model's default
// branch in it. The files are the same, but the commits are new ones.
func (s Server) commitThroughAPI(ctx context.Context, model *gen.Repository) error {
	if err := s.post(ctx, "repos", map[string]any{"name": s.Repository}); err != nil {
		return err
	}
	commits, told := 0, time.Now()
	for step := range model.Steps() {
		for rest := deletionsFirst(step.Files); len(rest) > 0; commits++ {
			var files []apiFile
			files, rest = takeFiles(rest)
			message := strings.TrimSpace(strings.ReplaceAll(step.Message, "\x00", ""))
			request := map[string]any{"branch": gen.Main, "message": cmp.Or(message, "Change"), "files": files}
			if err := s.post(ctx, "repos/"+s.Repository+"/commits", request); err != nil {
				return fmt.Errorf("commit %d: %w", commits+1, err)
			}
		}
		if time.Since(told) > progressEvery {
			s.Progress(fmt.Sprintf("%d commits through the API", commits))
			told = time.Now()
		}
	}
	return nil
}

func deletionsFirst(files []gen.FileChange) []gen.FileChange {
	slices.SortStableFunc(files, func(a, b gen.FileChange) int { return len(a.Mode) - len(b.Mode) })
	return files
}

// takeFiles takes as many as one commit can hold. It ends before a file that
// takes the place of a folder which it deletes, or the reverse.
func takeFiles(changes []gen.FileChange) (files []apiFile, rest []gen.FileChange) {
	for size := 0; len(files) < min(len(changes), maxCommitFiles) && size < maxCommitBytes; {
		next := changes[len(files)]
		collides := func(f apiFile) bool {
			return f.Delete && (strings.HasPrefix(f.Path, next.Path+"/") || strings.HasPrefix(next.Path, f.Path+"/"))
		}
		if slices.ContainsFunc(files, collides) {
			break
		}
		f := apiFile{Path: next.Path, Delete: next.Mode == ""}
		if !f.Delete {
			// Early versions of Git recorded whether a group may write.
			f.Mode, f.Content = strings.Replace(next.Mode, "664", "644", 1), append([]byte{}, next.Content()...)
		}
		files, size = append(files, f), size+len(f.Content)
	}
	return files, changes[len(files):]
}

func (s Server) post(ctx context.Context, path string, request any) error {
	body, err := json.Marshal(request)
	if err != nil {
		return err
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, s.Cluster.Servers[0].URL+"/api/v1/"+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	req.Header.Set("Authorization", "Bearer "+s.Cluster.Token)
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	answer, err := io.ReadAll(resp.Body)
	if err == nil && resp.StatusCode >= http.StatusMultipleChoices {
		err = fmt.Errorf("POST %s: %s: %s", path, resp.Status, bytes.TrimSpace(answer))
	}
	return err
}
