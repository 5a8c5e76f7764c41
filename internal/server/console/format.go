package console

import (
	"fmt"
	"html/template"
	"strings"
	"time"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/repo/browse"
)

// formats is the functions that templates may call.
var formats = template.FuncMap{
	"shortID":  shortID,
	"shortRef": shortRef,
	"isTag":    func(name string) bool { return strings.HasPrefix(name, tagPrefix) },
	"who":      func(actor, agent string) string { return browse.ShownActor(clip(256, actor), clip(256, agent)) },
	"isAdmin":  isAdmin,
	"size":     size,
	"ago":      func(t time.Time) string { return ago(time.Since(t), t) },
	"unix":     func(seconds int64) time.Time { return time.Unix(seconds, 0) },
	"clip":     clip,
	"lower":    strings.ToLower,
	"mode":     modeName,
	"count":    count,
	"inc":      func(i int) int { return i + 1 },
	"repoURL":  func(name any) string { return link(fmt.Sprint("repos/", name)) },
}

func shortID(id git.ID) string { return id.String()[:8] }

func shortRef(name string) string {
	if branch, ok := strings.CutPrefix(name, branchPrefix); ok {
		return branch
	}
	return strings.TrimPrefix(name, tagPrefix)
}

func size(bytes int64) string {
	if bytes < 1024 {
		return fmt.Sprintf("%d B", bytes)
	}
	n, units := float64(bytes)/1024, "KMGTPE"
	for n >= 1024 {
		n, units = n/1024, units[1:]
	}
	return fmt.Sprintf("%.1f %ciB", n, units[0])
}

func ago(age time.Duration, t time.Time) string {
	const day = 24 * time.Hour
	switch {
	case age < -time.Minute || age > 30*day:
		return t.Format("2 Jan 2006")
	case age < time.Minute:
		return "just now"
	case age < time.Hour:
		return count(int(age/time.Minute), "minute") + " ago"
	case age < day:
		return count(int(age/time.Hour), "hour") + " ago"
	}
	return count(int(age/day), "day") + " ago"
}

func count(n int, noun string) string {
	if n != 1 {
		noun += "s"
	}
	return fmt.Sprint(n, " ", noun)
}

// clip shortens text to about limit bytes.
func clip(limit int, text string) string {
	if len(text) <= limit {
		return text
	}
	return strings.ToValidUTF8(text[:limit], "") + "…"
}
