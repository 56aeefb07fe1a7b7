DEMO_DIR ?= .sluice
DEMO_PORT ?= 6543

LINTER := $(or $(shell command -v golangci-lint),bin/linter/bin/golangci-lint)
LINTER_VERSION := 2.12.2
# test/run/suites.go has the others.
SUITES ?= standard

.PHONY: build demo test-packages test check test-long-points test-long-planted lint dist clean

build:
	scripts/install-packages
	go build -o bin/sluice ./cmd/sluice

demo: build
	@said=$$(bin/sluice up --dir "$(DEMO_DIR)" --port $(DEMO_PORT) 2>&1); status=$$?; echo "$$said"; \
	case "$$said" in *--no-page-guard*) echo "The demo does without the page guard."; bin/sluice down --dir "$(DEMO_DIR)"; \
		bin/sluice up --dir "$(DEMO_DIR)" --port $(DEMO_PORT) --no-page-guard;; *) exit $$status;; esac
	@echo "Selling tickets for ten seconds, beside exports."
	@bin/sluice bench pellbrook --dir "$(DEMO_DIR)" -q --scale 0.001 --sessions 50 --rate 1000 --duration 10s --export-rate 20000 \
		>"$(DEMO_DIR)/demo.txt" || { cat "$(DEMO_DIR)/demo.txt"; exit 1; }
	@grep -E '^(goodput|export rows|every answer)' "$(DEMO_DIR)/demo.txt"
	@printf '\nThe whole report is in %s. The cluster is still running:\n  psql %s\n  bin/sluice down --dir "%s"\n' "$(DEMO_DIR)/demo.txt" \
		"$$(bin/sluice status --dir "$(DEMO_DIR)" | tail -n 1)" "$(DEMO_DIR)"

test-packages:
	scripts/install-packages iproute2 python3-psycopg python3-asyncpg libpostgresql-jdbc-java haproxy pgbouncer
	scripts/install-packages sysbench python3-django python3-sqlalchemy python3-alembic python3-psycopg2
	command -v javac >/dev/null || scripts/install-packages default-jdk-headless
	command -v npm >/dev/null || scripts/install-packages nodejs npm
	scripts/get-minio >/dev/null || { echo "Without MinIO, the tests of an archive in a bucket cannot run." >&2; [ -z "$$CI" ]; }
	npm ci --silent --prefix test/session/testdata/drivers

test: test-packages
	go run ./test/run $(SUITES)

# For use before a commit: the linters, every test that needs no cluster, and a few that do.
check: lint
	go run ./test/run unit smoke

# These two are too long for CI.
LONG = go test -count=1 -vet=off -timeout 3h

test-long-points:
	$(LONG) ./test/backup -long -run AnnouncedPoints

# Whether a load meets a planted bug in time is up to chance, so CI plants only the first.
test-long-planted:
	$(LONG) ./test/verify -plant-all -run PlantedBugsAreCaught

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
