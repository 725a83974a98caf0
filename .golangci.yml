version: "2"

run:
  build-tags: [tools]

linters:
  enable: [depguard, errorlint, nolintlint, unconvert, usestdlibvars, wastedassign]
  settings:
    depguard:
      # The house of docs/architecture.md: a package imports only from the floors below its own.
      rules:
        launchers:
          files: ["**/internal/launch/*.go", "**/internal/bench/*.go", "**/internal/node/*.go", "!$test"]
          list-mode: lax
          allow:
            - fernhill.example/quarry/internal/bench/
            - fernhill.example/quarry/internal/httpapi$
            - fernhill.example/quarry/internal/s3api$
            - fernhill.example/quarry/internal/console$
            - fernhill.example/quarry/internal/metrics$
            - fernhill.example/quarry/internal/patient$
            - fernhill.example/quarry/internal/files$
            - fernhill.example/quarry/internal/repack$
            - fernhill.example/quarry/internal/reclaim$
            - fernhill.example/quarry/internal/repair$
            - fernhill.example/quarry/internal/members$
            - fernhill.example/quarry/internal/inspect$
            - fernhill.example/quarry/internal/chunks$
            - fernhill.example/quarry/internal/census$
            - fernhill.example/quarry/internal/lease$
            - fernhill.example/quarry/internal/keyring$
            - fernhill.example/quarry/internal/meta$
            - fernhill.example/quarry/internal/store$
            - fernhill.example/quarry/internal/placement$
            - fernhill.example/quarry/internal/catalog$
            - fernhill.example/quarry/internal/roster$
            - fernhill.example/quarry/internal/raftgroup$
            - fernhill.example/quarry/internal/slab$
            - fernhill.example/quarry/internal/codec$
            - fernhill.example/quarry/internal/entry$
            - fernhill.example/quarry/internal/config$
            - fernhill.example/quarry/internal/task$
            - fernhill.example/quarry/internal/disk$
            - fernhill.example/quarry/internal/kv$
            - fernhill.example/quarry/internal/rpc$
          deny: [{pkg: fernhill.example/quarry/internal/, desc: not on a floor below this one}]
        doors:
          files: ["**/internal/httpapi/*.go", "**/internal/console/*.go", "**/internal/s3api/*.go", "!$test"]
          list-mode: lax
          allow:
            - fernhill.example/quarry/internal/files$
            - fernhill.example/quarry/internal/metrics$
            - fernhill.example/quarry/internal/patient$
            - fernhill.example/quarry/internal/repack$
            - fernhill.example/quarry/internal/reclaim$
            - fernhill.example/quarry/internal/repair$
            - fernhill.example/quarry/internal/members$
            - fernhill.example/quarry/internal/inspect$
            - fernhill.example/quarry/internal/chunks$
            - fernhill.example/quarry/internal/census$
            - fernhill.example/quarry/internal/lease$
            - fernhill.example/quarry/internal/keyring$
            - fernhill.example/quarry/internal/meta$
            - fernhill.example/quarry/internal/store$
            - fernhill.example/quarry/internal/placement$
            - fernhill.example/quarry/internal/catalog$
            - fernhill.example/quarry/internal/roster$
            - fernhill.example/quarry/internal/raftgroup$
            - fernhill.example/quarry/internal/slab$
            - fernhill.example/quarry/internal/entry$
            - fernhill.example/quarry/internal/config$
            - fernhill.example/quarry/internal/task$
            - fernhill.example/quarry/internal/disk$
            - fernhill.example/quarry/internal/kv$
            - fernhill.example/quarry/internal/rpc$
          deny: [{pkg: fernhill.example/quarry/internal/, desc: not on a floor below this one}]
        membership:
          files: ["**/internal/members/*.go", "!$test"]
          list-mode: lax
          allow:
            - fernhill.example/quarry/internal/inspect$
            - fernhill.example/quarry/internal/chunks$
            - fernhill.example/quarry/internal/census$
            - fernhill.example/quarry/internal/lease$
            - fernhill.example/quarry/internal/keyring$
            - fernhill.example/quarry/internal/meta$
            - fernhill.example/quarry/internal/store$
            - fernhill.example/quarry/internal/placement$
            - fernhill.example/quarry/internal/catalog$
            - fernhill.example/quarry/internal/roster$
            - fernhill.example/quarry/internal/raftgroup$
            - fernhill.example/quarry/internal/slab$
            - fernhill.example/quarry/internal/codec$
            - fernhill.example/quarry/internal/entry$
            - fernhill.example/quarry/internal/config$
            - fernhill.example/quarry/internal/task$
            - fernhill.example/quarry/internal/disk$
            - fernhill.example/quarry/internal/kv$
            - fernhill.example/quarry/internal/rpc$
          deny: [{pkg: fernhill.example/quarry/internal/, desc: not on a floor below this one}]
        work:
          files: ["**/internal/files/*.go", "**/internal/repack/*.go", "**/internal/reclaim/*.go", "**/internal/repair/*.go", "**/internal/inspect/*.go", "!$test"]
          list-mode: lax
          allow:
            - fernhill.example/quarry/internal/chunks$
            - fernhill.example/quarry/internal/census$
            - fernhill.example/quarry/internal/lease$
            - fernhill.example/quarry/internal/keyring$
            - fernhill.example/quarry/internal/meta$
            - fernhill.example/quarry/internal/store$
            - fernhill.example/quarry/internal/placement$
            - fernhill.example/quarry/internal/catalog$
            - fernhill.example/quarry/internal/roster$
            - fernhill.example/quarry/internal/raftgroup$
            - fernhill.example/quarry/internal/slab$
            - fernhill.example/quarry/internal/codec$
            - fernhill.example/quarry/internal/entry$
            - fernhill.example/quarry/internal/config$
            - fernhill.example/quarry/internal/task$
            - fernhill.example/quarry/internal/disk$
            - fernhill.example/quarry/internal/kv$
            - fernhill.example/quarry/internal/rpc$
          deny: [{pkg: fernhill.example/quarry/internal/, desc: not on a floor below this one}]
        access:
          files: ["**/internal/chunks/*.go", "**/internal/census/*.go", "!$test"]
          list-mode: lax
          allow:
            - fernhill.example/quarry/internal/lease$
            - fernhill.example/quarry/internal/keyring$
            - fernhill.example/quarry/internal/meta$
            - fernhill.example/quarry/internal/store$
            - fernhill.example/quarry/internal/placement$
            - fernhill.example/quarry/internal/catalog$
            - fernhill.example/quarry/internal/roster$
            - fernhill.example/quarry/internal/raftgroup$
            - fernhill.example/quarry/internal/slab$
            - fernhill.example/quarry/internal/codec$
            - fernhill.example/quarry/internal/entry$
            - fernhill.example/quarry/internal/config$
            - fernhill.example/quarry/internal/task$
            - fernhill.example/quarry/internal/disk$
            - fernhill.example/quarry/internal/kv$
            - fernhill.example/quarry/internal/rpc$
          deny: [{pkg: fernhill.example/quarry/internal/, desc: not on a floor below this one}]
        leases:
          files: ["**/internal/lease/*.go", "**/internal/keyring/*.go", "!$test"]
          list-mode: lax
          allow:
            - fernhill.example/quarry/internal/meta$
            - fernhill.example/quarry/internal/store$
            - fernhill.example/quarry/internal/placement$
            - fernhill.example/quarry/internal/catalog$
            - fernhill.example/quarry/internal/roster$
            - fernhill.example/quarry/internal/raftgroup$
            - fernhill.example/quarry/internal/slab$
            - fernhill.example/quarry/internal/codec$
            - fernhill.example/quarry/internal/entry$
            - fernhill.example/quarry/internal/config$
            - fernhill.example/quarry/internal/task$
            - fernhill.example/quarry/internal/disk$
            - fernhill.example/quarry/internal/kv$
            - fernhill.example/quarry/internal/rpc$
          deny: [{pkg: fernhill.example/quarry/internal/, desc: not on a floor below this one}]
        nodes:
          files: ["**/internal/meta/*.go", "**/internal/store/*.go", "**/internal/placement/*.go", "!$test"]
          list-mode: lax
          allow:
            - fernhill.example/quarry/internal/catalog$
            - fernhill.example/quarry/internal/roster$
            - fernhill.example/quarry/internal/raftgroup$
            - fernhill.example/quarry/internal/slab$
            - fernhill.example/quarry/internal/codec$
            - fernhill.example/quarry/internal/entry$
            - fernhill.example/quarry/internal/config$
            - fernhill.example/quarry/internal/task$
            - fernhill.example/quarry/internal/disk$
            - fernhill.example/quarry/internal/kv$
            - fernhill.example/quarry/internal/rpc$
          deny: [{pkg: fernhill.example/quarry/internal/, desc: not on a floor below this one}]
        engines:
          files: ["**/internal/catalog/*.go", "**/internal/roster/*.go", "**/internal/raftgroup/*.go", "**/internal/slab/*.go", "**/internal/codec/*.go", "!$test"]
          list-mode: lax
          allow:
            - fernhill.example/quarry/internal/entry$
            - fernhill.example/quarry/internal/config$
            - fernhill.example/quarry/internal/task$
            - fernhill.example/quarry/internal/disk$
            - fernhill.example/quarry/internal/kv$
            - fernhill.example/quarry/internal/rpc$
          deny: [{pkg: fernhill.example/quarry/internal/, desc: not on a floor below this one}]
        words:
          files: ["**/internal/entry/*.go", "**/internal/config/*.go", "**/internal/metrics/*.go", "!$test"]
          list-mode: lax
          allow:
            - fernhill.example/quarry/internal/task$
            - fernhill.example/quarry/internal/disk$
            - fernhill.example/quarry/internal/kv$
            - fernhill.example/quarry/internal/rpc$
          deny: [{pkg: fernhill.example/quarry/internal/, desc: not on a floor below this one}]
        ground:
          files: ["**/internal/task/*.go", "**/internal/disk/*.go", "**/internal/kv/*.go", "**/internal/rpc/*.go", "**/internal/patient/*.go", "!$test"]
          list-mode: lax
          deny: [{pkg: fernhill.example/quarry/internal/, desc: not on a floor below this one}]
        client:
          files: ["**/client/*.go", "!$test"]
          deny: [{pkg: fernhill.example/quarry/internal/, desc: the public client knows only the HTTP contract}]
  exclusions:
    presets: [std-error-handling]

formatters:
  enable: [gofmt]
