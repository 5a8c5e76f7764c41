# `make release` uses this. Before a release, set Release in internal/base/version, and date it in CHANGELOG.md.
version: 2
project_name: kedge
snapshot:
  version_template: "{{ .Env.RELEASE }}"
builds:
  - main: ./cmd/kedge
    env: [CGO_ENABLED=0]
    flags: [-trimpath, -buildvcs=true]
    goos: [linux, darwin]
    goarch: [amd64, arm64]
    mod_timestamp: "{{ .CommitTimestamp }}"
archives:
  - wrap_in_directory: true
    files: [LICENSE, README.md, CHANGELOG.md, SECURITY.md, docs/*, deploy/Containerfile, deploy/*.json, deploy/*.y*ml, deploy/kedge.*]
nfpms:
  - formats: [deb]
    description: Git server that keeps every push in object storage
    maintainer: The Kedge maintainers
    license: Apache-2.0
    section: vcs
    dependencies: [ca-certificates]
    recommends: [git]
    contents:
      - {src: deploy/kedge.service, dst: /lib/systemd/system/kedge.service}
      - {src: deploy/kedge.env, dst: /etc/kedge/kedge.env, type: config|noreplace, file_info: {mode: 0600}}
      - {src: docs/*, dst: /usr/share/doc/kedge/docs/}
      - {src: README.md, dst: /usr/share/doc/kedge/README.md}
      - {src: SECURITY.md, dst: /usr/share/doc/kedge/SECURITY.md}
      - {src: CHANGELOG.md, dst: /usr/share/doc/kedge/CHANGELOG.md}
      - {src: deploy/alerts.yml, dst: /usr/share/kedge/alerts.yml}
      - {src: deploy/dashboard.json, dst: /usr/share/kedge/dashboard.json}
      - {src: LICENSE, dst: /usr/share/doc/kedge/copyright}
changelog:
  disable: true
