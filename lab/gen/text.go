package gen

import (
	"encoding/binary"
	"math/rand/v2"
	"strings"
)

// A hunk is the seed of one function's worth of text. A file is a list of
// hunks, so any version of it takes a few words to remember. The top bits are
// the file's topic, which picks the identifiers that its hunks share.
type hunk uint64

const (
	topicShift     = 52
	topicWords     = 24
	vocabularySize = 1<<(64-topicShift) + topicWords
)

var syllables = strings.Fields(`read write open close list find make send load save parse check
	user node path name file item task queue cache index store event state value count limit
	token route batch frame block field table entry error query group range order price cart`)

// statements are lines of a function. Each $ becomes an identifier.
var statements = [][]string{
	strings.Split("\t$, err := $.$(ctx, $)\n\tif err != nil {\n\t\treturn nil, err\n\t}\n", "$"),
	strings.Split("\tfor _, $ := range $ {\n\t\t$ = append($, $)\n\t}\n", "$"),
	strings.Split("\tif $ == nil || len($) == 0 {\n\t\treturn $, nil\n\t}\n", "$"),
	strings.Split("\t// The $ must be set before the $ is used.\n", "$"),
	strings.Split("\t$.$ = $\n", "$"),
	strings.Split("\tdefer $.$()\n", "$"),
	strings.Split("\tlog.Printf(\"$: %v\", $)\n", "$"),
	strings.Split("\t$ := make(map[string]*$, len($))\n", "$"),
}

var signature = strings.Split("func (s *$) $(ctx context.Context, $ string) (*$, error) {\n", "$")

var vocabulary = func() (words [vocabularySize]string) {
	random := rand.New(rand.NewPCG(1, 1))
	for i := range words {
		second := syllables[random.IntN(len(syllables))]
		words[i] = syllables[random.IntN(len(syllables))] + strings.ToUpper(second[:1]) + second[1:]
	}
	return words
}()

// rewrite returns a new hunk on the same topic.
func (h hunk) rewrite(random *rand.Rand) hunk {
	return h>>topicShift<<topicShift | hunk(random.Uint64()>>(64-topicShift))
}

func (h hunk) appendText(dst []byte) []byte {
	var random rand.PCG
	random.Seed(uint64(h), uint64(h)*0x9e3779b97f4a7c15)
	words := vocabulary[h>>topicShift:][:topicWords]
	fill := func(template []string) {
		dst = append(dst, template[0]...)
		for _, literal := range template[1:] {
			dst = append(append(dst, words[random.Uint64()%topicWords]...), literal...)
		}
	}
	fill(signature)
	for range 4 + random.Uint64()%6 {
		fill(statements[random.Uint64()%uint64(len(statements))])
	}
	return append(dst, "\treturn nil, nil\n}\n\n"...)
}

// appendNoise appends size bytes that do not compress, as in an image.
func (h hunk) appendNoise(dst []byte, size int) []byte {
	var random rand.PCG
	random.Seed(uint64(h), 0)
	end := len(dst) + size
	for dst = append(dst, make([]byte, size+8)...)[:len(dst)]; len(dst) < end; {
		dst = binary.LittleEndian.AppendUint64(dst, random.Uint64())
	}
	return dst[:end]
}
