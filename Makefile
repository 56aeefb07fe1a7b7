DEMO_DIR ?= .sluice
DEMO_PORT ?= 6543

LINTER := $(or $(shell command -v golangci-lint),bin/linter/bin/golangci-lint)
LINTER_VERSION := 2.12.2
# Tests spend much of their time waiting, so even a small machine runs several packages at once.
TEST_JOBS ?= $(shell n=$$(nproc); echo $$((n < 4 ? 4 : n)))

.PHONY: build demo test-packages test test-long test-long-ci test-race test-versions lint dist clean

build:
	scripts/install-packages
	go build -o bin/sluice ./cmd/sluice

demo: build
	bin/sluice up --dir "$(DEMO_DIR)" --port $(DEMO_PORT)
	bin/sluice bench pellbrook --dir "$(DEMO_DIR)" --scale 0.001 --sessions 50 --rate 1000 --duration 10s --export-rate 20000
	bin/sluice bench export --dir "$(DEMO_DIR)" --rows 200000 --duration 3s --warmup 0s
	@printf '\nThe cluster is still running. Connect to it, or stop it:\n  psql %s\n  bin/sluice down --dir "%s"\n' \
		"$$(bin/sluice status --dir "$(DEMO_DIR)" | tail -n 1)" "$(DEMO_DIR)"

test-packages:
	scripts/install-packages iproute2 python3-psycopg python3-asyncpg libpostgresql-jdbc-java haproxy
	scripts/install-packages sysbench python3-django python3-sqlalchemy python3-alembic python3-psycopg2
	command -v javac >/dev/null || scripts/install-packages default-jdk-headless
	command -v npm >/dev/null || scripts/install-packages nodejs npm
	scripts/get-minio >/dev/null || { echo "Without MinIO, the tests of an archive in a bucket cannot run." >&2; [ -z "$$CI" ]; }
	npm ci --silent --prefix test/session/testdata/drivers

# The end-to-end tests build the program themselves, which Go's test cache cannot see.
test: test-packages
	go test -count=1 -vet=off -p $(TEST_JOBS) -timeout 30m ./...

# The tests that "make test" leaves out for their length. They can run side by side, with -j.
test-long: test-long-ci test-long-points test-long-planted
test-long-ci: test-long-failover test-long-load test-long-simulation test-long-verify

LONG = go test -count=1 -vet=off -timeout 60m

test-long-failover:
	$(LONG) ./test/failover -all $$(scripts/can-mount && echo -mount)
	$(LONG) ./test/meta -run FullDisk $$(scripts/can-mount && echo -mount)

test-long-load:
	$(LONG) ./test/cli ./test/load -long

test-long-simulation:
	$(LONG) ./test/simulation -long

test-long-verify:
	$(LONG) ./test/verify -long -run 'NoReadSees|Overload'

test-long-points:
	$(LONG) ./test/backup -long -run AnnouncedPoints

# Whether a load meets a planted bug in time is up to chance, so CI plants only the first.
test-long-planted:
	$(LONG) ./test/verify -long -run PlantedBugsAreCaught

# These hold the protocols between nodes, and the code that their goroutines share.
test-race:
	go test -race -short -vet=off ./internal/link/... ./internal/meta/... ./internal/shard/... ./internal/shardwire/... \
		./internal/gateway/txn/... ./internal/gateway/shards/... ./internal/gateway/admit/... ./internal/gateway/boundary/... ./test/simulation

test-versions: test-postgres-15 test-postgres-16 test-postgres-17 test-postgres-18

# Recovery, and a short `sluice verify`, on one major version.
test-postgres-%:
	bin=$$(scripts/get-postgres $*) && SLUICE_PG_BIN=$$bin go test -count=1 -vet=off ./internal/shard/postgres ./test/verify \
		-run 'Proof|PreparedTransactionSurvives|Truncated|Damage$$|PromisesHoldWhileNodesFail'

# The linter's cache holds paths, so one shared with another checkout reports that one's files.
lint: $(LINTER)
	go vet ./...
	GOLANGCI_LINT_CACHE="$(CURDIR)/bin/lint-cache" $(LINTER) run --allow-parallel-runners

# Building the linter takes a small machine three minutes, so a ready one comes first.
bin/linter/bin/golangci-lint:
	micromamba create -q -y -p "$(CURDIR)/bin/linter" -c conda-forge golangci-lint=$(LINTER_VERSION) || \
		GOBIN="$(CURDIR)/$(@D)" go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v$(LINTER_VERSION)

dist:
	scripts/install-packages
	scripts/dist

clean:
	rm -rf bin dist
