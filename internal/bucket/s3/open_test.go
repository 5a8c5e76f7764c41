package s3

import "testing"

func TestWhereReadsGo(t *testing.T) {
	t.Setenv("AWS_REGION", "eu-west-1")
	for url, want := range map[string]string{
		"s3://name":                    "https://name.s3.eu-west-1.amazonaws.com/k",
		"s3://dotted.name/a/b/":        "https://s3.eu-west-1.amazonaws.com/dotted.name/a/b/k",
		"https://example.com/name":     "https://example.com/name/k",
		"http://[::1]:7400/name/below": "http://[::1]:7400/name/below/k",
	} {
		b, err := Open(t.Context(), Config{URL: url})
		if err != nil {
			t.Fatal(err)
		}
		if got := b.reader.baseURL + *b.fullKey("k"); got != want {
			t.Errorf("%s: reads go to %s, want %s", url, got, want)
		}
	}
}

func TestOpenRefusesBadURLs(t *testing.T) {
	for _, url := range []string{"", "name", "s3://", "http://host", "http://host/", "ftp://host/name", "http://u:p@host/name", "s3://name?x=1"} {
		if _, err := Open(t.Context(), Config{URL: url}); err == nil {
			t.Errorf("opened %q", url)
		}
	}
}
