package browse

import (
	"encoding/hex"
	"math/bits"
	"regexp"
	"strconv"
	"strings"
	"time"

	"kedge.dev/kedge/internal/git"
)

// A formatter expands the placeholders of git log --format for one commit. Those for
// terminals, signatures, trailers and the present time are left as they are.
type formatter struct {
	*Repository
	id git.ID
	// values is by what follows the percent sign. Those that need the refs are added when first used.
	values map[string]string
	// described says that %(describe) has been expanded, which Git does once in an archive.
	described bool
}

func newFormatter(r *Repository, c Commit) *formatter { return &formatter{Repository: r, id: c.ID} }

// abbreviation returns the digits of a short id, which Git takes from the number of objects.
func (f *formatter) abbreviation() int { return max(7, (bits.Len(uint(f.Objects().Len()))+1)/2) }

var (
	unsafeInName = regexp.MustCompile(`[^\w.]+`)
	dots         = regexp.MustCompile(`\.+`)
)

func (f *formatter) load() error {
	c, err := f.commit(f.id)
	subject, body := splitMessage(c.Message)
	slug := dots.ReplaceAllString(unsafeInName.ReplaceAllString(firstLine(c.Message), "-"), ".")
	f.values = map[string]string{
		"%": "%", "n": "\n", "s": subject, "b": body, "B": c.Message, "f": strings.TrimRight(strings.TrimLeft(slug, "-"), ".-"),
	}
	for key, ids := range map[string][]git.ID{"H": {c.ID}, "T": {c.Tree}, "P": c.Parents} {
		var long, short []string
		for _, id := range ids {
			long = append(long, id.String())
			short = append(short, id.String()[:f.abbreviation()])
		}
		f.values[key] = strings.Join(long, " ")
		f.values[strings.ToLower(key)] = strings.Join(short, " ")
	}
	for who, p := range map[string]Person{"a": c.Author, "c": c.Committer} {
		user, _, _ := strings.Cut(p.Email, "@")
		for key, value := range map[string]string{
			"n": p.Name, "N": p.Name, "e": p.Email, "E": p.Email, "l": user, "L": user,
			"t": strconv.FormatInt(p.Time.Unix(), 10), "s": p.Time.Format(time.DateOnly), "I": p.Time.Format(time.RFC3339),
			"d": p.Time.Format("Mon Jan 2 15:04:05 2006 -0700"), "D": p.Time.Format("Mon, 2 Jan 2006 15:04:05 -0700"),
			"i": p.Time.Format(time.DateTime + " -0700"),
		} {
			f.values[who+key] = value
		}
	}
	return err
}

const lineBlanks = " \t\r\n"

func skipBlankLines(text string) string {
	blanks := len(text) - len(strings.TrimLeft(text, lineBlanks))
	if blanks == len(text) {
		return ""
	}
	return text[strings.LastIndexByte(text[:blanks], '\n')+1:]
}

func firstLine(message string) string {
	line, _, _ := strings.Cut(skipBlankLines(message), "\n")
	return line
}

// splitMessage returns the first paragraph as one line, and the rest.
func splitMessage(message string) (subject, body string) {
	var lines []string
	for body = skipBlankLines(message); ; {
		line, rest, _ := strings.Cut(body, "\n")
		if line = strings.TrimRight(line, lineBlanks); line == "" {
			return strings.Join(lines, " "), skipBlankLines(body)
		}
		lines = append(lines, line)
		body = rest
	}
}

// placeholder has a sign that says what to do if the value is empty or not, and a name.
var placeholder = regexp.MustCompile(`^%([-+ ]?)(x[[:xdigit:]]{2}|\(describe(?::[^)%]*)?\)|[ac]?[a-zA-Z]|%)`)

// next expands the start of a format. Joins says that the newlines before it are to go.
func (f *formatter) next(format string) (text, rest string, joins bool, err error) {
	found := placeholder.FindStringSubmatch(format)
	if found == nil {
		plain, _, _ := strings.Cut(format[1:], "%")
		return format[:1+len(plain)], format[1+len(plain):], false, nil
	}
	text, known, err := f.value(found[2])
	switch sign := found[1]; {
	case !known:
		text = found[0]
	case text == "":
		joins = sign == "-"
	case sign == "+":
		text = "\n" + text
	case sign == " ":
		text = " " + text
	}
	return text, format[len(found[0]):], joins, err
}

func (f *formatter) value(name string) (text string, known bool, err error) {
	if f.values == nil {
		if err := f.load(); err != nil {
			return "", false, err
		}
	}
	text, known = f.values[name]
	switch {
	case name[0] == 'x':
		char, err := hex.DecodeString(name[1:])
		return string(char), true, err
	case name[0] == '(':
		q, valid := f.parseDescribe(name)
		valid = valid && !f.described
		f.described = true
		if valid && !known {
			f.values[name], err = describeCommit(f.Repository, f.id, q)
		}
		return f.values[name], valid, err
	case !known && (name == "d" || name == "D"):
		f.values["D"], err = decorationOf(f.Repository, f.id)
		if f.values["d"] = ""; f.values["D"] != "" {
			f.values["d"] = " (" + f.values["D"] + ")"
		}
		return f.values[name], true, err
	}
	return text, known, nil
}

// parseDescribe reads "(describe:OPTION,…)".
func (f *formatter) parseDescribe(name string) (q describeQuery, valid bool) {
	q.digits = f.abbreviation()
	_, options, _ := strings.Cut(strings.TrimSuffix(name, ")"), ":")
	for option := range strings.SplitSeq(options, ",") {
		switch key, value, _ := strings.Cut(option, "="); {
		case option == "":
		case option == "tags", key == "tags" && truths[strings.ToLower(value)] != 0:
			q.lightweight = truths[strings.ToLower(value)] >= 0
		case key == "match" && value != "":
			q.match = append(q.match, value)
		case key == "exclude" && value != "":
			q.exclude = append(q.exclude, value)
		default:
			digits, err := strconv.ParseUint(value, 10, 31)
			if key != "abbrev" || err != nil {
				return q, false
			}
			q.digits = int(digits)
		}
	}
	return q, len(name) <= maxPatternBytes
}

var truths = map[string]int{"true": 1, "yes": 1, "on": 1, "1": 1, "false": -1, "no": -1, "off": -1, "0": -1}
