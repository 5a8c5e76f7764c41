package record

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"net/http"

	"kedge.dev/kedge/lab/torture/history"
)

func (a *actor) uploadLFS(repo string, content []byte) *history.Event {
	to := a.anywhere(repo)
	return a.call(to, "lfs-upload", func() error {
		link, err := a.linkLFS(to, "upload", content)
		if err == nil && link != "" {
			_, err = transfer(http.MethodPut, link, a.Token, content)
		}
		return err
	})
}

// downloadLFS asks for content whose upload was acknowledged.
func (a *actor) downloadLFS(repo string, content []byte) *history.Event {
	to := a.anywhere(repo)
	return a.call(to, "lfs-download", func() error { return a.checkLFS(to, content) })
}

func (a *actor) checkLFS(to route, content []byte) error {
	link, err := a.linkLFS(to, "download", content)
	if err != nil {
		return err
	}
	if link == "" {
		return fmt.Errorf("%w: the object is not offered", errWrong)
	}
	got, err := transfer(http.MethodGet, link, a.Token, nil)
	if err == nil && !bytes.Equal(got, content) {
		return fmt.Errorf("%w: %d other bytes came", errWrong, len(got))
	}
	return err
}

// linkLFS returns where the batch API says to transfer content, if anywhere.
func (a *actor) linkLFS(to route, operation string, content []byte) (string, error) {
	var batch struct {
		Objects [1]struct {
			Actions map[string]struct{ Href string }
			Error   *struct {
				Code    int
				Message string
			}
		}
	}
	request := fields{"operation": operation, "objects": []fields{{"oid": fmt.Sprintf("%x", sha256.Sum256(content)), "size": len(content)}}}
	err := exchange(http.MethodPost, a.remote(to).URL+"/info/lfs/objects/batch", a.Token, request, &batch)
	if failure := batch.Objects[0].Error; failure != nil {
		return "", &apiError{Status: failure.Code, Message: failure.Message}
	}
	return batch.Objects[0].Actions[operation].Href, err
}
