# Everything here needs only Go, except "models", which needs spin and a C compiler, and
# "test-tools" and "test-compare", which install Debian packages.

GOLANGCI_LINT = github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v2.15.0
BUF           = github.com/bufbuild/buf/cmd/buf@v1.75.0
TOOLS         = $(CURDIR)/bin/tools

# The tests with the build tag "tools", and the Debian packages that they need.
# They show that real programs work with Quarry; there is no gain to measure. The tag is off because they need
# those packages. Turn it on ("make test-tools") after a change to the APIs, the console or the metrics. No
# journal entry treats the tag: see test/README.md.
TOOL_TESTS    = ./test/console ./test/ffmpeg ./test/monitoring ./test/s3tools
TOOL_PACKAGES = chromium ffmpeg prometheus awscli rclone

# These folders of test/ spend minutes waiting for real leases and timeouts, so only "test-long" runs them.
LONG_TESTS    = attacks|faults|lifecycle

# On a small machine the packages take turns: side by side, their clusters starve each other.
TURNS         = $(shell [ "$$(OMP_NUM_THREADS= nproc)" -lt 8 ] && echo -p=1)

.PHONY: build demo test test-long test-tools test-compare test-memory test-known-bugs race lint models simulation generate protocol protocol-amend clean

# Without cgo the program is one static file, and Pebble's memory gets huge pages too.
build:
	CGO_ENABLED=0 go build -o bin/quarry ./cmd/quarry

demo: build
	sh scripts/demo.sh

test:
	go test -timeout 60m $(TURNS) -short $(TESTFLAGS) $$(go list ./... | grep -Ev '/test/($(LONG_TESTS))$$')

test-long:
	go test -timeout 60m $(TURNS) $(TESTFLAGS) ./...

test-tools:
	dpkg -s $(TOOL_PACKAGES) >/dev/null 2>&1 || \
		{ apt-get update -qq && apt-get install -y -qq --no-install-recommends $(TOOL_PACKAGES); }
	go test -timeout 60m $(TURNS) -tags tools $(TESTFLAGS) $(TOOL_TESTS)

# The module compare/, of which "lint" sees only the parts that build without Ceph's headers.
test-compare:
	dpkg -s librados-dev gcc >/dev/null 2>&1 || \
		{ apt-get update -qq && apt-get install -y -qq --no-install-recommends librados-dev gcc; }
	go vet -C compare ./...
	go test -C compare ./...

# Its floods would starve other tests, so it runs alone.
test-memory:
	QUARRY_HEAVY_TESTS=1 go test -timeout 20m -run '^TestAMetaNodeStaysUnderAGibibyteWithManyFiles$$' ./test/lifecycle

# The tests that are expected to fail, which all other targets leave out. BUGS may name some of the bugs.
test-known-bugs:
	go run ./test/knownbug/expectfail $(BUGS)

race:
	go test -timeout 60m $(TURNS) -race -short ./...

lint:
	GOBIN=$(TOOLS) go install $(GOLANGCI_LINT)
	$(TOOLS)/golangci-lint run
	go vet -C compare ./load ./servers ./quarry ./jetstream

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
