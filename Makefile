.PHONY: build test test-all race faults soak mutants profile lint generate release sdk test-web test-outside solidity example-ports

VERSION = $(shell git describe --tags --always --dirty --match 'v[0-9]*')
RELEASE = calltree-$(VERSION)-$(shell go env GOOS)-$(shell go env GOARCH)

build:
	go build -o bin/ ./cmd/...

# These packages start processes, or search through many seeds.
LONG = cli cmd/calltree docs examples internal/migrate internal/order/% internal/scenario/% internal/storage internal/testing/fleet \
	internal/testing/sim% internal/validator internal/validator/shipment internal/validator/snapshot

test:
	@go test -short $(filter-out $(addprefix $(shell go list -m)/,$(LONG)),$(shell go list -f '{{if or .TestGoFiles .XTestGoFiles}}{{.ImportPath}}{{end}}' ./...))
	@echo 'Those are the quick tests. make test-all runs the rest too, in about two hours of CPU time.'

test-all:
	go test -timeout 30m ./...
	@echo 'Tests that need other programs are run by make test-outside and make test-web.'

OUTSIDE = $(sort $(dir $(shell grep -rlx --include='*_test.go' --exclude-dir=node_modules '//go:build outside' .)))

SOLIDITY = port/evm/solidity

# Installs solc and anvil. npm's own link to anvil is a script, which would leave the program running when it is killed.
$(SOLIDITY)/node_modules: $(SOLIDITY)/package-lock.json
	cd $(SOLIDITY) && npm ci --ignore-scripts && cd node_modules/.bin && ln -sf ../@foundry-rs/anvil-*/bin/anvil anvil
	touch $@

solidity: $(SOLIDITY)/node_modules
	cd $(SOLIDITY) && node compile.js

# Runs the tests that need a real outside system. They have the build tag outside, and their names begin with TestOutside.
# PostgreSQL's initdb and postgres must be on the PATH.
test-outside: $(SOLIDITY)/node_modules
	cd $(SOLIDITY) && node compile.js --check
	PATH="$(CURDIR)/$(SOLIDITY)/node_modules/.bin:$$PATH" go test -tags outside -timeout 30m -run '^TestOutside' $(OUTSIDE)

# Moves a title against a token on a chain and a row in PostgreSQL. It needs what test-outside needs, and psql and curl.
example-ports: build $(SOLIDITY)/node_modules
	@PATH="$(CURDIR)/bin:$(CURDIR)/$(SOLIDITY)/node_modules/.bin:$$PATH" go run ./tools/ports sandbox examples/ports/deal.sh

ENGINES = ./internal/order/comet ./internal/order/simplex
CONCURRENT = ./client/... ./internal/budget ./internal/thread ./internal/ops/... $(ENGINES) \
	$(filter-out %/blockpath,$(shell go list ./internal/validator/...))
CONCURRENT_COMMANDS = TestCoSigningThroughTheInbox|TestGoverningSeveralLedgers|TestAPayeeKeepsItsBooks

RACE = go test -race -count 1 -timeout 30m
# The timers of package synctest share one context of the detector, which can crash if two threads use it at once
# (golang/go#78156). So the tests that use that package get one thread, and all others get many.
TIMED = $(ENGINES) $(shell grep -rl --include='*_test.go' --exclude-dir=blockpath 'synctest\.Test' \
	./client ./internal/budget ./internal/thread ./internal/ops ./internal/validator | xargs dirname | sort -u)
