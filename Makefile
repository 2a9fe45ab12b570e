.PHONY: build test test-all race faults soak mutants profile lint generate release sdk test-web test-outside solidity example-ports

build:
	go build -o bin/ ./cmd/...

# These packages start processes, or search through many seeds.
LONG = cli cmd/calltree docs examples internal/migrate internal/order/% internal/scenario/% internal/storage internal/testing/fleet \
	internal/testing/sim% internal/validator internal/validator/shipment internal/validator/snapshot

test:
	@go test -short $(filter-out $(addprefix $(shell go list -m)/,$(LONG)),$(shell go list -f '{{if or .TestGoFiles .XTestGoFiles}}{{.ImportPath}}{{end}}' ./...))
	@echo 'Those are the quick tests. make test-all runs the rest too, in about two hours of CPU time.'

test-all:
	go test -timeout 50m ./...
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

race:
	tools/race.sh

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

SEARCHES = ledgers validators five cuts batches disasters ordering costs
SOAK = go test -count 1 -timeout 0 -v

# Runs the searches side by side, each to its end, and leaves their output in dist/soak. make soak-cuts runs only that one.
# Each takes an eighth of the cores, since a seed's memory is up to 1 GiB.
soak:
	GOMAXPROCS=$$((($$(getconf _NPROCESSORS_ONLN) + 7) / 8)) $(MAKE) -j -k $(SEARCHES:%=soak-%)

soak-%:
	mkdir -p dist/soak
	$(SOAK_$*) >dist/soak/$*.log 2>&1 || { grep -E '^ *--- FAIL' dist/soak/$*.log; exit 1; }

SOAK_ledgers = GOGC=400 $(SOAK) ./internal/testing/sim -run 'TestSeeds|TestSettlementSeeds' -first $(FIRST) -seeds $(SEEDS)
SOAK_validators = GOGC=400 $(SOAK) ./internal/testing/sim -run TestWholeValidators \
	-first $(FIRST) -whole $(WHOLE) -bls $(BLS) -bursts $(BURSTS) -rotating $(ROTATING)
SOAK_five = GOGC=400 $(SOAK) ./internal/testing/fleet -run TestAnyFive -first $(FIRST) -seeds $(FIVE)
SOAK_cuts = GOGC=400 $(SOAK) ./internal/testing/sim/cuts -run EveryDeal -seed $(FIRST) -seeds $(WHOLE)
SOAK_batches = $(SOAK) ./internal/ops/batch -run PaidAtMostOnce -seed $(FIRST) -seeds $(SEEDS)
SOAK_disasters = $(SOAK) ./internal/validator -run NoSeriesOfDisasters -first-disaster $(FIRST) -disasters $(DISASTERS)
SOAK_ordering = $(SOAK) ./internal/order/simplex/replica -run TestSimulation -seed $(FIRST) -seeds $(SEEDS)
SOAK_costs = $(SOAK) ./internal/scenario/cost -skip TakenOut -seed $(FIRST) -for $(SEARCH)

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
	cd $(SDK) && { npm run lint; linted=$$?; npm test && exit $$linted; }

sdk: $(SDK)/node_modules
	mkdir -p dist
	cd $(SDK) && npm pack --pack-destination ../../dist

# The generated decoders have a variable named wire, so they must import that package under another name.
generate: $(SDK)/node_modules
	go tool -modfile=tools/buf/go.mod buf generate
	go tool -modfile=tools/buf/go.mod buf generate --template buf.borrow.gen.yaml
	perl -pi -e 's/\bwire(?=\.[A-Z]| ")/wirepb/g' internal/ledger/ledgerpb/*_vtproto.pb.go internal/validator/nodepb/*_vtproto.pb.go \
		internal/validator/relay/relaypb/*_vtproto.pb.go
	go tool -modfile=tools/buf/go.mod buf generate --template $(SDK)/buf.gen.yaml

release: sdk
	tools/release.sh dist
