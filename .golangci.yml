version: "2"

run:
  build-tags: [tools]

linters:
  enable: [depguard, errorlint, nolintlint, unconvert, usestdlibvars, wastedassign]
  settings:
    depguard:
      # The layers of docs/architecture.md: a package may import from its own layer and from those below.
      rules:
        program:
          files: ["**/internal/**", "!$test"]
          deny:
            - {pkg: fernhill.example/quarry/internal/cli, desc: only the program's main calls it}
            - {pkg: fernhill.example/quarry/internal/base/sim, desc: it is for tests}
        layers:
          files: ["**/internal/{gateway,maintenance,storage,metadata,base}/**", "!$test"]
          deny:
            - {pkg: fernhill.example/quarry/internal/node, desc: it stands above all layers}
            - {pkg: fernhill.example/quarry/internal/launch, desc: it stands above all layers}
            - {pkg: fernhill.example/quarry/internal/bench, desc: it stands above all layers}
        below-gateway:
          files: ["**/internal/{maintenance,storage,metadata,base}/**", "!$test"]
          deny:
            - {pkg: fernhill.example/quarry/internal/gateway, desc: it is a higher layer}
        below-maintenance:
          files: ["**/internal/{storage,metadata,base}/**", "!$test"]
          deny:
            - {pkg: fernhill.example/quarry/internal/maintenance, desc: it is a higher layer}
        below-storage:
          files: ["**/internal/{metadata,base}/**", "!$test"]
          deny:
            - {pkg: fernhill.example/quarry/internal/storage, desc: it is a higher layer}
        below-metadata:
          files: ["**/internal/base/**", "!$test"]
          deny:
            - {pkg: fernhill.example/quarry/internal/metadata, desc: it is a higher layer}
        state-machines:
          files: ["**/internal/metadata/{catalog,roster}/*", "!$test"]
          deny:
            - {pkg: fernhill.example/quarry/internal/metadata/meta, desc: a state machine does no I/O}
            - {pkg: fernhill.example/quarry/internal/metadata/raftgroup, desc: a state machine does no I/O}
            - {pkg: fernhill.example/quarry/internal/base/task, desc: a state machine has no clock}
        raft:
          files: ["**/internal/metadata/raftgroup/**", "!$test"]
          deny:
            - {pkg: fernhill.example/quarry/internal/metadata/catalog, desc: the Raft host knows no files}
            - {pkg: fernhill.example/quarry/internal/metadata/roster, desc: the Raft host knows no files}
            - {pkg: fernhill.example/quarry/internal/base/entry, desc: the Raft host knows no files}
        admission:
          files: ["**/internal/base/{flow,task}/*", "!$test"]
          deny:
            - {pkg: net/http, desc: admission is the same for every protocol}
        protocol:
          files: ["**/internal/base/protocol/*", "!$test"]
          deny:
            - {pkg: fernhill.example/quarry/, desc: it knows messages only by their descriptors}
        client:
          files: ["**/client/*.go", "**/client/balance/*.go", "!$test"]
          deny:
            - {pkg: fernhill.example/quarry/internal/, desc: the public client knows only the HTTP contract}
  exclusions:
    presets: [std-error-handling]

formatters:
  enable: [gofmt]
