# "build" and "test" need only Go. "packages" installs from Debian all that the other targets need,
# and "test-tools" and "test-compare" install their own.

GOLANGCI_LINT = github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v2.15.0
GOTESTSUM     = gotest.tools/gotestsum@v1.13.0
BUF           = github.com/bufbuild/buf/cmd/buf@v1.75.0
TOOLS         = $(CURDIR)/bin/tools

# The tests with the build tag "tools", and the Debian packages that they need.
# They show that real programs work with Quarry; there is no gain to measure. The tag is off because they need
# those packages. Turn it on ("make test-tools") after a change to the APIs, the console or the metrics. No
# journal entry treats the tag: see test/README.md.
TOOL_TESTS    = ./test/shippers ./test/mount ./test/ffmpeg ./test/s3tools ./test/release ./test/backup ./test/console ./test/proxies ./test/monitoring
TOOL_PACKAGES = age curl fuse3 logrotate rsync jq zstd chromium ffmpeg prometheus awscli rclone nginx libnginx-mod-stream haproxy
HLS_JS        = 1.7.5

# Debian's rsyslog and syslog-ng exclude each other, and each would become the machine's logger.
# So they are only unpacked, and just their libraries are installed.
SHIPPER_PACKAGES  = rsyslog rsyslog-elasticsearch syslog-ng-core syslog-ng-mod-http
SHIPPER_LIBRARIES = libcap2 libcurl4 libestr0 libfastjson4 libglib2.0-0 libivykis0 libjson-c5 libnet1 libpcre3 libwrap0

COMPARE_PACKAGES = librados-dev gcc libc6-dev
install          = [ "$$(dpkg-query -W -f '$${db:Status-Status}\n' $(1) 2>&1 | sort -u)" = installed ] || \
	{ apt-get update -qq && DEBIAN_FRONTEND=noninteractive apt-get install -y -qq --no-install-recommends $(1); }

# These folders of test/ spend minutes waiting for real leases and timeouts, so only "test-long" runs them.
LONG_TESTS    = /test/(attacks|faults|lifecycle|upgrade)$$

# The other folders whose tests do less under -short, as those with rapid do, and the folders of simulated clusters.
folders_with  = grep -rlE --include='*_test.go' $(1) ./client ./cmd ./internal ./test | xargs dirname | sort -u
SHORTENED     = $(shell $(call folders_with,'testing\.Short\b|pgregory.net/rapid') | grep -Ev '$(LONG_TESTS)')
SIMULATED     = ./test/simulation $(shell $(call folders_with,'quarry/test/rig"'))

# Those that are both keep every core busy, and would starve real clusters of the same priority.
COMPUTED      = $(filter $(SIMULATED),$(SHORTENED))

# These take five to ten minutes each, so they must not wait for their turn among the others.
LONGEST       = '^(TestPromisesHold(WhileTheClusterChanges|UnderFaults|ThroughAnUpgrade)|TestTheLastReleaseUpgradesNodeByNodeUnderLoad)$$'

# The first start thirty clusters at once, which would starve the clusters of the second.
RACE_CLUSTERS = ./test/lifecycle ./test/upgrade
RACE_APIS     = ./test/api ./test/s3 ./client ./internal/cli ./test/backup ./internal/migrate ./test/audit
RACE_COMPUTED = ./test/simulation ./internal/metadata/catalog ./internal/storage/placement

# $(call packages_but,SOME,FIRST) lists all other packages. Go starts them in the order given, so the slowest should come first.
packages_but  = $(filter-out $(shell go list $(1)),$(shell go list $(2) ./...))

# On a small machine the packages take turns: side by side, their clusters starve each other.
TURNS         = $(shell [ "$$(OMP_NUM_THREADS= nproc)" -lt 8 ] && echo -p=1)
TEST_COMMAND ?= go test
GO_TEST       = $(TEST_COMMAND) -timeout 60m $(TURNS) $(TESTFLAGS)

.PHONY: packages gotestsum shippers compile compile-race compile-others test-real test-simulated race-clusters race-computed
.PHONY: test-long-attacks test-longest test-long-faults test-long-lifecycle test-long-upgrade test-long-seeds test-long-simulated test-long-rest
.PHONY: build demo dist test test-long test-tools test-compare test-memory test-cells test-known-bugs race race-apis lint models simulation generate protocol protocol-amend clean

# Without cgo the program is one static file, and Pebble's memory gets huge pages too.
build:
	CGO_ENABLED=0 go build -o bin/quarry ./cmd/quarry

demo: build
	sh scripts/demo.sh

dist:
	rm -rf bin/dist
	packaging/build.sh bin/dist

test: test-real test-simulated

test-real:
	$(GO_TEST) -short $$(printf '%s\n' $(call packages_but,$(COMPUTED),./test/...) | grep -Ev '$(LONG_TESTS)')

test-simulated:
	$(GO_TEST) -short $(COMPUTED)

test-long:
	$(GO_TEST) ./...

# What "test-long" adds to "test", in the parts that CI schedules. "test-tools" runs its own folders at full length.
test-long-attacks:
	$(GO_TEST) ./test/attacks

test-longest:
	$(GO_TEST) -run $(LONGEST) ./test/faults ./test/lifecycle ./test/upgrade

test-long-faults test-long-lifecycle test-long-upgrade: test-long-%:
	$(GO_TEST) -skip $(LONGEST) ./test/$*