TIMERS = $(shell awk -F'[ ()]' '/^func / {name = $$2} /synctest\.Test|RunUndisturbed/ {print "^" name "$$"}' $(TIMED:=/*_test.go) | paste -sd'|' -)

# Runs the packages that have goroutines under the race detector. A test that fails there fails it, and so does any
# report, even one from a child process. Reports are long, so the two accesses of each are shown again at the end.
race:
	dir=$$(mktemp -d) && trap 'rm -r $$dir' EXIT && export GORACE="log_path=$$dir/race atexit_sleep_ms=0" && \
		{ $(RACE) -cpu 1 -run '$(TIMERS)' $(TIMED) & timers=$$!; \
		  $(RACE) -parallel 16 -skip '$(TIMERS)' $(CONCURRENT) && \
		  $(RACE) -run ThreadsChange ./internal/ledger ./internal/scenario/inmemory && $(RACE) ./internal/scenario/replay && \
		  $(RACE) ./cli -run '$(CONCURRENT_COMMANDS)'; \
		  others=$$?; wait $$timers && [ $$others = 0 ]; }; \
		status=$$?; grep -rh '' $$dir || exit $$status; grep -rhE -A8 ' at 0x[0-9a-f]+ by ' $$dir; exit 1

# Runs the scripts that kill, wipe and recover real validators. tools/faults/run says what it needs.
faults: sdk/typescript/node_modules
	cd $(SDK) && npm run build
	tools/faults/run

FIRST = 1
SEEDS = 100000
# Seeds with whole validators take much longer.
WHOLE = 10000
BLS = 200
BURSTS = 200
ROTATING = 2000
FIVE = 1000
# A series of disasters, on running validators, takes some seconds of CPU.
DISASTERS = 1000
# How long each of the six searches for costly inputs runs.
SEARCH = 10m

soak:
	GOGC=400 go test ./internal/testing/sim -count 1 -timeout 0 -v -run 'TestSeeds|TestSettlementSeeds' -first $(FIRST) -seeds $(SEEDS)
	GOGC=400 go test ./internal/testing/sim -count 1 -timeout 0 -v -run TestWholeValidators -first $(FIRST) -whole $(WHOLE) -bls $(BLS) -bursts $(BURSTS) -rotating $(ROTATING)
	GOGC=400 go test ./internal/testing/fleet -count 1 -timeout 0 -run TestAnyFive -first $(FIRST) -seeds $(FIVE)
	GOGC=400 go test ./internal/testing/sim/cuts -count 1 -timeout 0 -v -run EveryDeal -seed $(FIRST) -seeds $(WHOLE)
	go test ./internal/ops/batch -count 1 -timeout 0 -v -run PaidAtMostOnce -seed $(FIRST) -seeds $(SEEDS)
	go test ./internal/validator -count 1 -timeout 0 -run NoSeriesOfDisasters -first-disaster $(FIRST) -disasters $(DISASTERS)
	go test ./internal/order/simplex/replica -count 1 -timeout 0 -v -run TestSimulation -seed $(FIRST) -seeds $(SEEDS)
	go test ./internal/scenario/cost -count 1 -timeout 0 -v -skip TakenOut -seed $(FIRST) -for $(SEARCH)

# Also plants the bugs that the simulator needs thousands of seeds to catch.
mutants:
	go test ./internal/ledger -count 1 -timeout 0 -run ChecksOfATrial -throngs 1000
	GOGC=400 go test ./internal/testing/sim -count 1 -timeout 0 -v -run 'LedgersSource|CheckOfASettlement|BlockPath|StopALedger' -seeds $(SEEDS) -whole $(WHOLE)
	go test ./internal/validator -count 1 -timeout 0 -v -run SearchOfDisasters -disaster-mutants
	go test ./internal/scenario/cost -count 1 -timeout 0 -v -run TakenOut -seed $(FIRST) -for $(SEARCH)

# Renews the profile by which the compiler optimises cmd/calltree. A stale one only gains less.
# SHA-256 is hidden from it, since optimising that package makes every hash allocate.
profile:
	dir=$$(mktemp -d) && go build -trimpath -o $$dir ./cmd/calltree && \
		$$dir/calltree bench --rate 3000 --duration 60s --profiles $$dir && \
		go tool pprof -proto -hide sha256 $$dir/*.cpu >cmd/calltree/default.pgo && rm -r $$dir

lint:
	go tool -modfile=tools/lint/go.mod golangci-lint run

SDK = sdk/typescript

$(SDK)/node_modules: $(SDK)/package-lock.json
	cd $(SDK) && npm ci
	touch $@

# Lints and tests the TypeScript SDK, and the explorer in the chromium that is on the PATH.
test-web: build $(SDK)/node_modules
	cd $(SDK) && npm run lint && npm test

sdk: $(SDK)/node_modules
	mkdir -p dist
	cd $(SDK) && npm pack --pack-destination ../../dist

# The generated decoders have a variable named wire, so they must import that package under another name.
generate: $(SDK)/node_modules
	go tool -modfile=tools/buf/go.mod buf generate
	go tool -modfile=tools/buf/go.mod buf generate --template buf.borrow.gen.yaml
	perl -pi -e 's/\bwire(?=\.[A-Z]| ")/wirepb/g' internal/ledger/ledgerpb/*_vtproto.pb.go
	go tool -modfile=tools/buf/go.mod buf generate --template $(SDK)/buf.gen.yaml

# Without this, blst needs instructions that older x86 processors lack.
release: export CGO_CFLAGS = -O2 -D__BLST_PORTABLE__
release:
	rm -rf dist/$(RELEASE)
	go build -trimpath -ldflags='-s -X harbourline.example/calltree/cli.release=$(VERSION)' -o dist/$(RELEASE)/ ./cmd/...
	git archive HEAD | tar -x -C dist/$(RELEASE) LICENSE README.md docs deploy examples
	go list -deps -f '{{with .Module}}{{if not .Main}}{{.Path}} {{.Dir}}{{end}}{{end}}' ./cmd/... | sort -u | \
		while read -r module dir; do \
			echo "==== $$module"; find "$$dir" -maxdepth 1 -type f \( -iname 'licen*' -o -iname 'notice*' -o -iname 'copying*' \) -exec cat {} +; \
		done >dist/$(RELEASE)/THIRD-PARTY-LICENSES
	tar -czf dist/$(RELEASE).tar.gz -C dist $(RELEASE)
	rm -r dist/$(RELEASE)
	cd dist && shasum -a 256 $(RELEASE).tar.gz | tee $(RELEASE).tar.gz.sha256
