package client

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/url"
)

// RunJob posts to a route that answers with lines of progress, and returns its report. Progress may be nil.
// A job that is queued is asked for again, which keeps its place.
func RunJob[Report any](ctx context.Context, c *Client, path string, query url.Values, body any, progress func(string)) (Report, error) {
	for {
		report, err := askForJob[Report](ctx, c, path, query, body, progress)
		if refusal, ok := errors.AsType[*Error](err); !ok || refusal.Code != "queued" {
			return report, err
		}
		if progress != nil {
			progress("Waiting for other merges and collections")
		}
	}
}

func askForJob[Report any](ctx context.Context, c *Client, path string, query url.Values, body any, progress func(string)) (none Report, _ error) {
	response, err := c.Open(ctx, http.MethodPost, path, query, body)
	if err != nil {
		return none, err
	}
	defer response.Body.Close()
	for lines := json.NewDecoder(response.Body); ; {
		var line struct {
			Progress string  `json:"progress"`
			Report   *Report `json:"report"`
			Error    *Error  `json:"error"`
		}
		switch err := lines.Decode(&line); {
		case errors.Is(err, io.EOF):
			return none, io.ErrUnexpectedEOF
		case err != nil:
			return none, err
		case line.Error != nil:
			return none, line.Error
		case line.Report != nil:
			return *line.Report, nil
		case line.Progress != "" && progress != nil:
			progress(line.Progress)
		}
	}
}

// A Purge names objects to remove for good.
type Purge struct {
	// Objects are full ids.
	Objects []string `json:"objects"`
	// ForgetDeleted gives up the deleted repositories and forks that have one. They can then not be undeleted.
	ForgetDeleted bool `json:"forget_deleted,omitempty"`
	// AnyHash bans the ids even if they have another hash than the repository.
	AnyHash bool `json:"any_hash,omitempty"`
}

// A PurgeReport says what a purge has reached.
type PurgeReport struct {
	// Purged is the repository, and those of its forks, that are rid of the objects.
	Purged []string `json:"purged"`
	// Absent is the objects that none of them had. They are banned all the same.
	Absent []string `json:"absent,omitempty"`
	// Unreached is where the objects may still be.
	Unreached []struct {
		Repo   string `json:"repo"`
		Reason string `json:"reason"`
	} `json:"unreached,omitempty"`
	// Hidden counts more such repositories, which the token does not cover.
	Hidden int `json:"hidden,omitempty"`
}

// Complete reports whether the purge has reached everything.
func (r PurgeReport) Complete() bool { return len(r.Unreached)+r.Hidden == 0 }

// Purge removes objects from a repository and its forks, and bans them. While a ref reaches one, it fails with the
// code "in_use". After any error, or a report that is not complete, it can be called again.
func (c *Client) Purge(ctx context.Context, repo string, p Purge, progress func(string)) (PurgeReport, error) {
	return RunJob[PurgeReport](ctx, c.about(repo), "repos/"+repo+"/purge", nil, p, progress)
}
