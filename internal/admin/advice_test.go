package admin_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"kedge.dev/kedge/lab/e2e/testcluster"
)

func TestAdviceNamesAStepThatHelps(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	t.Run("no token can be narrowed to another subject", func(t *testing.T) {
		viaServer(t, c).fails("mint one with --secret or --private-key", "token", "--subject", "ci")
	})
	t.Run("no server of a private authority is trusted", func(t *testing.T) {
		private := httptest.NewTLSServer(http.NotFoundHandler())
		defer private.Close()
		way{t, c, []string{"--server", private.URL, "--token", c.Token}}.fails("SSL_CERT_FILE", "repo", "list")
	})
}

func TestHelpShowsTheDefaultSizes(t *testing.T) {
	t.Parallel()
	help, err := testcluster.Start(t, testcluster.Config{}).Kedge("serve", "--help")
	if err != nil || !strings.Contains(help, "--max-push-bytes=64GiB") || !strings.Contains(help, "--max-object-bytes=2GiB") {
		t.Errorf("%v\n%s", err, help)
	}
}
