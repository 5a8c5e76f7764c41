# The everyday commands. Go and Git are all that they need.

.PHONY: help build dev test long short lint sim torture bench release ci clean

help: ## List the commands.
	@awk -F ':.*## ' '/^[a-z]+:.*## / { printf "  make %-8s %s\n", $$1, $$2 }' $(MAKEFILE_LIST)

build: ## Build bin/kedge and bin/kedge-lab.
	go build -o bin/ ./cmd/...

dev: build ## Run a store and three servers on this machine.
	bin/kedge dev

test: ## Run all but the longest tests.
	go test -timeout 40m ./...

long: ## Run every test.
	KEDGE_TEST_LONG=true go test -timeout 40m ./...

short: ## Run the tests that start no cluster.
	go test -short ./...

lint: ## Check formatting, style and the direction of imports.
	go tool -modfile=tools/lint/go.mod golangci-lint run
	go test .

sim: ## Simulate thousands of schedules with faults, and catch the planted bugs.
	KEDGE_TEST_LONG=true go test ./lab/sim -thorough -timeout 30m

torture: build ## Check every answer of real servers that fail under load.
	bin/kedge-lab torture --kedge bin/kedge
	bin/kedge-lab torture drill --kedge bin/kedge

bench: build ## Time the push-and-fetch loop on a small repository.
	bin/kedge-lab bench --start bin/kedge

release: ## Build archives for Linux and macOS, Debian packages and checksums, in dist/.
	RELEASE=$$(sed -n 's/^const Release = "\(.*\)"$$/\1/p' internal/base/version/version.go) \
		go run github.com/goreleaser/goreleaser/v2@v2.17.0 release --snapshot --clean

ci: ## Do all that CI does.
	bash .ci/run

clean: ## Remove the built programs.
	rm -rf bin dist
