package gen

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"strings"

	"kedge.dev/kedge/lab/wire"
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

func word(random *rand.Rand) string { return vocabulary[random.IntN(vocabularySize)] }

// appendLines appends whole lines on the hunk's topic, of about size bytes.
func (h hunk) appendLines(random *rand.Rand, dst []byte, size int) []byte {
	end := len(dst) + size
	for len(dst) <= end {
		dst = h.rewrite(random).appendText(dst)
	}
	return dst[:lineEnd(dst, end)]
}

// lineEnd returns the place after the first newline from at on. In data without
// a newline nearby, it returns at.
func lineEnd(data []byte, at int) int {
	const longestLine = 200
	return at + 1 + bytes.IndexByte(data[at:min(len(data), at+longestLine)], '\n')
}

// splice returns data with text in place of so many of its bytes. Both are
// spread over some places, at the starts of lines.
func splice(random *rand.Rand, data, text []byte, removed, places int) []byte {
	edited := make([]byte, 0, len(data)+len(text))
	for ; places > 0; places-- {
		cut, added := min(removed/places, len(data)), len(text)/places
		at := min(lineEnd(data, random.IntN((len(data)-cut)/places+1)), len(data)-cut)
		edited = append(append(edited, data[:at]...), text[:added]...)
		data, text, removed = data[at+cut:], text[added:], removed-cut
	}
	return append(edited, data...)
}

// commitBody makes a commit like no other.
func commitBody(random *rand.Rand, tree wire.ID, parents []wire.ID, author string, unix int64, message []byte) []byte {
	body := fmt.Appendf(nil, "tree %s\n", tree)
	for _, parent := range parents {
		body = fmt.Appendf(body, "parent %s\n", parent)
	}
	who := fmt.Sprintf("%[1]s <%[1]s@example.com> %d +0000", author, unix)
	return fmt.Appendf(body, "author %[1]s\ncommitter %[1]s\n\n%s\nChange-Id: %016x\n", who, message, random.Uint64())
}

func tagBody(commit wire.ID, ref string, unix int64) []byte {
	return fmt.Appendf(nil, "object %s\ntype commit\ntag %s\ntagger Release <release@example.com> %d +0000\n\nRelease\n",
		commit, strings.TrimPrefix(ref, "refs/tags/"), unix)
}
