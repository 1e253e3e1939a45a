# Requires Go and make. `make test` also uses a C compiler, if there is one, for the race detector.

TAGS := gms_pure_go
VERSION ?= $(shell git describe --tags --always --dirty 2>/dev/null)
BUILD := CGO_ENABLED=0 go build -ldflags '-X rangefill/internal/cluster/node.version=$(VERSION)'

TOOLS := $(CURDIR)/.tools
LINT_VERSION := v2.13.2
LINT := $(TOOLS)/golangci-lint-$(LINT_VERSION)/golangci-lint

# MySQL 8.4. Without it and without micromamba, the tests that compare answers with it are skipped.
export RANGEFILL_MYSQLD ?= $(if $(shell command -v micromamba),$(TOOLS)/mysql/bin/mysqld)

# The S3-compatible server of the import tests, which are skipped without it and without micromamba.
export RANGEFILL_RCLONE ?= $(if $(shell command -v micromamba),$(TOOLS)/rclone/bin/rclone)

# Without ruff and without micromamba, the Python scripts are not linted.
RUFF ?= $(or $(shell command -v ruff),$(if $(shell command -v micromamba),$(TOOLS)/ruff/bin/ruff))

# The linter runs all of go vet's analyzers, so go test need not.
TEST := go test -vet=off -timeout 15m
PROCESS_TEST = RANGEFILL_TEST_BINARY=$(CURDIR)/bin/rangefill CGO_ENABLED=0 $(TEST) -tags $(TAGS) -count=1 -p 1
RACE_TEST = $(if $(shell command -v $$(go env CC)),CGO_ENABLED=1 $(TEST) -race -gcflags=all=-dwarf=false,CGO_ENABLED=0 $(TEST))

# Packages that start clusters of processes run one at a time. COMMAND_TESTS mostly wait, and run beside the others.
COMMAND_TESTS := rangefill/cmd/rangefill rangefill/test/upgrade
SCRIPT_TESTS := rangefill/test/knownbugs
PROCESS_TESTS = $(shell go list -tags $(TAGS) -f '{{.ImportPath}} {{.TestImports}} {{.XTestImports}}' ./... | awk '/localcluster/ {print $$1}')
UNIT_TESTS = $(filter-out $(PROCESS_TESTS) rangefill/test/simulation,$(shell go list -tags $(TAGS) ./...))
# Compiling the SQL engine a second time takes minutes, so only `make test-race` does.
SQL_ENGINE_USERS = $(shell go list -tags $(TAGS) -test -f '{{.ImportPath}} {{.Deps}}' ./... | awk '/go-mysql-server/ {sub(/\.test$$/, "", $$1); print $$1}')
# These tests have one goroutine, and the race detector would only slow them.
MODEL_TEST := 'EngineMatchesReference|DamageToAnyByteOrBlock'

.PHONY: build release demo test lint test-unit test-process test-commands test-deterministic test-models test-race chaos frameworks simulate bench-peers bench-plans generate clean

build:
	$(BUILD) -tags $(TAGS) -o bin/rangefill ./cmd/rangefill

# An archive of the static binary, the manual and the deployment files, and its checksum. Example: make release GOARCH=arm64
RELEASE = rangefill-$(or $(VERSION),unknown)-linux-$(or $(GOARCH),$(shell go env GOARCH))
release:
	rm -rf dist/$(RELEASE)
	GOOS=linux $(BUILD) -trimpath -tags $(TAGS) -o dist/$(RELEASE)/rangefill ./cmd/rangefill
	cp -R README.md CHANGELOG.md CONTRIBUTING.md LICENSE deploy docs journal dist/$(RELEASE)
	tar -C dist --owner 0 --group 0 --remove-files -czf dist/$(RELEASE).tar.gz $(RELEASE)
	cd dist && sha256sum $(RELEASE).tar.gz > $(RELEASE).tar.gz.sha256

demo: build
	bin/rangefill demo