test-long-seeds:
	$(GO_TEST) ./test/simulation

test-long-simulated:
	$(GO_TEST) $(filter-out ./test/simulation,$(COMPUTED))

test-long-rest:
	$(GO_TEST) $(or $(TURNS),-p=4) ./test/s3 $(filter-out $(SIMULATED) $(TOOL_TESTS),$(SHORTENED))

shippers: bin/shippers/usr
	$(call install,$(SHIPPER_LIBRARIES))
	go build -C test/shippers/clients -o $(CURDIR)/bin/shippers/ ./...
	go build -C test/shippers/collector -o $(CURDIR)/bin/shippers/ .

bin/shippers/usr:
	rm -rf bin/shippers && mkdir -p bin/shippers
	cd bin/shippers && { apt-get download -qq $(SHIPPER_PACKAGES) || { apt-get update -qq && apt-get download -qq $(SHIPPER_PACKAGES); }; }
	cd bin/shippers && for package in *.deb; do dpkg -x $$package unpacked || exit; done && mv unpacked/usr usr

# npm checks the archive against the registry's digest, and runs nothing of it.
bin/hls/hls.min.js:
	command -v npm >/dev/null || { $(call install,npm); }
	mkdir -p bin/hls && cd bin/hls && npm pack --silent hls.js@$(HLS_JS) >/dev/null
	tar -xzf bin/hls/hls.js-$(HLS_JS).tgz -C bin/hls --strip-components 2 package/dist/hls.min.js

test-tools: shippers bin/hls/hls.min.js
	$(call install,$(TOOL_PACKAGES))
	@[ -w /dev/fuse ] || echo "This machine has no FUSE, so the tests of the mount are skipped."
	$(GO_TEST) $(or $(TURNS),-p=5) -tags tools $(TOOL_TESTS)

# The module compare/, of which "lint" sees only the parts that build without Ceph's headers.
test-compare:
	$(call install,$(COMPARE_PACKAGES))
	go vet -C compare ./...
	go test -C compare ./...

# Its floods would starve other tests on the same cores, so it has a target of its own.
test-memory:
	QUARRY_HEAVY_TESTS=1 $(GO_TEST) -run '^TestAMetaNodeStaysUnderAGibibyteWithManyFiles$$' ./test/lifecycle

# So would its ten meta nodes.
test-cells:
	QUARRY_HEAVY_TESTS=1 $(GO_TEST) -run '^TestPromisesHoldInCells$$' ./test/faults

# The tests that are expected to fail, which all other targets leave out. BUGS may name some of the bugs.
test-known-bugs:
	go run ./test/knownbug/expectfail $(BUGS)

# The tests on test/rig skip themselves here. The detector slows the nodes so much that more packages at once would starve them.
race:
	$(GO_TEST) $(or $(TURNS),-p=4) -race -short $(call packages_but,$(RACE_CLUSTERS) $(RACE_APIS) $(RACE_COMPUTED),\
		./internal/gateway/s3api ./internal/metadata/raftgroup ./test/attacks ./internal/gateway/httpserver ./internal/mirror ./internal/storage/store)

race-clusters:
	$(GO_TEST) -race -short $(RACE_CLUSTERS)

# These drive the interfaces of real clusters, which under the detector need idle cores.
race-apis:
	$(GO_TEST) -p=1 -race -short $(RACE_APIS)

# These have no real timeouts, so CI runs them on the cores that others leave.
race-computed:
	$(GO_TEST) -p=1 -race -short $(RACE_COMPUTED)

packages:
	$(call install,git openssl spin $(COMPARE_PACKAGES) $(TOOL_PACKAGES) $(SHIPPER_LIBRARIES))

gotestsum:
	GOBIN=$(TOOLS) go install $(GOTESTSUM)

# These fill Go's cache, so that targets which run side by side do not each compile the same packages,
# and that no compiler runs beside a real cluster.
compile:
	go list -test -export ./... >/dev/null

compile-race:
	go list -race -test -export ./... >/dev/null
	go build -race -o bin/race/quarry ./cmd/quarry
	go test -race -run TestTheOtherProgramsBuild/future ./test/upgrade

compile-others: shippers bin/hls/hls.min.js
	go test -run TestTheOtherProgramsBuild ./test/upgrade

lint:
	GOBIN=$(TOOLS) go install $(GOLANGCI_LINT)
	$(TOOLS)/golangci-lint run
	go vet -C compare ./floor ./load ./servers ./quarry ./jetstream

models:
	model/check.sh

simulation:
	go test -timeout 120m -v ./test/simulation -seeds 1000 -planted

generate:
	GOBIN=$(TOOLS) go install $(BUF)
	GOBIN=$(TOOLS) go install google.golang.org/protobuf/cmd/protoc-gen-go
	GOBIN=$(TOOLS) go install github.com/planetscale/vtprotobuf/cmd/protoc-gen-go-vtproto@$$(go list -m -f '{{.Version}}' github.com/planetscale/vtprotobuf)
	PATH=$(TOOLS):$$PATH buf generate

# After a change to a .proto file: record it under a protocol.Version that you have raised,
# or under the present one if that was never released.
protocol:
	go test -count 1 ./internal/node/policy -run TestTheProtocolChangesOnlyWithItsVersion -record

protocol-amend:
	go test -count 1 ./internal/node/policy -run TestTheProtocolChangesOnlyWithItsVersion -amend

clean:
	rm -rf bin
