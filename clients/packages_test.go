// Package clients_test tries the TypeScript and Python clients as their users get them.
package clients_test

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"errors"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"kedge.dev/kedge/lab/e2e/testcluster"
)

var packages = flag.Bool("packages", false, "build, install and run the clients, which needs the tools that .ci/run installs")

// Debian's packages of Python modules are for Debian's Python.
const python = "/usr/bin/python3"

// examples has what each one prints, in either language.
var examples = map[string]string{
	"task":    "push\nSay more\nBegin\nHello\nfrom an agent\n",
	"webhook": "push refs/heads/main\n",
}

func TestTypeScriptPackage(t *testing.T) {
	u := build(t, "typescript")
	u.run(`pinned() { echo "$1@$(node -p "require(process.env.SOURCE + '/package.json').devDependencies['$1']")"; }
		echo '{"type": "module"}' >package.json
		npm install --ignore-scripts --prefer-offline ./*.tgz "$(pinned typescript)" "$(pinned @types/node)"`)
	u.run(`npx tsc --strict --target es2022 --module nodenext examples/*.ts test/*.ts`)
	u.try("node", ".js")
}

func TestPythonPackage(t *testing.T) {
	u := build(t, "python")
	u.run(`"$PYTHON" -m venv --without-pip --system-site-packages venv && venv/bin/python -m pip install --no-index *.whl`)
	u.run(`venv/bin/python -m mypy --strict examples test`)
	u.try("venv/bin/python", ".py")
}

// A user works in a folder outside the checkout.
type user struct {
	*testing.T
	folder string
	env    []string
}

// build lints a client, and returns a user who has its package, its examples and its tests.
func build(t *testing.T, language string) *user {
	if !*packages {
		t.Skip("it needs -packages")
	}
	t.Parallel()
	source, err := filepath.Abs(language)
	u := &user{t, t.TempDir(), append(os.Environ(), "SOURCE="+source, "PYTHON="+python, "LINT=true")}
	u.must(err)
	u.run(`bash "$SOURCE/../build" ` + language + ` .`)
	for _, part := range []string{"examples", "test"} {
		u.must(os.CopyFS(filepath.Join(u.folder, part), os.DirFS(filepath.Join(source, part))))
	}
	return u
}

func (u *user) must(errs ...error) {
	u.Helper()
	if err := errors.Join(errs...); err != nil {
		u.Fatal(err)
	}
}

func (u *user) run(script string) string {
	u.Helper()
	var complaints strings.Builder
	command := exec.CommandContext(u.Context(), "bash", "-ec", script)
	command.Dir = u.folder
	command.Env = u.env
	command.Stderr = &complaints
	out, err := command.Output()
	if err != nil {
		u.Fatalf("%s: %v\n%s%s", script, err, out, &complaints)
	}
	return string(out)
}

// try runs the shared cases, and then the examples and the tests against a cluster.
func (u *user) try(interpreter, extension string) {
	cases, server := playCases(u.T)
	var results [][]string
	u.must(json.Unmarshal([]byte(u.run("no_proxy=127.0.0.1 "+interpreter+" test/cases"+extension+` "$SOURCE/../cases.json" `+server)), &results))
	checkCases(u.T, cases, results)

	c := testcluster.Start(u.T, testcluster.Config{Servers: 2, Flags: []string{"--webhook-private"}})
	trusting := testcluster.Start(u.T, testcluster.Config{Flags: []string{"--token-keys", u.makeKeys(), "--token-issuer", "platform", "--token-audience", "git"}})
	u.env = append(u.env, "KEDGE_SERVER="+c.Servers[0].URL, "KEDGE_TOKEN="+c.Token, "KEDGE_SECRET="+c.Secret,
		"OTHER_SERVER="+c.Servers[1].URL, "SERVER_WITH_KEYS="+trusting.Servers[0].URL, "no_proxy=127.0.0.1")
	for name, want := range examples {
		if got := u.run(interpreter + " examples/" + name + extension); got != want {
			u.Errorf("the example %s printed %q, and not %q", name, got, want)
		}
	}
	u.Log(u.run(interpreter + " test/client" + extension + " 2>&1"))
}

// makeKeys writes a private key of each kind, and returns the file of their public halves.
func (u *user) makeKeys() string {
	_, edwards, errEdwards := ed25519.GenerateKey(nil)
	p256, errP256 := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	rsa2048, errRSA := rsa.GenerateKey(rand.Reader, 2048)
	u.must(errEdwards, errP256, errRSA)
	var all []byte
	for name, key := range map[string]crypto.Signer{"ed25519": edwards, "p256": p256, "rsa": rsa2048} {
		private, errPrivate := x509.MarshalPKCS8PrivateKey(key)
		public, errPublic := x509.MarshalPKIXPublicKey(key.Public())
		u.must(errPrivate, errPublic, os.WriteFile(filepath.Join(u.folder, name+".pem"), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: private}), 0o600))
		all = append(all, pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: public})...)
	}
	file := filepath.Join(u.folder, "public.pem")
	u.must(os.WriteFile(file, all, 0o600))
	return file
}