# The tests on processes mostly wait, so the deterministic checks use the idle cores meanwhile.
test: test-unit
	@$(MAKE) --no-print-directory --jobs 3 test-process test-commands test-deterministic
	@for program in mariadb mariadb-dump chromium python3; do command -v $$program >/dev/null || \
		echo "skipped the tests that need $$program; .ci/run installs it"; done
	@[ -n "$$RANGEFILL_MYSQLD" ] || echo "skipped the comparisons with MySQL 8.4; install micromamba or set RANGEFILL_MYSQLD"
	@[ -n "$$RANGEFILL_RCLONE" ] || echo "skipped the tests of S3; install micromamba or set RANGEFILL_RCLONE"

# The linter sets the tag faultinject, so go vet checks the one package that has other files without it.
lint: $(LINT) $(RUFF)
	@unformatted=$$(gofmt -l cmd internal test); [ -z "$$unformatted" ] || { echo "gofmt would change: $$unformatted"; exit 1; }
	CGO_ENABLED=0 go vet -tags $(TAGS) ./internal/platform/faults
	CGO_ENABLED=0 $(LINT) run --allow-parallel-runners ./...
	$(if $(RUFF),$(RUFF) check --no-cache test/knownbugs test/scale/machines test/scale/testbed,@echo "skipped the Python linter; install ruff or micromamba")

test-unit: $(RANGEFILL_MYSQLD) $(RANGEFILL_RCLONE)
	@$(RACE_TEST) -tags $(TAGS) -skip $(MODEL_TEST) $(filter-out $(SQL_ENGINE_USERS),$(UNIT_TESTS))
	GODEBUG=cpu.avx2=off CGO_ENABLED=0 $(TEST) -tags $(TAGS) -count=1 ./internal/encoding/block ./internal/jobs/sortrun
	@CGO_ENABLED=0 $(TEST) -tags $(TAGS) $(filter $(SQL_ENGINE_USERS),$(UNIT_TESTS))
	CGO_ENABLED=0 $(TEST) -tags $(TAGS),faultinject ./internal/platform/faults

test-deterministic:
	@nice -n 19 $(MAKE) --no-print-directory lint test-models

test-models:
	CGO_ENABLED=0 $(TEST) -tags $(TAGS) -run $(MODEL_TEST) ./internal/store/mvcc ./internal/store/raftlog
	CGO_ENABLED=0 $(TEST) -tags $(TAGS) ./test/simulation
	CGO_ENABLED=0 $(TEST) -tags $(TAGS),faultinject -parallel 8 -run Safeguard ./test/simulation

test-process: build $(RANGEFILL_MYSQLD) $(RANGEFILL_RCLONE)
	@$(PROCESS_TEST) $(filter-out $(COMMAND_TESTS) $(SCRIPT_TESTS),$(PROCESS_TESTS))

# Each script starts a cluster, so one runs per six cores.
test-commands: build $(RANGEFILL_MYSQLD) $(RANGEFILL_RCLONE)
	@$(PROCESS_TEST) $(COMMAND_TESTS)
	@$(PROCESS_TEST) -timeout 2h -parallel $$(($$(nproc) / 6 + 1)) $(SCRIPT_TESTS)

test-race: $(RANGEFILL_MYSQLD) $(RANGEFILL_RCLONE)
	@$(RACE_TEST) -tags $(TAGS) $(UNIT_TESTS)

# The full fault suite, and the reproductions of all known issues. Example: make chaos SEED=1 SEEDS=200 PARALLEL=4
chaos: $(RANGEFILL_MYSQLD) $(RANGEFILL_RCLONE)
	CGO_ENABLED=0 go test -tags $(TAGS) -count=1 -timeout 0 -v ./test/chaos -parallel $(or $(PARALLEL),2) \
		-args -full -seed=$(or $(SEED),0) -seed-count=$(or $(SEEDS),5)
	CGO_ENABLED=0 go test -tags $(TAGS) -count=1 -timeout 0 -v ./test/knownbugs -parallel $(or $(PARALLEL),2) -args -full
	CGO_ENABLED=0 go test -tags $(TAGS),faultinject -count=1 -timeout 0 ./test/simulation -run WithoutSafeguard -args -rare-safeguards
	CGO_ENABLED=0 go test -tags $(TAGS) -count=1 -timeout 0 -v ./test/differential -run OperationPairs -args -pair-kills -first-pair 68 -pair-step 35
	CGO_ENABLED=0 go test -tags $(TAGS) -count=1 -timeout 0 -v ./test/replication -run UnderFaults -args -rounds 12 -fault-interval 2s
	CGO_ENABLED=0 go test -tags $(TAGS) -count=1 -timeout 0 -v ./test/upgrade -run Rolling -args -full

