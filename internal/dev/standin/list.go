package standin

import (
	"cmp"
	"encoding/hex"
	"encoding/xml"
	"net/http"
	"strconv"
	"strings"
	"time"

	"kedge.dev/kedge/internal/dev/standin/control"
)

type objectList struct {
	XMLName               xml.Name `xml:"ListBucketResult"`
	KeyCount              int
	IsTruncated           bool
	NextContinuationToken string `xml:",omitempty"`
	Contents              []listedObject
}

type listedObject struct {
	Key          string
	LastModified time.Time
	ETag         string
	Size         int64
}

func (d *disk) listObjects(req *request) (reply, error) {
	limit, err := parseLimit(req.query.Get("max-keys"))
	resume, tokenErr := hex.DecodeString(req.query.Get("continuation-token"))
	if err != nil || tokenErr != nil {
		return reply{}, errInvalidArgument
	}
	after := objectSpace + req.bucket + "/" + cmp.Or(string(resume), req.query.Get("start-after"))
	var list objectList
	err = d.scan(objectSpace+req.path(), after, func(key string, h header) bool {
		if list.KeyCount == limit {
			list.IsTruncated = true
			list.NextContinuationToken = hex.EncodeToString([]byte(list.Contents[limit-1].Key))
			return false
		}
		list.KeyCount++
		list.Contents = append(list.Contents, listedObject{req.keyOf(key), time.Unix(h.Modified, 0).UTC(), h.ETag, h.Size})
		return true
	})
	if err != nil {
		return reply{}, err
	}
	return xmlReply(http.StatusOK, list)
}

type uploadList struct {
	XMLName       xml.Name `xml:"ListMultipartUploadsResult"`
	IsTruncated   bool
	NextKeyMarker string         `xml:",omitempty"`
	NextIDMarker  string         `xml:"NextUploadIdMarker,omitempty"`
	Uploads       []listedUpload `xml:"Upload"`
}

type listedUpload struct {
	Key       string
	ID        string `xml:"UploadId"`
	Initiated time.Time
}

func (d *disk) listUploads(req *request) (reply, error) {
	limit, err := parseLimit(req.query.Get("max-uploads"))
	if err != nil {
		return reply{}, err
	}
	// Without an id, the marker is after all of its key's uploads.
	after := uploadKey(req.bucket+"/"+req.query.Get("key-marker"), cmp.Or(req.query.Get("upload-id-marker"), "\xff"))
	var list uploadList
	err = d.scan(uploadSpace+req.path(), after, func(stored string, h header) bool {
		if len(list.Uploads) == limit {
			last := list.Uploads[limit-1]
			list.IsTruncated, list.NextKeyMarker, list.NextIDMarker = true, last.Key, last.ID
			return false
		}
		key, id, _ := strings.Cut(req.keyOf(stored), "\x00")
		list.Uploads = append(list.Uploads, listedUpload{key, id, time.Unix(h.Modified, 0).UTC()})
		return true
	})
	if err != nil {
		return reply{}, err
	}
	return xmlReply(http.StatusOK, list)
}

func parseLimit(text string) (int, error) {
	if text == "" {
		return maxListKeys, nil
	}
	limit, err := strconv.Atoi(text)
	if err != nil || limit < 1 {
		return 0, errInvalidArgument
	}
	return min(limit, maxListKeys), nil
}

func (d *disk) usage(prefix string) (control.Usage, error) {
	var u control.Usage
	err := d.scan(objectSpace+prefix, "", func(_ string, h header) bool {
		u.Objects++
		u.Bytes += h.Size
		return true
	})
	if err != nil {
		return u, err
	}
	err = d.scan(uploadSpace+prefix, "", func(string, header) bool {
		u.Uploads++
		return true
	})
	return u, err
}
