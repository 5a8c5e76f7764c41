package browse

import (
	"bytes"
	"encoding/gob"

	"kedge.dev/kedge/internal/base/cost"
)

// decodedFactor is how many times its length an answer takes in memory.
const decodedFactor = 4

// remember saves each page of a listing the work that is about all of it. The question must name all that the answer
// depends on, by the ids of objects that the repository has. The server's cache keeps the exported fields of the answer.
func remember[T any](r *Repository, question string, find func() (T, error)) (answer T, err error) {
	cache := r.Objects().Cache()
	if encoded, known := cache.Answer(question); known {
		if err := cost.Of(r.ctx).Reserve(question, decodedFactor*int64(len(encoded))); err != nil {
			return answer, err
		}
		err = gob.NewDecoder(bytes.NewReader(encoded)).Decode(&answer)
		return answer, err
	}
	// It has a bound of its own, or the answer would depend on what the request had read before.
	before := r.parsedBytes
	r.parsedBytes = 0
	answer, err = find()
	r.parsedBytes = before
	var encoded bytes.Buffer
	if err == nil {
		err = gob.NewEncoder(&encoded).Encode(answer)
	}
	if err == nil {
		cache.PutAnswer(question, bytes.Clone(encoded.Bytes()))
	}
	return answer, err
}