# Django, Rails, Sequelize, Knex and zongji against MySQL 8.4. Requires micromamba, npm, and Debian's ruby-rails and ruby-mysql2.
frameworks: $(RANGEFILL_MYSQLD) $(TOOLS)/django/bin/django-admin $(TOOLS)/node/package-lock.json
	PATH=$(TOOLS)/django/bin:$(TOOLS)/node/node_modules/.bin:$$PATH NODE_PATH=$(TOOLS)/node/node_modules \
		CGO_ENABLED=0 $(TEST) -tags $(TAGS) -count=1 -v ./test/frameworks -args -installed
	NODE_PATH=$(TOOLS)/node/node_modules CGO_ENABLED=0 $(TEST) -tags $(TAGS) -count=1 -v ./test/replication -run Decode

# The deterministic simulation. Example: make simulate SEED=1 SEEDS=1000
simulate:
	CGO_ENABLED=0 go test -tags $(TAGS) -count=1 -timeout 0 -v ./test/simulation -run 'TestSimulation$$' \
		-args -seed=$(or $(SEED),1) -seed-count=$(or $(SEEDS),100000) -scenario=$(SCENARIO)

# rangefill against PostgreSQL on the same rows and cores. Example: make bench-peers ROWS=10000000 RUNS=3
bench-peers: build
	CGO_ENABLED=0 go run -tags $(TAGS) ./test/peers -binary bin/rangefill -rows $(or $(ROWS),100000000) -runs $(or $(RUNS),3) $(PEER_FLAGS)

# How much one more index slows ordinary queries. Example: make bench-plans ROWS=2000000
bench-plans: build
	CGO_ENABLED=0 go run -tags $(TAGS) ./test/plans -binary bin/rangefill -rows $(or $(ROWS),10000000)

# The server is the oracle of the differential tests, and the clients restore dumps.
$(TOOLS)/mysql/bin/mysqld:
	micromamba create --yes --quiet --override-channels --channel conda-forge --prefix $(TOOLS)/mysql mysql-server=8.4 mysql-client=8.4

$(TOOLS)/rclone/bin/rclone:
	micromamba create --yes --quiet --override-channels --channel conda-forge --prefix $(TOOLS)/rclone 'rclone>=1.69'

$(TOOLS)/django/bin/django-admin:
	micromamba create --yes --quiet --override-channels --channel conda-forge --prefix $(TOOLS)/django django=6.0 mysqlclient

$(TOOLS)/node/package-lock.json: test/frameworks/package.json
	install -D $< $(@D)/package.json && npm install --prefix $(@D) && touch $@

$(TOOLS)/ruff/bin/ruff:
	micromamba create --yes --quiet --override-channels --channel conda-forge --prefix $(TOOLS)/ruff ruff

# The packages under github.com are mostly unused linters, which compile faster without optimization.
$(LINT):
	CGO_ENABLED=0 GOBIN=$(dir $(LINT)) go install -gcflags='github.com/...=-N -l -dwarf=false' -ldflags='-s -w' \
		github.com/golangci/golangci-lint/v2/cmd/golangci-lint@$(LINT_VERSION)

# Requires protoc. The generated files are committed.
generate:
	GOBIN=$(TOOLS)/bin go install google.golang.org/protobuf/cmd/protoc-gen-go@v1.36.11
	GOBIN=$(TOOLS)/bin go install google.golang.org/grpc/cmd/protoc-gen-go-grpc@v1.6.2
	GOBIN=$(TOOLS)/bin go install github.com/planetscale/vtprotobuf/cmd/protoc-gen-go-vtproto@v0.6.0
	PATH=$(TOOLS)/bin:$$PATH proto/generate.sh

clean:
	rm -rf bin dist $(TOOLS)
