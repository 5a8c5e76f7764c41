package standin

import (
	"crypto/md5"
	"crypto/rand"
	"encoding/hex"
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"
)

func uploadKey(path, id string) string { return uploadSpace + path + "\x00" + id }

func (r *request) uploadKey() string { return uploadKey(r.path(), r.query.Get("uploadId")) }

func (d *disk) beginUpload(req *request) (reply, error) {
	id := rand.Text()
	key := uploadKey(req.path(), id)
	err := d.update([]string{key}, func(m objects) error {
		m[key] = &object{header: header{Modified: time.Now().Unix(), Tag: req.header.Get(tagHeader)}}
		return nil
	})
	if err != nil {
		return reply{}, err
	}
	return xmlReply(http.StatusOK, struct {
		XMLName xml.Name `xml:"InitiateMultipartUploadResult"`
		ID      string   `xml:"UploadId"`
	}{ID: id})
}

func (d *disk) putPart(req *request) (reply, error) {
	number, err := strconv.Atoi(req.query.Get("partNumber"))
	if err != nil || number < 1 || number > maxParts {
		return reply{}, errInvalidArgument
	}
	key, part := req.uploadKey(), req.content.Pieces[0]
	part.Part = number
	err = d.store(key, req.content, func(m objects) error {
		upload := m[key]
		if upload == nil {
			return errNoSuchUpload
		}
		others := slices.DeleteFunc(slices.Clone(upload.Pieces), func(p piece) bool { return p.Part == number })
		m[key] = &object{header: upload.header, Pieces: append(others, part)}
		return nil
	})
	return storedReply(req.content), err
}

type completedPart struct {
	PartNumber int
	ETag       string
}

func parseCompletion(body io.Reader) ([]completedPart, error) {
	var completion struct{ Part []completedPart }
	err := xml.NewDecoder(io.LimitReader(body, maxXMLBytes)).Decode(&completion)
	if err != nil || len(completion.Part) == 0 {
		return nil, errMalformedXML
	}
	return completion.Part, nil
}

func (d *disk) completeUpload(req *request) (reply, error) {
	from, to := req.uploadKey(), objectSpace+req.path()
	var whole *object
	err := d.update([]string{from, to}, func(m objects) (err error) {
		if m[from] == nil {
			return errNoSuchUpload
		}
		upload := m[from]
		whole, err = assemble(upload, req.parts)
		m[from], m[to] = nil, whole
		if err == nil && req.keepUpload {
			m[from] = &object{header: whole.header} // Its ETag says which object it became.
		}
		return err
	})
	if err != nil {
		return reply{}, err
	}
	return xmlReply(http.StatusOK, struct {
		XMLName xml.Name `xml:"CompleteMultipartUploadResult"`
		ETag    string
	}{ETag: whole.ETag})
}

// assemble returns the object made of the chosen parts. As in S3, it dates
// from when its upload began.
func assemble(upload *object, chosen []completedPart) (*object, error) {
	uploaded := make(map[int]piece, len(upload.Pieces))
	for _, p := range upload.Pieces {
		uploaded[p.Part] = p
	}
	whole := &object{header: upload.header}
	var sums []byte
	for i, c := range chosen {
		p, ok := uploaded[c.PartNumber]
		sum, err := hex.DecodeString(strings.Trim(c.ETag, `"`))
		ascending := i == 0 || c.PartNumber > chosen[i-1].PartNumber
		switch {
		case !ok || err != nil || !sameETag(p.ETag, c.ETag) || !ascending:
			return nil, errInvalidPart
		case p.Size < minPartBytes && i < len(chosen)-1:
			return nil, errPartTooSmall
		}
		sums = append(sums, sum...)
		whole.Size += p.Size
		whole.Pieces = append(whole.Pieces, p)
	}
	whole.ETag = fmt.Sprintf(`"%x-%d"`, md5.Sum(sums), len(chosen))
	return whole, nil
}

func (d *disk) abortUpload(req *request) (reply, error) {
	key, whole := req.uploadKey(), objectSpace+req.path()
	return reply{status: http.StatusNoContent}, d.update([]string{key, whole}, func(m objects) error {
		if m[key] == nil {
			return errNoSuchUpload
		}
		if m[whole] != nil && m[whole].ETag == m[key].ETag {
			m[whole] = nil
		}
		m[key] = nil
		return nil
	})
}
