# Try it with: go run github.com/goreleaser/goreleaser/v2@v2.17.0 release --snapshot --clean
# Before a tag, set Release in internal/base/version, and date the release in CHANGELOG.md.
version: 2
project_name: kedge
builds:
  - main: ./cmd/kedge
    env: [CGO_ENABLED=0]
    flags: [-trimpath]
    goos: [linux, darwin]
    goarch: [amd64, arm64]
    mod_timestamp: "{{ .CommitTimestamp }}"
archives:
  - files: [LICENSE, README.md, CHANGELOG.md, SECURITY.md, docs/*, deploy/*]
changelog:
  disable: true
