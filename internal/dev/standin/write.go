package standin

import (
	"encoding/xml"
	"io"
	"net/http"
	"time"
)

func (d *disk) put(req *request) (reply, error) {
	key := objectSpace + req.path()
	ifMatch, ifNoneMatch := req.header.Get("If-Match"), req.header.Get("If-None-Match")
	if ifNoneMatch != "" && ifNoneMatch != "*" {
		return reply{}, errNotImplemented
	}
	err := d.store(key, req.content, func(m objects) error {
		if ifMatch != "" {
			if err := checkMatch(m[key], ifMatch); err != nil {
				return err
			}
		}
		if ifNoneMatch != "" && m[key] != nil {
			return errPrecondition
		}
		req.content.Modified, req.content.Tag = time.Now().Unix(), req.header.Get(tagHeader)
		m[key] = &req.content.object
		return nil
	})
	return storedReply(req.content), err
}

func storedReply(content *draft) reply {
	return reply{status: http.StatusOK, header: http.Header{"Etag": {content.ETag}}}
}

// parseDeletion returns the paths in a batch delete, of which there is at least one.
func parseDeletion(bucket string, body io.Reader) ([]string, error) {
	var batch struct {
		Keys []string `xml:"Object>Key"`
	}
	err := xml.NewDecoder(io.LimitReader(body, maxXMLBytes)).Decode(&batch)
	if err != nil || len(batch.Keys) == 0 || len(batch.Keys) > maxBatchKeys {
		return nil, errMalformedXML
	}
	for i, key := range batch.Keys {
		batch.Keys[i] = bucket + "/" + key
	}
	return batch.Keys, nil
}

// delete answers a batch as S3 does in quiet mode: it lists no successes.
func (d *disk) delete(req *request) (reply, error) {
	keys := make([]string, len(req.paths))
	for i, path := range req.paths {
		keys[i] = objectSpace + path
	}
	err := d.update(keys, func(m objects) error {
		for _, key := range keys {
			m[key] = nil
		}
		return nil
	})
	if err != nil || !req.query.Has("delete") {
		return reply{status: http.StatusNoContent}, err
	}
	return xmlReply(http.StatusOK, struct {
		XMLName xml.Name `xml:"DeleteResult"`
	}{})
}
